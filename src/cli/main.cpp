#include "bench/bench_command.h"
#include "cli/commands/commands.h"
#include "cli/support/arguments.h"
#include "cli/support/options.h"
#include "cli/support/process.h"

// Read by jemalloc. By default it unmaps a block of 8 MiB or more when it is freed, so every copy of a large
// transaction pays for page faults. With this setting such blocks decay like others. See journal/operation-costs.md.
extern "C" {
[[gnu::visibility("default")]] const char* malloc_conf = "oversize_threshold:0";
}

int main(int argc, char** argv) {
  using namespace tillerkv::cli;
  reserve_standard_descriptors();
  CLI::App app("tillerkv: a transactional key-value store", "tillerkv");
  app.set_version_flag("--version", TILLERKV_VERSION);
  app.option_defaults()->always_capture_default()->take_last();
  app.require_subcommand(0, 1);
  for (const auto add_command : {add_cluster_command,
                                 add_status_command,
                                 add_get_command,
                                 add_set_command,
                                 add_clear_command,
                                 add_scan_command,
                                 add_changes_command,
                                 add_outcome_command,
                                 add_hosts_command,
                                 add_locate_command,
                                 add_node_command,
                                 add_table_command,
                                 add_create_cluster_id_command,
                                 add_init_command,
                                 add_certificates_command,
                                 add_wait_command,
                                 add_trust_command,
                                 add_shards_command,
                                 add_scrub_command,
                                 add_purge_command,
                                 add_maintenance_command,
                                 add_drain_command,
                                 add_replace_log_command,
                                 add_resize_log_command,
                                 add_upgrade_command,
                                 add_backup_command,
                                 add_restore_command,
                                 add_promote_command,
                                 add_history_command,
                                 add_import_command,
                                 add_chaos_command,
                                 tillerkv::add_bench_command}) {
    add_command(app);
  }
  add_tls_options(app);
  try {
    parse_arguments(app, std::span(argv, argc).subspan(1));
    if (!app.get_subcommands().empty()) return 0;
    fmt::print(stderr, "{}", app.help());
    return static_cast<int>(ExitCode::invalid_input);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return app.exit(error);
    print_diagnostic(fmt::format("{}; see --help", error.what()));
    return static_cast<int>(ExitCode::invalid_input);
  } catch (const std::exception& error) {
    print_diagnostic(error.what());
    return static_cast<int>(ExitCode::failure);
  }
}

// Each function adds one subcommand to `app`, and is defined in the file of that name.
#pragma once

#include <CLI/CLI.hpp>

namespace tillerkv::cli {

void add_cluster_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_table_command(CLI::App& app);
void add_create_cluster_id_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_certificates_command(CLI::App& app);
void add_wait_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_trust_command(CLI::App& app);
void add_shards_command(CLI::App& app);
void add_scrub_command(CLI::App& app);
void add_purge_command(CLI::App& app);
void add_maintenance_command(CLI::App& app);
void add_drain_command(CLI::App& app);
void add_replace_log_command(CLI::App& app);
void add_resize_log_command(CLI::App& app);
void add_get_command(CLI::App& app);
void add_set_command(CLI::App& app);
void add_clear_command(CLI::App& app);
void add_scan_command(CLI::App& app);
void add_changes_command(CLI::App& app);
void add_outcome_command(CLI::App& app);
void add_hosts_command(CLI::App& app);
void add_locate_command(CLI::App& app);  // In hosts_command.cpp.
void add_upgrade_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_history_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_promote_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_chaos_command(CLI::App& app);

}  // namespace tillerkv::cli

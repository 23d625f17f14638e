#include <sys/stat.h>

#include <filesystem>
#include <random>

#include "cli/commands/commands.h"
#include "cli/commands/metrics_endpoint.h"
#include "cli/commands/server.h"
#include "cli/support/config_file.h"
#include "cli/support/local_path.h"
#include "cli/support/log_location.h"
#include "cli/support/process.h"
#include "common/keys.h"
#include "common/logging.h"
#include "protocol/cluster_id.h"
#include "protocol/pins.h"
#include "runtime/memory_limit.h"
#include "runtime/small_file.h"
#include "table/rows/rocks_row_store.h"
#include "table/table_server.h"

namespace tillerkv::cli {
namespace {

namespace fs = std::filesystem;

struct TableArguments {
  ServerArguments server{.listen_address = "127.0.0.1:7103"};
  std::string data_directory;
  bool accepts_empty_log = false;
  TableOptions options;
  RocksRowStoreOptions rows;
};

bool is_inside(const fs::path& path, const fs::path& directory) {
  const auto resolve = [](const fs::path& input) { return (fs::weakly_canonical(fs::absolute(input)) / "").string(); };
  return resolve(path).starts_with(resolve(directory));
}

Result<void> validate_directories(const TableArguments& arguments) {
  const LogOptions& log = arguments.options.log;
  // A marker that is restored together with an old disk would make that disk look current.
  if (is_inside(log.marker_directory, arguments.data_directory) ||
      is_inside(log.marker_directory, log.storage.directory)) {
    return make_error(ErrorCode::invalid_argument, "--marker-dir {} must be outside --data-dir and --log-dir",
                      log.marker_directory);
  }
  if (is_inside(log.storage.directory, arguments.rows.directory) ||
      is_inside(arguments.data_directory, log.storage.directory)) {
    return make_error(ErrorCode::invalid_argument, "--log-dir {} overlaps the rows in {}", log.storage.directory,
                      arguments.rows.directory);
  }
  return {};
}

std::string read_boot_id() {
  const Result<std::string> boot_id = read_small_file("/proc/sys/kernel/random/boot_id");
  if (boot_id && !boot_id->empty()) return *boot_id;
  LOG_WARNING("/proc/sys/kernel/random/boot_id is unreadable, so every restart of this server counts as a boot");
  std::random_device random;
  return std::to_string(std::uniform_int_distribution<std::uint64_t>()(random));
}

// Returns the device and inode numbers. No other directory has them while `directory` is open.
Result<std::string> read_directory_id(const Descriptor& directory, const std::string& path) {
  struct stat status{};
  if (::fstat(directory.get_number(), &status) != 0) {
    return make_error(ErrorCode::io_error, "cannot stat {}: {}", path, describe_errno());
  }
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

// Returns the free bytes of the file system of `directory`, plus those of the files below it.
std::uintmax_t measure_usable_bytes(const std::string& directory) {
  std::uintmax_t byte_count = fs::space(directory).available;
  // An unreadable file is left to its store, which reports and repairs it.
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, fs::directory_options::skip_permission_denied, error);
       entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    struct stat status{};
    if (::lstat(entry->path().c_str(), &status) == 0) byte_count += status.st_size;
  }
  return byte_count;
}

// A tenth of a disk that also holds the rows, and a quarter of another one. The log's index takes about 100 bytes of
// memory for each record, which counts as at least 4 KiB.
std::size_t compute_default_log_retention(const std::string& log_directory, const std::string& data_directory) {
  constexpr std::size_t kMaxBytesPerMemoryByte = 4;
  struct stat log_status{};
  struct stat data_status{};
  const bool has_own_disk = ::stat(log_directory.c_str(), &log_status) == 0 &&
                            ::stat(data_directory.c_str(), &data_status) == 0 &&
                            log_status.st_dev != data_status.st_dev;
  return std::min<std::size_t>(
      has_own_disk ? measure_usable_bytes(log_directory) / 4 : measure_usable_bytes(data_directory) / 10,
      kMaxBytesPerMemoryByte * read_memory_limit_bytes());
}

constexpr std::string_view kOwnerPrefix = "owner-";

std::string get_owner_file_name(const TableOptions& options) {
  return fmt::format("{}{}@{}", kOwnerPrefix, options.name, get_cluster_name(options.cluster_id));
}

// The rows do not name their owner as the log does, and they can outlive it or be paired with another --log-dir.
// The owner is the name of an empty file, so that a damaged or full disk does not prevent a restart.
Result<void> claim_rows_directory(FileSystem& file_system, const std::string& directory, const TableOptions& options) {
  const std::string owner = get_owner_file_name(options);
  RETURN_IF_ERROR(file_system.create_directories(directory));
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(kOwnerPrefix) || name == owner) continue;
    return make_error(ErrorCode::wrong_cluster, "{} belongs to server {}, not to server {}@{}", directory,
                      quote_key(name.substr(kOwnerPrefix.size())), options.name, get_cluster_name(options.cluster_id));
  }
  RETURN_IF_ERROR(file_system.open_file(directory + "/" + owner, /*is_direct=*/false));
  return file_system.sync_directory(directory);
}

Result<ExitCode> run_table(const CLI::App& command, TableArguments arguments, bool is_json) {
  const Result<std::string> address = prepare_server(arguments.server);
  if (!address) return std::unexpected(address.error());
  TableOptions& options = arguments.options;
  options.cluster_id = arguments.server.cluster_id;
  options.address = *address;
  options.zone = arguments.server.zone;
  options.shard.version_retention = std::max(options.shard.version_retention, kMinVersionRetention);
  options.table_addresses = arguments.server.table_addresses;
  if (options.log.storage.directory.empty()) options.log.storage.directory = arguments.data_directory + "/log";
  arguments.rows.directory = arguments.data_directory + "/rows";
  RETURN_IF_ERROR(validate_directories(arguments));
  const LogLocation log_location(arguments.data_directory, options.log.storage.directory);
  std::error_code error;
  if (!arguments.accepts_empty_log &&
      fs::exists(arguments.rows.directory + "/" + get_owner_file_name(options), error)) {
    RETURN_IF_ERROR(log_location.check_log_follows_move());
  }
  if (print_config_if_requested(command, is_json)) return ExitCode::success;
  RETURN_IF_ERROR(check_rolling_upgrade(arguments.server));

  Result<Descriptor> data_lock = lock_directory(arguments.data_directory);
  RETURN_IF_ERROR(data_lock);
  Result<Descriptor> log_lock = lock_directory(options.log.storage.directory);
  RETURN_IF_ERROR(log_lock);
  auto host = create_server_host(arguments.server);
  RETURN_IF_ERROR(host);
  Result<void> claim;
  const auto claim_rows = [&] {
    claim = claim_rows_directory((*host)->get_file_system(), arguments.rows.directory, options);
  };
  // A disk error in the claim is an error of the row store: it is retried, and the log replica runs meanwhile.
  const auto open_rows = [&, open_store = make_rocks_row_store_factory(arguments.rows)](
                             bool should_erase) -> Result<std::unique_ptr<RowStore>> {
    if (!claim) claim_rows();
    RETURN_IF_ERROR(claim);
    return open_store(should_erase);
  };
  if (!log_location.has_log()) {
    LOG_WARNING("{} holds no log. Unless this server or its disk is new, stop it and check --data-dir and --log-dir",
                options.log.storage.directory);
  }
  if (options.log.retention_bytes == 0)
    options.log.retention_bytes =
        compute_default_log_retention(options.log.storage.directory, arguments.data_directory);
  options.log.boot_id = read_boot_id();
  const Result<std::string> directory_id = read_directory_id(*log_lock, options.log.storage.directory);
  RETURN_IF_ERROR(directory_id);
  options.log.directory_id = *directory_id;
  auto server = TableServer::open(**host, options, open_rows);
  RETURN_IF_ERROR(server);
  log_location.record_location();
  // After the log has accepted the identity, and before the host starts the loop that opens the rows.
  claim_rows();
  if (!claim && claim.error().code == ErrorCode::wrong_cluster) return std::unexpected(claim.error());
  MetricsEndpoint metrics;
  RETURN_IF_ERROR(metrics.serve_table(arguments.server, **server, options.name));

  serve_until_signal(**host, "table", *address, is_json);
  (*host)->stop();
  return ExitCode::success;
}

}  // namespace

void add_table_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("table", "Run one table server: a log replica and a shard replica");
  const auto arguments = std::make_shared<TableArguments>();
  TableOptions& options = arguments->options;
  add_identifier_option(command, "--name", options.name, "Unique in the cluster, and the same after a restart")
      ->required();
  command.add_option("--data-dir", arguments->data_directory, "Directory for the rows and, by default, the log")
      ->required()
      ->check(check_local_path);
  add_server_options(command, arguments->server, options.log.lease_duration);
  add_duration_option(command, "--min-suspicion-ms", options.log.min_suspicion, 1ms,
                      "Least silence after which the leader is suspected; the timeout follows the network");
  add_duration_option(command, "--max-suspicion-ms", options.log.max_suspicion, 1ms, "Greatest such silence")
      ->default_str("--lease-ms");
  command.add_flag("--log-only", options.is_log_only, "Hold no rows: be a log replica, or the spare that replaces one");
  command.add_option("--log-dir", options.log.storage.directory, "Directory for the log, for example on its own disk")
      ->check([](const std::string& path) { return path.empty() ? "" : check_local_path(path); });
  add_mebibytes_option(command, "--log-retention-mib", options.log.retention_bytes,
                       "Log that a log member keeps, so that absent servers can replay it")
      ->default_str("a tenth of its disk, or a quarter of one without rows, up to four times the memory");
  command.add_flag("--accept-empty-log", arguments->accepts_empty_log,
                   "Start although --log-dir has changed and holds no log, because the old log is lost");
  command
      .add_option("--marker-dir", options.log.marker_directory, "Directory for the restart marker, preferably on tmpfs")
      ->check(CLI::ExistingDirectory);
  // About half of the memory remains for the log, connections and the page cache.
  const std::size_t memory_mib = read_memory_limit_bytes() >> 20;
  arguments->rows.cache_bytes = memory_mib / 4 << 20;
  arguments->rows.write_buffer_bytes = std::min(arguments->rows.write_buffer_bytes, memory_mib / 20 << 20);
  add_mebibytes_option(command, "--row-cache-mib", arguments->rows.cache_bytes,
                       "Memory for cached rows; by default a quarter of the machine's or the control group's");
  add_mebibytes_option(command, "--write-buffer-mib", arguments->rows.write_buffer_bytes,
                       "Size of each of up to three row write buffers");
  add_mebibytes_option(command, "--copy-mib-per-second", options.shard.copy_bytes_per_second,
                       "Rate at which this server copies shards from others");
  command.add_option("--copy-rows-per-second", options.shard.copy_rows_per_second, "The same limit in rows")
      ->check(CLI::Range(1, 1'000'000'000));
  add_duration_option(command, "--scrub-interval", options.shard.scrub_interval, 1s,
                      "The time over which each background scrub is spread");
  command.add_option("--read-threads", options.shard.read_thread_count, "Threads that serve reads")
      ->check(CLI::Range(1, 256));
  add_duration_option(command, "--version-retention", options.shard.version_retention, 1s,
                      "How long old versions stay readable; a value below 1 counts as 1");
  set_action(command, [&command, arguments](bool is_json) { return run_table(command, *arguments, is_json); });
}

}  // namespace tillerkv::cli

#include "table/log/log_recovery.h"

#include <algorithm>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_id.h"

namespace tillerkv {
namespace {

constexpr std::uint32_t kStateFormatVersion = 2;
// No commit has this version, so an entry with it identifies a base record.
constexpr Version kBaseRecordVersion = 0;
// 256 KiB, which fits into the manifest's preallocated space.
constexpr int kMaxStoredDiskIdCount = 32'768;
// A Hello has at most 4 KiB.
constexpr int kMaxHelloDiskIdCount = 32;

bool is_base_record(const LogRecord& record) {
  bool is_base = false;
  if (record.get_whole_topology()) {
    record.visit_entries([&](Version version, std::string_view) { is_base = version == kBaseRecordVersion; });
  }
  return is_base;
}

// Builds the index from the stored records. Until the state's base is known, a log that does not start with a base
// record or the first record has a provisional base without an epoch or a topology.
void replay_record(LogIndex& index, const LogRecordPtr& record, std::optional<std::size_t> full_bytes,
                   std::size_t cache_bytes) {
  const RecordHeader& header = record->get_header();
  if (is_base_record(*record)) return index.reset_to_base(create_base(header, record->get_whole_topology().get()));
  if (header.index <= index.get_base().index || header.index > index.get_last().index + 1) {
    index.reset_to_base(create_base({.index = header.index - 1}, nullptr));
  }
  if (full_bytes) return index.put_summarized_record(record, *full_bytes);
  index.put_record(record, /*topology=*/nullptr);
  index.evict_records(header.index, cache_bytes);
}

// Returns false if records between the state's base and the stored ones are missing.
bool apply_saved_base(LogIndex& index, proto::LogState& state) {
  const std::uint64_t saved_index = state.base().point().index();
  const RecordHeader& base = index.get_base();
  if (base.epoch != 0 && base.index > saved_index) {
    *state.mutable_base() = index.describe_base(base.index);
    return true;
  }
  const bool is_adjacent = base.index == saved_index;
  const bool is_complete = base.index <= saved_index;
  if (is_adjacent || index.contains_position(state.base().point().epoch(), saved_index)) {
    index.trim_to_base(state.base());
  } else {
    index.reset_to_base(state.base());
  }
  return is_complete;
}

// A server that was down while a leader of 0.2.0 replaced the provisional instance ID still has that one.
bool belongs_to_cluster(const std::string& stored_id, const std::string& configured_id) {
  return are_cluster_ids_compatible(stored_id, configured_id) ||
         (stored_id == format_cluster_id(get_cluster_name(configured_id), kProvisionalInstanceId) &&
          parse_random_id(configured_id) < kMinInitialInstanceId);
}

Result<void> parse_state(const std::string& bytes, const Identity& identity, const std::string& directory,
                         proto::LogState& state) {
  if (!state.ParseFromString(bytes) || state.format_version() == 0 || state.format_version() > kStateFormatVersion) {
    return make_error(ErrorCode::corruption, "log state in {} has format version {}, expected 1 to {}", directory,
                      state.format_version(), kStateFormatVersion);
  }
  const std::string cluster_id = get_stored_cluster_id(state);
  if (!belongs_to_cluster(cluster_id, identity.cluster_id) || state.name() != identity.name) {
    return make_error(ErrorCode::wrong_cluster, "{} belongs to server {} of cluster {}, not to server {} of cluster {}",
                      directory, quote_key(state.name()), cluster_id, quote_key(identity.name), identity.cluster_id);
  }
  return {};
}

// Keeps the oldest and the newest of `ids`, `max_count` in total. An erased ID can only keep the disk from counting.
void limit_disk_ids(auto& ids, int max_count) {
  if (std::ssize(ids) > max_count) ids.erase(ids.begin() + max_count / 2, ids.end() - max_count / 2);
}

void restore_identity(RecoveredLog& log, Identity& identity) {
  proto::LogState& state = log.state;
  const TopologyPtr topology = log.index.find_topology(log.index.get_last().index);
  // An unverified directory may be a copy, whose original still runs. The new ID tells the two apart. The earlier IDs
  // stay, because a record that this replica lacks may bind any of them.
  if (state.disk_ids().empty() || (!log.is_verified && is_safeguard_enabled("copied_disk"))) {
    state.add_disk_ids(identity.incarnation);
    limit_disk_ids(*state.mutable_disk_ids(), kMaxStoredDiskIdCount);
  }
  identity.disk_ids.assign(state.disk_ids().begin(), state.disk_ids().end());
  limit_disk_ids(identity.disk_ids, kMaxHelloDiskIdCount);
  // A saved ID takes precedence: the record that replaces a provisional one may be uncommitted.
  if (topology && state.instance_id() == 0) state.set_instance_id(get_instance_id(*topology));
  identity.context->bind_instance(state.instance_id());
  if (!state.fork_reason().empty()) identity.context->record_fork(state.fork_reason());
}

}  // namespace

std::string get_stored_cluster_id(const proto::LogState& state) {
  const std::uint64_t instance_id = state.format_version() == 1 ? kProvisionalInstanceId : state.instance_id();
  if (parse_random_id(state.cluster_id()) || instance_id == 0) return state.cluster_id();
  return format_cluster_id(state.cluster_id(), instance_id);
}

LogRecordPtr create_base_record(const proto::LogBase& base) {
  std::string entries;
  append_entry(entries, kBaseRecordVersion, "");
  return LogRecord::create(get_base_header(base), entries, &base.topology());
}

Result<RecoveredLog> recover_log(FileSystem& file_system, Identity& identity, const LogOptions& options) {
  RecoveredLog log;
  LogStorage::Recovery recovery;
  auto storage = LogStorage::open(
      file_system, options.storage,
      [&](const LogRecordPtr& record, std::optional<std::size_t> full_bytes) {
        replay_record(log.index, record, full_bytes, options.cache_bytes);
      },
      recovery);
  RETURN_IF_ERROR(storage);
  log.storage = std::move(*storage);
  proto::LogState& state = log.state;
  if (!recovery.state.empty()) RETURN_IF_ERROR(parse_state(recovery.state, identity, options.storage.directory, state));
  const bool is_provisional = recovery.is_truncation_provisional;
  const bool is_damaged = !apply_saved_base(log.index, state) || (recovery.is_damaged && !is_provisional);
  RETURN_IF_ERROR(log.index.resolve_topologies());
  if (is_damaged) count_probe("log_recovery_found_damage");
  if (const CommitPoint& point = recovery.commit_point;
      point.index > state.commit_point().index() && log.index.contains_position(point.epoch, point.index)) {
    encode_point(point, *state.mutable_commit_point());
  }

  const std::string marker_scope = options.boot_id + ":" + options.storage.directory;
  auto marker = RestartMarker::open(file_system, options.marker_directory, marker_scope,
                                    get_cluster_name(identity.cluster_id), identity.name);
  RETURN_IF_ERROR(marker);
  log.marker = std::move(*marker);
  const auto content = log.marker.read_content();
  RETURN_IF_ERROR(content);
  const bool has_marker = content->incarnation != 0;
  const std::uint64_t expected_write_count = has_marker ? content->write_count : state.expected_write_count();
  const bool is_behind_marker = (has_marker && content->incarnation != state.incarnation()) ||
                                (!is_provisional && expected_write_count > log.storage->get_write_count());
  state.set_is_truncation_provisional(is_provisional);
  state.set_expected_write_count(is_provisional ? expected_write_count : 0);
  if (is_provisional) {
    LOG_ERROR(
        "the log is unreadable after index {}; unless it catches up from a leader, restart this server once the disk "
        "is "
        "readable",
        log.index.get_last().index);
  }
  if (is_behind_marker) count_probe("log_recovery_found_old_disk");
  // `init` stores the first record before the state. A leader's records follow a promise.
  if (log.index.get_last().index == kGenesisPoint.index && state.promised_epoch() == 0) state.clear_has_lost_state();
  state.set_has_lost_state(state.has_lost_state() || recovery.state.empty() || is_damaged || is_behind_marker);
  state.set_format_version(kStateFormatVersion);
  state.set_cluster_id(identity.cluster_id);
  state.set_name(identity.name);
  // The state must preserve what the marker proves before the marker is erased.
  if (is_provisional) RETURN_IF_ERROR(log.storage->save_state(state.SerializeAsString()));
  // One path can lead to a copy and to its original, which may still run on this machine.
  const bool is_same_directory = state.directory_id() == options.directory_id;
  log.is_verified = has_marker && is_same_directory && !is_provisional &&
                    (!state.has_lost_state() || !is_safeguard_enabled("verify_marker"));
  if (!log.is_verified) state.clear_trusted_topology_index();

  restore_identity(log, identity);
  state.set_directory_id(options.directory_id);
  state.set_promised_epoch(std::max(state.promised_epoch(), log.index.get_last().epoch));
  // A new incarnation makes every older copy of the directory differ from the marker. A marker that is about to
  // differ from a good disk is erased first, so that a crash here does not look like an old disk.
  state.set_incarnation(identity.incarnation);
  if ((has_marker && !is_behind_marker) || is_provisional) RETURN_IF_ERROR(log.marker.write_content({}));
  RETURN_IF_ERROR(log.storage->save_state(state.SerializeAsString()));
  RETURN_IF_ERROR(
      log.marker.write_content({log.is_verified ? identity.incarnation : 0, log.storage->get_write_count()}));
  LOG_INFO("log recovered: base_index={} last_index={} promised_epoch={} is_verified={} is_damaged={} is_old_disk={}",
           log.index.get_base().index, log.index.get_last().index, state.promised_epoch(), log.is_verified, is_damaged,
           is_behind_marker);
  return log;
}

}  // namespace tillerkv

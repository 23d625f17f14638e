#include "table/placement/import_steps.h"

#include <xxhash.h>

#include "common/bytes.h"
#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "protocol/import_jobs.h"
#include "protocol/lost_ranges.h"
#include "protocol/published_parts.h"
#include "protocol/restore_state.h"
#include "table/placement/import_placement.h"

namespace tillerkv {
namespace {

using Request = proto::ImportRequest;

constexpr int kMaxActiveJobCount = 16;
// An importer that has missed the end of its job can ask for it until this many newer jobs have ended.
constexpr int kMaxEndedJobCount = 32;
// A target that is copying rows reports progress more often than this.
constexpr Duration kMinMoveStallDuration = 2s;
// A whole topology travels in one frame, and so does a server's status, which has both bounds of each shard.
constexpr std::size_t kMaxTopologyBytes = kMaxFrameBytes / 3;

const proto::ImportJob* find_requested_job(const proto::Topology& topology, const Request& request) {
  if (request.job_id() != 0) return find_job(topology, request.job_id());
  const proto::ImportJob* newest = nullptr;
  for (const proto::ImportJob& job : topology.imports()) {
    const bool is_match = request.job().name().empty() ? get_job_range(job) == get_job_range(request.job())
                                                       : job.name() == request.job().name();
    if (is_match && (!newest || job.id() > newest->id())) newest = &job;
  }
  return newest;
}

Result<void> check_restore_state(const proto::Topology& topology, const KeyRange& range) {
  const RestoreState restore = decode_restore_state(topology.restore());
  if (restore.is_in_progress() == (range.end > kSystemKeyBegin)) return {};
  if (restore.is_in_progress()) return make_error(ErrorCode::invalid_argument, "{}", restore.make_refusal().message);
  const auto contains_range = [&](const KeyRange& lost) { return lost.begin <= range.begin && range.end <= lost.end; };
  if (restore.is_standby || std::ranges::any_of(list_lost_ranges(topology), contains_range)) return {};
  return make_error(ErrorCode::invalid_argument,
                    "only a restore into an empty cluster or of lost shards can import system rows");
}

Result<void> reserve_range(const ClusterView& view, const Request& request, proto::Topology& next) {
  const KeyRange range = get_job_range(request.job());
  if (request.last_job_id() != get_last_job_id(next)) {
    return make_error(ErrorCode::conflict, "an import job has begun after job {}", request.last_job_id());
  }
  RETURN_IF_ERROR(check_restore_state(next, range));
  if (const Version version = next.restore().backup_version();
      request.job().kind() == proto::ImportJob::CLUSTER_RESTORE && request.job().source_version() != version) {
    return make_error(ErrorCode::invalid_argument, "another command has begun to load version {} instead of {}",
                      version, request.job().source_version());
  }
  for (const proto::ImportJob& job : next.imports()) {
    if (!is_job_active(job) || job.end() <= range.begin || range.end <= job.begin()) continue;
    return make_error(ErrorCode::range_reserved,
                      "the import job {} has reserved {}; complete it, or end it with --abort", quote_key(job.name()),
                      quote_range(get_job_range(job)));
  }
  if (std::ranges::count_if(next.imports(), is_job_active) >= kMaxActiveJobCount) {
    return make_error(ErrorCode::too_large, "{} import jobs are active, which is the limit", kMaxActiveJobCount);
  }
  // Otherwise the range would reject writes for as long as the publication waits for that server.
  for (auto [index, end_index] = find_shard_indexes(next, range); index < end_index; ++index) {
    for (const std::string& name : list_staging_servers(view, next.shards(index))) {
      if (!view.is_down(name)) continue;
      return make_error(ErrorCode::unavailable, "the import waits for table server {}, which is down", name);
    }
  }
  proto::ImportJob& job = *next.add_imports();
  job.set_id(request.last_job_id() + 1);
  job.set_name(request.job().name());
  job.set_begin(range.begin);
  job.set_end(range.end);
  job.set_part_count(request.job().part_count());
  job.set_replaces_rows(request.job().replaces_rows());
  if (get_cluster_version(next) >= kClusterVersion5) {
    job.set_kind(request.job().kind());
    job.set_backup_id(request.job().backup_id());
    job.set_source_version(request.job().source_version());
  }
  const std::string_view bounds[] = {range.begin, range.end};
  split_shards(bounds, next);
  return assign_refill_servers(view, range, next);
}

Result<void> begin_part(const ClusterView& view, const Request& request, proto::ImportJob& job, proto::Topology& next) {
  RETURN_IF_ERROR(place_part(view, job, request, next));
  proto::ImportPart& part = *job.add_parts();
  part.set_index(request.part().index());
  part.set_fingerprint(request.part().fingerprint());
  part.set_begin(request.part().begin());
  part.set_end(request.part().end());
  return {};
}

Result<void> add_slow_server(const ClusterView& view, const std::string& name, proto::ImportJob& job) {
  if (!find_server(*view.topology, name)) {
    return make_error(ErrorCode::invalid_argument, "there is no table server named {}", quote_key(name));
  }
  count_probe("import_slow_server_reported");
  LOG_WARNING("import job {} continues without the slow table server {}", quote_key(job.name()), name);
  job.add_slow_servers(name);
  return {};
}

Result<void> check_topology_size(const proto::Topology& next) {
  if (const std::size_t bytes = next.ByteSizeLong(); bytes > kMaxTopologyBytes) {
    return make_error(ErrorCode::too_large,
                      "the shard bounds and the active imports would take {} bytes, and the limit is {}; use shorter "
                      "prefixes, or fewer imports or parts at once",
                      bytes, kMaxTopologyBytes);
  }
  return {};
}

bool has_lost_system_rows(const proto::Topology& topology) {
  const std::vector<KeyRange> ranges = list_lost_ranges(topology);
  return !ranges.empty() && ranges.back().end > kSystemKeyBegin;
}

bool may_record_other_job(const proto::Topology& topology, const proto::ImportJob* job) {
  // Job IDs are consecutive, so the list is complete if it is as long as the last one.
  if (topology.restore().backup_id() != 0 || std::cmp_less(topology.imports_size(), get_last_job_id(topology)))
    return true;
  return job != nullptr && std::ranges::any_of(topology.imports(), [&](const proto::ImportJob& other) {
           return &other != job && other.name() == job->name() && needs_record(other);
         });
}

// Invalidates `job`.
void end_job(proto::ImportJob::State state, proto::ImportJob& job, proto::Topology& next) {
  // The leader writes the records of published parts from this list, and cannot before the refill of the system rows.
  const bool are_records_deferred = has_lost_system_rows(next);
  job.set_state(state);
  for (proto::ImportPart& part : *job.mutable_parts()) {
    part.clear_begin();
    part.clear_end();
  }
  for (auto [index, end_index] = find_shard_indexes(next, get_job_range(job)); index < end_index; ++index) {
    proto::Shard& shard = *next.mutable_shards(index);
    if (shard.is_lost() && state == proto::ImportJob::PUBLISHED) {
      count_probe("lost_shard_refilled");
      auto& ranges = *job.mutable_refilled_ranges();
      if (ranges.empty() || ranges.rbegin()->end() != shard.begin()) ranges.Add()->set_begin(shard.begin());
      ranges.rbegin()->set_end(std::string(get_shard_end(next, index)));
      shard.set_is_lost(false);
      *shard.mutable_replicas() = shard.refill_servers();
    }
    shard.clear_refill_servers();
  }
  auto& jobs = *next.mutable_imports();
  const std::uint64_t last_id = get_last_job_id(next);
  const auto position = std::find(jobs.pointer_begin(), jobs.pointer_end(), &job);
  std::rotate(position, position + 1, jobs.pointer_end());
  const auto is_removable = [&](const proto::ImportJob& other) {
    if (are_records_deferred && (needs_record(other) || needs_replacement_record(next, other))) return false;
    return !is_job_active(other) && other.id() != last_id;
  };
  while (std::ranges::count_if(jobs, is_removable) > kMaxEndedJobCount)
    jobs.erase(std::ranges::find_if(jobs, is_removable));
}

// Unlike find_report, it accepts the report of an earlier topology, because each step of a job changes the topology.
bool is_range_served(const ClusterView& view, const std::string& name, const KeyRange& range) {
  const auto& status = view.get_server(name).status;
  if (!status || !view.can_serve_reads(name)) return false;
  const auto report = std::partition_point(status->shards().begin(), status->shards().end(),
                                           [&](const proto::ShardReport& entry) { return entry.end() < range.end; });
  return report != status->shards().end() && report->begin() <= range.begin && report->readable_from() != 0;
}

bool has_copy_sources(const ClusterView& view, const KeyRange& job_range) {
  for (auto [index, end_index] = find_shard_indexes(*view.topology, job_range); index < end_index; ++index) {
    const KeyRange range = get_shard_range(*view.topology, index);
    const auto is_source = [&](const std::string& name) { return is_range_served(view, name, range); };
    if (std::ranges::count_if(view.topology->shards(index).replicas(), is_source) < 2) return false;
  }
  return true;
}

Result<void> publish_job(const ClusterView& view, const Request& request, proto::ImportJob& job,
                         proto::Topology& next) {
  RETURN_IF_ERROR(check_restore_state(next, get_job_range(job)));
  const proto::ImportReply state = describe_import(view, request);
  if (!are_all_parts_staged(job) || state.layout_hash() != request.layout_hash() ||
      needs_refill_servers(view, get_job_range(job)) ||
      std::ranges::any_of(state.shards(), &proto::ImportShard::is_moving)) {
    return make_error(ErrorCode::conflict, "a part of import job {} is not staged, or its servers have changed",
                      job.id());
  }
  const std::vector<RowTotals> shard_totals = decode_shard_totals(request.shard_totals());
  RowTotals totals;
  for (const RowTotals& shard : shard_totals) totals += shard;
  if (std::ssize(shard_totals) != state.shards_size() || totals != sum_part_totals(job)) {
    return make_error(ErrorCode::invalid_argument, "the {} rows of {} shards are not the {} rows of the parts",
                      totals.row_count, shard_totals.size(), sum_part_totals(job).row_count);
  }
  // The leader logs those records only after the refill, so a copy of the cluster at its version would lack them.
  const auto is_unrecorded = [&](const proto::ImportJob& other) {
    return other.version() > job.source_version() && needs_record(other);
  };
  if (job.kind() == proto::ImportJob::EXACT_REFILL && job.end() > kSystemKeyBegin &&
      std::ranges::any_of(next.imports(), is_unrecorded)) {
    return make_error(
        ErrorCode::invalid_argument,
        "an import was published after version {}, at which the refill's rows were read; repeat the command",
        job.source_version());
  }
  count_probe("import_published");
  job.set_shard_totals(request.shard_totals());
  job.set_has_copy_sources(has_copy_sources(view, get_job_range(job)));
  end_job(proto::ImportJob::PUBLISHED, job, next);
  return {};
}

// Invalidates `job`.
void abort_job(const std::string& reason, proto::ImportJob& job, proto::Topology& next) {
  count_probe("import_aborted");
  job.set_abort_reason(reason);
  job.clear_parts();
  end_job(proto::ImportJob::ABORTED, job, next);
}

// Whether `request` has nothing left to change in the active `job`.
bool is_step_applied(const Request& request, const proto::ImportJob& job) {
  const proto::ImportPart* part = find_part(job, request.part().index());
  if (request.step() == Request::BEGIN_PART) return part != nullptr;
  if (request.step() == Request::FINISH_PART) return !part || part->is_staged();
  if (request.step() == Request::REPORT_SLOW_SERVER) return contains_name(job.slow_servers(), request.slow_server());
  return request.step() == Request::QUERY || request.step() == Request::RESERVE;
}

Result<void> apply_step(const ClusterView& view, const Request& request, proto::ImportJob& job, proto::Topology& next) {
  if (get_job_range(request.job()) != get_job_range(job) || request.part().index() >= job.part_count()) {
    return make_error(ErrorCode::invalid_argument, "import job {} has the range {} and {} part(s)",
                      quote_key(job.name()), quote_range(get_job_range(job)), job.part_count());
  }
  if (request.step() == Request::BEGIN_PART) return begin_part(view, request, job, next);
  if (request.step() == Request::REPORT_SLOW_SERVER) return add_slow_server(view, request.slow_server(), job);
  if (request.step() == Request::PUBLISH) return publish_job(view, request, job, next);
  if (request.step() == Request::FINISH_PART) {
    auto& part = *std::ranges::find(*job.mutable_parts(), request.part().index(), &proto::ImportPart::index);
    part.set_is_staged(true);
    *part.mutable_totals() = encode_totals(decode_totals(request.part().totals()));
  } else {
    abort_job(request.abort_reason(), job, next);
  }
  return {};
}

}  // namespace

Result<std::optional<proto::Topology>> plan_import_step(const ClusterView& view, const Request& request) {
  const proto::ImportJob* job = find_requested_job(*view.topology, request);
  std::optional<proto::Topology> next;
  if (!job || !is_job_active(*job)) {
    if (request.step() == Request::RESERVE) RETURN_IF_ERROR(reserve_range(view, request, next.emplace(*view.topology)));
  } else if (request.job_id() != 0 && !is_step_applied(request, *job)) {
    auto& jobs = *next.emplace(*view.topology).mutable_imports();
    RETURN_IF_ERROR(apply_step(view, request, *std::ranges::find(jobs, job->id(), &proto::ImportJob::id), *next));
  } else if (request.step() != Request::PUBLISH && needs_refill_servers(view, get_job_range(*job))) {
    RETURN_IF_ERROR(assign_refill_servers(view, get_job_range(*job), next.emplace(*view.topology)));
  }
  // The limit must not prevent a refill.
  if (next && (request.step() == Request::RESERVE || request.step() == Request::BEGIN_PART) &&
      list_lost_ranges(*next).empty()) {
    RETURN_IF_ERROR(check_topology_size(*next));
  }
  return next;
}

proto::ImportReply describe_import(const ClusterView& view, const Request& request) {
  const proto::Topology& topology = *view.topology;
  proto::ImportReply reply;
  reply.set_last_job_id(get_last_job_id(topology));
  for (const KeyRange& range : list_lost_ranges(topology)) {
    proto::KeyRange& lost_range = *reply.add_lost_ranges();
    lost_range.set_begin(range.begin);
    lost_range.set_end(range.end);
  }
  for (const proto::ImportJob& other : topology.imports()) {
    // It has lost no row.
    if (get_job_kind(other) == proto::ImportJob::EXACT_REFILL) continue;
    for (const proto::KeyRange& refilled : other.refilled_ranges()) {
      if (refilled.begin() >= request.job().end() || refilled.end() <= request.job().begin()) continue;
      reply.set_refill_version(std::max(reply.refill_version(), other.version()));
    }
  }
  reply.set_records_published_parts(true);
  const proto::ImportJob* job = find_requested_job(topology, request);
  reply.set_may_record_other_job(may_record_other_job(topology, job));
  if (request.job().name().empty() && !request.has_archive_report() && has_lost_system_rows(topology)) {
    Version recorded_version = 0;
    reply.set_published_part_mutations(encode_published_parts(topology, recorded_version));
  }
  if (job) *reply.mutable_job() = *job;
  if (!job || !is_job_active(*job)) return reply;
  Duration min_stall_duration = Duration::max();
  for (auto [index, end_index] = find_shard_indexes(topology, get_job_range(*job)); index < end_index; ++index) {
    proto::ImportShard& shard = *reply.add_shards();
    shard.set_begin(topology.shards(index).begin());
    shard.set_end(std::string(get_shard_end(topology, index)));
    for (std::string& name : list_staging_servers(view, topology.shards(index))) shard.add_servers(std::move(name));
    for (const std::string& name : topology.shards(index).incoming()) {
      if (!contains_name(shard.servers(), name)) continue;
      shard.set_is_moving(true);
      min_stall_duration = std::min(min_stall_duration, view.get_server(name).copy_stall_duration);
    }
    std::string bytes = shard.SerializeAsString();
    // A server that has restarted may have another disk, so what it has sealed before proves nothing.
    for (const std::string& name : shard.servers()) {
      const proto::Server* server = find_server(topology, name);
      append_fixed64(bytes, server ? server->disk_id() : 0);
      append_fixed64(bytes, view.get_server(name).connection_time.time_since_epoch().count());
    }
    reply.set_layout_hash(XXH3_64bits_withSeed(bytes.data(), bytes.size(), reply.layout_hash()));
  }
  reply.set_are_moves_stalled(min_stall_duration != Duration::max() && min_stall_duration >= kMinMoveStallDuration);
  for (const proto::Server& server : topology.servers()) {
    (*reply.mutable_server_addresses())[server.name()] = server.address();
  }
  return reply;
}

Result<void> apply_restore_state(proto::RestoreState state, proto::Topology& next) {
  const proto::RestoreState& previous = next.restore();
  const bool changes_version = previous.backup_version() != 0 && state.backup_version() != previous.backup_version();
  if (changes_version && get_cluster_version(next) < kClusterVersion5) {
    return make_error(ErrorCode::invalid_argument,
                      "the cluster holds a part of version {}, and needs cluster version 5 to load another; pass "
                      "--version {}, or create the cluster again",
                      previous.backup_version(), previous.backup_version());
  }
  if (changes_version) count_probe("restore_version_replaced");
  Version loaded_version = state.backup_version();
  for (proto::ImportJob& job : *next.mutable_imports()) {
    if (get_job_kind(job) != proto::ImportJob::CLUSTER_RESTORE) continue;
    if (changes_version && job.kind() == proto::ImportJob::UNTYPED) {
      job.set_kind(proto::ImportJob::CLUSTER_RESTORE);
      job.set_backup_id(previous.backup_id());
      job.set_source_version(previous.backup_version());
    }
    if (job.state() != proto::ImportJob::PUBLISHED) continue;
    loaded_version = job.kind() == proto::ImportJob::UNTYPED ? state.backup_version() : job.source_version();
  }
  if (state.is_complete() && loaded_version != state.backup_version()) {
    return make_error(ErrorCode::invalid_argument, "another command has loaded version {} instead of {}",
                      loaded_version, state.backup_version());
  }
  const bool ends_load =
      changes_version || state.is_complete() != previous.is_complete() || state.is_standby() != previous.is_standby();
  *next.mutable_restore() = std::move(state);
  if (!ends_load) return {};
  // These jobs are those of other commands or of followers. They can no longer be published, and would block writes.
  auto& jobs = *next.mutable_imports();
  for (auto job = std::ranges::find_if(jobs, is_job_active); job != jobs.end();
       job = std::ranges::find_if(jobs, is_job_active)) {
    abort_job("another command has completed the restore, chosen another version or promoted the cluster", *job, next);
  }
  return {};
}

void drop_shard_totals(proto::Topology& next) {
  for (proto::ImportJob& job : *next.mutable_imports()) job.clear_shard_totals();
}

}  // namespace tillerkv

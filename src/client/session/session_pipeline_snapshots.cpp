// The cached snapshots of a session (R5).
#include "client/session/session_pipeline.h"
#include "client/session/snapshot_rows.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

Error make_unavailable_error(const KeyRange& bounds) {
  return classify_unapplied_error(format_error(
      ErrorCode::unavailable, "the range from {} to {} is being loaded again, or exceeds cache_memory_bytes",
      quote_key(bounds.begin), quote_key(bounds.end)));
}

}  // namespace

// Its rows are copied at the call. Those that are behind rows.version receive their writes until they have reached it.
struct SessionPipeline::SnapshotRequest {
  Promise<CachedSnapshot> promise;
  SnapshotRows rows;
  std::vector<WriteOverlay::Commit> later_commits;
  std::optional<Error> error;
  DelayQueue::Handle timeout{};
};

void SessionPipeline::create_snapshot(Instant deadline, Promise<CachedSnapshot> promise) {
  if (Result<void> checked = check_waiting_calls(); !checked) {
    return promise.set_result(std::unexpected(std::move(checked.error())));
  }
  const auto request = std::make_shared<SnapshotRequest>(std::move(promise));
  Version min_version = cache_.get_min_snapshot_version();
  Version common_version = cache_.get_range_count() == 0 ? 0 : std::numeric_limits<Version>::max();
  for (std::size_t index = 0; index < cache_.get_range_count(); ++index) {
    const CachedRange& range = cache_.get_range(index);
    if (!range.is_usable())
      return request->promise.set_result(std::unexpected(make_unavailable_error(range.get_bounds())));
    min_version = std::max(min_version, range.get_change_version());
    // A watch has promised that later reads are at least as new as its result.
    const Version watched_version = core_.get_watches().raise_to_results(range.get_bounds(), range.get_version());
    if (watched_version > range.get_version()) min_version = std::max(min_version, watched_version);
    common_version = std::min(common_version, range.get_version());
    request->rows.ranges.push_back({range.get_bounds(), range.get_rows()});
  }
  const Version version = request->rows.version = std::max(min_version, common_version);
  for (const WriteOverlay::Commit& commit : cache_.get_overlay().get_landed_commits()) {
    if (commit.version > version) request->later_commits.push_back(commit);
  }
  if (version == common_version) return complete_snapshot(*request);

  count_probe("cached_snapshot_waits");
  resume_notifications();
  for (std::size_t index = 0; index < cache_.get_range_count(); ++index) {
    core_.get_range_cache().await_version(cache_.get_range(index), version, *this);
  }
  snapshot_requests_.push_back(request);
  request->timeout = core_.get_delays().schedule_task(deadline, [self = shared_from_this(), request, version] {
    request->error = self->core_.is_closed()
                         ? make_closed_error()
                         : classify_unapplied_error(format_error(
                               ErrorCode::timeout, "the timeout expired before the cache reached version {}", version));
    self->complete_ready_snapshots();
  });
  complete_ready_snapshots();
}

void SessionPipeline::update_snapshots(Version version, const Mutation& mutation) {
  for (const auto& request : snapshot_requests_) {
    if (version <= request->rows.version) request->rows.apply_mutation(version, mutation);
  }
}

void SessionPipeline::fail_snapshots(const Error& error) {
  if (snapshot_requests_.empty() || core_.is_closed()) return;
  for (const auto& request : snapshot_requests_) request->error = error;
  core_.get_delays().schedule_task(core_.get_loop().get_time(),
                                   [self = shared_from_this()] { self->complete_ready_snapshots(); });
}

void SessionPipeline::complete_ready_snapshots() {
  std::vector<std::shared_ptr<SnapshotRequest>> ready_requests;
  std::erase_if(snapshot_requests_, [&](const std::shared_ptr<SnapshotRequest>& request) {
    bool is_behind = false;
    for (std::size_t index = 0; index < cache_.get_range_count() && !request->error; ++index) {
      const CachedRange& range = cache_.get_range(index);
      if (range.is_usable() && range.get_version() >= request->rows.version) continue;
      is_behind = true;
      if (range.is_interrupted()) request->error = make_unavailable_error(range.get_bounds());
    }
    if (is_behind && !request->error) return false;
    core_.get_delays().cancel_task(request->timeout);
    ready_requests.push_back(request);
    return true;
  });
  for (const auto& request : ready_requests) complete_snapshot(*request);
}

void SessionPipeline::complete_snapshot(SnapshotRequest& request) {
  if (request.error) return request.promise.set_result(std::unexpected(std::move(*request.error)));
  for (const WriteOverlay::Commit& commit : request.later_commits) {
    count_probe("cached_snapshot_has_later_commit");
    visit_mutations(commit.mutations,
                    [&](const Mutation& mutation) { request.rows.apply_mutation(commit.version, mutation); });
  }
  request.promise.set_result(CachedSnapshot(std::make_shared<const SnapshotRows>(std::move(request.rows))));
}

}  // namespace tillerkv::client

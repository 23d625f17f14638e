#include "table/shard/shard_purge.h"

#include "protocol/conversions.h"

namespace tillerkv {
namespace {

// For how long after a request the server reports is_purging.
constexpr Duration kRequestLifetime = 30s;

// Fails with `conflict` while old versions delay it.
Result<void> purge_files(const ShardState& state, const std::string& server_name, const KeyRange& range,
                         Version version) {
  const ShardViewPtr view = state.view.get_value();
  if (!view->store || !view->layout.topology) return make_error(ErrorCode::unavailable, "the row store is not open");
  // From then on, the server has applied `version`, and no copy of rows can write an older one.
  if (view->store->get_gc_watermark() < version) {
    return make_error(ErrorCode::conflict, "--version-retention or an open snapshot keeps the old versions readable");
  }
  // The layout must not be older than that watermark.
  if (state.view.get_value() != view) return make_error(ErrorCode::unavailable, "the shards are changing");
  for (const KeyRange& assigned : get_assigned_ranges(*view->layout.topology, server_name)) {
    const KeyRange part{std::max(assigned.begin, range.begin), std::min(assigned.end, range.end)};
    // A missing range may hold rows whose deletion the server has not applied.
    if (part.begin < part.end && !view->layout.available.find_range(part.begin, part.end)) {
      return make_error(ErrorCode::unavailable, "a shard of the range is being copied");
    }
  }
  if (view->layout.distrusted.overlaps_range(range)) {
    return make_error(ErrorCode::unavailable, "rows of the range are being repaired");
  }
  RETURN_IF_ERROR(view->store->purge_rows(range, version));
  const Result<std::vector<StagedFile>> files = view->store->get_staged_files().list_files();
  RETURN_IF_ERROR(files);
  for (const StagedFile& file : *files) {
    if (file.first_key < range.end && file.last_key >= range.begin) {
      return make_error(ErrorCode::unavailable, "an import or a copy has staged files in the range");
    }
  }
  return {};
}

}  // namespace

proto::PurgeReply advance_shard_purge(ShardState& state, const std::string& server_name,
                                      const proto::PurgeRequest& request, Instant now) {
  state.purge_expiry_time = now + kRequestLifetime;
  state.requested_flush_index = std::max(state.requested_flush_index.load(), request.trim_index());
  proto::PurgeReply reply;
  reply.set_gc_watermark(state.retention.get_gc_watermark());
  const Result<void> result = purge_files(state, server_name, {request.begin(), request.end()}, request.version());
  const bool needs_gc = !result && result.error().code == ErrorCode::conflict;
  if (needs_gc && request.revokes_pins()) {
    state.retention.revoke_expired_pins("it delayed a purge", now);
  }
  if (!result) encode_error(result.error(), *reply.mutable_error());
  return reply;
}

}  // namespace tillerkv

#include "client/session/session_cache.h"

#include <algorithm>

#include "common/test_hooks.h"
#include "tillerkv/limits.h"

namespace tillerkv::client {
namespace {

// Beyond this, a range that lacks the session's landed writes is read from the servers until it has caught up.
constexpr std::size_t kMaxLandedBytes = std::size_t{4} << 20;

bool may_write_to_range(std::string_view mutations, const KeyRange& range) {
  bool has_write = false;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    if (has_write) return;
    WriteOverlay::visit_written_keys(mutation, [&](std::string_view begin, std::string_view end) {
      has_write = begin < range.end && (end.empty() ? begin >= range.begin : end > range.begin);
    });
  });
  return has_write;
}

}  // namespace

void SessionCache::add_ranges(RangeCache& cache, std::vector<CacheRange> bounds, Version min_version,
                              CachedRange::Listener& listener) {
  min_server_version_ = min_version;
  std::erase_if(bounds, [](const CacheRange& range) { return range.begin == range.end; });
  std::ranges::sort(bounds, {}, &CacheRange::begin);
  ranges_.reserve(bounds.size());
  for (auto next = bounds.begin(); next != bounds.end();) {
    KeyRange merged{std::move(next->begin), std::move(next->end)};
    for (++next; next != bounds.end() && next->begin < merged.end; ++next) merged.end = std::max(merged.end, next->end);
    CachedRange& rows = cache.add_range(std::move(merged), min_version, listener);
    ranges_.push_back({&rows, min_version});
  }
  await_min_versions(cache, listener);
}

void SessionCache::await_min_versions(RangeCache& cache, CachedRange::Listener& listener) const {
  for (const Range& range : ranges_) {
    if (range.rows->get_version() < range.min_version) cache.await_version(*range.rows, range.min_version, listener);
  }
}

void SessionCache::remove_ranges(RangeCache& cache, CachedRange::Listener& listener) {
  for (const Range& range : std::exchange(ranges_, {})) cache.remove_range(*range.rows, listener);
}

void SessionCache::resume_listener(CachedRange::Listener& listener) const {
  for (const Range& range : ranges_) RangeCache::resume_listener(*range.rows, listener);
}

void SessionCache::prefetch_overlay() const {
  if (const WriteOverlay::Commit* commit = overlay_.get_oldest_landed()) prefetch_bytes(commit, sizeof(*commit));
}

void SessionCache::add_commit(std::uint64_t sequence, std::string mutations) {
  const auto is_written = [&](const Range& range) { return may_write_to_range(mutations, range.rows->get_bounds()); };
  const std::size_t first_range_index = std::ranges::find_if(ranges_, is_written) - ranges_.begin();
  overlay_.add_commit(
      {.sequence = sequence, .mutations = std::move(mutations), .first_range_index = first_range_index});
}

bool SessionCache::is_loading() const {
  return std::ranges::any_of(ranges_,
                             [](const Range& range) { return !range.rows->is_interrupted() && !range.is_readable(); });
}

const CachedRange* SessionCache::find_range(std::string_view key) const {
  const auto range =
      std::ranges::partition_point(ranges_, [&](const Range& range) { return range.rows->get_bounds().end <= key; });
  return range != ranges_.end() && range->rows->get_bounds().begin <= key && range->is_readable() ? range->rows
                                                                                                  : nullptr;
}

const CachedRange* SessionCache::find_range_below(std::string_view end) const {
  const auto range =
      std::ranges::partition_point(ranges_, [&](const Range& range) { return range.rows->get_bounds().end < end; });
  return range != ranges_.end() && range->rows->get_bounds().begin < end && range->is_readable() ? range->rows
                                                                                                 : nullptr;
}

void SessionCache::mark_landed(std::uint64_t sequence, Version version) {
  overlay_.mark_landed(sequence, version);
  unexplained_versions_.erase(std::ranges::remove(unexplained_versions_, version).begin(), unexplained_versions_.end());
  min_server_version_ = std::max(min_server_version_, version);
}

void SessionCache::raise_min_version(Version version) {
  min_server_version_ = std::max(min_server_version_, version);
  if (!is_safeguard_enabled("read_after_rejection")) return;
  for (Range& range : ranges_) range.min_version = min_server_version_;
}

void SessionCache::record_write(Version version) {
  if (!unexplained_versions_.empty() && unexplained_versions_.back() == version) return;
  if (!overlay_.has_landed_commit(version)) unexplained_versions_.push_back(version);
}

bool SessionCache::take_foreign_write(bool has_pending_commits) {
  if (unexplained_versions_.empty()) return false;
  const bool may_be_own = has_pending_commits && unexplained_versions_.size() <= kMaxPipelineDepth &&
                          std::ranges::min(unexplained_versions_) > min_server_version_;
  if (!may_be_own) unexplained_versions_.clear();
  return !may_be_own;
}

void SessionCache::prune_overlay() {
  while (const WriteOverlay::Commit* commit = overlay_.get_oldest_landed()) {
    if (retained_version_ != 0 && commit->version > retained_version_ &&
        overlay_.get_landed_bytes() <= kMaxLandedBytes) {
      return;
    }
    for (std::size_t index = commit->first_range_index; index < ranges_.size(); ++index) {
      Range& range = ranges_[index];
      // A commit stays until its writes have arrived, which would otherwise seem to be those of another client.
      const bool is_following = range.rows->is_following_writes();
      if (range.min_version >= commit->version || (is_following && range.rows->get_version() >= commit->version) ||
          (index > commit->first_range_index && !may_write_to_range(commit->mutations, range.rows->get_bounds()))) {
        continue;
      }
      if (is_following && overlay_.get_landed_bytes() <= kMaxLandedBytes) return;
      range.min_version = commit->version;
    }
    if (commit->first_range_index < ranges_.size()) raise_min_snapshot_version(commit->version);
    overlay_.remove_oldest_landed();
  }
}

}  // namespace tillerkv::client

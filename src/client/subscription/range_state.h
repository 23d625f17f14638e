// What the parts of the RangeCache share.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>
#include <memory>
#include <vector>

#include "client/subscription/listener_set.h"
#include "client/subscription/row_map.h"
#include "common/cache_line.h"
#include "common/time.h"

namespace tillerkv::client {

// The subscriptions that one replica serves. Each confirmed one has received all its writes through `version`.
struct SubscriptionStream {
  Version version = 0;
  std::vector<std::uint64_t> ids;  // Of its subscriptions.
  Version awaited_version = 0;     // See RangeCache::await_version.
  Version requested_version = 0;   // The last awaited_version that was sent.
  std::string cancelled_ids;       // Not yet sent.
};

// The subscription to a range, or to a part of it.
struct RangeSubscription {
  std::uint64_t id;
  SubscriptionStream* stream;
  std::uint32_t index;  // In the IDs of `stream`.
  bool is_confirmed = false;
};

// Names a range until it is removed, or loses its subscriptions.
using AttemptId = std::uint64_t;

// After this many, which is more than a shard has replicas, a range reloads instead of resuming.
inline constexpr int kMaxStalledResumeCount = 4;

struct RangeState final : CachedRange {
  RangeState(KeyRange range, Version min_version)
      : bounds(std::move(range)),
        rows(std::ranges::mismatch(bounds.begin, bounds.end).in1 - bounds.begin.begin()),
        base_version(min_version) {}
  RangeState(const RangeState&) = delete;

  const KeyRange& get_bounds() const override { return bounds; }
  State get_state() const override { return state; }

  bool is_interrupted() const override { return is_usable() ? !is_confirmed() : !is_new || state == State::uncached; }

  bool is_following_writes() const override { return is_usable() || (is_suspended && is_confirmed()); }

  // The streams advance the version, with no work per range.
  Version get_version() const override {
    if (!is_confirmed()) return base_version;
    Version version = std::numeric_limits<Version>::max();
    for (const RangeSubscription& part : subscriptions) version = std::min(version, part.stream->version);
    return std::max(version, base_version);
  }

  Version get_change_version() const override { return change_version; }
  const RowMap& get_rows() const override { return rows; }

  void prefetch_rows() const override {
    __builtin_prefetch(bounds.begin.data());
    __builtin_prefetch(bounds.end.data());
    rows.prefetch_index();
  }

  std::optional<std::string_view> find_value(std::string_view key) const override { return rows.find_value(key); }

  void scan_rows(std::string_view begin, std::string_view end, bool is_reverse,
                 const RowVisitor& visit) const override {
    begin = std::max<std::string_view>(begin, bounds.begin);
    end = std::min<std::string_view>(end, bounds.end);
    if (begin < end) rows.scan_rows(begin, end, is_reverse, visit);
  }

  bool is_confirmed() const {
    return !subscriptions.empty() && std::ranges::all_of(subscriptions, &RangeSubscription::is_confirmed);
  }

  bool can_resume() const { return is_usable() && stalled_resume_count < kMaxStalledResumeCount; }

  const KeyRange bounds;
  ListenerSet listeners;  // Those that are not paused.
  std::size_t reference_count = 0;
  RowMap rows;
  // The rows include every write through this version. Without rows: the minimum version of the load.
  Version base_version;
  Version change_version = 0;  // Of the load, or of the last write since.
  AttemptId attempt_id = 0;
  absl::InlinedVector<RangeSubscription, 1> subscriptions;
  std::vector<std::string> split_keys;  // Ascending: where the next subscriptions divide the range.
  // Packed writes that are received and not applied: the rows are loading, or another subscription is behind.
  std::string buffered_writes;
  std::size_t charged_bytes = 0;
  std::size_t evicted_bytes = 0;       // What it had reached at its last eviction.
  AttemptId suspension_id = 0;         // The attempt with which its last suspension began.
  Duration eviction_delay{};           // From its last eviction to its next load.
  Instant subscription_time;           // When `subscriptions` were sent.
  Instant load_time = Instant::max();  // Of the first read of this attempt.
  State state = State::loading;
  std::uint8_t failure_count = 0;         // Since the range was last usable and confirmed.
  std::uint8_t stalled_resume_count = 0;  // Those of the failures that ended a long wait for a resumption.
  std::uint8_t slow_load_count = 0;       // Those of the failures that ended a long load.
  bool is_new = true;                     // It is in its first State::loading.
  bool is_suspended = false;              // It loads no rows, and subscribes only to notify its listeners.
  bool is_change_queued = false;
};

}  // namespace tillerkv::client

#pragma once

#include <cstdint>
#include <functional>

#include "common/commit_point.h"
#include "common/keys.h"

namespace tillerkv {

struct WatchEvent {
  // True: the first write to the range after `point` will be reported. False: `point` includes such a write.
  bool is_registration = false;
  CommitPoint point;
};

// Reports the next write to a key range. It needs no lease holder.
class WatchSource {
 public:
  // Receives at most one registration, and then one write or error, which ends the watch. After an error, writes may
  // have been missed. It must not call the store.
  using Callback = std::move_only_function<void(const Result<WatchEvent>&)>;

  virtual ~WatchSource() = default;

  // The cost of a watch of `range` for the quota of its client, in units of a watch of one key.
  virtual std::size_t count_registrations(const KeyRange& /*range*/) const { return 1; }
  // Returns the ID for cancel_watch, or `unavailable`. `range` is valid and not empty.
  virtual Result<std::uint64_t> add_watch(const KeyRange& range, Callback callback) = 0;
  // No callback follows. Does nothing if the watch has ended.
  virtual void cancel_watch(std::uint64_t id) = 0;
};

}  // namespace tillerkv

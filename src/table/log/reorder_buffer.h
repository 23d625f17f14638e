#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "log.pb.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Restores the order of one epoch's appends, which reach a log replica from the lease holder and from other replicas.
class ReorderBuffer {
 public:
  // `report_gap` is called repeatedly while an append has waited too long for its predecessor. A delay that all paths
  // share, such as a queue on the holder's link, is no gap.
  ReorderBuffer(EventLoop& loop, std::function<void()> report_gap);

  // Takes the records of `request`. Returns false if the buffer is full.
  [[nodiscard]] bool add_append(proto::AppendRequest& request);
  // Returns an append whose previous_index is at most `matched_index`, if any. Call it until there is none.
  std::optional<proto::AppendRequest> take_append(std::uint64_t matched_index);
  void clear_appends();

 private:
  struct Append {
    proto::AppendRequest request;
    std::size_t bytes;
    Instant arrival_time;
  };

  void check_gap();

  EventLoop& loop_;
  std::function<void()> report_gap_;
  std::multimap<std::uint64_t, Append> appends_;  // By previous_index.
  std::size_t bytes_ = 0;
  std::unique_ptr<Timer> gap_timer_;
};

}  // namespace tillerkv

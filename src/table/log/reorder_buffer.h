#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "common/decaying_maximum.h"
#include "log.pb.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Restores the order of one epoch's appends, which reach a log replica from the lease holder and from other replicas.
//
// A record is late while a later request waits and the log does not grow. It counts as lost only once it is clearly
// later than any recent record that did arrive. A resend for mere lateness would add load to the holder's link, and so
// make further records late. See journal/leader-link.md.
class ReorderBuffer {
 public:
  // `report_gap` is called repeatedly while a record counts as lost.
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
  };
  // For the record after `matched_index`.
  struct Wait {
    std::uint64_t matched_index;
    Instant start_time;
  };

  void record_lateness(const proto::AppendRequest& request, std::optional<Wait>& wait);
  void check_gap();

  EventLoop& loop_;
  std::function<void()> report_gap_;
  std::multimap<std::uint64_t, Append> appends_;  // By previous_index.
  std::size_t bytes_ = 0;
  std::optional<Wait> wait_;
  std::optional<Wait> reported_wait_;  // Until the relayed copy of its record arrives.
  DecayingMaximum lateness_;
  std::unique_ptr<Timer> gap_timer_;
};

}  // namespace tillerkv

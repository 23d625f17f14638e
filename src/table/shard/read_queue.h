#pragma once

#include <array>
#include <deque>

#include "protocol/channel_server.h"

namespace tillerkv {

// The reads that wait for one reader loop. Those that start a transaction get a small share of the loop, so that
// snapshots, open transactions and the leader are not behind a backlog of new work. See journal/cold-start.md.
class ReadQueue {
 public:
  struct Read {
    ChannelId channel_id;
    // After this time, a reply might reach the sender after its timeout.
    Instant deadline;
    std::size_t request_bytes;
    proto::ReadRequest request;
  };

  bool is_empty() const { return classes_[0].reads.empty() && classes_[1].reads.empty(); }
  bool has_room(const proto::ReadRequest& request) const;
  void push_read(Read read);
  // Returns an expired read before any other. Requires: !is_empty().
  Read pop_read(Instant now);

 private:
  struct PriorityClass {
    std::deque<Read> reads;
    std::size_t request_bytes = 0;
  };

  PriorityClass& select_class(Instant now);

  // By starts_transaction.
  std::array<PriorityClass, 2> classes_;
  std::uint64_t selection_count_ = 0;
};

}  // namespace tillerkv

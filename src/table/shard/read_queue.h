#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "protocol/channel_server.h"

namespace tillerkv {

// The reads that wait for one reader loop. Those that start a transaction get a small share of the loop, so that
// snapshots, open transactions and the leader are not behind a backlog of new work. See journal/cold-start.md.
// Reads of many ranges, such as the loads of caches, get about half of the loop while others wait.
class ReadQueue {
 public:
  struct Read {
    ChannelId channel_id;
    // After this time, a reply might reach the sender after its timeout.
    Instant deadline;
    std::size_t request_bytes;
    proto::ReadRequest request;
  };

  bool is_empty() const {
    return std::ranges::all_of(classes_, [](const PriorityClass& entry) { return entry.reads.empty(); });
  }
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

  // By starts_transaction, then the bulk reads.
  std::array<PriorityClass, 3> classes_;
  std::uint64_t selection_count_ = 0;
  int reads_before_bulk_count_ = 0;  // How many other reads precede the next bulk read.
};

}  // namespace tillerkv

#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "protocol/channel_server.h"

namespace tillerkv {

// The reads that wait for one reader loop. Those that start a transaction get a small share of the loop, so that
// snapshots, open transactions and the leader are not behind a backlog of new work. See journal/cold-start.md.
// Reads of many ranges, such as the loads of caches, get about half of the loop while others wait.
// The reads of copies go first, for up to half of the time. A copy has few in flight, and each chunk needs the previous
// reply.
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
  // Must follow the execution of each popped read that has copy_options.
  void record_copy_read(Duration duration) { copy_priority_time_ += 2 * duration; }

 private:
  struct PriorityClass {
    std::deque<Read> reads;
    std::size_t request_bytes = 0;
  };

  PriorityClass& select_class(Instant now);

  // By starts_transaction, then the bulk reads, then those of copies.
  std::array<PriorityClass, 4> classes_;
  Instant copy_priority_time_;          // Until then, the other classes precede the reads of copies.
  bool has_waiting_copy_read_ = false;  // After the last pop_read.
  std::uint64_t selection_count_ = 0;
  int reads_before_bulk_count_ = 0;  // How many other reads precede the next bulk read.
};

}  // namespace tillerkv

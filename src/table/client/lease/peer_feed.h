#pragma once

#include <deque>
#include <utility>

#include "common/time.h"
#include "log.pb.h"

namespace tillerkv {

// The catch-up of one log member from the other members. The lease holder asks them for one chunk of committed records
// after the other, and they relay it, so that its own link carries none of them. Performs no I/O.
// See journal/leader-link.md.
class PeerFeed {
 public:
  PeerFeed(std::uint64_t next_index, Instant now) : next_index_(next_index), progress_time_(now) {}

  // The first record that no member has relayed.
  std::uint64_t get_next_index() const { return next_index_; }
  bool can_request(std::size_t window_bytes) const { return request_id_ == 0 && unacknowledged_bytes_ < window_bytes; }
  void record_request(std::uint64_t request_id) { request_id_ = request_id; }
  bool awaits_reply(std::uint64_t request_id) const { return request_id_ == request_id; }

  void record_reply(const proto::FetchReply& reply) {
    request_id_ = 0;
    next_index_ += reply.relayed_count();
    chunks_.push_back({next_index_ - 1, reply.relayed_bytes()});
    unacknowledged_bytes_ += reply.relayed_bytes();
  }

  void record_durable_index(std::uint64_t index, Instant now) {
    if (index > std::exchange(durable_index_, index)) progress_time_ = now;
    for (; !chunks_.empty() && chunks_.front().last_index <= index; chunks_.pop_front()) {
      unacknowledged_bytes_ -= chunks_.front().bytes;
    }
  }
  // When the member last stored a record.
  Instant get_progress_time() const { return progress_time_; }

 private:
  struct Chunk {
    std::uint64_t last_index;
    std::size_t bytes;
  };

  std::uint64_t next_index_;
  std::uint64_t request_id_ = 0;  // 0 unless a request is unanswered.
  std::deque<Chunk> chunks_;
  std::size_t unacknowledged_bytes_ = 0;
  std::uint64_t durable_index_ = 0;
  Instant progress_time_;
};

}  // namespace tillerkv

#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "tillerkv/transaction.h"

namespace tillerkv::client {

// Generated client IDs. Each has at most one commit in flight, so that every earlier outcome has been delivered and
// the server stores one outcome for it. See journal/client-ids.md.
class ClientIdPool {
 public:
  explicit ClientIdPool(EventLoop& loop) {
    prefix_ = fmt::format("{:016x}", loop.draw_random());
    prefix_ += fmt::format("{:08x}", loop.draw_random() >> 32);
  }

  CommitId acquire_id() {
    if (free_ids_.empty()) return {fmt::format("{}-{}", prefix_, slot_count_++), 1};
    CommitId id = std::move(free_ids_.back());
    free_ids_.pop_back();
    return id;
  }

  // Must not be called for a commit whose outcome is unknown: the next commit would discard that outcome.
  void release_id(CommitId id) {
    ++id.sequence;
    free_ids_.push_back(std::move(id));
  }

 private:
  std::string prefix_;
  std::uint64_t slot_count_ = 0;
  std::vector<CommitId> free_ids_;
};

}  // namespace tillerkv::client

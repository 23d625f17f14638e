#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "tillerkv/transaction.h"

namespace tillerkv::client {

// Generated client IDs. Each has at most one commit in flight, so that every earlier outcome has been delivered and
// the server stores one outcome for it. See journal/client-ids.md.
class ClientIdPool {
 public:
  // The sequences of a generated ID are multiples of this, so that one that a caller has derived can be refused.
  static constexpr std::uint64_t kSequenceStride = 1000;

  explicit ClientIdPool(EventLoop& loop) {
    prefix_ = fmt::format("~{:016x}", loop.draw_random());
    prefix_ += fmt::format("{:08x}-", loop.draw_random() >> 32);
  }

  // True for the IDs of every pool.
  static bool is_generated_id(std::string_view client_id) {
    return client_id.size() > kPrefixSize && client_id.front() == '~' &&
           client_id.find_first_not_of("0123456789abcdef", 1) == kPrefixSize - 1 && client_id[kPrefixSize - 1] == '-' &&
           client_id.find_first_not_of("0123456789", kPrefixSize) == std::string_view::npos;
  }

  CommitId acquire_id() {
    if (free_ids_.empty()) return {fmt::format("{}{}", prefix_, slot_count_++), kSequenceStride};
    CommitId id = std::move(free_ids_.back());
    free_ids_.pop_back();
    return id;
  }

  // Must not be called for a commit whose outcome is unknown: the next commit would discard that outcome.
  void release_id(CommitId id) {
    id.sequence += kSequenceStride;
    free_ids_.push_back(std::move(id));
  }

 private:
  static constexpr std::size_t kPrefixSize = 26;

  std::string prefix_;
  std::uint64_t slot_count_ = 0;
  std::vector<CommitId> free_ids_;
};

}  // namespace tillerkv::client

#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <utility>

namespace tillerkv::client {

// Watches that wait to send requests, in arrival order. Only those that hold one of a fixed number of slots may send,
// so that the client's other requests never queue behind more than that many.
class WatchQueue {
 public:
  static constexpr std::size_t kSlotCount = 256;

  bool has_waiting_watches() const { return !waiting_ids_.empty(); }
  bool can_admit_watch() const {
    return has_waiting_watches() && recent_ids_.size() + expiring_ids_.size() < kSlotCount;
  }

  void enqueue_watch(std::uint64_t id) { waiting_ids_.push_back(id); }

  // Gives a slot to the first watch, and returns its ID. Requires can_admit_watch().
  std::uint64_t admit_watch() {
    const std::uint64_t id = waiting_ids_.front();
    waiting_ids_.pop_front();
    recent_ids_.insert(id);
    return id;
  }

  // Does nothing if the watch holds no slot.
  void release_slot(std::uint64_t id) {
    recent_ids_.erase(id);
    expiring_ids_.erase(id);
  }

  // Frees the slots that have been held since before the previous call.
  void expire_slots() { expiring_ids_ = std::exchange(recent_ids_, {}); }

 private:
  std::deque<std::uint64_t> waiting_ids_;
  std::set<std::uint64_t> recent_ids_;
  std::set<std::uint64_t> expiring_ids_;
};

}  // namespace tillerkv::client

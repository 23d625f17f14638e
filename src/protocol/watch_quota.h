#pragma once

#include <cstddef>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv {

inline std::size_t count_bound_bytes(const KeyRange& range) { return range.begin.size() + range.end.size(); }

// Counts watches or subscriptions, and the bytes of their range bounds against a limit.
class WatchQuota {
 public:
  // For a client, and for its connection to a node.
  static WatchQuota create_for_client() { return {500'000, std::size_t{64} << 20}; }
  // What a node gives to the clients that have many watches. It leaves room for the others, and stays below the size at
  // which a burst of registrations would close the connection to a replica.
  static WatchQuota create_for_heavy_clients() { return {1'750'000, std::size_t{224} << 20}; }
  // For a node or a shard replica.
  static WatchQuota create_for_server() { return {2'000'000, std::size_t{256} << 20}; }
  // For a shard replica, which may have to take over the subscriptions of the others.
  static WatchQuota create_for_subscriptions() { return {4'000'000, std::size_t{512} << 20}; }

  // Returns `overloaded` if a watch of `bound_bytes` would exceed the limit.
  Result<void> check_capacity(std::size_t bound_bytes) const {
    if (count_ < max_count_ && bytes_ + bound_bytes <= max_bytes_) return {};
    return make_error(ErrorCode::overloaded, "{} watches with {} key bytes exist; the limits are {} and {}", count_,
                      bytes_, max_count_, max_bytes_);
  }
  std::size_t get_count() const { return count_; }
  void add_watch(std::size_t bound_bytes) {
    ++count_;
    bytes_ += bound_bytes;
  }
  void remove_watch(std::size_t bound_bytes) {
    --count_;
    bytes_ -= bound_bytes;
  }

 private:
  WatchQuota(std::size_t max_count, std::size_t max_bytes) : max_count_(max_count), max_bytes_(max_bytes) {}

  std::size_t max_count_;
  std::size_t max_bytes_;
  std::size_t count_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace tillerkv

#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <map>

namespace tillerkv {

// Shares a limit on the count and the bytes of pending requests among connections. One connection may use all of it.
// Once it is reached, a connection within its equal share displaces the newest requests of connections above theirs,
// which keeps the order of their other requests.
class ConnectionBudget {
 public:
  struct Usage {
    std::size_t count = 0;
    std::size_t bytes = 0;
  };

  // Must call remove_request.
  using Evictor = absl::FunctionRef<void(std::uint64_t connection_id, std::uint64_t request_id)>;

  explicit ConnectionBudget(const Usage& limit) : limit_(limit) {}

  // Returns whether `connection_id` may add a request of `bytes`, by which the total may exceed the limit.
  [[nodiscard]] bool admit_request(std::uint64_t connection_id, std::size_t bytes, Evictor evict_request);
  // A newer request has a higher `request_id`.
  void add_request(std::uint64_t connection_id, std::uint64_t request_id, std::size_t bytes);
  void remove_request(std::uint64_t connection_id, std::uint64_t request_id);

  const Usage& get_total() const { return total_; }
  Usage get_usage(std::uint64_t connection_id) const;

 private:
  struct Connection {
    Usage usage;
    absl::btree_map<std::uint64_t, std::size_t> request_bytes;  // By ID.
  };

  Usage limit_;
  Usage total_;
  std::map<std::uint64_t, Connection> connections_;  // Those with a request.
  std::uint64_t last_victim_id_ = 0;                 // The search for the next one starts here.
};

}  // namespace tillerkv

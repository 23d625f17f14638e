// Owner leases tie sessions to a process. See docs/ownership.md.
#pragma once

#include <cstdint>
#include <memory>
#include <stop_token>
#include <string>

#include "tillerkv/reader.h"

namespace tillerkv {

class Database;

namespace client {
struct LeaseState;
}  // namespace client

enum class LeaseRenewal : std::uint8_t {
  automatic,  // The client's thread renews the lease.
  manual,     // It does so only while the application calls OwnerLease::renew, several times in each TTL.
};

struct LeaseOptions {
  // The lease ends once the cluster has received no renewal for this long: 100 ms to 10 minutes. The time of a fault
  // of the cluster does not count.
  Timeout ttl = std::chrono::seconds(2);
  // Anyone can read it, for example to find the address of an actor's engine. At most kMaxLeaseValueBytes.
  detail::OptionMember<std::string> value = {};
  LeaseRenewal renew = LeaseRenewal::automatic;
  // Bounds open_lease.
  Timeout timeout = kDefaultTimeout;
  // After a stop request, open_lease ends no lease that was opened later. It may still succeed, or fails with
  // `cancelled`.
  detail::OptionMember<std::stop_token> stop_token = {};
};

struct ListSessionsOptions {
  // Lists only one of part_count disjoint parts of about equal size, so that each of many engines reads its own share.
  std::uint32_t part_index = 0;
  std::uint32_t part_count = 1;
  Timeout timeout = kDefaultTimeout;
};

// The end of a lease fences all the sessions that it owns, in one commit.
// A thread-safe handle. Its Database keeps the lease until `close`, even without a handle.
class OwnerLease {
 public:
  explicit OwnerLease(std::shared_ptr<client::LeaseState> state) : state_(std::move(state)) {}

  // Never reused, and higher for a later lease.
  std::uint64_t get_id() const;
  const std::string& get_name() const;
  const std::string& get_value() const;

  // For LeaseRenewal::manual. Does not wait. Fails with lease_ended if this client knows of the end.
  Result<void> renew() const;
  // ErrorCode::timeout does not prove that the lease is live: a client that is cut off learns nothing.
  Future<void> wait_until_ended(const WatchOptions& options = {}) const;
  // False once the lease has ended, or one TTL after the last renewal that a leader has confirmed was sent. Other
  // engines may then have its actors, and its sessions' cached snapshots fail. It may become true again.
  bool is_confirmed() const;
  // Completes when is_confirmed() is false. Unlike wait_until_ended, it needs no connection.
  Future<void> wait_until_unconfirmed(const WatchOptions& options = {}) const;
  // Waits for the earlier calls of its sessions, and then ends the lease; `timeout` bounds each step. The lease keeps
  // its sessions until they are claimed. After an error, it ends when its TTL has passed.
  Future<void> close(Timeout timeout = kDefaultTimeout) const;

 private:
  friend client::LeaseState;

  std::shared_ptr<client::LeaseState> state_;
};

}  // namespace tillerkv

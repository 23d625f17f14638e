#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "client/loop_stream.h"
#include "client/ownership/renewer_proxy.h"

namespace tillerkv::client {

// What the copies of an OwnerLease share.
struct LeaseState {
  static const std::shared_ptr<LeaseState>& get_state(const OwnerLease& lease) { return lease.state_; }
  Error make_end_error() const { return format_error(ErrorCode::lease_ended, "lease {} has ended", record.id); }
  // H8. From this time on, the lease may have ended without notice, unless a later renewal is confirmed.
  Instant get_unconfirmed_time() const { return confirmed_time->load() + ttl; }
  // Fails with `unavailable` from that time on.
  Result<void> check_confirmation() const;

  const std::shared_ptr<ClientCore> core;
  const std::uint64_t token;
  const LeaseRecord record;
  const bool is_manual;
  const Duration ttl;
  const LeaseRenewer::ConfirmedTime confirmed_time;
  const LeaseRenewer::CallCount renew_call_count = std::make_shared<std::atomic<std::uint64_t>>(0);
  std::atomic<bool> is_ended = false;
  std::atomic<bool> is_abandoned = false;  // The client has closed.
  // Used only on the loop.
  WaiterQueue<void> end_waiters{};
  WaiterQueue<void> confirmation_waiters{};  // Until it is unconfirmed.
  DelayQueue::Handle confirmation_check{};
  std::stop_source watch_source{};
};

// The owner leases that a client has opened, until it knows that they have ended. Use it only on the loop.
class LeaseHolder {
 public:
  LeaseHolder(const std::shared_ptr<ClientCore>& core, EventLoop& renewal_loop);

  // The arguments are valid.
  Future<OwnerLease> open_lease(std::string name, LeaseOptions options, Instant deadline);
  // Ends a lease of this or another client.
  Future<void> end_lease(std::uint64_t lease_id, Instant deadline);
  // The same, once the calls that the lease's sessions have accepted have ended, or `timeout` has passed.
  Future<void> close_lease(std::uint64_t lease_id, Timeout timeout);
  // While the application waits for its last calls, it cannot call `renew`, so the manual leases need no such calls.
  void set_finishing_calls(bool is_finishing);
  // Ends every held lease, and then runs `task`. A disconnected client runs it at once, and its leases expire.
  void end_all_leases(Task task);
  // Stops renewing, and fences the sessions of the lease. Does nothing unless it is held.
  void handle_lease_end(std::uint64_t lease_id);
  // Completes the lease's confirmation_waiters once it is unconfirmed.
  void notify_when_unconfirmed(const std::shared_ptr<LeaseState>& lease);
  // See LeaseState. Succeeds for a lease that is not held.
  Result<void> check_confirmation(std::uint64_t lease_id) const;
  void close();

 private:
  // `row` is the stored row of the live lease.
  void watch_for_end(const std::shared_ptr<LeaseState>& lease, const std::string& row);

  ClientCore& core_;
  std::weak_ptr<ClientCore> owner_;
  RenewerProxy renewer_;
  std::map<std::uint64_t, std::shared_ptr<LeaseState>> leases_;  // By ID.
};

}  // namespace tillerkv::client

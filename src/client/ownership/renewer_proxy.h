#pragma once

#include <set>

#include "client/connection/node_connections.h"
#include "client/ownership/lease_renewer.h"

namespace tillerkv::client {

// Runs a LeaseRenewer on `renewal_loop`, so that a long task on the client's `loop` ends no lease. It passes on each
// call, and the nodes that `connections` knows. Use it only on `loop`.
class RenewerProxy {
 public:
  RenewerProxy(EventLoop& loop, EventLoop& renewal_loop, const NodeConnections& connections);

  // See LeaseRenewer.
  void add_lease(std::uint64_t token, Duration ttl, LeaseRenewer::ConfirmedTime confirmed_time);
  void require_calls(std::uint64_t token, LeaseRenewer::CallCount call_count);
  void remove_lease(std::uint64_t token);
  void close();

 private:
  void update_nodes();

  EventLoop& renewal_loop_;
  const NodeConnections& connections_;
  std::set<std::uint64_t> tokens_;
  // Null without leases. The last task that is posted for it destroys it.
  std::unique_ptr<LeaseRenewer> renewer_;
  std::unique_ptr<Timer> update_timer_;
};

}  // namespace tillerkv::client

#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>

#include "table/client/replica_discovery.h"

namespace tillerkv {

// The lease holder's second connection to each log replica. It carries only renewals, which therefore wait neither
// behind appends nor for their retransmission.
class RenewalLinks {
 public:
  // `handle_reply` is called when replica `name` has accepted a renewal.
  RenewalLinks(EventLoop& loop, const ReplicaDiscovery& discovery,
               std::function<void(const std::string& name)> handle_reply)
      : loop_(loop), discovery_(discovery), handle_reply_(std::move(handle_reply)) {}

  // Keeps links to exactly those replicas that `is_needed` accepts and that the discovery reaches.
  void update_links(absl::FunctionRef<bool(const std::string& name)> is_needed);
  // Drops the renewal unless the link is open.
  void send_renewal(const std::string& name, std::uint64_t epoch, std::uint32_t silence_ms) const;

 private:
  EventLoop& loop_;
  const ReplicaDiscovery& discovery_;
  std::function<void(const std::string& name)> handle_reply_;
  std::map<std::string, std::unique_ptr<Link>> links_;  // By address.
};

}  // namespace tillerkv

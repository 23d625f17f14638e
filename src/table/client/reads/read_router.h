#pragma once

#include <functional>
#include <memory>

#include "client.pb.h"
#include "table/client/reads/read_router_options.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Sends reads to shard replicas: splits a request by shard, selects replicas, hedges and retries. Needs no leader.
class ReadRouter {
 public:
  // May move from `reply`, and may start other reads. Must not destroy the router.
  using Callback = std::move_only_function<void(proto::ReadReply& reply)>;

  // `directory` supplies the topology and the addresses, and may have neither yet.
  ReadRouter(EventLoop& loop, const ReplicaDiscovery& directory, const ReadRouterOptions& options = {});
  // Discards the pending callbacks.
  ~ReadRouter();

  // Calls `callback` once, within about request.timeout_ms and never from inside this call. `request` is valid, and
  // its id is ignored. All of the reply is read at one version. Its errors are transaction_too_old, future_version,
  // range_lost, overloaded and timeout. The parts of a read count against the ConnectionBudget of `connection_id`.
  void read_rows(proto::ReadRequest request, Callback callback, std::uint64_t connection_id = 0,
                 bool allows_mixed_versions = false);
  // Passes the pin to a few table servers, once one is connected. It reaches the others through the log.
  void pin_version(Version version);
  // For how long some shard has had no connected replica; 0 if each has one.
  Duration get_unreachable_duration() const;
  std::vector<std::string> list_unreached_replicas() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv

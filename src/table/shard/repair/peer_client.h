#pragma once

#include <functional>
#include <map>

#include "table/client/replica_discovery.h"

namespace tillerkv {

// A copy omits versions that a source may hold only after that source has failed for this long.
inline constexpr Duration kHistoryTimeout = 15s;

// Sends CopyRequests to other table servers. It connects on demand, and closes unused connections.
class PeerClient {
 public:
  // A successful reply covers a non-empty prefix of the requested range. May move from `reply`.
  using Callback = std::function<void(Result<proto::CopyReply>& reply)>;

  PeerClient(EventLoop& loop, const ReplicaDiscovery& directory);

  // False from the start of the server until a log replica has answered. list_sources is then empty.
  bool knows_sources() const { return directory_.get_topology() != nullptr; }
  // Returns the other servers of the shard of `key`: first those without a recent failure, then replicas before
  // incoming servers, then those in this zone. Equal ones are in random order.
  std::vector<std::string> list_sources(std::string_view key, bool includes_incoming = true) const;
  // Calls `callback` once, within a few seconds and never from inside this call.
  void send_request(const std::string& server_name, proto::CopyRequest request, Callback callback);
  // Tries `server_names` in order until one succeeds; those with a recent failure last. If all fail, the error is
  // `corruption` or transaction_too_old if any was, or else `timeout` if any was.
  void send_to_any(std::vector<std::string> server_names, const proto::CopyRequest& request, Callback callback);
  // Whether a recent request to server `name` had no definite reply.
  bool is_avoided(const std::string& name) const;
  // Whether the last request to `server_name` had no definite reply, and such failures began within kHistoryTimeout.
  bool may_return_soon(const std::string& server_name) const;

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    Instant use_time;
    Instant avoidance_end_time;
    std::optional<Instant> outage_start_time;  // Of the consecutive requests without a definite reply.
  };
  struct PendingRequest {
    std::string server_name;
    proto::Message message;
    Callback callback;
    Instant deadline;
  };

  void record_failure(Peer& peer);
  void connect_peer(const std::string& name, Peer& peer);
  Result<void> handle_message(const std::string& name, proto::Message& message);
  void handle_close(const std::string& name);
  void expire_requests();

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  std::map<std::string, Peer, std::less<>> peers_;
  std::map<std::uint64_t, PendingRequest> requests_;
  std::uint64_t last_id_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv

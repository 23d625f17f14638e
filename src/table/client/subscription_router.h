#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/registration_limiter.h"
#include "protocol/subscriptions.h"
#include "store/subscription_source.h"
#include "table/client/notifier_pool.h"

namespace tillerkv {

// Passes each subscription to a replica that holds its range, and each update to its client without decoding it. It has
// state for streams only, none for subscriptions, and it never retries: the client does.
class SubscriptionRouter : public SubscriptionSource {
 public:
  SubscriptionRouter(EventLoop& loop, const ReplicaDiscovery& directory, Listener& listener);

  void add_subscriptions(std::uint64_t client_id, std::string_view subscriptions) override;
  void cancel_subscriptions(std::uint64_t client_id, std::uint64_t stream_id, std::string_view ids) override;
  void request_update(std::uint64_t client_id, std::uint64_t stream_id, Version version) override;
  void end_stream(std::uint64_t client_id, std::uint64_t stream_id) override;
  void remove_client(std::uint64_t client_id) override;

 private:
  using Replica = NotifierPool::Replica;

  struct Stream {
    std::uint64_t client_id;
    Replica* replica;
    Version sent_version = 0;
    std::size_t cancellable_count = 0;  // Subscriptions minus cancellations.
  };

  // For one request: the replica of each shard index, or null.
  using ReplicaSelection = std::map<int, Replica*>;

  void send_paced_request(Replica& replica, const proto::Message& message) const;
  void end_client_streams(std::uint64_t client_id);
  Replica* select_replica(int shard_index, ReplicaSelection& selection);
  // Returns the replica for the beginning of the range, or null. Adds the keys at which another replica must take over.
  Replica* route_range(const Subscription& subscription, ReplicaSelection& selection, SubscriptionRoutes::Split& split);
  std::uint64_t open_stream(std::uint64_t client_id, Replica& replica);
  Result<void> handle_message(Replica& replica, proto::Message& message);
  void forward_update(StreamUpdate update);
  std::vector<std::uint64_t> list_streams(const Replica& replica) const;
  void remove_stream(std::uint64_t stream_id, bool notifies_client);

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  Listener& listener_;
  NotifierPool pool_;
  std::map<std::uint64_t, Stream> streams_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> client_streams_;  // Client ID, then stream ID.
  std::map<std::uint64_t, RegistrationLimiter> limiters_;             // By client ID.
  std::uint64_t last_stream_id_ = 0;
  std::map<std::string, Instant> point_times_;  // By replica name: when its streams without updates got its point.
};

}  // namespace tillerkv

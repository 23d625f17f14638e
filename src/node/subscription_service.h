#pragma once

#include <memory>
#include <set>

#include "node/point_authenticator.h"
#include "protocol/channel_server.h"
#include "store/store.h"

namespace tillerkv {

// Connects the subscriptions of clients to the store. It validates requests, and ends the streams of a slow client.
class SubscriptionService : private SubscriptionSource::Listener {
 public:
  SubscriptionService(Store& store, const ChannelServer& channels, PointAuthenticator& authenticator);

  Result<void> handle_request(ChannelId channel_id, const proto::SubscriptionRequest& request);
  void handle_close(ChannelId channel_id) { source_->remove_client(channel_id); }

 private:
  void handle_routes(ChannelId channel_id, SubscriptionRoutes& routes) override;
  bool handle_update(ChannelId channel_id, StreamUpdate& update) override;
  void handle_stream_end(ChannelId channel_id, std::uint64_t stream_id) override;
  bool is_client_too_slow(ChannelId channel_id, const Channel& channel);

  const ChannelServer& channels_;
  PointAuthenticator& authenticator_;
  std::set<ChannelId> backlogged_ids_;
  std::unique_ptr<SubscriptionSource> source_;
};

}  // namespace tillerkv

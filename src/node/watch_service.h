#pragma once

#include <map>

#include "node/point_authenticator.h"
#include "protocol/channel_server.h"
#include "protocol/watch_quota.h"
#include "store/store.h"

namespace tillerkv {

// Passes the watches of clients to the store, within a quota for each connection and one for the node.
class WatchService {
 public:
  WatchService(Store& store, const ChannelServer& channels, PointAuthenticator& authenticator)
      : store_(store), channels_(channels), authenticator_(authenticator) {}

  void handle_request(ChannelId channel_id, const proto::WatchRequest& request);
  void handle_close(ChannelId channel_id);
  std::size_t get_watch_count() const { return quota_.get_count(); }

 private:
  struct Watch {
    std::uint64_t store_id;
    std::size_t bound_bytes;
  };

  struct Client {
    WatchQuota quota = WatchQuota::create_for_client();
    std::map<std::uint64_t, Watch> watches;  // By request ID.
  };

  Result<void> add_watch(ChannelId channel_id, Client& client, const proto::WatchRequest& request);
  void remove_watch(Client& client, std::uint64_t id);
  void send_reply(ChannelId channel_id, std::uint64_t id, const proto::WatchReply& reply);

  Store& store_;
  const ChannelServer& channels_;
  PointAuthenticator& authenticator_;
  std::map<ChannelId, Client> clients_;
  WatchQuota quota_ = WatchQuota::create_for_server();
};

}  // namespace tillerkv

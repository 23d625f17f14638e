#pragma once

#include <map>
#include <memory>
#include <set>

#include "node/point_authenticator.h"
#include "protocol/channel_server.h"
#include "protocol/registration_limiter.h"
#include "protocol/watch_quota.h"
#include "store/lease.h"
#include "store/watch_source.h"

namespace tillerkv {

// Passes the watches of clients to the store, within a quota for each connection and one for the node.
// One event can end all watches of a client. Their replies are paced, because the client's commits share the
// connection, and so is their cancellation, because everyone's commits share the loop.
class WatchService {
 public:
  WatchService(EventLoop& loop, WatchSource& source, const Lease& lease, const ChannelServer& channels,
               PointAuthenticator& authenticator);

  void handle_request(ChannelId channel_id, const proto::WatchRequest& request);
  void handle_close(ChannelId channel_id);
  // A client with subscriptions is warned of the node's isolation like one with watches.
  void set_subscribed(ChannelId channel_id, bool is_subscribed);
  std::size_t get_watch_count() const { return quota_.get_count(); }

 private:
  // Each is a message from this loop, which also serves commits.
  static constexpr std::size_t kRegistrationBurstCount = 100'000;

  struct Watch {
    std::uint64_t store_id;
    std::size_t bound_bytes;
    std::size_t registration_count;
  };

  // The last reply of a watch.
  struct Ending {
    CommitPoint point;
    std::shared_ptr<const Error> error;
  };

  struct Client {
    WatchQuota quota = WatchQuota::create_for_client();
    RegistrationLimiter limiter{kRegistrationBurstCount};
    std::size_t registration_count = 0;              // See WatchSource::count_registrations.
    std::map<std::uint64_t, Watch> watches;          // By request ID.
    std::map<std::uint64_t, Ending> unsent_endings;  // Of some of those watches.
    Instant slice_end_time{};
    std::size_t slice_ending_count = 0;
    bool is_closed = false;
  };

  Result<void> add_watch(ChannelId channel_id, Client& client, const proto::WatchRequest& request);
  void handle_ending(ChannelId channel_id, Client& client, std::uint64_t id, const Result<WatchEvent>& event);
  // Sends as many as the current slice allows.
  void send_endings(ChannelId channel_id, Client& client);
  void defer_work(ChannelId channel_id);
  void process_slice();
  void check_isolation();
  void cancel_watch(Client& client, std::uint64_t id);
  void remove_watch(Client& client, std::uint64_t id);
  void send_reply(ChannelId channel_id, std::uint64_t id, const Result<WatchEvent>& event);

  EventLoop& loop_;
  WatchSource& source_;
  const Lease& lease_;
  const ChannelServer& channels_;
  PointAuthenticator& authenticator_;
  std::map<ChannelId, Client> clients_;
  WatchQuota quota_ = WatchQuota::create_for_server();
  WatchQuota heavy_client_quota_ = WatchQuota::create_for_heavy_clients();  // Counts the same watches.
  std::shared_ptr<const Error> last_error_;   // Consecutive endings with one error share it.
  std::set<ChannelId> deferred_channel_ids_;  // The clients that are closed or have unsent endings.
  std::set<ChannelId> subscribed_ids_;
  std::unique_ptr<Timer> slice_timer_;
  bool was_isolated_ = false;  // At the last check_isolation.
  std::unique_ptr<Timer> isolation_timer_;
};

}  // namespace tillerkv

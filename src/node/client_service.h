#pragma once

#include <functional>
#include <memory>

#include "node/admission_queue.h"
#include "node/commit_forwarder.h"
#include "node/log_page_service.h"
#include "node/read_limiter.h"
#include "node/recent_points.h"
#include "node/status_service.h"
#include "node/subscription_service.h"
#include "node/watch_service.h"
#include "store/store.h"

namespace tillerkv {

// Serves clients: validates their requests, reads from the store and passes commits to the forwarder.
class ClientService {
 public:
  ClientService(Host& host, EventLoop& loop, const Identity& identity, Store& store, CommitForwarder& forwarder,
                CommitPoint& known_point, PointAuthenticator& authenticator, StatusService::Collector collect_status);

  void describe_service(proto::NodeStatus& status) const;
  // Sends the clients the list of nodes if it has changed. A client with one address needs it to leave this node.
  void update_node_list();

 private:
  // Counts the unanswered first reads of the transactions that started since the previous window ended.
  struct AdmissionWindow {
    Instant end_time{};
    std::size_t pending_read_count = 0;
  };

  void handle_open(Channel& channel);
  Result<void> handle_message(ChannelId id, Channel& channel, proto::Message& message);
  void handle_commit(ChannelId id, Channel& channel, proto::Message& message);
  void handle_read(ChannelId id, Channel& channel, proto::ReadRequest& request);
  void start_read(ChannelId id, proto::ReadRequest request);
  // Returns the point that the shard replica must have applied.
  CommitPoint select_read_point(const proto::ReadRequest& request);
  bool can_start_transaction(Duration max_delay) const;
  void release_delayed_reads();
  void refuse_read(ChannelId id, const proto::ReadRequest& request, const Error& error, Duration min_retry_delay = {});

  EventLoop& loop_;
  const ClusterContext& context_;
  Store& store_;
  const Administration& administration_ = store_.get_administration();
  CommitForwarder& forwarder_;
  CommitPoint& known_point_;
  PointAuthenticator& authenticator_;
  ChannelServer channels_;
  StatusService statuses_;
  WatchService watches_{loop_, store_.get_watch_source(), store_.get_lease(), channels_, authenticator_};
  ReadLimiter read_limiter_{loop_, channels_, store_.get_row_reader()};
  SubscriptionService subscriptions_{store_, channels_, authenticator_};
  LogPageService log_pages_{store_, channels_, known_point_, authenticator_};
  proto::Message node_list_;
  RecentPoints recent_points_;
  AdmissionQueue delayed_reads_;
  AdmissionWindow admission_window_;
  LatencyHistogram read_latency_;
  std::uint64_t started_read_count_ = 0;
  std::uint64_t read_count_ = 0;
  std::uint64_t read_error_count_ = 0;
  std::unique_ptr<Timer> release_timer_;
  std::unique_ptr<Timer> node_list_timer_;
};

}  // namespace tillerkv

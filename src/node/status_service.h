#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "protocol/channel_server.h"

namespace tillerkv {

// Answers the clients' status requests. A collection runs on the lease thread, so all waiting requests share one, and
// collections have a minimum interval.
class StatusService {
 public:
  using Callback = std::function<void(proto::NodeStatus)>;
  // Calls its argument later, on this service's loop.
  using Collector = std::function<void(Callback)>;

  StatusService(EventLoop& loop, const ChannelServer& channels, Collector collect_status);

  // Fails if the connection has too many unanswered requests.
  Result<void> handle_request(ChannelId id, const proto::NodeStatusRequest& request);

 private:
  using RequestIds = std::map<ChannelId, std::vector<std::uint64_t>>;

  void start_collection();
  void send_replies(const RequestIds& request_ids, const proto::NodeStatus& status);

  const ChannelServer& channels_;
  Collector collect_status_;
  RequestIds waiting_ids_;  // For the next collection, so that no status is older than its request.
  bool is_collecting_ = false;
  std::unique_ptr<Timer> interval_timer_;
};

}  // namespace tillerkv

#include "node/status_service.h"

namespace tillerkv {
namespace {

constexpr Duration kCollectionInterval = 10ms;
constexpr std::size_t kMaxWaitingCount = 16;  // Of one connection.

}  // namespace

StatusService::StatusService(EventLoop& loop, const ChannelServer& channels, Collector collect_status)
    : channels_(channels),
      collect_status_(std::move(collect_status)),
      interval_timer_(loop.create_timer([this] { start_collection(); })) {}

Result<void> StatusService::handle_request(ChannelId id, const proto::NodeStatusRequest& request) {
  std::vector<std::uint64_t>& request_ids = waiting_ids_[id];
  if (request_ids.size() >= kMaxWaitingCount) {
    return make_error(ErrorCode::overloaded, "more than {} status requests are unanswered", kMaxWaitingCount);
  }
  request_ids.push_back(request.id());
  if (!is_collecting_ && !interval_timer_->is_pending()) start_collection();
  return {};
}

void StatusService::start_collection() {
  if (waiting_ids_.empty()) return;
  is_collecting_ = true;
  collect_status_(std::bind_front(&StatusService::send_replies, this, std::exchange(waiting_ids_, {})));
}

void StatusService::send_replies(const RequestIds& request_ids, const proto::NodeStatus& status) {
  is_collecting_ = false;
  interval_timer_->start(kCollectionInterval);
  for (const auto& [channel_id, ids] : request_ids) {
    Channel* channel = channels_.find_channel(channel_id);
    if (!channel) continue;
    proto::Message reply;
    *reply.mutable_node_status() = status;
    if (channel->get_peer_role() < Role::admin) reply.mutable_node_status()->clear_hot_keys();
    for (const std::uint64_t id : ids) {
      reply.mutable_node_status()->set_id(id);
      channel->send_message(reply);
    }
  }
}

}  // namespace tillerkv

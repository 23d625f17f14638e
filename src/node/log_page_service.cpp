#include "node/log_page_service.h"

#include "protocol/conversions.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

// Bounds the messages of idle feeds. Further requests wait in arrival order, so that no feed starves.
constexpr std::size_t kMaxStartedCount = 2048;
constexpr std::size_t kMaxWaitingBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxUnsentBytes = std::size_t{8} << 20;

}  // namespace

void LogPageService::handle_request(ChannelId id, const Channel& channel, const proto::LogPageRequest& request) {
  Queue& queue = request.range().end() > kSystemKeyBegin ? system_queue_ : feed_queue_;
  if (const Result<void> admission = admit_request(channel, request, queue); !admission) {
    return send_error(id, request.id(), admission.error());
  }
  queue.waiting_requests.push_back(
      {id,
       request.id(),
       {request.range().begin(), request.range().end(), request.after_version(), request.until_version()}});
  queue.waiting_bytes += queue.waiting_requests.back().count_bytes();
  start_requests(queue);
}

Result<void> LogPageService::admit_request(const Channel& channel, const proto::LogPageRequest& request,
                                           const Queue& queue) const {
  RETURN_IF_ERROR(validate_log_range(request.range().begin(), request.range().end(), channel.get_peer_role()));
  if (queue.waiting_bytes >= kMaxWaitingBytes) {
    return make_error(ErrorCode::overloaded, "{} change feeds wait at the node", queue.waiting_requests.size());
  }
  return check_delivery(channel, request.after_version());
}

void LogPageService::start_requests(Queue& queue) {
  for (; queue.started_count < kMaxStartedCount && !queue.waiting_requests.empty();
       queue.waiting_requests.pop_front()) {
    queue.waiting_bytes -= queue.waiting_requests.front().count_bytes();
    auto& [id, request_id, query] = queue.waiting_requests.front();
    if (!channels_.find_channel(id)) continue;
    ++queue.started_count;
    const auto callback =
        std::bind_front(&LogPageService::handle_page, this, std::ref(queue), id, request_id, query.after_version);
    store_.get_log_reader().read_page(std::move(query), callback);
  }
}

Result<void> LogPageService::check_delivery(const Channel& channel, Version after_version) const {
  const RestoreState restore = store_.get_administration().get_restore_state();
  // The log of a standby cluster merges the commits that it replays.
  if (restore.refuses_commits()) return std::unexpected(restore.make_refusal());
  RETURN_IF_ERROR(restore.check_version(after_version));
  if (channel.get_queued_bytes() <= kMaxUnsentBytes) return {};
  return make_error(ErrorCode::overloaded, "{} reply bytes are unsent", channel.get_queued_bytes());
}

void LogPageService::handle_page(Queue& queue, ChannelId id, std::uint64_t request_id, Version after_version,
                                 Result<EncodedLogPage>& page) {
  --queue.started_count;
  start_requests(queue);
  Channel* channel = channels_.find_channel(id);
  if (!channel) return;
  if (!page) return send_error(id, request_id, page.error());
  if (const Result<void> delivery = check_delivery(*channel, after_version); !delivery) {
    return send_error(id, request_id, delivery.error());
  }
  // The majority may have later commits, which the client can get through another node.
  if (page->version == after_version && !store_.get_lease().get_view().is_reachable) {
    return send_error(id, request_id,
                      format_error(ErrorCode::unavailable, "the node reaches no quorum of the log replicas"));
  }
  proto::Message message;
  proto::LogPageReply& reply = *message.mutable_log_page_reply();
  reply.set_id(request_id);
  for (std::string& record : page->records) reply.add_records(std::move(record));
  reply.set_version(page->version);
  reply.set_commit_time_ms(page->commit_time_ms);
  known_point_.advance_to(page->known_point);
  authenticator_.encode_tagged_point(known_point_, *reply.mutable_known_point());
  channel->send_message(message);
}

void LogPageService::send_error(ChannelId id, std::uint64_t request_id, const Error& error) const {
  proto::Message message;
  message.mutable_log_page_reply()->set_id(request_id);
  encode_error(error, *message.mutable_log_page_reply()->mutable_error());
  channels_.send_message(id, message);
}

}  // namespace tillerkv

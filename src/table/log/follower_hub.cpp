#include "table/log/follower_hub.h"

#include "protocol/message_intervals.h"
#include "table/log/log_publisher.h"

namespace tillerkv {
namespace {

// At the publisher's highest message rate, each is at most a quarter busy.
constexpr int kThreadCount = 4;
// A larger message is sent at once, so that the pacing does not limit a catch-up.
constexpr std::size_t kMaxUnsentBytes = std::size_t{256} << 10;
// Unused time accumulates up to this, plus one message for each follower. With less, each long iteration of the loop
// would lower the rate, and followers would reach their timeout.
constexpr Duration kBaseSendCredit = 2ms;
constexpr Duration kMinTimerDelay = 1ms;
// One in this many messages goes to the regular queue, even if the priority queue is not empty.
constexpr std::uint64_t kRegularPeriod = 3;

}  // namespace

FollowerHub::FollowerHub(Host& host, EventLoop& loop, const Identity& identity, Duration idle_timeout,
                         Handlers handlers)
    : loop_(loop),
      context_(*identity.context),
      handlers_(std::move(handlers)),
      send_timer_(loop.create_timer([this] { send_due_messages(); })),
      hub_(host, loop, kThreadCount, Service::follower, identity, idle_timeout, Role::server,
           {.handle_open = [](ChannelId /*id*/, const proto::Hello& /*peer*/) {},
            .handle_input = [this](ChannelId id,
                                   const proto::Message& message) { handle_input(kFirstChannelId + id, message); },
            .handle_close = [this](ChannelId id) { handle_close(kFirstChannelId + id); }}) {}

Result<std::optional<proto::Message>> FollowerHub::Codec::decode_message(proto::Message& message) {
  if (!message.has_follow_request() && !message.has_follow_progress()) return reject_message(message);
  RETURN_IF_ERROR(validate_follow_request(message.follow_request()));
  return std::move(message);
}

void FollowerHub::handle_input(ChannelId id, const proto::Message& message) {
  if (message.has_follow_request()) return handlers_.handle_request(id, message.follow_request());
  if (message.follow_progress().commit_hint().index() != 0) followers_[id].has_hint = true;
  handlers_.handle_progress(id, message.follow_progress());
}

void FollowerHub::handle_close(ChannelId id) {
  followers_.erase(id);
  handlers_.handle_close(id);
}

void FollowerHub::send_message(ChannelId id, const proto::Message& message) {
  Follower& follower = followers_[id];
  if (message.follow_batch().has_base()) {
    flush_follower(id, follower);
    return hub_.send_output(id - kFirstChannelId, message);
  }
  for (const std::string& record : message.follow_batch().records()) {
    follower.unsent_message.mutable_follow_batch()->add_records(record);
    follower.unsent_bytes += record.size();
  }
  if (follower.unsent_bytes >= kMaxUnsentBytes && flush_follower(id, follower)) return;
  if (!std::exchange(follower.is_queued, true)) regular_queue_.push_back(id);
  if (follower.has_hint && !std::exchange(follower.is_prioritized, true)) priority_queue_.push_back(id);
  if (!send_timer_->is_pending()) send_timer_->start(Duration::zero());
}

void FollowerHub::send_due_messages() {
  const Instant now = loop_.get_time();
  const Duration interval = compute_hub_message_interval(context_.get_size());
  next_send_time_ = std::max(next_send_time_, now - kBaseSendCredit - interval * std::ssize(followers_));
  while (!regular_queue_.empty() || !priority_queue_.empty()) {
    if (next_send_time_ > now) return send_timer_->start(std::max(kMinTimerDelay, next_send_time_ - now));
    const bool is_priority = regular_queue_.empty() || (!priority_queue_.empty() && sent_count_ % kRegularPeriod != 0);
    std::deque<ChannelId>& queue = is_priority ? priority_queue_ : regular_queue_;
    const auto entry = followers_.find(queue.front());
    queue.pop_front();
    if (entry == followers_.end()) continue;
    (is_priority ? entry->second.is_prioritized : entry->second.is_queued) = false;
    if (!flush_follower(entry->first, entry->second)) continue;
    ++sent_count_;
    next_send_time_ += interval;
  }
}

bool FollowerHub::flush_follower(ChannelId id, Follower& follower) {
  if (std::exchange(follower.unsent_bytes, 0) == 0) return false;
  follower.has_hint = false;
  hub_.send_output(id - kFirstChannelId, std::exchange(follower.unsent_message, {}));
  return true;
}

}  // namespace tillerkv

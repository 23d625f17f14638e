#include "node/proxy_path.h"

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
// A failed proxy delays a request by the sum of these three, and by two direct round trips. Only a proxy that is about
// to be left exceeds the timeout, so the leader gets few pings.
constexpr Duration kProbeInterval = 10ms;
constexpr Duration kProbeTimeout = 24ms;
constexpr Duration kPingMargin = 8ms;
// The most by which the round trip through a proxy may exceed two direct ones when the node selects it.
constexpr Duration kMaxSelectionExcess = 12ms;
constexpr Duration kPingHalfLife = 1s;
constexpr Duration kUnselectedProbeInterval = 100ms;
// Each change of path sends the requests in flight again.
constexpr Duration kReturnDelay = 500ms;

}  // namespace

ProxyPath::ProxyPath(EventLoop& loop, const Identity& identity, std::string proxy_address, std::string leader_address,
                     Handlers handlers)
    : loop_(loop),
      leader_address_(std::move(leader_address)),
      handlers_(std::move(handlers)),
      link_(loop, identity, std::move(proxy_address), Service::proxy, kIdleTimeout,
            {.handle_open = [this] { handle_open(); },
             .handle_message = std::bind_front(&ProxyPath::handle_message, this),
             .handle_close = [this](const Error&) { handle_close(); }}),
      timer_(loop.create_timer([this] { handle_timer(); })),
      leave_timer_(loop.create_timer([this] { leave_proxy(); })),
      // A direct ping of an earlier path may still return.
      probe_id_(loop.draw_random() >> 33),
      ping_round_trip_(kPingHalfLife),
      min_selection_time_(loop.get_time()) {}

Duration ProxyPath::estimate_direct_round_trip() const {
  return std::max(handlers_.get_direct_round_trip(), ping_round_trip_.get_maximum(loop_.get_time()));
}

void ProxyPath::handle_open() {
  proto::Message message;
  message.mutable_proxy_request()->set_leader_address(leader_address_);
  link_.send_message(message);
  send_probe();
}

void ProxyPath::handle_close() {
  probe_.reset();
  leave_proxy();
  timer_->cancel();
}

void ProxyPath::send_batch(proto::Message& message) {
  // The caller may be in the middle of sending the requests that a change of path sends again.
  if (leave_timer_->is_pending() || (is_selected_ && handlers_.has_bulk_traffic()))
    return leave_timer_->start(Duration::zero());
  const Instant now = loop_.get_time();
  // A probe that would soon need a packet of its own shares this one.
  if (!probe_ && (!is_selected_ || now >= next_probe_time_ - kProbeInterval / 2)) {
    probe_ = {.send_time = now};
    next_probe_time_ = now + kProbeInterval;
    message.mutable_request_batches()->mutable_batches(0)->set_probe_id(++probe_id_);
    is_selected_ ? timer_->start(kProbeTimeout + estimate_direct_round_trip()) : timer_->cancel();
  }
  link_.send_message(message);
}

void ProxyPath::send_probe() {
  proto::Message message;
  message.mutable_request_batches()->add_batches();
  send_batch(message);
}

Result<void> ProxyPath::handle_message(proto::Message& message) {
  if (!message.has_reply_batches()) return reject_message(message);
  for (proto::ReplyBatch& batch : *message.mutable_reply_batches()->mutable_batches()) {
    handlers_.handle_replies(batch);
    if (probe_ && batch.probe_id() == probe_id_) handle_probe_reply();
  }
  return {};
}

void ProxyPath::handle_probe_reply() {
  const Instant now = loop_.get_time();
  const bool is_prompt =
      now - std::exchange(probe_, std::nullopt)->send_time <= kMaxSelectionExcess + 2 * estimate_direct_round_trip();
  if (is_selected_) return timer_->start(std::max(Duration::zero(), next_probe_time_ - now));
  if (!is_prompt || now < min_selection_time_ || handlers_.has_bulk_traffic()) {
    return timer_->start(kUnselectedProbeInterval);
  }
  count_probe("proxy_selected");
  is_selected_ = true;
  next_probe_time_ = now;
  handlers_.handle_selection_change();
}

void ProxyPath::handle_timer() {
  if (!probe_) {
    if (!is_selected_ || handlers_.is_reply_expected()) send_probe();
  } else if (probe_->is_ping_answered) {
    count_probe("proxy_was_slow");
    leave_proxy();
  } else {
    ping_ = {kMinPingId + probe_id_, loop_.get_time()};
    handlers_.send_direct_ping(ping_->id);
  }
}

void ProxyPath::handle_ping_reply(std::uint64_t id) {
  if (!ping_ || id != ping_->id) return;
  const Instant now = loop_.get_time();
  ping_round_trip_.add_sample(now - std::exchange(ping_, std::nullopt)->send_time, now);
  if (!is_selected_ || !probe_ || id != kMinPingId + probe_id_) return;
  probe_->is_ping_answered = true;
  timer_->start(kPingMargin);
}

void ProxyPath::leave_proxy() {
  leave_timer_->cancel();
  if (!std::exchange(is_selected_, false)) return;
  // An unanswered probe starts the timer when it returns.
  probe_ ? timer_->cancel() : timer_->start(kUnselectedProbeInterval);
  min_selection_time_ = loop_.get_time() + kReturnDelay;
  handlers_.handle_selection_change();
}

}  // namespace tillerkv

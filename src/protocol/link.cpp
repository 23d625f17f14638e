#include "protocol/link.h"

#include "common/logging.h"

namespace tillerkv {
namespace {

constexpr Duration kMinBackoff = 4ms;
constexpr Duration kMaxBackoff = 250ms;
// A channel must last this long to reset the backoff; a reconnect alone does not.
constexpr Duration kStableDuration = 1s;

}  // namespace

Link::Link(EventLoop& loop, Identity identity, std::string address, Service service, Duration idle_timeout,
           Channel::Handlers handlers)
    : loop_(loop),
      identity_(std::move(identity)),
      address_(std::move(address)),
      service_(service),
      idle_timeout_(idle_timeout),
      handlers_(std::move(handlers)),
      reconnect_timer_(loop.create_timer([this] { open_channel(); })),
      backoff_(kMinBackoff) {
  open_channel();
}

void Link::connect_now() {
  if (!channel_) open_channel();
}

void Link::open_channel() {
  reconnect_timer_->cancel();
  attempt_time_ = loop_.get_time();
  Channel::Handlers handlers = handlers_;
  handlers.handle_close = [this, notify = handlers_.handle_close](const Error& error) {
    handle_close(error);
    if (notify) notify(error);
  };
  channel_ = std::make_unique<Channel>(loop_, loop_.connect(address_, service_), identity_, idle_timeout_, Role::server,
                                       std::move(handlers));
}

void Link::handle_close(const Error& error) {
  const bool is_refusal = error.code == ErrorCode::wrong_cluster || error.code == ErrorCode::protocol_error ||
                          error.code == ErrorCode::permission_denied;
  const bool is_new = std::exchange(last_error_code_, error.code) != error.code;
  log_message(is_refusal && is_new ? LogLevel::warning : LogLevel::debug, "connection to {} closed: {}", address_,
              error.message);
  channel_.reset();
  backoff_ = loop_.get_time() - attempt_time_ >= kStableDuration ? kMinBackoff : std::min(2 * backoff_, kMaxBackoff);
  reconnect_timer_->start(backoff_ / 2 + loop_.draw_jitter(backoff_ / 2));
}

}  // namespace tillerkv

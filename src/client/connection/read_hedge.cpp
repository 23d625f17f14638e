#include "client/connection/read_hedge.h"

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr int kSilencesPerIdleTimeout = 15;
// Each needless hedge doubles the required silence. At the limit it exceeds the interval of a working node's
// keepalives, so slow reads or a long round trip cause about one hedge per kDoublingLifetime.
constexpr int kMaxDoublings = 3;
constexpr Duration kDoublingLifetime = 10s;
// Bounds the added load when no node can serve reads.
constexpr std::size_t kMaxPendingCopyCount = 1024;

}  // namespace

ReadHedge::ReadHedge(EventLoop& loop, NodeConnections& connections, Duration idle_timeout, Handlers handlers)
    : loop_(loop),
      connections_(connections),
      min_silence_(idle_timeout / kSilencesPerIdleTimeout),
      handlers_(std::move(handlers)),
      silence_timer_(loop.create_timer([this] { check_silence(); })) {}

void ReadHedge::handle_sent_read() {
  has_new_read_ = true;
  if (connection_id_ == 0 && !silence_timer_->is_pending()) start_timer();
}

bool ReadHedge::send_copy(const proto::Message& read) {
  if (!is_open_ || pending_copy_count_ >= kMaxPendingCopyCount) return false;
  count_probe("client_hedges_read");
  ++pending_copy_count_;
  connections_.send_message(connection_id_, read);
  return true;
}

void ReadHedge::handle_read_reply(ConnectionId connection_id, bool has_error) {
  if (connection_id == connection_id_) --pending_copy_count_;
  if (connection_id == (has_error ? connection_id_ : connections_.get_active_id())) end_needless_hedge();
}

int ReadHedge::count_doublings() const {
  const std::int64_t expired_count = (loop_.get_time() - doubling_time_) / kDoublingLifetime;
  return doubling_count_ - static_cast<int>(std::clamp<std::int64_t>(expired_count, 0, doubling_count_));
}

void ReadHedge::start_timer() {
  start_time_ = loop_.get_time();
  received_bytes_ = connections_.get_received_bytes();
  has_new_read_ = false;
  silence_timer_->start(min_silence_ * (1 << count_doublings()));
}

void ReadHedge::check_silence() {
  if (!connections_.has_alternative()) return;
  if (connections_.get_received_bytes() != received_bytes_ || !handlers_.has_pending_read(start_time_)) {
    if (has_new_read_) start_timer();
    return;
  }
  connection_id_ = connections_.open_spare(connections_.select_next_address(), [this] {
    is_open_ = true;
    handlers_.handle_open();
  });
}

void ReadHedge::handle_activation() {
  close_spare();
  silence_timer_->cancel();
}

void ReadHedge::handle_loss(ConnectionId connection_id) {
  if (connection_id == connection_id_) end_needless_hedge();
}

void ReadHedge::end_needless_hedge() {
  if (connection_id_ == 0) return;
  close_spare();
  doubling_count_ = std::min(count_doublings() + 1, kMaxDoublings);
  doubling_time_ = loop_.get_time();
}

void ReadHedge::close_spare() {
  connections_.close_spare(std::exchange(connection_id_, 0));
  is_open_ = false;
  pending_copy_count_ = 0;
}

}  // namespace tillerkv::client

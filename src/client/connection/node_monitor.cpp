#include "client/connection/node_monitor.h"

#include <algorithm>

#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr int kSuspicionsPerIdleTimeout = 15;
// The delay exceeds the interval at which a node acknowledges the bytes of a long request.
constexpr int kMoveDelaysPerIdleTimeout = 6;
// A round trip may exceed the idle timeout.
constexpr int kMaxTimeoutFactor = 8;
constexpr int kMaxMoveDoublings = 6;
constexpr Duration kResendTimePerByte = 50ns;
// Bounds the added load when no node can serve reads.
constexpr std::size_t kMaxPendingCopyCount = 1024;

}  // namespace

NodeMonitor::NodeMonitor(EventLoop& loop, NodeConnections& connections, Duration idle_timeout, Handlers handlers)
    : connections_(connections),
      idle_timeout_(idle_timeout),
      handlers_(std::move(handlers)),
      move_timer_(loop.create_timer([this] { move_if_ready(); })) {
  detector_.emplace(
      loop,
      FailureDetector::Options{.min_timeout = idle_timeout / kSuspicionsPerIdleTimeout,
                               .max_timeout = idle_timeout * kMaxTimeoutFactor},
      FailureDetector::Handlers{
          .send_probe =
              [this](std::uint64_t id) { connections_.send_message(connections_.get_active_id(), create_ping(id)); },
          .handle_change = [this] { handle_suspicion_change(); },
          .is_receiving = [this] { return connections_.take_transfer_progress(); },
          .get_fixed_cost =
              [this] { return std::min<Duration>(kResendTimePerByte * handlers_.get_pending_bytes(), idle_timeout_); },
          .owes_reply = [this] { return has_unanswered_request_ || handlers_.has_pending_request(); }});
}

void NodeMonitor::handle_sent_request() {
  if (!std::exchange(has_unanswered_request_, true)) detector_->record_request();
}

void NodeMonitor::handle_answer(std::uint64_t ping_id) {
  has_unanswered_request_ = false;
  move_count_ = 0;
  ping_id == 0 ? detector_->record_arrival() : detector_->record_probe_reply(ping_id);
}

void NodeMonitor::handle_suspicion_change() {
  if (!detector_->is_suspected()) return close_spare();
  // Without the doubling, a client whose own link is too slow would move and resend forever.
  move_timer_->start(std::max(idle_timeout_ / kMoveDelaysPerIdleTimeout, detector_->get_timeout()) *
                     (1 << std::min(move_count_, kMaxMoveDoublings)));
  search_spare();
}

void NodeMonitor::search_spare() {
  connections_.search_spare([this](ConnectionId id) {
    spare_id_ = id;
    move_timer_->is_pending() ? handlers_.handle_spare_open() : move_if_ready();
  });
}

void NodeMonitor::move_if_ready() {
  if (spare_id_ == 0) return;
  count_probe("client_leaves_silent_node");
  ++move_count_;
  connections_.activate_spare(std::exchange(spare_id_, 0), /*closes_previous=*/true);
}

bool NodeMonitor::send_copy(const proto::Message& read) {
  if (spare_id_ == 0 || pending_copy_count_ >= kMaxPendingCopyCount) return false;
  count_probe("client_hedges_read");
  ++pending_copy_count_;
  connections_.send_message(spare_id_, read);
  return true;
}

void NodeMonitor::handle_read_reply(ConnectionId connection_id) { pending_copy_count_ -= connection_id == spare_id_; }

void NodeMonitor::handle_activation() {
  detector_->stop_monitoring();
  has_unanswered_request_ = false;
  close_spare();
}

void NodeMonitor::handle_loss(ConnectionId connection_id) {
  if (connections_.get_active_id() == 0) return handle_activation();
  if (connection_id != spare_id_) return;
  spare_id_ = pending_copy_count_ = 0;
  if (move_timer_->is_pending()) search_spare();
}

void NodeMonitor::close_spare() {
  connections_.cancel_spare_search();
  connections_.close_spare(std::exchange(spare_id_, 0));
  pending_copy_count_ = 0;
  move_timer_->cancel();
}

void NodeMonitor::close() {
  detector_.reset();
  move_timer_.reset();
}

}  // namespace tillerkv::client

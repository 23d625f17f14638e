#include "protocol/reply_budget.h"

#include <algorithm>
#include <vector>

#include "wire.pb.h"

namespace tillerkv {
namespace {

bool has_rows(const proto::Message& message) {
  return (message.has_read_reply() && !message.read_reply().has_error()) ||
         message.subscription_reply().updates_size() > 0;
}

}  // namespace

class ReplyBudget::CountedConnection final : public Connection {
 public:
  CountedConnection(std::shared_ptr<ReplyBudget> budget, std::unique_ptr<Connection> connection)
      : budget_(std::move(budget)),
        connection_(std::move(connection)),
        position_(budget_->connections_.insert(budget_->connections_.end(), this)) {}

  ~CountedConnection() override {
    set_counted_bytes(0);
    budget_->connections_.erase(position_);
  }

  void set_handler(ConnectionHandler& handler) override {
    handler_ = &handler;
    connection_->set_handler(handler);
  }

  void send_frame(const google::protobuf::MessageLite& message) override {
    if (close_timer_) return;
    const std::size_t previous_bytes = get_queued_bytes();
    connection_->send_frame(message);
    const bool is_counted = !has_rows(static_cast<const proto::Message&>(message));
    set_counted_bytes(std::min(counted_bytes_, previous_bytes) +
                      (is_counted ? get_queued_bytes() - previous_bytes : 0));
    if (budget_->unsent_bytes_ > budget_->max_unsent_bytes_) budget_->evict_connections();
  }

  std::size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  std::uint64_t get_received_bytes() const override { return connection_->get_received_bytes(); }
  Role get_peer_role() const override { return connection_->get_peer_role(); }
  ConnectPhase get_connect_phase() const override { return connection_->get_connect_phase(); }
  void set_max_frame_bytes(std::size_t max_frame_bytes) override { connection_->set_max_frame_bytes(max_frame_bytes); }

  std::size_t get_counted_bytes() const { return counted_bytes_; }
  void subtract_written_bytes() { set_counted_bytes(std::min(counted_bytes_, get_queued_bytes())); }

  // The handler, which destroys this connection, must not be called from inside send_frame.
  void schedule_close() {
    set_counted_bytes(0);
    close_timer_ = budget_->loop_.create_timer([this] {
      handler_->handle_close(format_error(ErrorCode::overloaded, "the unread replies of all clients approach {} bytes",
                                          budget_->max_unsent_bytes_));
    });
    close_timer_->start(Duration::zero());
  }

 private:
  void set_counted_bytes(std::size_t bytes) {
    budget_->unsent_bytes_ = budget_->unsent_bytes_ - std::exchange(counted_bytes_, bytes) + bytes;
  }

  std::shared_ptr<ReplyBudget> budget_;
  std::unique_ptr<Connection> connection_;
  std::list<CountedConnection*>::iterator position_;
  ConnectionHandler* handler_ = nullptr;
  std::size_t counted_bytes_ = 0;
  std::unique_ptr<Timer> close_timer_;  // Null until the eviction.
};

std::unique_ptr<Connection> ReplyBudget::wrap_connection(std::unique_ptr<Connection> connection) {
  return std::make_unique<CountedConnection>(shared_from_this(), std::move(connection));
}

// Freeing a quarter of the budget keeps these passes over all connections rare.
void ReplyBudget::evict_connections() {
  const std::size_t target_bytes = max_unsent_bytes_ / 4 * 3;
  for (CountedConnection* connection : connections_) connection->subtract_written_bytes();
  if (unsent_bytes_ <= target_bytes) return;
  std::vector<CountedConnection*> connections(connections_.begin(), connections_.end());
  std::ranges::sort(connections, std::greater<>(), &CountedConnection::get_counted_bytes);
  for (auto next = connections.begin(); unsent_bytes_ > target_bytes; ++next) (*next)->schedule_close();
}

}  // namespace tillerkv

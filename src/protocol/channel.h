#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_context.h"
#include "runtime/event_loop.h"
#include "wire.pb.h"

namespace tillerkv {

// Who a process is; see proto::Hello. A client leaves `name` and `address` empty, and joins the first cluster that it
// reaches. Copies share `context`.
struct Identity {
  std::string cluster_id;
  std::string name;
  std::string address;
  std::uint64_t incarnation = 0;
  std::vector<std::uint64_t> disk_ids;
  proto::CommitPoint known_point;
  std::shared_ptr<ClusterContext> context = std::make_shared<ClusterContext>();
  std::string zone;
  bool is_log_only = false;
};

// The result of a message handler for a message type that it does not accept.
std::unexpected<Error> reject_message(const proto::Message& message);

// The bytes that the channels of this process have received from peers in other zones, as of each channel's last tick.
std::uint64_t get_cross_zone_received_bytes();

// Every channel answers it.
proto::Message create_ping(std::uint64_t id);

// Messages over a connection, with a handshake that checks the cluster ID, and keepalives that detect a silent peer.
// No message passes between processes of two cluster instances, whenever each of them joined its own.
// It answers the peer's pings itself.
// Handlers are never called from inside a method of the channel. Destruction is allowed inside a handler.
class Channel : private ConnectionHandler {
 public:
  struct Handlers {
    std::function<void()> handle_open;
    // May move from `message`. An error is sent to the peer and closes the channel.
    std::function<Result<void>(proto::Message& message)> handle_message;
    // The last call, with or without an earlier handle_open.
    std::function<void(const Error&)> handle_close;
    // Optional. The peer has received more bytes, possibly of an incomplete message.
    std::function<void()> handle_acknowledgement;
    // Optional, on one side of a channel between servers. Both sides' idle timeouts are at least about the result,
    // which saves keepalives. It is polled, and must be zero before cluster version 5.
    std::function<Duration()> get_min_idle_timeout;
  };

  // Closes after receiving nothing for `idle_timeout`, or if the peer's role is below `required_role`.
  Channel(EventLoop& loop, std::unique_ptr<Connection> connection, const Identity& identity, Duration idle_timeout,
          Role required_role, Handlers handlers);
  ~Channel() override;

  // Does nothing after the channel has closed. A peer that does not read its messages is disconnected.
  // A commit_request arrives as an encoded_commit.
  void send_message(const proto::Message& message);
  // The same, but small messages wait until `interval` has passed since the last such write, or for a send_message.
  void send_paced_message(const proto::Message& message, Duration interval);

  bool is_open() const { return peer_.has_value() && connection_; }
  // Requires an earlier handle_open.
  const proto::Hello& get_peer() const { return *peer_; }
  bool is_resolving_name() const {
    return connection_ && connection_->get_connect_phase() == ConnectPhase::name_resolution;
  }
  bool is_in_tls_handshake() const {
    return connection_ && connection_->get_connect_phase() == ConnectPhase::tls_handshake;
  }
  Role get_peer_role() const { return peer_role_; }
  std::size_t get_queued_bytes() const { return connection_ ? connection_->get_queued_bytes() : 0; }
  std::uint64_t get_received_bytes() const { return connection_ ? connection_->get_received_bytes() : 0; }
  // Whether the peer has sent nothing for `min_duration`, and has also missed several keepalives.
  bool is_peer_silent(Duration min_duration) const;
  // Whether long messages have been arriving since the last call.
  bool take_transfer_progress();

 private:
  // Outlives the channel while a handler runs.
  struct Callbacks {
    Handlers handlers;
    bool is_channel_destroyed = false;
  };

  void send_frame(const proto::Message& message);
  void release_output();
  void handle_frame(std::string_view payload) override;
  void handle_invalid_frame(const Error& error) override { send_close_reason(error); }
  void handle_close(const Error& error) override;
  Result<void> handle_hello(proto::Message& message);
  Result<void> accept_instance(std::uint64_t peer_instance_id);
  Result<void> check_instance() const;
  void announce_instance();
  std::size_t get_max_queued_bytes() const;
  void handle_tick();
  void announce_min_idle_timeout();
  void set_min_idle_timeout(Duration timeout);
  void send_keepalive();
  void acknowledge_bytes(std::uint64_t received_bytes);
  void send_close_reason(const Error& error);
  void close_with_error(const Error& error);

  EventLoop& loop_;
  std::unique_ptr<Connection> connection_;
  std::shared_ptr<Callbacks> callbacks_;
  std::string cluster_id_;
  std::string zone_;
  std::shared_ptr<ClusterContext> context_;
  bool is_client_;
  std::uint64_t sent_instance_id_;
  std::uint64_t peer_instance_id_ = 0;
  Role required_role_;
  Role peer_role_ = Role::read_only;
  std::optional<proto::Hello> peer_;
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> release_timer_;  // Null until needed. Pending while the output is held.
  Instant paced_write_time_;
  Duration initial_idle_timeout_;
  Duration idle_timeout_;
  Duration tick_interval_;
  Duration keepalive_interval_{};  // Zero for a keepalive at each tick without output.
  Duration unsent_duration_{};
  // Counted in ticks, not read from the clock, so that a pause of this process does not close its channels.
  Duration idle_duration_{};
  std::uint64_t received_bytes_at_tick_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
  // These two refer to the last take_transfer_progress.
  std::uint64_t progress_bytes_ = 0;
  std::uint64_t progress_frame_count_ = 0;
  bool has_sent_since_tick_ = false;
  bool is_peer_client_ = false;  // A client has lower limits than a server.
  bool has_overflowed_ = false;
};

}  // namespace tillerkv

#include "protocol/channel.h"

#include "common/keys.h"
#include "common/test_hooks.h"
#include "protocol/client_frame.h"
#include "protocol/cluster_id.h"
#include "protocol/cluster_version.h"
#include "protocol/commit_encoding.h"
#include "protocol/conversions.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr int kTicksPerIdleTimeout = 8;
// Between servers. Each side sends them for the other's timeout.
constexpr int kKeepalivesPerIdleTimeout = 4;
constexpr Duration kMinTickInterval = 5ms;
constexpr std::size_t kMaxQueuedBytes = 4 * kMaxFrameBytes;
// More than this fills several packets anyway.
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 10;
constexpr std::size_t kMaxHelloBytes = 4096;
constexpr std::size_t kMaxClientFrameBytes = kMaxPackedListBytes + kMaxHelloBytes;
constexpr std::size_t kMaxClientQueuedBytes = std::size_t{64} << 20;
// Keepalives, pings and their replies stay far below it.
constexpr std::uint64_t kMinTransferBytes = 1024;

std::atomic<std::uint64_t> cross_zone_received_bytes = 0;

}  // namespace

std::uint64_t get_cross_zone_received_bytes() { return cross_zone_received_bytes; }

std::unexpected<Error> reject_message(const proto::Message& message) {
  return make_error(ErrorCode::protocol_error, "message type {} is not valid on this connection",
                    static_cast<int>(message.body_case()));
}

proto::Message create_ping(std::uint64_t id) {
  proto::Message message;
  message.mutable_ping()->set_id(id);
  return message;
}

Channel::Channel(EventLoop& loop, std::unique_ptr<Connection> connection, const Identity& identity,
                 Duration idle_timeout, Role required_role, Handlers handlers)
    : loop_(loop),
      connection_(std::move(connection)),
      callbacks_(std::make_shared<Callbacks>(std::move(handlers))),
      cluster_id_(identity.cluster_id),
      zone_(identity.zone),
      context_(identity.context),
      is_client_(identity.address.empty()),
      sent_instance_id_(context_->get_instance_id()),
      required_role_(required_role),
      tick_timer_(loop.create_timer([this] { handle_tick(); })),
      initial_idle_timeout_(idle_timeout),
      idle_timeout_(idle_timeout),
      tick_interval_(idle_timeout / kTicksPerIdleTimeout) {
  connection_->set_handler(*this);
  connection_->set_max_frame_bytes(kMaxHelloBytes);
  proto::Message message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_cluster_id(identity.cluster_id);
  hello.set_name(identity.name);
  hello.set_address(identity.address);
  hello.set_zone(identity.zone);
  hello.set_is_log_only(identity.is_log_only);
  hello.set_incarnation(identity.incarnation);
  if (!is_client_) hello.set_max_cluster_version(get_max_cluster_version());
  hello.set_idle_timeout_ms(to_milliseconds(idle_timeout));
  hello.set_instance_id(sent_instance_id_);
  hello.set_needs_acknowledgements(callbacks_->handlers.handle_acknowledgement != nullptr);
  hello.mutable_disk_ids()->Add(identity.disk_ids.begin(), identity.disk_ids.end());
  for (std::string& address : context_->get_log_addresses()) hello.add_log_addresses(std::move(address));
  if (identity.known_point.index() != 0) *hello.mutable_known_point() = identity.known_point;
  if (const Result<void> membership = context_->check_membership(identity.address); !membership) {
    encode_error(membership.error(), *hello.mutable_refusal());
  }
  // Not by send_message: if another thread has bound the instance meanwhile, the repeated Hello would come first.
  connection_->send_frame(message);
  has_sent_since_tick_ = true;
  tick_timer_->start(tick_interval_);
}

Channel::~Channel() { callbacks_->is_channel_destroyed = true; }

void Channel::send_paced_message(const proto::Message& message, Duration interval) {
  if (interval == Duration::zero() || !connection_) return send_message(message);
  const Instant now = loop_.get_time();
  if (now >= paced_write_time_ + interval || connection_->get_queued_bytes() >= kMaxHeldBytes) {
    paced_write_time_ = now;
    return send_message(message);
  }
  if (!release_timer_) release_timer_ = loop_.create_timer([this] { release_output(); });
  if (!release_timer_->is_pending()) {
    count_probe("channel_output_held");
    release_timer_->start(paced_write_time_ + interval - now);
    connection_->hold_output(true);
  }
  send_frame(message);
}

void Channel::release_output() {
  release_timer_->cancel();
  paced_write_time_ = loop_.get_time();
  if (connection_) connection_->hold_output(false);
}

void Channel::send_message(const proto::Message& message) {
  if (release_timer_ && release_timer_->is_pending()) release_output();
  if (!message.has_commit_request()) return send_frame(message);
  proto::Message encoded;
  encoded.set_encoded_commit(encode_commit_request(message.commit_request()));
  send_frame(encoded);
}

void Channel::send_frame(const proto::Message& message) {
  if (!connection_ || has_overflowed_) return;
  if (connection_->get_queued_bytes() > get_max_queued_bytes()) {
    has_overflowed_ = true;
    return tick_timer_->start(Duration::zero());
  }
  announce_instance();
  connection_->send_frame(message);
  has_sent_since_tick_ = true;
}

void Channel::announce_instance() {
  if (sent_instance_id_ == context_->get_instance_id()) return;
  proto::Message message;
  message.mutable_hello()->set_instance_id(sent_instance_id_ = context_->get_instance_id());
  connection_->send_frame(message);
}

Result<void> Channel::accept_instance(std::uint64_t peer_instance_id) {
  peer_instance_id_ = peer_instance_id;
  if (peer_) peer_->set_instance_id(peer_instance_id);
  if (is_client_) context_->bind_instance(peer_instance_id);
  return check_instance();
}

Result<void> Channel::check_instance() const {
  const std::uint64_t instance_id = context_->get_instance_id();
  if (are_instances_compatible(peer_instance_id_, instance_id) || peer_instance_id_ == 0 || instance_id == 0) return {};
  if (!is_safeguard_enabled("cluster_instance")) return {};
  count_probe("other_cluster_instance_refused");
  return make_error(ErrorCode::wrong_cluster,
                    "cluster instance {:016x} differs from instance {:016x}: cluster {} was created again; restart "
                    "the clients and nodes of the earlier one, and erase its table servers",
                    std::min(instance_id, peer_instance_id_), std::max(instance_id, peer_instance_id_),
                    quote_key(cluster_id_));
}

bool Channel::take_transfer_progress() {
  const std::uint64_t new_bytes = get_received_bytes() - std::exchange(progress_bytes_, get_received_bytes());
  return new_bytes >= kMinTransferBytes * (std::exchange(progress_frame_count_, 0) + 1);
}

void Channel::handle_frame(std::string_view payload) {
  progress_frame_count_ += !payload.empty();
  if (is_peer_client_ && payload.size() >= kMinCheckedFieldBytes) {
    if (const Result<void> result = validate_client_frame(payload); !result) return close_with_error(result.error());
  }
  proto::Message message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return close_with_error(format_error(ErrorCode::protocol_error, "frame of {} bytes is malformed", payload.size()));
  }
  if (message.has_close_reason()) return handle_close(decode_error(message.close_reason()));
  const bool is_repeated_hello =
      peer_ && peer_instance_id_ <= kProvisionalInstanceId && message.hello().instance_id() > peer_instance_id_;
  if (const Result<void> result = is_repeated_hello ? accept_instance(message.hello().instance_id()) : check_instance();
      !result) {
    return close_with_error(result.error());
  }
  if (is_repeated_hello || (peer_ && payload.empty())) return;
  if (peer_ && !is_peer_client_ && message.hello().idle_timeout_ms() != 0) {
    return set_min_idle_timeout(std::chrono::milliseconds(message.hello().idle_timeout_ms()));
  }
  if (peer_ && message.has_ping() && !message.ping().is_reply()) {
    message.mutable_ping()->set_is_reply(true);
    return send_message(message);
  }
  const std::shared_ptr<Callbacks> callbacks = callbacks_;
  if (peer_ && message.has_ping() && message.ping().id() == 0 && callbacks->handlers.handle_acknowledgement) {
    return callbacks->handlers.handle_acknowledgement();
  }
  const Result<void> result = peer_ ? callbacks->handlers.handle_message(message) : handle_hello(message);
  if (!result && !callbacks->is_channel_destroyed) close_with_error(result.error());
}

Result<void> Channel::handle_hello(proto::Message& message) {
  if (!message.has_hello()) return reject_message(message);
  const proto::Hello& hello = message.hello();
  if (!are_cluster_ids_compatible(hello.cluster_id(), cluster_id_) && is_safeguard_enabled("cluster_id")) {
    return make_error(ErrorCode::wrong_cluster, "cluster ID {} differs from cluster ID {}",
                      quote_key(hello.cluster_id()), quote_key(cluster_id_));
  }
  peer_role_ = connection_->get_peer_role();
  if (peer_role_ < required_role_) {
    return make_error(ErrorCode::permission_denied, "the certificate's role does not permit this connection");
  }
  if (is_client_ && hello.has_refusal() && context_->get_instance_id() == 0) {
    return std::unexpected(decode_error(hello.refusal()));
  }
  if (!is_client_ && hello.max_cluster_version() == kMinClusterVersion) {
    return std::unexpected(make_rolling_upgrade_refusal(hello.address()));
  }
  RETURN_IF_ERROR(accept_instance(hello.instance_id()));
  // The point is evidence only within one cluster instance, so the client must present it again.
  if (hello.has_known_point() && context_->is_instance_pending(hello.instance_id())) {
    return make_error(ErrorCode::unavailable, "the server has not yet joined a cluster");
  }
  if (peer_role_ == Role::server) {
    for (const std::string& address : hello.log_addresses()) context_->add_received_log_address(address);
  }
  is_peer_client_ = required_role_ == Role::read_only || peer_role_ < Role::server;
  connection_->set_max_frame_bytes(is_peer_client_ ? kMaxClientFrameBytes : kMaxFrameBytes);
  peer_ = std::move(*message.mutable_hello());
  set_min_idle_timeout(Duration::zero());
  if (callbacks_->handlers.handle_open) callbacks_->handlers.handle_open();
  return {};
}

std::size_t Channel::get_max_queued_bytes() const { return is_peer_client_ ? kMaxClientQueuedBytes : kMaxQueuedBytes; }

void Channel::handle_tick() {
  if (has_overflowed_) {
    return handle_close(format_error(ErrorCode::overloaded, "more than {} bytes are unsent", get_max_queued_bytes()));
  }
  const std::uint64_t received_bytes = connection_->get_received_bytes();
  if (peer_ && !zone_.empty() && !peer_->zone().empty() && peer_->zone() != zone_) {
    cross_zone_received_bytes += received_bytes - received_bytes_at_tick_;
  }
  // Only a complete Hello counts as activity, which bounds the duration of the handshake.
  const bool is_active = std::exchange(received_bytes_at_tick_, received_bytes) != received_bytes && peer_;
  // Abandoning the handshakes of a server that is busy with many would discard its work, and start more of them.
  idle_duration_ = is_active || is_in_tls_handshake() ? Duration::zero() : idle_duration_ + tick_interval_;
  if (idle_duration_ >= idle_timeout_) {
    return handle_close(format_error(ErrorCode::timeout, "received nothing for {} ms", to_milliseconds(idle_timeout_)));
  }
  announce_instance();
  acknowledge_bytes(received_bytes);
  announce_min_idle_timeout();
  send_keepalive();
  if (!has_overflowed_) tick_timer_->start(tick_interval_);
}

void Channel::send_keepalive() {
  unsent_duration_ = has_sent_since_tick_ ? Duration::zero() : unsent_duration_ + tick_interval_;
  if (std::exchange(has_sent_since_tick_, false) || unsent_duration_ < keepalive_interval_) return;
  connection_->send_frame(proto::Message::default_instance());
  unsent_duration_ = {};
}

void Channel::announce_min_idle_timeout() {
  if (!peer_ || !callbacks_->handlers.get_min_idle_timeout) return;
  const Duration timeout = std::max(initial_idle_timeout_, callbacks_->handlers.get_min_idle_timeout());
  // Each process that joins the cluster would otherwise cause a message on every channel.
  if (std::chrono::abs(timeout - idle_timeout_) <= timeout / 4) return;
  count_probe("idle_timeout_changed");
  proto::Message message;
  message.mutable_hello()->set_idle_timeout_ms(to_milliseconds(timeout));
  send_frame(message);
  set_min_idle_timeout(timeout);
}

void Channel::set_min_idle_timeout(Duration timeout) {
  idle_timeout_ = std::max(initial_idle_timeout_, timeout);
  const Duration peer_timeout = std::max<Duration>(std::chrono::milliseconds(peer_->idle_timeout_ms()), timeout);
  tick_interval_ = std::max(kMinTickInterval, std::min(idle_timeout_, peer_timeout) / kTicksPerIdleTimeout);
  // is_peer_silent relies on a client's keepalive at each tick.
  if (!is_client_ && !is_peer_client_) keepalive_interval_ = peer_timeout / kKeepalivesPerIdleTimeout;
  // The silence so far was permitted by the earlier timeout.
  idle_duration_ = {};
  if (!has_overflowed_) tick_timer_->start(tick_interval_);
}

bool Channel::is_peer_silent(Duration min_duration) const {
  return idle_duration_ >= std::max(min_duration, tick_interval_ * (kTicksPerIdleTimeout / 2));
}

void Channel::acknowledge_bytes(std::uint64_t received_bytes) {
  if (!peer_ || !peer_->needs_acknowledgements() || received_bytes < acknowledged_bytes_ + kMinTransferBytes) return;
  acknowledged_bytes_ = received_bytes;
  proto::Message message;
  message.mutable_ping()->set_is_reply(true);
  send_message(message);
}

void Channel::send_close_reason(const Error& error) {
  proto::Message message;
  encode_error(error, *message.mutable_close_reason());
  send_message(message);
}

void Channel::close_with_error(const Error& error) {
  send_close_reason(error);
  handle_close(error);
}

void Channel::handle_close(const Error& error) {
  // `error` may belong to the connection.
  const Error reason = error;  // NOLINT(performance-unnecessary-copy-initialization)
  connection_.reset();
  tick_timer_->cancel();
  const std::shared_ptr<Callbacks> callbacks = callbacks_;
  callbacks->handlers.handle_close(reason);
}

}  // namespace tillerkv

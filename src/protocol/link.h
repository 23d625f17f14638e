#pragma once

#include <memory>
#include <string>

#include "protocol/channel.h"

namespace tillerkv {

// An outgoing channel that reconnects with jittered backoff. handle_close reports every closed or failed channel.
// Destruction is allowed inside a handler.
class Link {
 public:
  Link(EventLoop& loop, Identity identity, std::string address, Service service, Duration idle_timeout,
       Channel::Handlers handlers);

  // Drops `message` unless the link is open.
  void send_message(const proto::Message& message) {
    if (is_open()) channel_->send_message(message);
  }
  void send_paced_message(const proto::Message& message, Duration interval) {
    if (is_open()) channel_->send_paced_message(message, interval);
  }
  // Skips the rest of the backoff, when the peer is known to be up.
  void connect_now();

  bool is_open() const { return channel_ && channel_->is_open(); }
  // Requires is_open().
  const proto::Hello& get_peer() const { return channel_->get_peer(); }
  // Why the last channel closed.
  ErrorCode get_last_error_code() const { return last_error_code_; }
  const std::string& get_address() const { return address_; }
  std::size_t get_queued_bytes() const { return channel_ ? channel_->get_queued_bytes() : 0; }
  std::uint64_t get_received_bytes() const { return channel_ ? channel_->get_received_bytes() : 0; }
  bool take_transfer_progress() { return channel_ && channel_->take_transfer_progress(); }

 private:
  void open_channel();
  void handle_close(const Error& error);

  EventLoop& loop_;
  Identity identity_;
  std::string address_;
  Service service_;
  Duration idle_timeout_;
  Channel::Handlers handlers_;
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<Timer> reconnect_timer_;
  Instant attempt_time_;
  Duration backoff_;
  ErrorCode last_error_code_ = ErrorCode::closed;
};

}  // namespace tillerkv

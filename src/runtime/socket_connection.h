#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "runtime/connector.h"
#include "runtime/epoll_loop.h"

namespace tillerkv {

// Frames on a TCP socket, with or without TLS: a little-endian 32-bit length, then the payload.
// A frame limit below kMaxFrameBytes marks a client, whose incomplete frame counts against the loop's FrameBudget.
class SocketConnection final : public Connection {
 public:
  explicit SocketConnection(EpollLoop& loop) : loop_(loop) {}
  ~SocketConnection() override;

  // The owner calls one of these two, once.
  void start_connecting(Connector& connector, const std::string& address, Service service);
  Result<void> attach_stream(Stream stream);

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  void send_frame(const google::protobuf::MessageLite& message) override;
  void hold_output(bool is_held) override;
  std::size_t get_queued_bytes() const override {
    return plaintext_output_.size() + output_.size() - written_bytes_ + backlog_bytes_;
  }
  std::uint64_t get_received_bytes() const override { return received_bytes_; }
  Role get_peer_role() const override { return peer_role_; }
  ConnectPhase get_connect_phase() const override { return connect_phase_; }
  void set_max_frame_bytes(std::size_t max_frame_bytes) override { max_frame_bytes_ = max_frame_bytes; }

  // For EpollLoop. `flush_output` calls no handler.
  void handle_events(std::uint32_t events);
  void flush_output();

 private:
  bool is_peer_client() const { return max_frame_bytes_ < kMaxFrameBytes; }
  void handle_connect_result(Result<Stream> stream);
  void read_input();
  void deliver_frames(std::string_view input);
  // May close, and thereby destroy, any connection of the loop, including this one.
  void enforce_frame_budget();
  void release_frame_budget();
  void reject_frame(const Error& error);
  void schedule_flush();
  void write_output();
  // Returns whether the socket has taken all frames before backlog_.
  bool write_buffer();
  void abort_output();
  void close_socket();
  void close_with_error(const Error& error);

  EpollLoop& loop_;
  ConnectionHandler* handler_ = nullptr;
  // Points to null after destruction, for code that continues after a handler call or a connection attempt.
  std::shared_ptr<SocketConnection*> self_ = std::make_shared<SocketConnection*>(this);
  Task abandon_attempt_;
  Descriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  std::shared_ptr<void> admission_;
  Role peer_role_ = Role::read_only;
  std::size_t max_frame_bytes_ = kMaxFrameBytes;
  std::optional<FrameBudget::Handle> budget_entry_;
  std::string partial_frame_;
  std::size_t missing_frame_bytes_ = 0;  // Of partial_frame_; 0 while its length is unknown.
  std::string plaintext_output_;         // With TLS: the frames that the next write encrypts into output_.
  std::string output_;
  std::size_t written_bytes_ = 0;  // The prefix of output_ that the socket has taken.
  // The unencrypted frames after those, in buffers of limited size. One growing buffer would leave all its earlier
  // copies resident.
  std::list<std::string> backlog_;
  std::size_t backlog_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  ConnectPhase connect_phase_ = ConnectPhase::complete;
  bool is_flush_scheduled_ = false;
  bool is_output_held_ = false;
  bool is_write_blocked_ = false;
  bool is_output_closed_ = false;
};

}  // namespace tillerkv

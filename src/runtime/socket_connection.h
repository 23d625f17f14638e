#pragma once

#include <memory>
#include <string>

#include "runtime/connector.h"
#include "runtime/epoll_loop.h"

namespace tillerkv {

// Frames on a TCP socket: a little-endian 32-bit length, then the payload.
class SocketConnection final : public Connection {
 public:
  explicit SocketConnection(EpollLoop& loop) : loop_(loop) {}
  ~SocketConnection() override;

  // The owner calls one of these two, once.
  void start_connecting(Connector& connector, const std::string& address, Service service);
  Result<void> attach_socket(Descriptor socket);

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  void send_frame(const google::protobuf::MessageLite& message) override;
  std::size_t get_queued_bytes() const override { return output_.size() - written_bytes_; }
  std::uint64_t get_received_bytes() const override { return received_bytes_; }
  Role get_peer_role() const override { return Role::server; }

  // For EpollLoop. `flush_output` calls no handler.
  void handle_events(std::uint32_t events);
  void flush_output();

 private:
  void handle_connect_result(Result<Descriptor> socket);
  void read_input();
  void schedule_flush();
  void write_output();
  void close_socket();
  void close_with_error(const Error& error);

  EpollLoop& loop_;
  ConnectionHandler* handler_ = nullptr;
  // Points to null after destruction, for code that continues after a handler call or a connection attempt.
  std::shared_ptr<SocketConnection*> self_ = std::make_shared<SocketConnection*>(this);
  Task abandon_attempt_;
  Descriptor socket_;
  std::string partial_frame_;
  std::string output_;
  std::size_t written_bytes_ = 0;  // The prefix of output_ that the socket has taken.
  std::uint64_t received_bytes_ = 0;
  bool is_flush_scheduled_ = false;
  bool is_write_blocked_ = false;
  bool is_output_closed_ = false;
};

}  // namespace tillerkv

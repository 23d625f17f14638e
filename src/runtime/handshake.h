#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <list>
#include <memory>

#include "runtime/connector.h"
#include "runtime/name_resolver.h"
#include "runtime/preamble.h"

namespace tillerkv {

// Opens `socket` with close-on-exec, which Asio's own `open` does not set.
template <typename Socket>
std::error_code open_socket(Socket& socket, const asio::ip::tcp& protocol) {
  Descriptor descriptor(::socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return {errno, std::system_category()};
  std::error_code error;
  if (!socket.assign(protocol, descriptor.get_number(), error)) descriptor.release_number();
  return error;
}

// The establishment of one connection, in either direction; see preamble.h. Pending operations keep it alive.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  struct AcceptPolicy {
    std::function<bool(Service)> is_offered;
    // Returns Stream::admission, or null at the limit. The role is absent without TLS.
    std::function<std::shared_ptr<void>(Service, std::optional<Role>)> admit_connection;
  };

  // `tls_context` is null for plaintext. `handler` is called once.
  Handshake(asio::ip::tcp::socket socket, std::string peer_address, const TlsContext* tls_context,
            Connector::ConnectHandler handler);

  // The owner calls one of these two, once.
  void start_outgoing(NameResolver& resolver, Service service, Duration timeout, Connector::PhaseHandler handle_phase);
  void start_incoming(AcceptPolicy policy, Duration timeout);
  // Does nothing after the handshake has finished.
  void fail_handshake(ErrorCode code, std::string_view reason);

 private:
  using Step = std::function<void()>;

  // Returns a completion handler that calls `step` unless the operation failed or the handshake has finished.
  template <typename Function>
  auto continue_with(Function step);
  void start_timer(Duration timeout);
  // Earlier attempts continue, and the first that succeeds becomes socket_.
  void connect_next_endpoint();
  void handle_connect(asio::ip::tcp::socket& socket, const asio::ip::tcp::endpoint& endpoint, std::error_code error);
  void stop_connecting();

  void send_output(Step step);
  void send_preamble(Step step);
  void receive_preamble(Step step);
  // Reads exactly one TLS record into input_, so that the frames after the handshake stay in the socket.
  void receive_record(Step step);
  // Each returns false after it has failed the handshake.
  template <typename Value>
  bool check_result(const Result<Value>& result);
  bool check_preambles();

  void continue_tls();
  void send_admission();
  void receive_admission();
  void deliver_stream();
  void finish_handshake(Result<Stream> result);

  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  asio::steady_timer next_endpoint_timer_;
  std::string peer_address_;
  const TlsContext* tls_context_;
  Connector::ConnectHandler handler_;   // Empty once the handshake has finished.
  std::optional<AcceptPolicy> policy_;  // Present on the accepting side.
  Connector::PhaseHandler handle_phase_;
  std::deque<asio::ip::tcp::endpoint> endpoints_;  // Not yet tried.
  std::list<asio::ip::tcp::socket> connecting_sockets_;
  Preamble sent_preamble_;
  Preamble received_preamble_;
  std::string input_;
  std::string output_;
  Stream stream_;
};

}  // namespace tillerkv

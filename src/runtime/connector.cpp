#include "runtime/connector.h"

#include <fcntl.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <deque>
#include <map>

#include "common/keys.h"
#include "common/logging.h"
#include "runtime/address.h"
#include "runtime/preamble.h"

namespace tillerkv {
namespace {

using asio::ip::tcp;

constexpr Duration kAcceptRetryDelay = 20ms;
constexpr Duration kWarningInterval = 1s;

// Asio's own `open` does not set close-on-exec.
template <typename Socket>
std::error_code open_socket(Socket& socket, const tcp& protocol) {
  Descriptor descriptor(::socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return {errno, std::system_category()};
  std::error_code error;
  if (!socket.assign(protocol, descriptor.get_number(), error)) descriptor.release_number();
  return error;
}

// The establishment of one connection, in either direction. Pending operations keep it alive.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(tcp::socket socket, std::string peer_address, Connector::ConnectHandler handler)
      : socket_(std::move(socket)),
        resolver_(socket_.get_executor()),
        timer_(socket_.get_executor()),
        peer_address_(std::move(peer_address)),
        handler_(std::move(handler)) {}

  void start_timer(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this(), timeout](std::error_code error) {
      if (!error) self->fail(ErrorCode::timeout, fmt::format("no handshake within {} ms", to_milliseconds(timeout)));
    });
  }

  void start_outgoing(Service service) {
    sent_preamble_.service = service;
    const Result<Address> address = parse_address(peer_address_);
    if (!address) return finish(std::unexpected(address.error()));
    std::error_code parse_error;
    if (const auto ip = asio::ip::make_address(address->host, parse_error); !parse_error) {
      endpoints_.emplace_back(ip, address->port);
      return connect_next_endpoint();
    }
    resolver_.async_resolve(address->host, std::to_string(address->port), tcp::resolver::numeric_service,
                            continue_with([this](const tcp::resolver::results_type& results) {
                              endpoints_.assign(results.begin(), results.end());
                              connect_next_endpoint();
                            }));
  }

  // `select_service` returns whether this process offers the requested service.
  void start_incoming(std::function<bool(Service)> select_service) {
    receive_preamble([this, select_service = std::move(select_service)] {
      if (select_service(received_preamble_.service)) sent_preamble_.service = received_preamble_.service;
      // An invalid preamble is answered too, so that the peer can name both versions.
      send_preamble([this] { complete_exchange(); });
    });
  }

  void fail(ErrorCode code, std::string_view reason) {
    finish(make_error(code, "connection with {}: {}", escape_bytes(peer_address_), reason));
  }

 private:
  // Returns a completion handler that calls `step` unless the operation failed or the handshake has finished.
  template <typename Step>
  struct Continuation {
    std::shared_ptr<Handshake> self;
    Step step;

    template <typename Value>
    void operator()(std::error_code error, const Value& value) {
      if (error) return self->fail(ErrorCode::unavailable, error.message());
      if (self->handler_) step(value);
    }
  };
  template <typename Step>
  Continuation<Step> continue_with(Step step) {
    return {shared_from_this(), std::move(step)};
  }

  void send_preamble(std::function<void()> step) {
    asio::async_write(socket_, asio::buffer(&sent_preamble_, sizeof(Preamble)),
                      continue_with([step = std::move(step)](std::size_t) { step(); }));
  }

  void receive_preamble(std::function<void()> step) {
    asio::async_read(socket_, asio::buffer(&received_preamble_, sizeof(Preamble)),
                     continue_with([step = std::move(step)](std::size_t) { step(); }));
  }

  void connect_next_endpoint() {
    const tcp::endpoint endpoint = endpoints_.front();
    endpoints_.pop_front();
    std::error_code error;
    std::ignore = socket_.close(error);
    if (error = open_socket(socket_, endpoint.protocol()); error) return handle_connect(endpoint, error);
    socket_.async_connect(endpoint, [self = shared_from_this(), endpoint](std::error_code connect_error) {
      if (self->handler_) self->handle_connect(endpoint, connect_error);
    });
  }

  void handle_connect(const tcp::endpoint& endpoint, std::error_code error) {
    // TCP connects a socket to itself if nothing listens on a local port and the kernel picks it as the source port.
    if (!error && socket_.local_endpoint(error) == endpoint) error = asio::error::connection_refused;
    if (!error) return send_preamble([this] { receive_preamble([this] { complete_exchange(); }); });
    if (endpoints_.empty()) return fail(ErrorCode::unavailable, error.message());
    connect_next_endpoint();
  }

  void complete_exchange() {
    if (const Result<void> result = validate_preamble(received_preamble_); !result) {
      return fail(result.error().code, result.error().message);
    }
    if (received_preamble_.service != sent_preamble_.service || sent_preamble_.service == Service{}) {
      return fail(ErrorCode::protocol_error,
                  "the server does not offer the requested service (a node's address and a table server's "
                  "address are not interchangeable)");
    }
    std::error_code error;
    if (socket_.set_option(tcp::no_delay(true), error) || socket_.native_non_blocking(true, error)) {
      return fail(ErrorCode::unavailable, error.message());
    }
    Descriptor descriptor(socket_.release(error));
    if (error) return fail(ErrorCode::unavailable, error.message());
    finish(std::move(descriptor));
  }

  void finish(Result<Descriptor> result) {
    if (!handler_) return;
    std::error_code error;
    std::ignore = socket_.close(error);
    resolver_.cancel();
    timer_.cancel();
    std::exchange(handler_, nullptr)(std::move(result));
  }

  tcp::socket socket_;
  tcp::resolver resolver_;
  asio::steady_timer timer_;
  std::string peer_address_;
  Connector::ConnectHandler handler_;  // Empty once the handshake has finished.
  std::deque<tcp::endpoint> endpoints_;
  Preamble sent_preamble_;
  Preamble received_preamble_;
};

class AsioConnector final : public Connector {
 public:
  explicit AsioConnector(Duration handshake_timeout) : handshake_timeout_(handshake_timeout) {}

  // Throws std::system_error.
  void start_listening(const Address& address) {
    const tcp::endpoint endpoint =
        *tcp::resolver(context_).resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service);
    if (const std::error_code error = open_socket(acceptor_, endpoint.protocol())) throw std::system_error(error);
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    acceptor_.bind(endpoint);
    acceptor_.listen();
    listen_port_ = acceptor_.local_endpoint().port();
    accept_next_socket();
  }

  std::uint16_t get_listen_port() const override { return listen_port_; }

  void add_accept_handler(Service service, AcceptHandler handler) override {
    accept_handlers_[service].push_back(std::move(handler));
  }

  Task connect(const std::string& address, Service service, ConnectHandler handler) override {
    auto handshake = std::make_shared<Handshake>(tcp::socket(context_), address, std::move(handler));
    asio::post(context_, [this, handshake, service] {
      handshake->start_timer(handshake_timeout_);
      handshake->start_outgoing(service);
    });
    return [this, weak_handshake = std::weak_ptr(handshake)] {
      asio::post(context_, [weak_handshake] {
        if (const auto pending = weak_handshake.lock()) pending->fail(ErrorCode::closed, "abandoned");
      });
    };
  }

  void run() override {
    const auto work = asio::make_work_guard(context_);
    context_.run();
    std::error_code error;
    std::ignore = acceptor_.close(error);
  }

  void request_stop() override { context_.stop(); }

 private:
  void accept_next_socket() {
    acceptor_.async_accept(accepted_endpoint_, [this](std::error_code error, tcp::socket socket) {
      if (!error) {
        start_incoming_handshake(std::move(socket));
        return accept_next_socket();
      }
      // Without a free descriptor the connection stays in the backlog, and an immediate retry would spin.
      log_warning("cannot accept a connection: " + error.message());
      retry_timer_.expires_after(kAcceptRetryDelay);
      retry_timer_.async_wait([this](std::error_code) { accept_next_socket(); });
    });
  }

  void start_incoming_handshake(tcp::socket socket) {
    ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    const auto selected_service = std::make_shared<Service>();
    const auto handshake = std::make_shared<Handshake>(
        std::move(socket), format_address({accepted_endpoint_.address().to_string(), accepted_endpoint_.port()}),
        [this, selected_service](Result<Descriptor> result) { deliver_socket(*selected_service, std::move(result)); });
    handshake->start_timer(handshake_timeout_);
    handshake->start_incoming([this, selected_service](Service service) {
      *selected_service = service;
      return accept_handlers_.contains(service);
    });
  }

  void deliver_socket(Service service, Result<Descriptor> socket) {
    if (!socket) {
      if (socket.error().code == ErrorCode::protocol_error) log_warning(socket.error().message);
      return;
    }
    std::deque<AcceptHandler>& handlers = accept_handlers_.at(service);
    handlers.front()(std::move(*socket));
    handlers.push_back(std::move(handlers.front()));
    handlers.pop_front();
  }

  // Rate-limited, because peers decide how often these conditions occur.
  void log_warning(std::string_view message) {
    const Instant now = std::chrono::steady_clock::now();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    LOG_WARNING("{}", message);
  }

  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  asio::steady_timer retry_timer_{context_};
  tcp::endpoint accepted_endpoint_;
  std::map<Service, std::deque<AcceptHandler>> accept_handlers_;
  Duration handshake_timeout_;
  Instant next_warning_time_;
  std::uint16_t listen_port_ = 0;
};

}  // namespace

Result<std::unique_ptr<Connector>> Connector::create(const std::string& listen_address, Duration handshake_timeout) {
  try {
    auto connector = std::make_unique<AsioConnector>(handshake_timeout);
    if (!listen_address.empty()) {
      const Result<Address> address = parse_address(listen_address);
      if (!address) return std::unexpected(address.error());
      connector->start_listening(*address);
    }
    return connector;
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::io_error, "cannot {}: {}",
                      listen_address.empty() ? "create a connector" : "listen on " + listen_address,
                      error.code().message());
  }
}

}  // namespace tillerkv

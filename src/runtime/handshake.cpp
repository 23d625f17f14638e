#include "runtime/handshake.h"

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <cstring>

#include "common/keys.h"
#include "runtime/address.h"

namespace tillerkv {
namespace {

using asio::ip::tcp;

// A type, a version, and a big-endian 16-bit length.
constexpr std::size_t kRecordHeaderBytes = 5;
// RFC 8446, section 5.2.
constexpr std::size_t kMaxCiphertextBytes = TlsSession::kMaxRecordBytes + 256;
// An address that drops packets delays the next address of its name by this much.
constexpr Duration kNextEndpointDelay = 100ms;

std::string_view get_bytes(const Preamble& preamble) {
  return {reinterpret_cast<const char*>(&preamble), sizeof(preamble)};
}

}  // namespace

Handshake::Handshake(tcp::socket socket, std::string peer_address, const TlsContext* tls_context,
                     Connector::ConnectHandler handler)
    : socket_(std::move(socket)),
      timer_(socket_.get_executor()),
      next_endpoint_timer_(socket_.get_executor()),
      peer_address_(std::move(peer_address)),
      tls_context_(tls_context),
      handler_(std::move(handler)),
      sent_preamble_{.transport = tls_context != nullptr ? Transport::tls : Transport::plaintext} {}

template <typename Function>
auto Handshake::continue_with(Function step) {
  return [self = shared_from_this(), step = std::move(step)](std::error_code error, const auto& value) {
    if (error) return self->fail_handshake(ErrorCode::unavailable, error.message());
    if (self->handler_) step(value);
  };
}

template <typename Value>
bool Handshake::check_result(const Result<Value>& result) {
  if (!result) fail_handshake(result.error().code, result.error().message);
  return result.has_value();
}

void Handshake::start_timer(Duration timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait([self = shared_from_this(), timeout](std::error_code error) {
    if (error) return;
    self->fail_handshake(ErrorCode::timeout, fmt::format("no handshake within {} ms", to_milliseconds(timeout)));
  });
}

void Handshake::start_outgoing(NameResolver& resolver, Service service, Duration timeout,
                               Connector::PhaseHandler handle_phase) {
  handle_phase_ = std::move(handle_phase);
  start_timer(timeout);
  sent_preamble_.service = service;
  const Result<Address> address = parse_address(peer_address_);
  if (!address) return finish_handshake(std::unexpected(address.error()));
  resolver.resolve_name(address->host, weak_from_this(), [this, port = address->port](const auto& ip_addresses) {
    if (!handler_) return;
    if (!ip_addresses) return fail_handshake(ErrorCode::unavailable, ip_addresses.error().message);
    for (const asio::ip::address& ip : *ip_addresses) endpoints_.emplace_back(ip, port);
    handle_phase_(ConnectPhase::peer_reply);
    connect_next_endpoint();
  });
}

void Handshake::connect_next_endpoint() {
  const tcp::endpoint endpoint = endpoints_.front();
  endpoints_.pop_front();
  tcp::socket& socket = connecting_sockets_.emplace_back(socket_.get_executor());
  if (const std::error_code error = open_socket(socket, endpoint.protocol())) {
    return handle_connect(socket, endpoint, error);
  }
  socket.async_connect(endpoint, [self = shared_from_this(), &socket, endpoint](std::error_code error) {
    // stop_connecting may have destroyed `socket`.
    if (!self->connecting_sockets_.empty()) self->handle_connect(socket, endpoint, error);
  });
  if (endpoints_.empty()) return;
  next_endpoint_timer_.expires_after(kNextEndpointDelay);
  next_endpoint_timer_.async_wait([self = shared_from_this()](std::error_code error) {
    if (!error && !self->endpoints_.empty()) self->connect_next_endpoint();
  });
}

void Handshake::stop_connecting() {
  endpoints_.clear();
  connecting_sockets_.clear();
  next_endpoint_timer_.cancel();
}

void Handshake::handle_connect(tcp::socket& socket, const tcp::endpoint& endpoint, std::error_code error) {
  // TCP connects a socket to itself if nothing listens on a local port and the kernel picks it as the source port.
  if (!error && socket.local_endpoint(error) == endpoint) error = asio::error::connection_refused;
  if (error || socket.set_option(tcp::no_delay(true), error)) {
    connecting_sockets_.remove_if([&](const tcp::socket& other) { return &other == &socket; });
    if (!endpoints_.empty()) return connect_next_endpoint();
    if (connecting_sockets_.empty()) fail_handshake(ErrorCode::unavailable, error.message());
    return;
  }
  socket_ = std::move(socket);
  stop_connecting();
  send_preamble([this] {
    receive_preamble([this] {
      if (!check_preambles()) return;
      if (tls_context_ == nullptr) return deliver_stream();
      handle_phase_(ConnectPhase::tls_handshake);
      continue_tls();
    });
  });
}

void Handshake::start_incoming(AcceptPolicy policy, Duration timeout) {
  start_timer(timeout);
  policy_ = std::move(policy);
  if (std::error_code error; socket_.set_option(tcp::no_delay(true), error)) {
    return fail_handshake(ErrorCode::unavailable, error.message());
  }
  receive_preamble([this] {
    const bool is_offered = policy_->is_offered(received_preamble_.service);
    if (is_offered) sent_preamble_.service = received_preamble_.service;
    if (is_offered && tls_context_ == nullptr && validate_preamble(received_preamble_, Transport::plaintext)) {
      return send_admission();
    }
    // An invalid preamble is answered too, so that the peer can name the difference.
    send_preamble([this] {
      if (check_preambles()) continue_tls();
    });
  });
}

void Handshake::send_output(Step step) {
  if (output_.empty()) return step();
  asio::async_write(socket_, asio::buffer(output_), continue_with([this, step = std::move(step)](std::size_t) {
                      output_.clear();
                      step();
                    }));
}

void Handshake::send_preamble(Step step) {
  if (!stream_.tls) {
    output_ += get_bytes(sent_preamble_);
  } else if (!check_result(stream_.tls->encrypt_bytes(get_bytes(sent_preamble_), output_))) {
    return;
  }
  send_output(std::move(step));
}

void Handshake::receive_preamble(Step step) {
  asio::async_read(socket_, asio::buffer(&received_preamble_, sizeof(Preamble)),
                   continue_with([step = std::move(step)](std::size_t) { step(); }));
}

void Handshake::receive_record(Step step) {
  input_.resize(kRecordHeaderBytes);
  asio::async_read(socket_, asio::buffer(input_), continue_with([this, step = std::move(step)](std::size_t) {
                     const std::size_t length =
                         static_cast<std::uint8_t>(input_[3]) << 8 | static_cast<std::uint8_t>(input_[4]);
                     if (length > kMaxCiphertextBytes) {
                       return fail_handshake(ErrorCode::protocol_error, "the peer sent an invalid TLS record");
                     }
                     input_.resize(kRecordHeaderBytes + length);
                     asio::async_read(socket_, asio::buffer(input_) + kRecordHeaderBytes,
                                      continue_with([step](std::size_t) { step(); }));
                   }));
}

bool Handshake::check_preambles() {
  if (!check_result(validate_preamble(received_preamble_, sent_preamble_.transport))) return false;
  if (received_preamble_.service == sent_preamble_.service && sent_preamble_.service != Service{}) return true;
  if (received_preamble_.service == kServiceAtLimit || sent_preamble_.service == kServiceAtLimit) {
    fail_handshake(ErrorCode::overloaded, "the server is at its connection limit (--max-connections)");
  } else {
    fail_handshake(ErrorCode::protocol_error,
                   "the server does not offer the requested service (a node's address and a table server's "
                   "address are not interchangeable)");
  }
  return false;
}

void Handshake::continue_tls() {
  if (!stream_.tls) stream_.tls = std::make_unique<TlsSession>(*tls_context_, policy_.has_value());
  const Result<bool> is_complete = stream_.tls->continue_handshake(input_, output_);
  if (!is_complete) {
    // One attempt to send the alert. Closing a socket with unread input resets it, which could discard the alert.
    ::send(socket_.native_handle(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    input_.resize(2 * kMaxCiphertextBytes);
    ::recv(socket_.native_handle(), input_.data(), input_.size(), MSG_DONTWAIT);
    return fail_handshake(is_complete.error().code, is_complete.error().message);
  }
  if (!*is_complete) return send_output([this] { receive_record([this] { continue_tls(); }); });
  policy_ ? send_admission() : send_output([this] { receive_admission(); });
}

void Handshake::send_admission() {
  stream_.admission = policy_->admit_connection(
      sent_preamble_.service, stream_.tls ? std::optional(stream_.tls->get_peer_role()) : std::nullopt);
  if (!stream_.admission) sent_preamble_.service = kServiceAtLimit;
  send_preamble([this] {
    if (check_preambles()) deliver_stream();
  });
}

void Handshake::receive_admission() {
  receive_record([this] {
    std::string buffer(input_.size() + TlsSession::kMaxRecordBytes, '\0');
    const Result<std::string_view> plaintext = stream_.tls->decrypt_bytes(input_, buffer);
    if (!check_result(plaintext)) return;
    if (plaintext->empty()) return receive_admission();
    if (plaintext->size() != sizeof(Preamble)) {
      return fail_handshake(ErrorCode::protocol_error, "the first TLS record is not a preamble");
    }
    std::memcpy(&received_preamble_, plaintext->data(), sizeof(Preamble));
    if (check_preambles()) deliver_stream();
  });
}

void Handshake::deliver_stream() {
  std::error_code error;
  if (!socket_.native_non_blocking(true, error)) stream_.socket = Descriptor(socket_.release(error));
  if (error) return fail_handshake(ErrorCode::unavailable, error.message());
  finish_handshake(std::move(stream_));
}

void Handshake::fail_handshake(ErrorCode code, std::string_view reason) {
  finish_handshake(make_error(code, "connection with {}: {}", escape_bytes(peer_address_), reason));
}

void Handshake::finish_handshake(Result<Stream> result) {
  if (!handler_) return;
  std::error_code error;
  std::ignore = socket_.close(error);
  stop_connecting();
  timer_.cancel();
  std::exchange(handler_, nullptr)(std::move(result));
}

}  // namespace tillerkv

#include "runtime/socket_connection.h"

#include <google/protobuf/message_lite.h>
#include <sys/socket.h>

#include <cstring>

#include "common/logging.h"

namespace tillerkv {
namespace {

using FrameLength = std::uint32_t;

// A buffer above this capacity is released once it is mostly unused.
constexpr std::size_t kRetainedBufferBytes = std::size_t{2} << 20;
// With this much of a frame missing, the socket is read into the frame instead of the loop's buffer.
constexpr std::size_t kMinInPlaceBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxReservationFactor = 64;

void erase_prefix(std::string& buffer, std::size_t prefix_bytes) {
  buffer.erase(0, prefix_bytes);
  if (buffer.capacity() > kRetainedBufferBytes && buffer.size() < buffer.capacity() / 4) buffer.shrink_to_fit();
}

}  // namespace

SocketConnection::~SocketConnection() {
  *self_ = nullptr;
  if (abandon_attempt_) abandon_attempt_();
  if (socket_.is_open()) write_output();
  close_socket();
}

void SocketConnection::start_connecting(Connector& connector, const std::string& address, Service service) {
  connect_phase_ = ConnectPhase::name_resolution;
  const auto handle_phase = [&loop = loop_, self = self_](ConnectPhase phase) {
    loop.post([self, phase] {
      if (*self != nullptr) (*self)->connect_phase_ = phase;
    });
  };
  abandon_attempt_ =
      connector.connect(address, service, handle_phase, [&loop = loop_, self = self_](Result<Stream> stream) {
        loop.post([self, stream = std::move(stream)]() mutable {
          if (*self != nullptr) (*self)->handle_connect_result(std::move(stream));
        });
      });
}

void SocketConnection::handle_connect_result(Result<Stream> stream) {
  abandon_attempt_ = nullptr;
  connect_phase_ = ConnectPhase::complete;
  if (!stream) return close_with_error(stream.error());
  if (const Result<void> result = attach_stream(std::move(*stream)); !result) close_with_error(result.error());
}

Result<void> SocketConnection::attach_stream(Stream stream) {
  RETURN_IF_ERROR(loop_.watch_socket(EPOLL_CTL_ADD, stream.socket, EPOLLIN, *this));
  socket_ = std::move(stream.socket);
  tls_ = std::move(stream.tls);
  admission_ = std::move(stream.admission);
  peer_role_ = tls_ ? tls_->get_peer_role() : Role::server;
  if (tls_) plaintext_output_.swap(output_);
  if (get_queued_bytes() > 0) schedule_flush();
  return {};
}

void SocketConnection::send_frame(const google::protobuf::MessageLite& message) {
  if (is_output_closed_) return;
  const std::size_t payload_bytes = message.ByteSizeLong();
  // Moving the remainder only when it is the smaller part keeps the total cost linear.
  if (written_bytes_ > 0 && written_bytes_ >= get_queued_bytes() - backlog_bytes_)
    erase_prefix(output_, std::exchange(written_bytes_, 0));
  if ((backlog_.empty() ? get_queued_bytes() : backlog_.back().size()) >= kRetainedBufferBytes) backlog_.emplace_back();
  if (!backlog_.empty()) backlog_bytes_ += sizeof(FrameLength) + payload_bytes;
  std::string& buffer = !backlog_.empty() ? backlog_.back() : tls_ ? plaintext_output_ : output_;
  const std::size_t offset = buffer.size();
  const std::size_t new_size = offset + sizeof(FrameLength) + payload_bytes;
  buffer.resize_and_overwrite(new_size, [&](char* bytes, std::size_t /*capacity*/) {
    const auto length = static_cast<FrameLength>(payload_bytes);
    std::memcpy(bytes + offset, &length, sizeof(length));
    message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(bytes + offset + sizeof(length)));
    return new_size;
  });
  if (socket_.is_open() && !is_write_blocked_ && !is_output_held_) schedule_flush();
}

void SocketConnection::hold_output(bool is_held) {
  is_output_held_ = is_held;
  if (!is_held && socket_.is_open() && !is_write_blocked_ && get_queued_bytes() > 0) schedule_flush();
}

void SocketConnection::handle_events(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) schedule_flush();
  if ((events & ~EPOLLOUT) != 0) read_input();
}

void SocketConnection::read_input() {
  CHECK(handler_ != nullptr);
  const std::span<char> buffer = loop_.get_read_buffer();
  ssize_t read_bytes = 0;
  const bool is_read_in_place = !tls_ && missing_frame_bytes_ >= kMinInPlaceBytes;
  if (is_read_in_place) {
    const std::size_t offset = partial_frame_.size();
    const std::size_t limit = std::min(missing_frame_bytes_, buffer.size());
    partial_frame_.resize_and_overwrite(offset + limit, [&](char* bytes, std::size_t /*capacity*/) {
      read_bytes = ::recv(socket_.get_number(), bytes + offset, limit, 0);
      return offset + std::max<ssize_t>(0, read_bytes);
    });
  } else {
    read_bytes = ::recv(socket_.get_number(), buffer.data(), buffer.size(), 0);
  }
  if (read_bytes < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (read_bytes <= 0) {
    const std::string reason = read_bytes == 0 ? "the peer closed the connection" : describe_errno();
    return close_with_error({.code = ErrorCode::unavailable, .message = reason});
  }
  received_bytes_ += read_bytes;
  loop_.record_socket_operation(/*sent_bytes=*/0, read_bytes);
  const std::string_view input(buffer.data(), is_read_in_place ? 0 : read_bytes);
  if (!tls_) return deliver_frames(input);
  const Result<std::string_view> plaintext = tls_->decrypt_bytes(input, loop_.get_plaintext_buffer());
  plaintext ? deliver_frames(*plaintext) : close_with_error(plaintext.error());
}

void SocketConnection::deliver_frames(std::string_view input) {
  // The payload must stay valid if the handler destroys this connection.
  std::string assembled = std::move(partial_frame_);
  if (!assembled.empty()) input = assembled.append(input);
  const std::shared_ptr<SocketConnection*> self = self_;
  missing_frame_bytes_ = 0;
  while (input.size() >= sizeof(FrameLength)) {
    FrameLength length = 0;
    std::memcpy(&length, input.data(), sizeof(length));
    if (length > max_frame_bytes_) {
      return reject_frame(
          format_error(ErrorCode::too_large, "frame of {} bytes exceeds the limit of {}", length, max_frame_bytes_));
    }
    if (input.size() - sizeof(length) < length) {
      missing_frame_bytes_ = sizeof(length) + length - input.size();
      break;
    }
    release_frame_budget();
    handler_->handle_frame(input.substr(sizeof(length), length));
    if (*self == nullptr) return;
    input.remove_prefix(sizeof(length) + length);
  }
  if (assembled.empty()) {
    assembled = input;
  } else if (input.size() < assembled.size()) {
    erase_prefix(assembled, assembled.size() - input.size());
    // The capacity that delivered frames have filled is resident memory, which FrameBudget does not count.
    if (is_peer_client() && assembled.capacity() > FrameBudget::kExemptBytes) assembled.shrink_to_fit();
  }
  // Growth in small steps would copy a large frame again. A peer must send a part of what it announces first.
  if (missing_frame_bytes_ < kMaxReservationFactor * assembled.size()) {
    assembled.reserve(assembled.size() + missing_frame_bytes_);
  }
  partial_frame_ = std::move(assembled);
  if (is_peer_client()) enforce_frame_budget();
}

void SocketConnection::enforce_frame_budget() {
  const std::size_t total_bytes = partial_frame_.size() + missing_frame_bytes_;
  if (partial_frame_.size() <= FrameBudget::kExemptBytes) return;
  FrameBudget& budget = loop_.get_frame_budget();
  if (!budget_entry_) budget_entry_ = budget.add_frame(*this, total_bytes);
  budget.set_buffered_bytes(*budget_entry_, partial_frame_.size());
  while (SocketConnection* connection = budget.find_connection_to_evict()) {
    connection->reject_frame(format_error(ErrorCode::overloaded, "the incomplete frames of all clients exceed {} bytes",
                                          FrameBudget::kMaxBufferedBytes));
  }
}

void SocketConnection::release_frame_budget() {
  if (budget_entry_) loop_.get_frame_budget().remove_frame(*budget_entry_);
  budget_entry_.reset();
}

void SocketConnection::reject_frame(const Error& error) {
  handler_->handle_invalid_frame(error);
  write_output();
  close_with_error(error);
}

void SocketConnection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) loop_.schedule_flush(*this);
}

void SocketConnection::flush_output() {
  is_flush_scheduled_ = false;
  write_output();
  if (is_write_blocked_ == (get_queued_bytes() > 0)) return;
  is_write_blocked_ = !is_write_blocked_;
  CHECK(loop_.watch_socket(EPOLL_CTL_MOD, socket_, is_write_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN, *this));
}

void SocketConnection::write_output() {
  while (write_buffer() && !backlog_.empty()) {
    backlog_bytes_ -= backlog_.front().size();
    (tls_ ? plaintext_output_ : output_) = std::move(backlog_.front());
    backlog_.pop_front();
  }
}

bool SocketConnection::write_buffer() {
  if (!plaintext_output_.empty()) {
    if (!tls_->encrypt_bytes(plaintext_output_, output_)) abort_output();
    erase_prefix(plaintext_output_, plaintext_output_.size());
  }
  if (written_bytes_ == output_.size()) return true;
  const ssize_t sent_bytes =
      ::send(socket_.get_number(), output_.data() + written_bytes_, output_.size() - written_bytes_, MSG_NOSIGNAL);
  if (sent_bytes >= 0) {
    written_bytes_ += sent_bytes;
    loop_.record_socket_operation(sent_bytes, /*received_bytes=*/0);
  } else if (errno != EAGAIN && errno != EINTR) {
    abort_output();
  }
  if (written_bytes_ < output_.size()) return false;
  erase_prefix(output_, std::exchange(written_bytes_, 0));
  return true;
}

void SocketConnection::abort_output() {
  // The read side reports the failure, after it has delivered the frames that arrived, which may give the reason.
  ::shutdown(socket_.get_number(), SHUT_RDWR);
  is_output_closed_ = true;
  written_bytes_ = output_.size();
  backlog_.clear();
  backlog_bytes_ = 0;
}

void SocketConnection::close_socket() {
  admission_.reset();
  release_frame_budget();
  is_output_closed_ = true;
  if (std::exchange(is_flush_scheduled_, false)) loop_.cancel_flush(*this);
  if (!socket_.is_open()) return;
  loop_.unwatch_socket(socket_, *this);
  // The peer must see the end of the stream even if a forked child holds a copy of the descriptor.
  ::shutdown(socket_.get_number(), SHUT_WR);
  socket_ = Descriptor();
}

void SocketConnection::close_with_error(const Error& error) {
  close_socket();
  erase_prefix(plaintext_output_, plaintext_output_.size());
  erase_prefix(output_, output_.size());
  written_bytes_ = backlog_bytes_ = 0;
  backlog_.clear();
  CHECK(handler_ != nullptr);
  handler_->handle_close(error);
}

}  // namespace tillerkv

#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/tls_context.h"

namespace tillerkv {

// The TLS state of one connection. It converts between buffers and performs no I/O, so that its owner keeps one read
// and one write per loop iteration. One thread at a time may use it.
class TlsSession {
 public:
  static constexpr std::size_t kMaxRecordBytes = 16'384;
  // Far below the limit of AES-GCM (RFC 8446, section 5.5), which OpenSSL 3.0 does not enforce.
  static constexpr std::size_t kRecordsPerKey = std::size_t{1} << 20;

  TlsSession(const TlsContext& context, bool is_accepting);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes `input`, which holds at most one record, and returns whether the handshake is complete.
  // Appends what must be sent to `output`, after an error too.
  Result<bool> continue_handshake(std::string_view input, std::string& output);

  // These require a complete handshake.
  Role get_peer_role() const { return peer_role_; }
  // Appends to `output`. Fails only after an earlier failure, or without memory.
  Result<void> encrypt_bytes(std::string_view plaintext, std::string& output);
  // Consumes all of `input`, and returns the plaintext of the records that it completes, as a prefix of `buffer`.
  // Requires: buffer.size() >= input.size() + kMaxRecordBytes.
  Result<std::string_view> decrypt_bytes(std::string_view input, std::span<char> buffer);

 private:
  static const BIO_METHOD* get_bio_method();
  Error take_error() const;

  OpenSslPointer<SSL, SSL_free> ssl_;
  // What the BIO reads and writes during a call.
  std::string_view input_;
  std::string* output_ = nullptr;
  std::size_t record_count_ = 0;  // Sent under the current key.
  Role peer_role_ = Role::read_only;
  bool is_established_ = false;
};

}  // namespace tillerkv

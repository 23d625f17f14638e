#include "runtime/tls_session.h"

#include "common/logging.h"

namespace tillerkv {
namespace {

// Returns why the peer refused this process's certificate, or an empty string for another `reason`.
std::string_view describe_certificate_alert(int reason) {
  switch (reason) {
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return "its CA is not in the peer's ca.crt";
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return "it has expired";
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_CERTIFICATE_UNKNOWN:
      return "it is not yet valid, or not valid for this use";
    default:
      return {};
  }
}

}  // namespace

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tillerkv");
    CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, std::size_t capacity, std::size_t* read_bytes) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      input.remove_prefix(*read_bytes = input.copy(bytes, capacity));
      *read_bytes == 0 ? BIO_set_retry_read(bio) : BIO_clear_retry_flags(bio);
      return *read_bytes == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, std::size_t size, std::size_t* written_bytes) {
      // Without an output, this is the alert for a record that failed to decrypt, and the connection closes.
      if (std::string* output = static_cast<TlsSession*>(BIO_get_data(bio))->output_) output->append(bytes, size);
      *written_bytes = size;
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return shared_method;
}

TlsSession::TlsSession(const TlsContext& context, bool is_accepting) {
  const OpenSslLock lock;
  ssl_.reset(SSL_new(&context.get_native_context()));
  BIO* bio = BIO_new(get_bio_method());
  CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  is_accepting ? SSL_set_accept_state(ssl_.get()) : SSL_set_connect_state(ssl_.get());
}

Result<bool> TlsSession::continue_handshake(std::string_view input, std::string& output) {
  const OpenSslLock lock;
  input_ = input;
  output_ = &output;
  const int result = SSL_do_handshake(ssl_.get());
  output_ = nullptr;
  if (result != 1) {
    if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
    return std::unexpected(take_error());
  }
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return make_error(ErrorCode::permission_denied, "the peer sent no certificate");
  const Result<Role> role = get_certificate_role(*certificate);
  RETURN_IF_ERROR(role);
  if (!SSL_is_server(ssl_.get()) && *role != Role::server) {
    return make_error(ErrorCode::permission_denied, "the peer's certificate has role {}, expected role server",
                      get_role_name(*role));
  }
  peer_role_ = *role;
  is_established_ = true;
  return true;
}

Result<void> TlsSession::encrypt_bytes(std::string_view plaintext, std::string& output) {
  register_openssl_thread();
  record_count_ += plaintext.size() / kMaxRecordBytes + 1;
  if (record_count_ >= kRecordsPerKey && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 0;
  }
  output_ = &output;
  std::size_t written_bytes = 0;
  const int result = SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_bytes);
  output_ = nullptr;
  if (result != 1) return std::unexpected(take_error());
  return {};
}

Result<std::string_view> TlsSession::decrypt_bytes(std::string_view input, std::span<char> buffer) {
  register_openssl_thread();
  CHECK_LE(input.size() + kMaxRecordBytes, buffer.size());
  std::size_t total_bytes = 0;
  for (input_ = input; !input_.empty();) {
    std::size_t read_bytes = 0;
    if (SSL_read_ex(ssl_.get(), buffer.data() + total_bytes, buffer.size() - total_bytes, &read_bytes) == 1) {
      total_bytes += read_bytes;
    } else if (!SSL_want_read(ssl_.get()) || !input_.empty()) {
      // Unlike SSL_get_error, this test ignores the errors that a client's callbacks leave on the thread.
      return std::unexpected(take_error());
    }
  }
  return std::string_view(buffer.data(), total_bytes);
}

Error TlsSession::take_error() const {
  const std::string_view alert = describe_certificate_alert(ERR_GET_REASON(ERR_peek_error()));
  const std::string reason = take_openssl_error();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    const bool has_unknown_issuer =
        result == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY || result == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN;
    return format_error(
        ErrorCode::permission_denied, "the peer's certificate is not accepted: {}",
        has_unknown_issuer ? "its CA is not in this process's ca.crt" : X509_verify_cert_error_string(result));
  }
  if (!alert.empty()) {
    return format_error(ErrorCode::permission_denied, "the peer refused this process's certificate: {}", alert);
  }
  // A damaged record on an established connection says nothing about the next connection.
  return format_error(is_established_ ? ErrorCode::unavailable : ErrorCode::protocol_error, "TLS failed: {}", reason);
}

}  // namespace tillerkv

#include "runtime/tls_context.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "common/logging.h"

namespace tillerkv {
namespace {

// Bounds the memory of a handshake.
constexpr long kMaxCertificateChainBytes = 16 << 10;

std::string format_time(const ASN1_TIME* time) {
  std::tm fields{};
  return ASN1_TIME_to_tm(time, &fields) == 1 ? fmt::format("{:%F %T} UTC", fields) : "an invalid time";
}

Result<void> validate_period(const X509& certificate) {
  if (const ASN1_TIME* end = X509_get0_notAfter(&certificate); X509_cmp_current_time(end) <= 0) {
    return make_error(ErrorCode::invalid_argument, "the certificate expired at {}", format_time(end));
  }
  if (const ASN1_TIME* begin = X509_get0_notBefore(&certificate); X509_cmp_current_time(begin) >= 0) {
    return make_error(ErrorCode::invalid_argument, "the certificate is not valid before {}", format_time(begin));
  }
  return {};
}

void configure_context(SSL_CTX* context) {
  CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") == 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateChainBytes);
  // Without resumption, every connection presents a certificate.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  CHECK(SSL_CTX_set_num_tickets(context, 0) == 1);
  // An idle connection holds no record buffers, and the peer does not have to parse the authority's certificate.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // An encrypted key is an error, and not a prompt on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
}

}  // namespace

std::optional<Role> find_role(std::string_view name) {
  const auto* const entry = std::ranges::find(kRoleNames, name);
  if (entry == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(entry - kRoleNames.begin());
}

Result<Role> get_certificate_role(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, -1);
  if (index >= 0 && X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, index) < 0) {
    const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
    const std::string_view unit(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)), ASN1_STRING_length(value));
    if (unit.starts_with(kRoleUnitPrefix)) {
      if (const std::optional<Role> role = find_role(unit.substr(kRoleUnitPrefix.size()))) return *role;
    }
  }
  return make_error(ErrorCode::permission_denied, "the certificate has no role: its only OU must be {}{{{}}}",
                    kRoleUnitPrefix, fmt::join(kRoleNames, ","));
}

Result<TlsContext> TlsContext::load_directory(const std::string& directory) {
  const auto lock = lock_openssl();
  ERR_clear_error();
  TlsContext result;
  result.context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = result.context_.get();
  if (context == nullptr) return make_error(ErrorCode::io_error, "cannot initialize TLS: {}", take_openssl_error());
  configure_context(context);

  const auto get_path = [&](std::string_view name) { return fmt::format("{}/{}", directory, name); };
  const auto reject_file = [&](std::string_view name, std::string_view reason) {
    return make_error(ErrorCode::invalid_argument, "cannot use TLS file {}: {}", get_path(name), reason);
  };
  if (SSL_CTX_use_certificate_chain_file(context, get_path(kCertificateFileName).c_str()) != 1) {
    return reject_file(kCertificateFileName, take_openssl_error());
  }
  const X509& certificate = *SSL_CTX_get0_certificate(context);
  if (SSL_CTX_use_PrivateKey_file(context, get_path(kPrivateKeyFileName).c_str(), SSL_FILETYPE_PEM) != 1 ||
      X509_check_private_key(&certificate, SSL_CTX_get0_privatekey(context)) != 1) {
    return reject_file(kPrivateKeyFileName, take_openssl_error());
  }
  if (SSL_CTX_load_verify_file(context, get_path(kAuthorityFileName).c_str()) != 1) {
    return reject_file(kAuthorityFileName, take_openssl_error());
  }
  if (const Result<void> period = validate_period(certificate); !period) {
    return reject_file(kCertificateFileName, period.error().message);
  }
  const Result<Role> role = get_certificate_role(certificate);
  if (!role) return reject_file(kCertificateFileName, role.error().message);
  result.role_ = *role;
  return result;
}

}  // namespace tillerkv

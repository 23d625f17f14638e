#include "runtime/tls_context.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "common/logging.h"
#include "runtime/small_file.h"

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
}

// OpenSSL silently skips a block that is indented or follows a byte order mark, so those bytes are removed.
Result<void> read_pem_file(const std::string& directory, std::string_view name, std::string& text) {
  const Result<std::string> content = read_small_file(fmt::format("{}/{}", directory, name));
  if (!content) return make_error(ErrorCode::invalid_argument, "cannot use TLS file: {}", content.error().message);
  std::istringstream lines(*content);
  for (std::string line; std::getline(lines, line);)
    text += line.erase(0, line.find_first_not_of(" \t\xef\xbb\xbf")) + '\n';
  return {};
}

BioPointer open_text(const std::string& text) {
  return BioPointer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

// An encrypted block is an error, and not a prompt on the terminal.
int refuse_password(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) { return -1; }

// Returns no certificate, and leaves an OpenSSL error, if any is invalid.
std::vector<CertificatePointer> parse_certificates(const std::string& text) {
  const BioPointer input = open_text(text);
  std::vector<CertificatePointer> certificates;
  while (X509* certificate = PEM_read_bio_X509_AUX(input.get(), nullptr, refuse_password, nullptr)) {
    certificates.emplace_back(certificate);
  }
  if (certificates.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) return {};
  ERR_clear_error();
  return certificates;
}

bool use_certificate_chain(SSL_CTX* context, const std::string& text) {
  const std::vector<CertificatePointer> chain = parse_certificates(text);
  return !chain.empty() && SSL_CTX_use_certificate(context, chain.front().get()) == 1 &&
         std::all_of(chain.begin() + 1, chain.end(), [&](const CertificatePointer& issuer) {
           return SSL_CTX_add1_chain_cert(context, issuer.get()) == 1;
         });
}

bool add_authorities(SSL_CTX* context, const std::string& text) {
  const std::vector<CertificatePointer> authorities = parse_certificates(text);
  return !authorities.empty() && std::ranges::all_of(authorities, [&](const CertificatePointer& authority) {
    return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1;
  });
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

Result<TlsFiles> TlsFiles::read_directory(const std::string& directory) {
  TlsFiles files{.directory = directory};
  RETURN_IF_ERROR(read_pem_file(directory, kCertificateFileName, files.certificates));
  RETURN_IF_ERROR(read_pem_file(directory, kPrivateKeyFileName, files.private_key));
  RETURN_IF_ERROR(read_pem_file(directory, kAuthorityFileName, files.authorities));
  return files;
}

Result<TlsContext> TlsContext::load_directory(const std::string& directory) {
  const Result<TlsFiles> files = TlsFiles::read_directory(directory);
  RETURN_IF_ERROR(files);
  const OpenSslLock lock;
  ERR_clear_error();
  TlsContext result;
  result.files_ = *files;
  result.context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = result.context_.get();
  if (context == nullptr) return make_error(ErrorCode::io_error, "cannot initialize TLS: {}", take_openssl_error());
  configure_context(context);

  const auto get_path = [&](std::string_view name) { return fmt::format("{}/{}", directory, name); };
  const auto reject_file = [&](std::string_view name, std::string_view reason) {
    return make_error(ErrorCode::invalid_argument, "cannot use TLS file {}: {}", get_path(name), reason);
  };
  if (!use_certificate_chain(context, files->certificates)) {
    return reject_file(kCertificateFileName, take_openssl_error());
  }
  const X509& certificate = *SSL_CTX_get0_certificate(context);
  const KeyPointer key(PEM_read_bio_PrivateKey(open_text(files->private_key).get(), nullptr, refuse_password, nullptr));
  if (!key) {
    const bool is_encrypted = files->private_key.contains("ENCRYPTED");
    return reject_file(kPrivateKeyFileName,
                       fmt::format("{} ({})",
                                   is_encrypted ? "the private key is encrypted; store it without a passphrase"
                                                : "it holds no valid private key in PEM format",
                                   take_openssl_error()));
  }
  if (X509_check_private_key(&certificate, key.get()) != 1) {
    return reject_file(
        kPrivateKeyFileName,
        fmt::format("the key does not belong to the first certificate in {}, which must precede those of "
                    "its issuers ({})",
                    kCertificateFileName, take_openssl_error()));
  }
  if (SSL_CTX_use_PrivateKey(context, key.get()) != 1) return reject_file(kPrivateKeyFileName, take_openssl_error());
  if (!add_authorities(context, files->authorities)) {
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

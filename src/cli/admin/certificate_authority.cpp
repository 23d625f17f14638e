#include "cli/admin/certificate_authority.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <filesystem>

#include "runtime/descriptor.h"
#include "runtime/posix_file_system.h"
#include "runtime/small_file.h"
#include "runtime/tls_context.h"

namespace tillerkv::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAuthorityDirectoryName = "authority";
constexpr std::string_view kAuthorityKeyFileName = "ca.key";
constexpr int kAuthorityValidityDays = 20 * 365;
// A new certificate is valid on a machine whose clock is behind by this much.
constexpr long kClockSkewSeconds = 3600;

struct Credentials {
  KeyPointer key;
  CertificatePointer certificate;
};

using Files = std::vector<std::pair<std::string_view, std::string>>;

// With valid arguments, these calls fail only without memory or entropy.
void require_success(bool has_succeeded) {
  if (!has_succeeded) throw std::runtime_error("cannot create a certificate: " + take_openssl_error());
}

std::string draw_hexadecimal(std::size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  require_success(RAND_bytes(bytes.data(), static_cast<int>(byte_count)) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

template <typename Write>
std::string encode_pem(Write write) {
  const BioPointer bio(BIO_new(BIO_s_mem()));
  require_success(bio && write(bio.get()) == 1);
  char* bytes = nullptr;
  const std::size_t size = BIO_get_mem_data(bio.get(), &bytes);
  return {bytes, size};
}

std::string encode_certificate(const Credentials& credentials) {
  return encode_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, credentials.certificate.get()); });
}

std::string encode_key(const Credentials& credentials) {
  return encode_pem([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, credentials.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// Without `issuer`, the certificate is self-signed.
Credentials create_credentials(const std::vector<std::pair<int, std::string>>& subject,
                               std::vector<std::pair<int, const char*>> extensions, int validity_days,
                               const Credentials* issuer) {
  Credentials result{KeyPointer(EVP_EC_gen("P-256")), CertificatePointer(X509_new())};
  require_success(result.key && result.certificate);
  if (issuer == nullptr) issuer = &result;
  X509* certificate = result.certificate.get();
  for (const auto& [field, value] : subject) {
    require_success(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                               reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1);
  }
  constexpr int kSerialBits = 127;
  const OpenSslPointer<BIGNUM, BN_free> serial(BN_new());
  require_success(serial && BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
                  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
                  X509_set_version(certificate, X509_VERSION_3) && X509_set_pubkey(certificate, result.key.get()) &&
                  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) &&
                  X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewSeconds) &&
                  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.insert(extensions.end(),
                    {{NID_subject_key_identifier, "hash"}, {NID_authority_key_identifier, "keyid:always"}});
  for (const auto& [field, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, field, value));
    require_success(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  require_success(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0);
  return result;
}

Result<Credentials> load_authority(const fs::path& directory) {
  const fs::path certificate_path = directory / kAuthorityFileName;
  const fs::path key_path = directory / kAuthorityKeyFileName;
  const auto reject_file = [](const fs::path& path) {
    return make_error(ErrorCode::invalid_argument, "cannot use {}: {}", path.string(), take_openssl_error());
  };
  Credentials authority;
  BioPointer bio(BIO_new_file(certificate_path.c_str(), "r"));
  if (bio) authority.certificate.reset(PEM_read_bio_X509(bio.get(), nullptr, nullptr, nullptr));
  if (!authority.certificate) return reject_file(certificate_path);
  bio.reset(BIO_new_file(key_path.c_str(), "r"));
  if (bio) authority.key.reset(PEM_read_bio_PrivateKey(bio.get(), nullptr, nullptr, nullptr));
  if (!authority.key || X509_check_private_key(authority.certificate.get(), authority.key.get()) != 1) {
    return reject_file(key_path);
  }
  return authority;
}

Result<void> write_files(const fs::path& directory, const Files& files) {
  for (const auto& [name, content] : files) {
    const fs::path path = directory / name;
    const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, name.ends_with(".key") ? 0600 : 0644));
    if (!file.is_open() || ::write(file.get_number(), content.data(), content.size()) != std::ssize(content) ||
        ::fsync(file.get_number()) != 0) {
      return make_error(ErrorCode::io_error, "cannot write {}: {}", path.string(), describe_errno());
    }
  }
  return PosixFileSystem().sync_directory(directory);
}

Result<std::string> publish_directory(const fs::path& path, const Files& files) {
  std::string temporary_path = path.parent_path() / ".incomplete-XXXXXX";
  const auto report_failure = [&] {
    return make_error(ErrorCode::io_error, "cannot create {}: {}", path.string(), describe_errno());
  };
  if (::mkdtemp(temporary_path.data()) == nullptr) return report_failure();
  Result<void> result = write_files(temporary_path, files);
  // `rename` replaces no file and no directory that has content.
  if (result && ::rename(temporary_path.c_str(), path.c_str()) != 0) result = report_failure();
  fs::remove_all(temporary_path);
  RETURN_IF_ERROR(result);
  RETURN_IF_ERROR(PosixFileSystem().sync_directory(path.parent_path()));
  return path.string();
}

Result<std::string> create_authority(const fs::path& path) {
  // The random name lets a peer tell another cluster's authority from a wrong signature.
  const Credentials authority = create_credentials(
      {{NID_commonName, "tillerkv CA " + draw_hexadecimal(8)}},
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}},
      kAuthorityValidityDays, nullptr);
  return publish_directory(path, {{kAuthorityFileName, encode_certificate(authority)},
                                  {kAuthorityKeyFileName, encode_key(authority)},
                                  {kCommitPointKeyFileName, draw_hexadecimal(32) + "\n"}});
}

}  // namespace

Result<std::vector<std::string>> create_default_credentials(const std::string& directory, int validity_days) {
  RETURN_IF_ERROR(PosixFileSystem().create_directories(directory));
  const auto has_entry = [&](std::string_view name) { return fs::exists(fs::path(directory) / name); };
  std::vector<std::string> paths;
  // If the authority was moved away, a second one would issue credentials that the existing ones do not accept.
  if (!has_entry(kAuthorityDirectoryName) && std::ranges::none_of(kRoleNames, has_entry)) {
    Result<std::string> path = create_authority(fs::path(directory) / kAuthorityDirectoryName);
    RETURN_IF_ERROR(path);
    paths.push_back(*path);
  }
  for (const std::string_view name : kRoleNames) {
    if (has_entry(name)) continue;
    Result<std::string> path = issue_credentials(directory, std::string(name), *find_role(name), validity_days);
    RETURN_IF_ERROR(path);
    paths.push_back(*path);
  }
  return paths;
}

Result<std::string> issue_credentials(const std::string& directory, const std::string& name, Role role,
                                      int validity_days) {
  const fs::path path = fs::path(directory) / name;
  if (fs::exists(path)) return make_error(ErrorCode::invalid_argument, "{} exists; choose another name", path.string());
  const fs::path authority_directory = fs::path(directory) / kAuthorityDirectoryName;
  Result<Credentials> authority = load_authority(authority_directory);
  RETURN_IF_ERROR(authority);
  Files files;
  for (const std::string_view file_name : {kAuthorityFileName, kCommitPointKeyFileName}) {
    if (file_name == kCommitPointKeyFileName && role != Role::server) continue;
    Result<std::string> content = read_small_file(authority_directory / file_name);
    RETURN_IF_ERROR(content);
    files.emplace_back(file_name, std::move(*content));
  }
  const Credentials credentials = create_credentials(
      {{NID_organizationalUnitName, fmt::format("{}{}", kRoleUnitPrefix, get_role_name(role))}, {NID_commonName, name}},
      {{NID_basic_constraints, "critical,CA:FALSE"},
       {NID_key_usage, "critical,digitalSignature"},
       {NID_ext_key_usage, role == Role::server ? "serverAuth,clientAuth" : "clientAuth"}},
      validity_days, &*authority);
  files.emplace_back(kCertificateFileName, encode_certificate(credentials));
  files.emplace_back(kPrivateKeyFileName, encode_key(credentials));
  return publish_directory(path, files);
}

}  // namespace tillerkv::cli

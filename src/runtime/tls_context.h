// The credentials of one process. docs/security.md describes the files and the roles.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/event_loop.h"
#include "runtime/openssl.h"

namespace tillerkv {

inline constexpr std::string_view kAuthorityFileName = "ca.crt";
inline constexpr std::string_view kCertificateFileName = "tls.crt";
inline constexpr std::string_view kPrivateKeyFileName = "tls.key";

// Indexed by Role. A certificate's only organizational unit is kRoleUnitPrefix and one of these.
inline constexpr std::array<std::string_view, 4> kRoleNames = {"read-only", "read-write", "admin", "server"};
inline constexpr std::string_view kRoleUnitPrefix = "tillerkv-";

inline std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }
std::optional<Role> find_role(std::string_view name);
Result<Role> get_certificate_role(const X509& certificate);

// The PEM text of the three files of a directory.
struct TlsFiles {
  std::string directory;
  std::string certificates;
  std::string private_key;
  std::string authorities;

  static Result<TlsFiles> read_directory(const std::string& directory);
  bool operator==(const TlsFiles&) const = default;
};

// Accepts only TLS 1.3, and only peers with a certificate from an authority in kAuthorityFileName.
class TlsContext {
 public:
  // Fails with invalid_argument if a file is unusable, or if the certificate is outside its validity period.
  static Result<TlsContext> load_directory(const std::string& directory);
  bool have_files_changed() const { return TlsFiles::read_directory(files_.directory) != files_; }

  Role get_role() const { return role_; }
  SSL_CTX& get_native_context() const { return *context_; }

 private:
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
  TlsFiles files_;
  Role role_ = Role::read_only;
};

}  // namespace tillerkv

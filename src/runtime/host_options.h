#pragma once

#include <cstddef>
#include <cstdlib>
#include <string>

#include "common/time.h"

namespace tillerkv {

inline constexpr const char* kTlsDirectoryVariable = "TILLERKV_TLS_DIR";

inline std::string get_default_tls_directory() {
  const char* directory = std::getenv(kTlsDirectoryVariable);
  return directory != nullptr ? directory : "";
}

// Bounds on accepted connections. Each class has its own, so that it cannot lock out another.
struct ConnectionLimits {
  // With TLS, the certificate's role selects the class. Without, the service does: `client`, `admin`, or any other.
  std::size_t max_client_count = 10'000;
  std::size_t max_admin_count = 1024;
  std::size_t max_server_count = 16'384;
  // A further connection displaces the oldest handshake of the IP address that has the most.
  std::size_t max_handshake_count = 1024;
};

struct HostOptions {
  // "host:port"; port 0 selects a free one. Empty: the host does not listen.
  std::string listen_address;
  // The credentials for every connection in both directions; see tls_context.h. Empty: plaintext.
  std::string tls_directory = get_default_tls_directory();
  // Permits plaintext on a listen_address that is not loopback.
  bool is_insecure = false;
  // Bounds name resolution, connecting, the exchange of preambles and the TLS handshake together.
  Duration handshake_timeout = 5s;
  ConnectionLimits limits;
  // After an event, a loop polls for this long before it sleeps. That saves a wake-up on each hop, which is most of the
  // latency of a lightly loaded cluster. It is off because each active thread then occupies a core; turn it on where
  // cores are idle and the median latency matters. See journal/wake-ups.md.
  Duration busy_poll_duration{};
  // The thread of the loop with this name gets a higher scheduling priority, if the process is permitted to raise it.
  std::string prioritized_loop_name;
};

}  // namespace tillerkv

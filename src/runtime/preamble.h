// The first bytes in each direction of a connection. The connecting side sends first, and the other side answers with
// the same service, or with 0 if it does not offer that service. The layout is the same in every protocol version.
// Each side states its configured transport, and closes the connection if the other differs: nothing is negotiated.
// With TLS, the accepting side answers again as the first record after the handshake. That answer is authenticated,
// and tells the connecting side that its certificate was accepted.
#pragma once

#include <array>
#include <cstdint>

#include "runtime/event_loop.h"

namespace tillerkv {

inline constexpr std::uint16_t kProtocolVersion = 3;
inline constexpr std::array<char, 4> kPreambleMagic = {'T', 'L', 'K', 'V'};
// In the last answer, instead of the service: the accepting side is at its connection limit.
inline constexpr auto kServiceAtLimit = static_cast<Service>(0xff);

enum class Transport : std::uint8_t { plaintext = 0, tls = 1 };

// Little-endian.
struct Preamble {
  std::array<char, 4> magic = kPreambleMagic;
  std::uint16_t protocol_version = kProtocolVersion;
  Service service{};
  Transport transport = Transport::plaintext;  // What follows the preamble.
};
static_assert(sizeof(Preamble) == 8);

// Checks everything but the service.
inline Result<void> validate_preamble(const Preamble& preamble, Transport expected_transport) {
  if (preamble.magic != kPreambleMagic) {
    return make_error(ErrorCode::protocol_error, "the peer does not use the tillerkv protocol");
  }
  if (preamble.protocol_version != kProtocolVersion) {
    return make_error(ErrorCode::protocol_error, "the peer uses protocol version {}, and this process uses version {}",
                      preamble.protocol_version, kProtocolVersion);
  }
  if (preamble.transport == expected_transport) return {};
  if (preamble.transport == Transport::tls) {
    return make_error(ErrorCode::protocol_error,
                      "the peer uses TLS, and this process has no certificate: set --tls-dir, tls_directory or "
                      "TILLERKV_TLS_DIR");
  }
  if (preamble.transport == Transport::plaintext) {
    return make_error(ErrorCode::protocol_error, "the peer uses plaintext, and this process requires TLS");
  }
  return make_error(ErrorCode::protocol_error, "the peer uses unknown transport {}",
                    static_cast<int>(preamble.transport));
}

}  // namespace tillerkv

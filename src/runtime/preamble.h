// The first bytes in each direction of a connection. The connecting side sends first, and the other side answers with
// the same service, or with 0 if it does not offer that service. The layout is the same in every protocol version.
#pragma once

#include <array>
#include <cstdint>

#include "runtime/event_loop.h"

namespace tillerkv {

inline constexpr std::uint16_t kProtocolVersion = 1;
inline constexpr std::array<char, 4> kPreambleMagic = {'T', 'L', 'K', 'V'};

// Little-endian.
struct Preamble {
  std::array<char, 4> magic = kPreambleMagic;
  std::uint16_t protocol_version = kProtocolVersion;
  Service service{};
  // What follows the preamble. 0: plaintext frames.
  std::uint8_t transport = 0;
};
static_assert(sizeof(Preamble) == 8);

// Checks everything but the service.
inline Result<void> validate_preamble(const Preamble& preamble) {
  if (preamble.magic != kPreambleMagic) {
    return make_error(ErrorCode::protocol_error, "the peer does not use the tillerkv protocol");
  }
  if (preamble.protocol_version != kProtocolVersion) {
    return make_error(ErrorCode::protocol_error, "the peer uses protocol version {}, and this process uses version {}",
                      preamble.protocol_version, kProtocolVersion);
  }
  if (preamble.transport != 0) {
    return make_error(ErrorCode::protocol_error, "the peer uses transport {}, and this process uses plaintext",
                      preamble.transport);
  }
  return {};
}

}  // namespace tillerkv

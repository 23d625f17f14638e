#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace tillerkv {

struct Address {
  std::string host;
  std::uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port".
Result<Address> parse_address(std::string_view text);
std::string format_address(const Address& address);

}  // namespace tillerkv

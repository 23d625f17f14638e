#include "runtime/address.h"

#include <algorithm>
#include <charconv>

#include "common/keys.h"

namespace tillerkv {

Result<Address> parse_address(std::string_view text) {
  if (const std::size_t colon_index = text.rfind(':'); colon_index != std::string_view::npos) {
    std::string_view host = text.substr(0, colon_index);
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    if (has_brackets) host = host.substr(1, host.size() - 2);
    const bool is_host_valid = !host.empty() && has_brackets == host.contains(':') &&
                               std::ranges::all_of(host, [](char byte) { return byte > ' ' && byte <= '~'; });
    const std::string_view digits = text.substr(colon_index + 1);
    std::uint16_t port = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
    if (is_host_valid && error == std::errc() && end == digits.end()) return Address{std::string(host), port};
  }
  return make_error(ErrorCode::invalid_argument, "address {} is not HOST:PORT with a port up to 65535",
                    quote_key(text));
}

std::string format_address(const Address& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace tillerkv

#include "cli/support/text.h"

#include <algorithm>
#include <cctype>
#include <ranges>

#include "common/keys.h"
#include "runtime/address.h"

namespace tillerkv::cli {

std::string encode_text(std::string_view bytes) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  std::string text(4 * bytes.size(), '\\');
  char* output = text.data();
  for (const unsigned char byte : bytes) {
    if (byte >= ' ' && byte <= '~') {
      *output = static_cast<char>(byte);
      output += byte == '\\' ? 2 : 1;
    } else {
      output = std::ranges::copy(std::array{'x', kHexDigits[byte / 16], kHexDigits[byte % 16]}, output + 1).out;
    }
  }
  text.resize(output - text.data());
  return text;
}

Result<std::string> decode_text(std::string_view text) {
  const auto is_hex_digit = [](unsigned char digit) { return std::isxdigit(digit) != 0; };
  const auto decode_digit = [](char digit) { return (digit & 15) + 9 * (digit >> 6); };
  std::string bytes(text);
  char* output = bytes.data() + std::min(text.find('\\'), text.size());
  for (std::string_view rest = text.substr(output - bytes.data()); !rest.empty(); ++output) {
    *output = rest.front();
    if (rest.front() != '\\') {
      rest.remove_prefix(1);
    } else if (rest.size() >= 4 && rest[1] == 'x' && is_hex_digit(rest[2]) && is_hex_digit(rest[3])) {
      *output = static_cast<char>(16 * decode_digit(rest[2]) + decode_digit(rest[3]));
      rest.remove_prefix(4);
    } else if (rest.starts_with("\\\\")) {
      rest.remove_prefix(2);
    } else {
      return make_error(ErrorCode::invalid_argument, R"({} has an escape at offset {} that is neither \\ nor \xNN)",
                        quote_key(text), text.size() - rest.size());
    }
  }
  bytes.resize(output - bytes.data());
  return bytes;
}

Result<std::vector<std::string>> split_addresses(std::string_view text) {
  std::vector<std::string> addresses;
  for (const auto part : std::views::split(text, ',')) {
    const std::string& address = addresses.emplace_back(part.begin(), part.end());
    RETURN_IF_ERROR(parse_address(address));
  }
  return addresses;
}

std::string quote_shell_word(std::string_view word) {
  const auto is_literal = [](unsigned char byte) {
    return std::isalnum(byte) || std::string_view("-_.:,/").contains(byte);
  };
  if (!word.empty() && std::ranges::all_of(word, is_literal)) return std::string(word);
  // A diagnostic escapes the bytes that are not printable, which only $'...' undoes.
  const bool is_printable = escape_bytes(word) == word;
  std::string quoted = is_printable ? "'" : "$'";
  for (const char byte : is_printable ? std::string(word) : encode_text(word)) {
    quoted += byte != '\'' ? std::string(1, byte) : is_printable ? R"('\'')" : R"(\')";
  }
  return quoted + "'";
}

}  // namespace tillerkv::cli

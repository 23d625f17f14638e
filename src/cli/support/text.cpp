#include "cli/support/text.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "common/keys.h"
#include "runtime/address.h"

namespace tillerkv::cli {

std::string encode_text(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) text.append(byte == '\\' ? 2 : 1, byte);
  return escape_bytes(text);
}

Result<std::string> decode_text(std::string_view text) {
  std::string bytes;
  for (std::string_view rest = text; !rest.empty();) {
    unsigned char byte = rest.front();
    std::size_t length = rest.starts_with("\\\\") ? 2 : 1;
    if (byte == '\\' && length == 1) {
      length = 4;
      if (rest.size() < length || rest[1] != 'x' ||
          std::from_chars(&rest[2], &rest[2] + 2, byte, 16).ptr != &rest[2] + 2) {
        return make_error(ErrorCode::invalid_argument, R"({} has an escape at offset {} that is neither \\ nor \xNN)",
                          quote_key(text), text.size() - rest.size());
      }
    }
    bytes += static_cast<char>(byte);
    rest.remove_prefix(length);
  }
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
  std::string quoted = "'";
  for (const char byte : word) quoted += byte == '\'' ? std::string("'\\''") : std::string(1, byte);
  return quoted + "'";
}

}  // namespace tillerkv::cli

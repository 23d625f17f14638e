// The text form of keys and values: printable ASCII, with \\ for a backslash and \xNN for any other byte.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace tillerkv::cli {

std::string encode_text(std::string_view bytes);
// Also accepts unescaped bytes outside printable ASCII, such as UTF-8.
Result<std::string> decode_text(std::string_view text);

// Splits and validates "host:port,host:port,...". An empty `text` is an empty list.
Result<std::vector<std::string>> split_addresses(std::string_view text);
// Returns `word` in a form that a shell reads as one literal word.
std::string quote_shell_word(std::string_view word);

}  // namespace tillerkv::cli

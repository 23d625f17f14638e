// Prefix compression of a sequence of keys: each omits the prefix that it shares with the previous one.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace tillerkv {

// The count of shared bytes takes one byte. That also bounds the factor by which decoding expands a list.
inline constexpr std::size_t kMaxSharedKeyBytes = 255;

inline void append_key_delta(std::string& output, std::string_view previous_key, std::string_view key) {
  const std::size_t limit = std::min({previous_key.size(), key.size(), kMaxSharedKeyBytes});
  std::size_t count = 0;
  while (count + 8 <= limit && std::memcmp(previous_key.data() + count, key.data() + count, 8) == 0) count += 8;
  while (count < limit && previous_key[count] == key[count]) ++count;
  output += static_cast<char>(count);
  append_string(output, key.substr(count));
}

// Holds the previous key while a sequence is decoded.
class KeyDecoder {
 public:
  // Valid until the next call of another method.
  std::string_view get_key() const { return {buffer_.data(), size_}; }
  void set_key(std::string_view key) { replace_suffix(0, key); }

  // Reads what append_key_delta wrote. Malformed input invalidates `reader`.
  std::string_view read_key(ByteReader& reader) {
    const std::size_t shared_count = reader.read_byte();
    const std::string_view suffix = reader.read_string();
    if (shared_count <= size_) {
      replace_suffix(shared_count, suffix);
    } else {
      reader.invalidate();
    }
    return get_key();
  }

 private:
  void replace_suffix(std::size_t offset, std::string_view suffix) {
    size_ = offset + suffix.size();
    if (size_ > buffer_.size()) buffer_.resize(2 * size_);
    suffix.copy(buffer_.data() + offset, suffix.size());
  }

  std::string buffer_;
  std::size_t size_ = 0;
};

}  // namespace tillerkv

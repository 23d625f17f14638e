// Prefix compression of a sequence of keys: each omits the prefix that it shares with the previous one.
#pragma once

#include <algorithm>
#include <array>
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
  key.remove_prefix(count);
  append_bytes(output, 1 + count_string_bytes(key), [&](char* target) {
    *target = static_cast<char>(count);
    return write_string(target + 1, key);
  });
}

// Holds the previous key while a sequence is decoded.
class KeyDecoder {
 public:
  // Valid until the next call of another method.
  std::string_view get_key() const { return {long_key_.empty() ? short_key_.data() : long_key_.data(), size_}; }
  void set_key(std::string_view key) { replace_suffix(0, key); }

  // Reads what append_key_delta wrote for the bytes from `offset` on. Malformed input invalidates `reader`.
  [[gnu::always_inline]] std::string_view read_key(ByteReader& reader, std::size_t offset = 0) {
    offset += reader.read_byte();
    const std::string_view suffix = reader.read_string();
    if (offset <= size_) {
      replace_suffix(offset, suffix);
    } else {
      reader.invalidate();
    }
    return get_key();
  }

 private:
  void replace_suffix(std::size_t offset, std::string_view suffix) {
    size_ = offset + suffix.size();
    if (long_key_.empty() && size_ <= short_key_.size()) [[likely]] {
      suffix.copy(short_key_.data() + offset, suffix.size());
      return;
    }
    if (long_key_.empty()) long_key_.assign(short_key_.data(), offset);
    long_key_.replace(offset, std::string::npos, suffix);
  }

  // A decoder lives for one record, which may have a single commit, so usual keys allocate nothing.
  std::array<char, 96> short_key_{};
  std::string long_key_;  // Used unless it is empty.
  std::size_t size_ = 0;
};

}  // namespace tillerkv

// Encoding of the packed lists on the commit and read paths, which are parsed in place without copies.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <string>
#include <string_view>

namespace tillerkv {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kMaxVarintBytes = 10;

// Writes an unsigned LEB128 integer of at most kMaxVarintBytes, and returns its end.
template <std::output_iterator<char> Iterator>
Iterator write_varint(Iterator target, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) *target++ = static_cast<char>(value | 0x80);
  *target++ = static_cast<char>(value);
  return target;
}

// Writes a varint length, then `bytes`, and returns the end.
inline char* write_string(char* target, std::string_view bytes) {
  target = write_varint(target, bytes.size());
  return target + bytes.copy(target, bytes.size());
}

// Appends what `write(char*)` writes, up to the end that it returns. One check of the capacity for `max_bytes` is much
// cheaper than a call of std::string::append for each field.
template <typename Writer>
void append_bytes(std::string& output, std::size_t max_bytes, Writer&& write) {
  const std::size_t size = output.size();
  output.resize_and_overwrite(size + max_bytes,
                              [&](char* data, std::size_t /*size*/) { return write(data + size) - data; });
}

constexpr std::size_t count_string_bytes(std::string_view bytes) {
  return (std::bit_width(bytes.size() | 1) + 6) / 7 + bytes.size();
}

inline void append_varint(std::string& output, std::uint64_t value) { write_varint(std::back_inserter(output), value); }

inline void append_fixed64(std::string& output, std::uint64_t value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

inline void append_string(std::string& output, std::string_view bytes) {
  append_bytes(output, count_string_bytes(bytes), [&](char* target) { return write_string(target, bytes); });
}

// Reads what the append functions wrote. After a read past the end, every read returns zero or an empty string,
// is_at_end() is true and is_valid() is false.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  bool is_at_end() const { return remaining_.empty(); }
  bool is_valid() const { return is_valid_; }
  std::string_view get_remaining() const { return remaining_; }

  // Inlining keeps the reader in registers.
  [[gnu::always_inline]] std::uint64_t read_varint() {
    std::uint64_t value = 0;
#pragma GCC unroll 1
    for (int shift = 0; shift < 64 && !remaining_.empty(); shift += 7) {
      const auto byte = static_cast<unsigned char>(remaining_.front());
      remaining_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) [[likely]] {
        return value;
      }
    }
    invalidate();
    return 0;
  }

  std::uint8_t read_byte() {
    const std::string_view bytes = read_bytes(1);
    return bytes.empty() ? 0 : bytes.front();
  }

  std::uint64_t read_fixed64() {
    std::uint64_t value = 0;
    const std::string_view bytes = read_bytes(sizeof(value));
    if (is_valid_) std::memcpy(&value, bytes.data(), bytes.size());
    return value;
  }

  std::string_view read_bytes(std::uint64_t size) {
    if (size > remaining_.size()) {
      invalidate();
      return {};
    }
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  std::string_view read_string() { return read_bytes(read_varint()); }

  void invalidate() {
    is_valid_ = false;
    remaining_ = {};
  }

 private:
  std::string_view remaining_;
  bool is_valid_ = true;
};

}  // namespace tillerkv

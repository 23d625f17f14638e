// The primitives of packed operations and of the history file.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tillerkv::checker {

inline void encode_integer(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output += static_cast<char>(value | 0x80);
  output += static_cast<char>(value);
}

inline void encode_string(std::string& output, std::string_view value) {
  encode_integer(output, value.size());
  output += value;
}

// Every method throws std::runtime_error on malformed input.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  bool is_at_end() const { return input_.empty(); }

  std::string_view decode_bytes(std::uint64_t size) {
    if (size > input_.size()) throw std::runtime_error("the history is truncated");
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  std::uint64_t decode_integer() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<unsigned char>(decode_bytes(1).front());
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    throw std::runtime_error("the history holds an integer of more than 64 bits");
  }

  std::string_view decode_string() { return decode_bytes(decode_integer()); }

  template <typename Enum>
  Enum decode_enumerator(Enum last) {
    const std::uint64_t value = decode_integer();
    if (value > static_cast<std::uint64_t>(last)) {
      throw std::runtime_error("the history holds the unknown enumerator " + std::to_string(value));
    }
    return static_cast<Enum>(value);
  }

 private:
  std::string_view input_;
};

}  // namespace tillerkv::checker

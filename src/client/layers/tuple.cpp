#include "tillerkv/tuple.h"

#include <openssl/asn1.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv::tuple {
namespace {

enum TypeCode : std::uint8_t {
  null_code = 0x00,
  bytes_code = 0x01,
  text_code = 0x02,
  nested_code = 0x05,
  long_negative_code = 0x0b,
  zero_code = 0x14,  // Plus or minus the byte count of an integer of up to 8 bytes.
  long_positive_code = 0x1d,
  float_code = 0x20,
  double_code = 0x21,
  false_code = 0x26,
  true_code = 0x27,
  uuid_code = 0x30,
  versionstamp_code = 0x33,
};

// A null byte that does not end its string or nested tuple.
constexpr std::string_view kEscapedNull("\0\xff", 2);

bool is_utf8(std::string_view text) {
  while (!text.empty()) {
    unsigned long code_point = 0;  // NOLINT(google-runtime-int)
    const int size = UTF8_getc(reinterpret_cast<const unsigned char*>(text.data()),
                               static_cast<int>(std::min<std::size_t>(text.size(), 4)), &code_point);
    if (size <= 0 || code_point > 0x10ffff) return false;
    text.remove_prefix(size);
  }
  return true;
}

template <std::unsigned_integral T>
std::string encode_big_endian(T integer) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(T)>>(std::byteswap(integer));
  return {bytes.begin(), bytes.end()};
}

std::uint64_t decode_big_endian(std::string_view bytes) {
  std::uint64_t integer = 0;
  for (const unsigned char byte : bytes) integer = integer << 8 | byte;
  return integer;
}

template <typename Float>
using FloatBits = std::conditional_t<sizeof(Float) == 4, std::uint32_t, std::uint64_t>;
template <typename Float>
constexpr FloatBits<Float> kSignBit = FloatBits<Float>{1} << (8 * sizeof(Float) - 1);

class Packer {
 public:
  Result<void> append_elements(const Tuple& elements) {
    for (const Element& element : elements) {
      RETURN_IF_ERROR(std::visit([this](const auto& value) { return append_value(value); }, element.get_value()));
    }
    return {};
  }
  std::string take_key() { return std::move(key_); }

 private:
  Result<void> append_code(int code, std::string_view payload = {}) {
    key_.append(1, static_cast<char>(code)).append(payload);
    return {};
  }

  Result<void> append_string(TypeCode code, std::string_view bytes) {
    key_ += static_cast<char>(code);
    for (std::size_t size = bytes.find('\0'); size != std::string_view::npos; size = bytes.find('\0')) {
      key_.append(bytes.substr(0, size)).append(kEscapedNull);
      bytes.remove_prefix(size + 1);
    }
    key_ += bytes;
    return append_code(null_code);
  }

  Result<void> append_integer(bool is_negative, std::string_view magnitude) {
    magnitude.remove_prefix(std::min(magnitude.find_first_not_of('\0'), magnitude.size()));
    if (magnitude.size() > kMaxIntegerBytes) {
      return make_error(ErrorCode::too_large, "an integer of {} bytes exceeds a tuple's limit of {}", magnitude.size(),
                        kMaxIntegerBytes);
    }
    const int size = static_cast<int>(magnitude.size());
    const int mask = is_negative ? 0xff : 0;
    key_ += static_cast<char>(zero_code + std::min(size, 9) * (is_negative ? -1 : 1));
    if (size > 8) key_ += static_cast<char>(size ^ mask);
    for (const char byte : magnitude) key_ += static_cast<char>(byte ^ mask);
    return {};
  }

  Result<void> append_value(std::monostate /*null*/) { return append_code(null_code, depth_ > 0 ? "\xff" : ""); }
  Result<void> append_value(const Bytes& bytes) { return append_string(bytes_code, bytes.value); }
  Result<void> append_value(const std::string& text) {
    if (is_utf8(text)) return append_string(text_code, text);
    return make_error(ErrorCode::invalid_argument, "the string {} is not UTF-8: use tuple::Bytes", quote_key(text));
  }
  Result<void> append_value(const Tuple& elements) {
    if (++depth_ > kMaxNestingDepth) return std::unexpected(make_depth_error());
    key_ += static_cast<char>(nested_code);
    RETURN_IF_ERROR(append_elements(elements));
    --depth_;
    return append_code(null_code);
  }
  Result<void> append_value(std::int64_t integer) {
    const auto bits = static_cast<std::uint64_t>(integer);
    return append_integer(integer < 0, encode_big_endian(integer < 0 ? -bits : bits));
  }
  Result<void> append_value(const BigInteger& integer) {
    return append_integer(integer.is_negative, integer.magnitude);
  }
  template <std::floating_point Float>
  Result<void> append_value(Float number) {
    const auto bits = std::bit_cast<FloatBits<Float>>(number);
    return append_code(sizeof(Float) == 4 ? float_code : double_code,
                       encode_big_endian(bits >= kSignBit<Float> ? ~bits : bits ^ kSignBit<Float>));
  }
  Result<void> append_value(bool flag) { return append_code(flag ? true_code : false_code); }
  template <std::size_t kSize>
  Result<void> append_value(const std::array<std::uint8_t, kSize>& bytes) {
    return append_code(kSize == sizeof(Uuid) ? uuid_code : versionstamp_code,
                       {reinterpret_cast<const char*>(bytes.data()), kSize});
  }

  std::string key_;
  std::size_t depth_ = 0;
};

// After an error, `problem_` is set and the remaining input is empty.
class Unpacker {
 public:
  explicit Unpacker(std::string_view key) : key_(key), remaining_(key) {}

  Result<Tuple> read_tuple() {
    Tuple elements;
    while (!remaining_.empty()) {
      const std::size_t offset = key_.size() - remaining_.size();
      elements.push_back(read_element(0));
      if (problem_ != nullptr) {
        return make_error(ErrorCode::invalid_argument, "key {} is not a tuple: the element at offset {} {}",
                          quote_key(key_), offset, problem_);
      }
    }
    return elements;
  }

 private:
  Element record_problem(const char* problem) {
    if (problem_ == nullptr) problem_ = problem;
    remaining_ = {};
    return {};
  }

  std::string_view read_bytes(std::size_t size) {
    if (size > remaining_.size()) record_problem("is truncated");
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(bytes.size());
    return bytes;
  }

  bool skip_prefix(std::string_view prefix) {
    return remaining_.starts_with(prefix) && !read_bytes(prefix.size()).empty();
  }

  std::string read_string() {
    std::string bytes(read_bytes(remaining_.find('\0')));
    while (skip_prefix(kEscapedNull)) bytes.append(1, '\0').append(read_bytes(remaining_.find('\0')));
    read_bytes(1);
    return bytes;
  }

  Element read_nested_tuple(std::size_t depth) {
    if (depth > kMaxNestingDepth) return record_problem("is nested too deeply");
    Tuple elements;
    while (problem_ == nullptr) {
      if (skip_prefix(kEscapedNull)) {
        elements.emplace_back();
      } else if (skip_prefix(kEscapedNull.substr(0, 1))) {
        break;
      } else {
        elements.push_back(read_element(depth));
      }
    }
    return elements;
  }

  Element read_integer(int code) {
    const bool is_negative = code < zero_code;
    const int mask = is_negative ? 0xff : 0;
    std::size_t size = std::abs(code - zero_code);
    if (size > 8) size = decode_big_endian(read_bytes(1)) ^ mask;
    std::string magnitude(read_bytes(size));
    for (char& byte : magnitude) byte = static_cast<char>(byte ^ mask);
    magnitude.erase(0, magnitude.find_first_not_of('\0'));
    const std::uint64_t bits = decode_big_endian(magnitude);
    const std::uint64_t max_bits = std::uint64_t{std::numeric_limits<std::int64_t>::max()} + (is_negative ? 1 : 0);
    if (magnitude.size() > 8 || bits > max_bits) return BigInteger{is_negative, std::move(magnitude)};
    return static_cast<std::int64_t>(is_negative ? -bits : bits);
  }

  template <typename Float>
  Float read_float() {
    const auto bits = static_cast<FloatBits<Float>>(decode_big_endian(read_bytes(sizeof(Float))));
    return std::bit_cast<Float>(bits >= kSignBit<Float> ? bits ^ kSignBit<Float> : ~bits);
  }

  template <typename Array>
  Array read_array() {
    Array bytes{};
    std::ranges::copy(read_bytes(bytes.size()), bytes.begin());
    return bytes;
  }

  Element read_element(std::size_t depth) {
    const int code = static_cast<int>(decode_big_endian(read_bytes(1)));
    if (code >= long_negative_code && code <= long_positive_code) return read_integer(code);
    switch (code) {
      case null_code:
        return {};
      case bytes_code:
        return Bytes{read_string()};
      case text_code:
        if (std::string text = read_string(); is_utf8(text)) return text;
        return record_problem("is a string that is not UTF-8");
      case nested_code:
        return read_nested_tuple(depth + 1);
      case float_code:
        return read_float<float>();
      case double_code:
        return read_float<double>();
      case false_code:
      case true_code:
        return code == true_code;
      case uuid_code:
        return read_array<Uuid>();
      case versionstamp_code:
        return read_array<Versionstamp>();
      default:
        return record_problem("has an unknown type code");
    }
  }

  std::string_view key_;
  std::string_view remaining_;
  const char* problem_ = nullptr;
};

}  // namespace

bool Element::operator==(const Element& other) const { return get_value() == other.get_value(); }

Value Element::convert_unsigned(std::uint64_t integer) {
  if (std::in_range<std::int64_t>(integer)) return static_cast<std::int64_t>(integer);
  return BigInteger{.magnitude = encode_big_endian(integer)};
}

Result<std::string> pack(const Tuple& elements) {
  Packer packer;
  RETURN_IF_ERROR(packer.append_elements(elements));
  return packer.take_key();
}

Error make_depth_error() {
  return format_error(ErrorCode::too_large, "a tuple exceeds the limit of {} levels of nesting", kMaxNestingDepth);
}

Result<Tuple> unpack(std::string_view key) { return Unpacker(key).read_tuple(); }

Result<std::pair<std::string, std::string>> get_prefix_range(const Tuple& prefix) {
  Result<std::string> key = pack(prefix);
  RETURN_IF_ERROR(key);
  return std::pair(*key + '\0', *key + '\xff');
}

}  // namespace tillerkv::tuple

// Keys that are made of typed elements, in the encoding of FoundationDB's tuple layer. Packed tuples sort by their
// elements, and the packed form of a tuple starts with that of each of its prefixes.
#pragma once

#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "tillerkv/error.h"

namespace tillerkv::tuple {

inline constexpr std::size_t kMaxNestingDepth = 100;
inline constexpr std::size_t kMaxIntegerBytes = 255;

// A byte string. An std::string element is UTF-8 text.
struct Bytes {
  std::string value;

  bool operator==(const Bytes&) const = default;
};

// Any integer. `unpack` returns one only outside the range of std::int64_t.
struct BigInteger {
  bool is_negative = false;
  std::string magnitude;  // Big-endian.

  bool operator==(const BigInteger&) const = default;
};

using Uuid = std::array<std::uint8_t, 16>;
// The commit version and the index, as Transaction::append_row writes them.
using Versionstamp = std::array<std::uint8_t, 12>;

struct Element;
using Tuple = std::vector<Element>;
using Value = std::variant<std::monostate, Bytes, std::string, Tuple, std::int64_t, BigInteger, float, double, bool,
                           Uuid, Versionstamp>;

// std::monostate is null. Elements of different types sort in the order of Value, except that all integers sort
// together.
struct Element : Value {
  using Value::Value;
  // NOLINTNEXTLINE(google-explicit-constructor)
  Element(std::same_as<std::uint64_t> auto integer) : Value(convert_unsigned(integer)) {}

  const Value& get_value() const { return *this; }
  bool operator==(const Element& other) const;

 private:
  static Value convert_unsigned(std::uint64_t integer);
};

Result<std::string> pack(const Tuple& elements);
Result<Tuple> unpack(std::string_view key);
// Returns `begin` and `end` of the tuples that start with `prefix` and are longer than it.
Result<std::pair<std::string, std::string>> get_prefix_range(const Tuple& prefix);
// For language bindings, which stop converting a value at kMaxNestingDepth.
Error make_depth_error();

}  // namespace tillerkv::tuple

#include "cli/support/tuple_json.h"

#include <cmath>

#include "cli/support/text.h"
#include "common/keys.h"
#include "tillerkv/tuple.h"

namespace tillerkv::cli {
namespace {

// The JSON parser rounds an integer beyond 64 bits to a double, so a double of that size is ambiguous.
bool is_unambiguous(double number) { return std::abs(number) < 0x1p63; }

Result<tuple::Element> parse_element(const Json& json);

Result<tuple::Tuple> parse_elements(const Json& array) {
  tuple::Tuple elements;
  for (const Json& json : array) {
    Result<tuple::Element> element = parse_element(json);
    RETURN_IF_ERROR(element);
    elements.push_back(std::move(*element));
  }
  return elements;
}

Result<tuple::Element> parse_element(const Json& json) {
  if (json.is_null()) return tuple::Element();
  if (json.is_boolean()) return json.get<bool>();
  if (json.is_string()) return json.get<std::string>();
  if (json.is_number_unsigned()) return json.get<std::uint64_t>();
  if (json.is_number_integer()) return json.get<std::int64_t>();
  if (json.is_number_float() && is_unambiguous(json.get<double>())) return json.get<double>();
  if (json.is_array()) return parse_elements(json);
  if (json.is_object() && json.size() == 1 && json.front().is_string()) {
    Result<std::string> bytes = decode_text(json.front().get<std::string>());
    RETURN_IF_ERROR(bytes);
    if (json.contains("bytes")) return tuple::Bytes{std::move(*bytes)};
    const Result<tuple::Tuple> elements = tuple::unpack(*bytes);
    if (json.contains("packed") && elements && elements->size() == 1) return elements->front();
  }
  return make_error(ErrorCode::invalid_argument,
                    R"(the tuple element {} is not a 64-bit number, {{"bytes": BYTES}} or {{"packed": BYTES}})",
                    quote_key(format_json(json)));
}

Json format_element(const tuple::Element& element) {
  const auto format_value = [&]<typename T>(const T& value) -> Json {
    if constexpr (std::is_same_v<T, std::monostate>) {
      return nullptr;
    } else if constexpr (std::is_same_v<T, tuple::Bytes>) {
      return {{"bytes", encode_text(value.value)}};
    } else if constexpr (std::is_same_v<T, tuple::Tuple>) {
      Json array = Json::array();
      for (const tuple::Element& nested : value) array.push_back(format_element(nested));
      return array;
    } else if constexpr (std::is_integral_v<T> || std::is_same_v<T, std::string>) {
      return value;
    } else if constexpr (std::is_same_v<T, tuple::BigInteger>) {
      std::uint64_t integer = 0;
      for (const unsigned char byte : value.magnitude) integer = integer << 8 | byte;
      if (!value.is_negative && value.magnitude.size() <= sizeof(integer)) return integer;
    } else if constexpr (std::is_same_v<T, double>) {
      if (is_unambiguous(value)) return value;
    }
    return {{"packed", encode_text(*tuple::pack(tuple::Tuple(1, element)))}};
  };
  return std::visit(format_value, element.get_value());
}

}  // namespace

Result<std::string> parse_tuple_json(std::string_view text) {
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, Json::parse_event_t, Json&) {
    is_too_deep |= std::cmp_greater(depth, tuple::kMaxNestingDepth + 2);
    return !is_too_deep;
  };
  const Json json = Json::parse(text, check_depth, /*allow_exceptions=*/false);
  if (!json.is_array() || is_too_deep) {
    return make_error(ErrorCode::invalid_argument,
                      R"({} is not a JSON array such as ["player", 17], of at most {} levels)", quote_key(text),
                      tuple::kMaxNestingDepth);
  }
  Result<tuple::Tuple> elements = parse_elements(json);
  RETURN_IF_ERROR(elements);
  return tuple::pack(*elements);
}

Json format_tuple_json(std::string_view key) {
  Result<tuple::Tuple> elements = tuple::unpack(key);
  return elements && *tuple::pack(*elements) == key ? format_element(std::move(*elements)) : Json();
}

}  // namespace tillerkv::cli

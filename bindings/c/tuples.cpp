#include "futures.h"
#include "tillerkv/tuple.h"

namespace tillerkv::c_api {
namespace {

static_assert(TILLERKV_MAX_NESTING_DEPTH == tuple::kMaxNestingDepth);
// The kind of an element is the index of its type in tuple::Value.
static_assert(TILLERKV_ELEMENT_VERSIONSTAMP + 1 == std::variant_size_v<tuple::Value>);

using Elements = std::span<const tillerkv_element>;

template <typename Array>
Result<tuple::Element> parse_array(tillerkv_bytes bytes, std::string_view type_name) {
  Array array;
  if (bytes.size != array.size()) {
    return make_error(ErrorCode::invalid_argument, "a {} has {} bytes, expected {}", type_name, bytes.size,
                      array.size());
  }
  std::ranges::copy(parse_bytes(bytes), array.begin());
  return array;
}

// Removes one element from the front of `remaining`, with those that are nested in it.
Result<tuple::Element> parse_element(Elements& remaining, std::size_t depth) {
  if (remaining.empty()) return make_error(ErrorCode::invalid_argument, "a nested tuple exceeds element_count");
  const tillerkv_element& element = remaining.front();
  remaining = remaining.subspan(1);
  switch (element.kind) {
    case TILLERKV_ELEMENT_NULL:
      return tuple::Element();
    case TILLERKV_ELEMENT_BYTES:
      return tuple::Bytes{copy_bytes(element.bytes)};
    case TILLERKV_ELEMENT_TEXT:
      return copy_bytes(element.bytes);
    case TILLERKV_ELEMENT_TUPLE: {
      if (depth == tuple::kMaxNestingDepth) return std::unexpected(tuple::make_depth_error());
      tuple::Tuple nested;
      while (std::cmp_not_equal(nested.size(), element.integer)) {
        Result<tuple::Element> child = parse_element(remaining, depth + 1);
        RETURN_IF_ERROR(child);
        nested.push_back(std::move(*child));
      }
      return nested;
    }
    case TILLERKV_ELEMENT_INTEGER:
      return element.integer;
    case TILLERKV_ELEMENT_BIG_INTEGER:
      return tuple::BigInteger{element.integer < 0, copy_bytes(element.bytes)};
    case TILLERKV_ELEMENT_FLOAT:
      return element.float_value;
    case TILLERKV_ELEMENT_DOUBLE:
      return element.double_value;
    case TILLERKV_ELEMENT_BOOLEAN:
      return element.integer != 0;
    case TILLERKV_ELEMENT_UUID:
      return parse_array<tuple::Uuid>(element.bytes, "UUID");
    case TILLERKV_ELEMENT_VERSIONSTAMP:
      return parse_array<tuple::Versionstamp>(element.bytes, "versionstamp");
    default:
      return make_error(ErrorCode::invalid_argument, "a tuple element has the unknown kind {}", element.kind);
  }
}

Result<tuple::Tuple> parse_tuple(Elements remaining) {
  tuple::Tuple elements;
  elements.reserve(remaining.size());
  while (!remaining.empty()) {
    Result<tuple::Element> element = parse_element(remaining, 0);
    RETURN_IF_ERROR(element);
    elements.push_back(std::move(*element));
  }
  return elements;
}

// Appends views of elements to `output`, in preorder.
struct TupleFlattener {
  void append_elements(const tuple::Tuple& elements) {
    for (const tuple::Element& element : elements) {
      output.push_back({.kind = static_cast<std::uint32_t>(element.index())});
      std::visit(*this, element.get_value());
    }
  }

  void operator()(std::monostate /*null*/) {}
  void operator()(const tuple::Bytes& bytes) { output.back().bytes = make_view(bytes.value); }
  void operator()(const std::string& text) { output.back().bytes = make_view(text); }
  void operator()(const tuple::Tuple& nested) {
    output.back().integer = std::ssize(nested);
    append_elements(nested);
  }
  void operator()(std::integral auto integer) { output.back().integer = integer; }
  void operator()(const tuple::BigInteger& integer) {
    output.back().integer = integer.is_negative ? -1 : 1;
    output.back().bytes = make_view(integer.magnitude);
  }
  void operator()(float number) { output.back().float_value = number; }
  void operator()(double number) { output.back().double_value = number; }
  template <std::size_t kSize>
  void operator()(const std::array<std::uint8_t, kSize>& bytes) {
    output.back().bytes = {reinterpret_cast<const char*>(bytes.data()), kSize};
  }

  std::vector<tillerkv_element>& output;
};

}  // namespace

extern "C" {

tillerkv_future* tillerkv_pack_tuple(const tillerkv_element* elements, size_t element_count) {
  const Result<tuple::Tuple> parsed = parse_tuple({elements, element_count});
  return parsed ? wrap_result(tuple::pack(*parsed)) : wrap_error(parsed.error());
}

tillerkv_future* tillerkv_get_tuple_range(const tillerkv_element* elements, size_t element_count) {
  const Result<tuple::Tuple> parsed = parse_tuple({elements, element_count});
  if (!parsed) return wrap_error(parsed.error());
  return wrap_result(tuple::get_prefix_range(*parsed), [](ResultBuilder& builder, const auto& range) {
    using Bounds = std::array<tillerkv_bytes, 2>;
    builder.set_elements(builder.create_value<Bounds>(Bounds{make_view(range.first), make_view(range.second)}).data(),
                         2);
  });
}

tillerkv_future* tillerkv_unpack_tuple(tillerkv_bytes key) {
  return wrap_result(tuple::unpack(parse_bytes(key)), [](ResultBuilder& builder, const tuple::Tuple& elements) {
    auto& output = builder.create_value<std::vector<tillerkv_element>>();
    output.reserve(elements.size());
    TupleFlattener{output}.append_elements(elements);
    builder.set_elements(output.data(), output.size());
  });
}

}  // extern "C"
}  // namespace tillerkv::c_api

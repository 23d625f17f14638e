#include "tuples.h"

#include <algorithm>

#include "common/result.h"
#include "operation.h"
#include "tillerkv/tuple.h"

namespace tillerkv::python {
namespace {

namespace py = pybind11;

// Their modules keep these classes alive.
py::handle single_float_type;
py::handle uuid_type;
py::handle versionstamp_type;

template <typename T>
T unwrap_result(Result<T> result) {
  if (!result) raise_error(result.error());
  return std::move(*result);
}

template <typename Array>
Array parse_array(py::handle object) {
  const std::string bytes = py::bytes(object.attr("bytes"));
  Array array;
  if (bytes.size() != array.size()) {
    raise_error(format_error(ErrorCode::invalid_argument, "a {} has {} bytes instead of {}",
                             Py_TYPE(object.ptr())->tp_name, bytes.size(), array.size()));
  }
  std::ranges::copy(bytes, array.begin());
  return array;
}

tuple::Element parse_integer(py::handle object) {
  int overflow_sign = 0;
  const std::int64_t integer = PyLong_AsLongLongAndOverflow(object.ptr(), &overflow_sign);
  if (overflow_sign == 0) return integer;
  const py::object magnitude = object.attr("__abs__")();
  const std::size_t byte_count = (magnitude.attr("bit_length")().cast<std::size_t>() + 7) / 8;
  return tuple::BigInteger{overflow_sign < 0, py::bytes(magnitude.attr("to_bytes")(byte_count, "big"))};
}

tuple::Tuple parse_tuple(py::handle object, std::size_t depth);

tuple::Element parse_element(py::handle object, std::size_t depth) {
  PyObject* pointer = object.ptr();
  if (PyUnicode_Check(pointer)) {
    Py_ssize_t size = 0;
    const char* text = PyUnicode_AsUTF8AndSize(pointer, &size);
    if (text == nullptr) throw py::error_already_set();
    return std::string(text, size);
  }
  if (PyBool_Check(pointer)) return pointer == Py_True;
  if (PyLong_Check(pointer)) return parse_integer(object);
  if (PyBytes_Check(pointer)) return tuple::Bytes{py::reinterpret_borrow<py::bytes>(object)};
  if (object.is_none()) return {};
  if (PyFloat_Check(pointer)) return PyFloat_AS_DOUBLE(pointer);
  if (PyTuple_Check(pointer) || PyList_Check(pointer)) return parse_tuple(object, depth + 1);
  if (py::isinstance(object, uuid_type)) return parse_array<tuple::Uuid>(object);
  if (py::isinstance(object, versionstamp_type)) return parse_array<tuple::Versionstamp>(object);
  if (py::isinstance(object, single_float_type)) return static_cast<float>(py::float_(object.attr("value")));
  throw py::type_error(fmt::format("a tuple cannot hold an element of type {}", Py_TYPE(pointer)->tp_name));
}

tuple::Tuple parse_tuple(py::handle object, std::size_t depth) {
  if (!PyTuple_Check(object.ptr()) && !PyList_Check(object.ptr())) {
    throw py::type_error(fmt::format("elements must be a tuple or a list, not {}", Py_TYPE(object.ptr())->tp_name));
  }
  if (depth > tuple::kMaxNestingDepth) raise_error(tuple::make_depth_error());
  const py::tuple items(py::reinterpret_borrow<py::object>(object));
  tuple::Tuple elements;
  elements.reserve(items.size());
  for (const py::handle item : items) elements.push_back(parse_element(item, depth));
  return elements;
}

template <std::size_t kSize>
py::bytes convert_array(const std::array<std::uint8_t, kSize>& array) {
  return {reinterpret_cast<const char*>(array.data()), kSize};
}

struct ElementConverter {
  py::object operator()(std::monostate /*null*/) const { return py::none(); }
  py::object operator()(const tuple::Bytes& bytes) const { return py::bytes(bytes.value); }
  py::object operator()(const tuple::Tuple& elements) const {
    py::tuple items(elements.size());
    for (std::size_t index = 0; index < elements.size(); ++index) {
      items[index] = std::visit(*this, elements[index].get_value());
    }
    return items;
  }
  py::object operator()(const tuple::BigInteger& integer) const {
    const py::object magnitude = py::int_().attr("from_bytes")(py::bytes(integer.magnitude), "big");
    return integer.is_negative ? -magnitude : magnitude;
  }
  py::object operator()(float number) const { return single_float_type(number); }
  py::object operator()(const tuple::Uuid& uuid) const { return uuid_type(py::none(), convert_array(uuid)); }
  py::object operator()(const tuple::Versionstamp& stamp) const { return versionstamp_type(convert_array(stamp)); }
  py::object operator()(const auto& value) const { return py::cast(value); }
};

}  // namespace

void define_tuple_functions(py::module_& module) {
  module.def("set_tuple_types", [](py::handle single_float, py::handle uuid, py::handle versionstamp) {
    single_float_type = single_float;
    uuid_type = uuid;
    versionstamp_type = versionstamp;
  });
  module.def(
      "pack_tuple", [](py::handle elements) { return py::bytes(unwrap_result(tuple::pack(parse_tuple(elements, 0)))); },
      "Returns the key for a tuple or list.");
  module.def(
      "unpack_tuple",
      [](const py::bytes& key) {
        const tuple::Tuple elements = unwrap_result(tuple::unpack(std::string_view(key)));
        return ElementConverter()(elements);
      },
      "Returns the elements of a key. Raises InvalidArgumentError unless it is a packed tuple.");
  module.def(
      "get_tuple_prefix_range",
      [](py::handle prefix) {
        const auto [begin, end] = unwrap_result(tuple::get_prefix_range(parse_tuple(prefix, 0)));
        return py::make_tuple(py::bytes(begin), py::bytes(end));
      },
      "Returns `begin` and `end` of the tuples that start with the given elements and are longer.");
}

}  // namespace tillerkv::python

#pragma once

#include <pybind11/pybind11.h>

namespace tillerkv::python {

// Adds the functions that tillerkv/tuple.py exports.
void define_tuple_functions(pybind11::module_& module);

}  // namespace tillerkv::python

#pragma once

#include <pybind11/pybind11.h>

namespace tillerkv::python {

void define_collector_functions(pybind11::module_& module);

}  // namespace tillerkv::python

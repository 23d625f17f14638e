// Traverses the Python objects that given objects hold. A traversal keeps the GIL and creates no reference, so the
// reference counts that it reads are exact, and no other thread can observe it.
#pragma once

#include <pybind11/pybind11.h>

namespace tillerkv::python {

// Defines select_held_objects and list_held_iterators; see tillerkv/_native.pyi.
void define_reference_functions(pybind11::module_& module);

}  // namespace tillerkv::python

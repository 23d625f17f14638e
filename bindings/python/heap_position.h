#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <functional>

namespace tillerkv::python {

// A position in the garbage collector's lists, to which CPython appends each new object. Every call requires the GIL.
class HeapPosition {
 public:
  // A later position has a higher sequence.
  std::uint64_t get_sequence() const { return sequence_; }
  // Visits the objects that follow this position in its generation. Only a full collection can move a
  // newer object before it.
  // `visitor` must not run bytecode, or create or destroy a Python object.
  void visit_objects(const std::function<void(PyObject*)>& visitor) const;

 private:
  static inline std::uint64_t next_sequence = 0;

  std::uint64_t sequence_ = next_sequence++;
  // The collector does not see this reference, so the list is a root, and keeps its order in a collection.
  pybind11::list anchor_;
};

}  // namespace tillerkv::python

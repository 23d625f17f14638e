#include "references.h"

#include <algorithm>
#include <deque>
#include <unordered_map>
#include <unordered_set>

#include "operation.h"

namespace tillerkv::python {
namespace {

namespace py = pybind11;

// The limits of a bounded traversal. The depth counts from the last coroutine; a closure adds three references.
constexpr int kMaxDepth = 6;
constexpr Py_ssize_t kMaxContainerLength = 256;

bool has_any_type(PyObject* object, const py::tuple& types) {
  return std::any_of(types.begin(), types.end(), [object](py::handle type) {
    return PyType_Check(type.ptr()) && PyObject_TypeCheck(object, reinterpret_cast<PyTypeObject*>(type.ptr()));
  });
}

bool is_large_container(PyObject* object) {
  Py_ssize_t length = 0;
  if (PyDict_Check(object)) {
    length = PyDict_GET_SIZE(object);
  } else if (PyAnySet_Check(object) || PySequence_Check(object)) {
    const visitproc count_element = [](PyObject*, void* count) -> int {
      return ++*static_cast<Py_ssize_t*>(count) > kMaxContainerLength;
    };
    Py_TYPE(object)->tp_traverse(object, count_element, &length);
  }
  return length > kMaxContainerLength;
}

// Follows the references of an object once the owners, and the objects followed so far, hold every reference to it.
// One reference suffices for a coroutine, and with `follows_cells` for a cell. `opaque_types` are never followed.
template <typename Visitor>
class OwnershipTraversal {
 public:
  OwnershipTraversal(bool follows_cells, const py::tuple& opaque_types, bool is_bounded, Visitor visitor)
      : follows_cells_(follows_cells), opaque_types_(opaque_types), is_bounded_(is_bounded), visitor_(visitor) {}

  // Calls `visitor(PyObject*)` for each reference.
  void visit_references(const py::list& owners) {
    for (const py::handle owner : owners) {
      if (PyObject_IS_GC(owner.ptr()) && shared_objects_.insert(owner.ptr()).second)
        queue_.emplace_back(owner.ptr(), 1);
    }
    const visitproc visit = [](PyObject* referent, void* self) -> int {
      static_cast<OwnershipTraversal*>(self)->visit_referent(referent);
      return 0;
    };
    for (; !queue_.empty(); queue_.pop_front()) {
      PyObject* object = queue_.front().first;
      Py_TYPE(object)->tp_traverse(object, visit, this);
    }
  }

 private:
  void visit_referent(PyObject* object) {
    if (!PyObject_IS_GC(object)) return;
    visitor_(object);
    const int depth = PyCoro_CheckExact(object) ? 1 : queue_.front().second + 1;
    if (is_bounded_ && depth > kMaxDepth) return;
    if (!has_any_type(object, opaque_types_) && add_reference(object) && !(is_bounded_ && is_large_container(object))) {
      queue_.emplace_back(object, depth);
    }
  }

  // Returns true for the one reference after which `object` is followed.
  bool add_reference(PyObject* object) {
    if (Py_REFCNT(object) == 1) return true;
    if (PyCoro_CheckExact(object) || (follows_cells_ && PyCell_Check(object)))
      return shared_objects_.insert(object).second;
    return ++reference_counts_[object] == Py_REFCNT(object);
  }

  bool follows_cells_;
  const py::tuple& opaque_types_;
  bool is_bounded_;
  Visitor visitor_;
  std::deque<std::pair<PyObject*, int>> queue_;  // Each object with the depth of its referents.
  std::unordered_set<PyObject*> shared_objects_;
  std::unordered_map<PyObject*, Py_ssize_t> reference_counts_;
};

// Returns the referent of each held reference for which `is_selected(PyObject*)` is true.
template <typename Predicate>
py::list list_held_objects(const py::list& owners, bool follows_cells, const py::tuple& opaque_types, bool is_bounded,
                           Predicate is_selected) {
  const GarbageCollectionPause pause;
  std::vector<py::handle> objects;
  const auto collect_object = [&](PyObject* object) {
    if (is_selected(object)) objects.emplace_back(object);
  };
  OwnershipTraversal(follows_cells, opaque_types, is_bounded, collect_object).visit_references(owners);
  py::list list;
  for (const py::handle object : objects) list.append(object);
  return list;
}

py::list select_held_objects(const py::list& targets, const py::list& owners, bool follows_cells,
                             const py::tuple& opaque_types, bool is_bounded) {
  std::unordered_set<PyObject*> pointers;
  for (const py::handle target : targets) pointers.insert(target.ptr());
  return list_held_objects(owners, follows_cells, opaque_types, is_bounded,
                           [&pointers](PyObject* object) { return pointers.contains(object); });
}

py::list list_held_iterators(const py::list& owners, const py::tuple& opaque_types) {
  return list_held_objects(owners, /*follows_cells=*/false, opaque_types, /*is_bounded=*/false, [](PyObject* object) {
    return PyIter_Check(object) || PyAIter_Check(object) || PyCoro_CheckExact(object);
  });
}

}  // namespace

void define_reference_functions(py::module_& module) {
  module.def("select_held_objects", &select_held_objects);
  module.def("list_held_iterators", &list_held_iterators);
}

}  // namespace tillerkv::python

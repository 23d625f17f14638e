#include "references.h"

#include <algorithm>
#include <deque>
#include <limits>
#include <unordered_map>
#include <unordered_set>

#include "heap_position.h"
#include "operation.h"

namespace tillerkv::python {
namespace {

namespace py = pybind11;

constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();
// One container may use this fraction of its owner's limit, so that it does not hide the owner's other objects.
constexpr std::size_t kContainerLimitDivisor = 4;

bool has_any_type(PyObject* object, const py::tuple& types) {
  return std::any_of(types.begin(), types.end(), [object](py::handle type) {
    return PyType_Check(type.ptr()) && PyObject_TypeCheck(object, reinterpret_cast<PyTypeObject*>(type.ptr()));
  });
}

// Follows the references of an object once the owners, and the objects followed so far, hold every reference to it.
// One reference suffices for a coroutine, and with `follows_cells` for a cell. `opaque_types` are never followed.
template <typename Visitor>
class OwnershipTraversal {
 public:
  OwnershipTraversal(bool follows_cells, const py::tuple& opaque_types, Visitor visitor)
      : follows_cells_(follows_cells), opaque_types_(opaque_types), visitor_(visitor) {}

  // Each element of `objects` stands for two references that do not make it shared: that of the list, and one other.
  void ignore_references(const py::list& objects) {
    for (const py::handle object : objects) reference_counts_[object.ptr()] += 2;
  }

  // Calls `visitor(PyObject*)` for each reference, up to `max_reference_count` for each owner and each coroutine.
  // The references of `finished_frames`, and of the objects that only they refer to, make no object shared.
  void visit_references(const py::list& owners, const py::list& finished_frames, std::size_t max_reference_count) {
    is_in_finished_frame_ = true;
    traverse_owners(finished_frames, max_reference_count);
    is_in_finished_frame_ = false;
    traverse_owners(owners, max_reference_count);
  }

 private:
  void traverse_owners(const py::list& owners, std::size_t max_reference_count) {
    for (const py::handle owner : owners) {
      if (PyObject_IS_GC(owner.ptr()) && shared_objects_.insert(owner.ptr()).second) owners_.push_back(owner.ptr());
    }
    const visitproc visit = [](PyObject* referent, void* argument) -> int {
      auto* self = static_cast<OwnershipTraversal*>(argument);
      self->visit_referent(referent);
      return ++self->visit_count_ >= self->max_visit_count_;
    };
    for (; !owners_.empty(); owners_.pop_front()) {
      visit_count_ = 0;
      for (queue_ = {owners_.front()}; !queue_.empty() && visit_count_ < max_reference_count; queue_.pop_front()) {
        max_visit_count_ = visit_count_ + max_reference_count / kContainerLimitDivisor;
        PyObject* object = queue_.front();
        Py_TYPE(object)->tp_traverse(object, visit, this);
      }
    }
  }

  void visit_referent(PyObject* object) {
    if (!PyObject_IS_GC(object)) return;
    if (!is_in_finished_frame_) visitor_(object);
    if (has_any_type(object, opaque_types_) || (is_in_finished_frame_ && needs_one_reference(object))) return;
    if (add_reference(object)) (PyCoro_CheckExact(object) ? owners_ : queue_).push_back(object);
  }

  bool needs_one_reference(PyObject* object) const {
    return PyCoro_CheckExact(object) || (follows_cells_ && PyCell_Check(object));
  }

  // Returns true for the one reference after which `object` is followed.
  bool add_reference(PyObject* object) {
    if (Py_REFCNT(object) == 1) return true;
    if (needs_one_reference(object)) return shared_objects_.insert(object).second;
    return ++reference_counts_[object] == Py_REFCNT(object);
  }

  bool follows_cells_;
  const py::tuple& opaque_types_;
  Visitor visitor_;
  bool is_in_finished_frame_ = false;
  std::deque<PyObject*> owners_;
  // These three belong to the first element of `owners_`.
  std::deque<PyObject*> queue_;
  std::size_t visit_count_ = 0;
  std::size_t max_visit_count_ = 0;
  std::unordered_set<PyObject*> shared_objects_;
  std::unordered_map<PyObject*, Py_ssize_t> reference_counts_;
};

// Returns the referent of each held reference for which `is_selected(PyObject*)` is true.
template <typename Predicate>
py::list list_held_objects(const py::list& owners, bool follows_cells, const py::tuple& opaque_types,
                           const py::list& ignored_references, const py::list& finished_frames,
                           std::size_t max_reference_count, Predicate is_selected) {
  const GarbageCollectionPause pause;
  std::vector<py::handle> objects;
  const auto collect_object = [&](PyObject* object) {
    if (is_selected(object)) objects.emplace_back(object);
  };
  OwnershipTraversal traversal(follows_cells, opaque_types, collect_object);
  traversal.ignore_references(ignored_references);
  traversal.visit_references(owners, finished_frames, max_reference_count);
  py::list list;
  for (const py::handle object : objects) list.append(object);
  return list;
}

py::list select_held_objects(const py::list& targets, const py::list& owners, bool follows_cells,
                             const py::tuple& opaque_types, const py::list& ignored_references,
                             const py::list& finished_frames, std::size_t max_reference_count) {
  std::unordered_set<PyObject*> pointers;
  for (const py::handle target : targets) pointers.insert(target.ptr());
  return list_held_objects(owners, follows_cells, opaque_types, ignored_references, finished_frames,
                           max_reference_count, [&pointers](PyObject* object) { return pointers.contains(object); });
}

py::list list_held_iterators(const py::list& owners, const py::tuple& opaque_types) {
  const GarbageCollectionPause pause;
  return list_held_objects(
      owners, /*follows_cells=*/false, opaque_types, py::list(), py::list(), kNoLimit,
      [](PyObject* object) { return PyIter_Check(object) || PyAIter_Check(object) || PyCoro_CheckExact(object); });
}

// The result of `get_objects` refers to the tuples that other threads are building, which CPython resizes only at
// reference count 1. No bytecode runs while it exists, so no other thread can take the GIL.
py::list list_instances(const py::object& get_objects, const py::tuple& types, int generation) {
  const GarbageCollectionPause pause;
  py::list instances;
  for (const py::handle object : py::list(get_objects(generation))) {
    if (has_any_type(object.ptr(), types)) instances.append(object);
  }
  return instances;
}

py::list list_instances_after(const HeapPosition& position, const py::tuple& types) {
  const GarbageCollectionPause pause;
  py::list instances;
  position.visit_objects([&](PyObject* object) {
    if (has_any_type(object, types)) instances.append(py::handle(object));
  });
  return instances;
}

}  // namespace

void define_reference_functions(py::module_& module) {
  module.def("select_held_objects", &select_held_objects);
  module.def("list_held_iterators", &list_held_iterators);
  py::class_<HeapPosition>(module, "HeapPosition")
      .def(py::init([] {
        const GarbageCollectionPause pause;
        return HeapPosition();
      }))
      .def("get_sequence", &HeapPosition::get_sequence)
      .def("list_instances_after", &list_instances_after);
  const py::object get_objects = py::module_::import("gc").attr("get_objects");
  module.def("list_instances", [get_objects](const py::tuple& types, int generation) {
    return list_instances(get_objects, types, generation);
  });
}

}  // namespace tillerkv::python

// The parts of the search for unawaited work that must run no Python code. See tillerkv/_pending_work.py.
#include "garbage_collector.h"

#include <algorithm>
#include <utility>

#include "operation.h"

namespace tillerkv::python {
namespace {

namespace py = pybind11;

// Returns None unless the module has been imported.
py::object find_module(const char* name) {
  PyObject* module = PyDict_GetItemString(PyImport_GetModuleDict(), name);
  return module != nullptr ? py::reinterpret_borrow<py::object>(module) : py::none();
}

// Avoids a call of `__import__`, which a program can replace by Python code.
py::object load_module(const char* name) {
  py::object module = find_module(name);
  if (module.is_none()) module = py::module_::import(name);
  return module;
}

// Searches the garbage collector's generations through `generation`. No Python code may run meanwhile, because the
// lists refer to the tuples that other threads are building.
py::list list_instances(const py::tuple& types, int generation) {
  const py::object get_objects = load_module("gc").attr("get_objects");
  const GarbageCollectionPause pause;
  py::list instances;
  for (int index = 0; index <= generation; ++index) {
    const PyTypeObject* rejected_type = nullptr;
    for (const py::handle object : py::list(get_objects(index))) {
      if (Py_TYPE(object.ptr()) == rejected_type) continue;
      const auto is_instance = [&](py::handle type) {
        return PyObject_TypeCheck(object.ptr(), reinterpret_cast<PyTypeObject*>(type.ptr())) != 0;
      };
      if (std::any_of(types.begin(), types.end(), is_instance)) {
        instances.append(object);
      } else {
        rejected_type = Py_TYPE(object.ptr());
      }
    }
  }
  return instances;
}

py::tuple list_work_types() {
  const GarbageCollectionPause pause;
  const py::object asyncio = load_module("asyncio");
  const py::object uvloop = find_module("uvloop.loop");
  py::list types;
  types.append(asyncio.attr("Future"));
  types.append(asyncio.attr("Handle"));
  for (const char* name : {"Handle", "TimerHandle"}) {
    if (py::hasattr(uvloop, name)) types.append(uvloop.attr(name));
  }
  return types;
}

// Python 3.11 shows the contexts of a task, a timer or a future's first callback only to the garbage collector.
py::list list_contexts(py::handle work) {
  const GarbageCollectionPause pause;
  py::list contexts;
  for (const py::handle value : py::list(load_module("gc").attr("get_referents")(work))) {
    if (PyContext_CheckExact(value.ptr())) contexts.append(value);
  }
  return contexts;
}

// A subclass could override `done`. A future that is under construction has no state.
bool is_done_future(py::handle work) {
  const py::object state = py::getattr(work, "_state", py::none());
  return state.equal(py::str("FINISHED")) || state.equal(py::str("CANCELLED"));
}

// Assigns the work that leaves the young generations to its scopes. That saves a visit of all tasks at the commit,
// whose time would grow with the process.
struct PromotionRecorder {
  // For gc.callbacks. Python code would run the pending signal handlers, and the collector discards their exceptions.
  void record_promoted_work(std::string_view phase, const py::dict& info) {
    if (phase != "start" || info["generation"].cast<int>() == 0 || open_scopes.empty()) return;
    // An audit hook is Python code, and so can still raise. This position then stays.
    const std::uint64_t previous_position = std::exchange(unrecorded_position, allocate_position());
    const py::set unowned;
    for (const py::handle work : list_instances(list_work_types(), 1)) {
      const auto add_reference = [&](const py::object& references) {
        references.attr("add")(reference_type(work, references.attr("discard")));
      };
      const py::list contexts = list_contexts(work);
      if (contexts.empty() && !is_done_future(work)) add_reference(unowned);
      for (const py::handle context : contexts) {
        for (const py::handle marker : py::tuple(context.attr("get")(current_scopes, py::tuple()))) {
          add_reference(marker.attr("promoted_work"));
        }
      }
    }
    // A new list, because a commit may be reading the old one.
    py::list entries;
    for (const py::handle entry : unowned_work) {
      if (py::len(entry[py::int_(1)]) > 0) entries.append(entry);
    }
    if (!unowned.empty()) entries.append(py::make_tuple(allocate_position(), unowned));
    unowned_work = std::move(entries);
    unrecorded_position = previous_position;
  }
  std::uint64_t allocate_position() { return position_count++; }

  py::set open_scopes;
  py::object current_scopes;
  py::object reference_type;
  py::list unowned_work{};
  std::uint64_t position_count = 0;
  std::uint64_t unrecorded_position = 0;
};

}  // namespace

void define_collector_functions(py::module_& module) {
  module.def("list_instances", &list_instances);
  module.def("list_work_types", &list_work_types);
  module.def("list_contexts", &list_contexts);
  py::class_<PromotionRecorder>(module, "PromotionRecorder")
      .def(py::init<py::set, py::object, py::object>())
      .def_readonly("unowned_work", &PromotionRecorder::unowned_work)
      .def_readonly("unrecorded_position", &PromotionRecorder::unrecorded_position)
      .def("allocate_position", &PromotionRecorder::allocate_position)
      .def("record_promoted_work", &PromotionRecorder::record_promoted_work);
}

}  // namespace tillerkv::python

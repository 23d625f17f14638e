// The part of tillerkv._native for read_changes.
#include "conversions.h"

namespace tillerkv::python {
namespace {

// Returns an instance of the NamedTuple class `type`, without running its Python constructor.
template <typename... Fields>
py::object create_record(py::handle type, Fields... fields) {
  auto* type_object = reinterpret_cast<PyTypeObject*>(type.ptr());
  auto record = py::reinterpret_steal<py::object>(type_object->tp_alloc(type_object, sizeof...(fields)));
  if (!record) throw py::error_already_set();
  Py_ssize_t index = 0;
  for (const py::handle field : {fields.release()...}) PyTuple_SET_ITEM(record.ptr(), index++, field.ptr());
  return record;
}

// The classes live as long as the package.
struct ChangeConverter {
  py::object operator()(const ChangeBatch& batch) const {
    using enum ChangeMutation::Type;
    std::array<py::object, std::to_underlying(import) + 1> type_names;
    py::list changes;
    for (const Change& change : batch.changes) {
      py::list mutations(change.mutations.size());
      for (std::size_t index = 0; const auto& [type, key, value, end, delta] : change.mutations) {
        py::object& type_name = type_names.at(std::to_underlying(type));
        if (!type_name) type_name = py::cast(get_type_name(type));
        mutations[index++] = create_record(
            mutation_class, type_name, py::bytes(key), type == set ? py::object(py::bytes(value)) : py::none(),
            type == clear_range || type == import ? py::object(py::bytes(end)) : py::none(),
            type == add || type == set_max || type == set_min ? py::object(py::int_(delta)) : py::none());
      }
      const std::chrono::duration<double> commit_time = change.commit_time.time_since_epoch();
      changes.append(create_record(change_class, py::int_(change.version), py::float_(commit_time.count()),
                                   py::bytes(change.client_id), py::bytes(change.annotation), std::move(mutations)));
    }
    return py::make_tuple(changes, batch.version, batch.is_last);
  }

  py::handle change_class;
  py::handle mutation_class;
};

}  // namespace

void define_change_feed(py::module_& module) {
  py::class_<ChangeFeed>(module, "ChangeFeed")
      .def(py::init([](const Database& database, py::handle begin, py::handle end, py::handle after_version,
                       py::handle until_version) {
        const auto cursor = parse_integer<Version>(after_version, "after_version");
        ChangeFeedOptions options;
        if (!until_version.is_none()) options.until_version = parse_integer<Version>(until_version, "until_version");
        return database.read_changes(parse_bytes(begin, "begin"), parse_bytes(end, "end"), cursor, options);
      }))
      .def("read_batch",
           [](const ChangeFeed& feed, double timeout, py::handle change_class, py::handle mutation_class) {
             return Operation::create(feed.read_batch({.timeout = parse_timeout(timeout)}),
                                      ChangeConverter{change_class, mutation_class});
           })
      .def("close", &ChangeFeed::close);
}

}  // namespace tillerkv::python

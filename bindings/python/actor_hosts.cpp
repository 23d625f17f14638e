// The part of tillerkv._native for actor hosts.
#include "any_stream.h"

namespace tillerkv::python {
namespace {

// Takes a list, because iterating over any other object runs Python code; see operation.h.
std::vector<std::string> parse_strings(const py::list& list, std::string_view name) {
  std::vector<std::string> strings;
  for (const py::handle element : list) strings.emplace_back(parse_bytes(element, name));
  return strings;
}

py::object convert_bytes(const std::optional<std::string>& bytes) {
  return bytes ? py::object(py::bytes(*bytes)) : py::none();
}

py::tuple convert_event(const ActorHostEvent& event) {
  return py::make_tuple(event.actor_id.empty() ? py::object(py::none()) : py::bytes(event.actor_id),
                        get_event_name(event.kind));
}

void define_host(py::module_& module) {
  py::class_<ActorHost>(module, "ActorHost")
      .def("get_lease",
           [](const ActorHost& host) {
             const GarbageCollectionPause pause;
             return convert_lease_record(host.get_lease());
           })
      .def("begin_run",
           [](const ActorHost& host, py::handle actor_id, py::handle request_id, const py::list& prefetch,
              double timeout) {
             ActorCallOptions options{.prefetch = parse_strings(prefetch, "a key of prefetch"),
                                      .timeout = parse_timeout(timeout)};
             if (!request_id.is_none()) options.request_id.emplace(parse_bytes(request_id, "request_id"));
             return host.begin_run(parse_bytes(actor_id, "actor_id"), options);
           })
      .def("get_cached_snapshot",
           [](const ActorHost& host, py::handle actor_id, double timeout) {
             return wrap_future(host.get_cached_snapshot(parse_bytes(actor_id, "actor_id"), parse_timeout(timeout)))
                 ->wait();
           })
      .def("deactivate", [](const ActorHost& host,
                            py::handle actor_id) { check_result(host.deactivate(parse_bytes(actor_id, "actor_id"))); })
      .def("read_events", [](const ActorHost& host) { return AnyStream(host.read_events(), convert_event); })
      .def("get_statistics",
           [](const ActorHost& host) {
             const GarbageCollectionPause pause;
             const ActorHostStatistics totals = host.get_statistics();
             return py::make_tuple(totals.group_count, totals.active_actor_count, totals.pool_size, totals.call_count,
                                   totals.cached_call_count);
           })
      .def("drain",
           [](const ActorHost& host, double timeout) { return wrap_future(host.drain(parse_timeout(timeout))); })
      .def("close",
           [](const ActorHost& host, double timeout) { return wrap_future(host.close(parse_timeout(timeout))); });

  module.def("find_request_result", [](const Transaction& attempt) {
    return Operation::create(ActorHost::find_request_result(attempt), [](const std::optional<RequestResult>& stored) {
      return py::make_tuple(stored.has_value(), convert_bytes(stored.value_or(std::nullopt)));
    });
  });
  module.def("store_request_result", [](const Transaction& attempt, py::handle result) {
    if (!result.is_none() && !PyBytes_Check(result.ptr())) {
      raise_error(format_error(ErrorCode::invalid_argument,
                               "the function of a call with a request_id must return None or bytes, not {}",
                               Py_TYPE(result.ptr())->tp_name));
    }
    check_result(ActorHost::store_request_result(
        attempt, result.is_none() ? std::nullopt : RequestResult(parse_bytes(result, "result"))));
  });
}

}  // namespace

void define_actor_hosts(py::module_& module) {
  define_host(module);
  module.def("open_actor_host", [](const Database& database, py::handle actor_set, py::handle name, py::handle value,
                                   double ttl, double idle_timeout, const py::list& cache_prefixes,
                                   py::handle request_prefix, py::handle request_history, py::handle max_pool_size,
                                   py::handle pipeline_depth, double timeout) {
    ActorHostOptions options{.name = std::string(parse_bytes(name, "name")),
                             .value = std::string(parse_bytes(value, "value")),
                             .ttl = parse_timeout(ttl, "ttl"),
                             .idle_timeout = parse_timeout(idle_timeout, "idle_timeout"),
                             .cache_prefixes = parse_strings(cache_prefixes, "a cache prefix"),
                             .request_history = parse_integer<std::size_t>(request_history, "request_history"),
                             .max_pool_size = parse_integer<std::size_t>(max_pool_size, "max_pool_size"),
                             .pipeline_depth = parse_integer<std::size_t>(pipeline_depth, "pipeline_depth"),
                             .timeout = parse_timeout(timeout)};
    if (!request_prefix.is_none()) options.request_prefix.emplace(parse_bytes(request_prefix, "request_prefix"));
    return start_opening([&](const std::stop_token& stop_token) {
      options.stop_token = stop_token;
      return database.open_actor_host(parse_bytes(actor_set, "actor_set"), options);
    });
  });
  module.def("locate_actor", [](const Database& database, py::handle actor_set, py::handle actor_id, double timeout) {
    return Operation::create(
        database.locate_actor(parse_bytes(actor_set, "actor_set"), parse_bytes(actor_id, "actor_id"),
                              parse_timeout(timeout)),
        [](const std::optional<LeaseRecord>& owner) { return owner ? convert_lease_record(*owner) : py::none(); });
  });
  module.def("list_actor_hosts", [](const Database& database, py::handle actor_set, double timeout) {
    return Operation::create(
        database.list_actor_hosts(parse_bytes(actor_set, "actor_set"), parse_timeout(timeout)),
        [](const std::vector<ActorHostRecord>& hosts) {
          py::list list;
          for (const ActorHostRecord& host : hosts) {
            list.append(py::make_tuple(convert_lease_record(host.lease), host.group_count, host.is_draining));
          }
          return list;
        });
  });
}

}  // namespace tillerkv::python

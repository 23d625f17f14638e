// The part of tillerkv._native for owner leases, open_sessions and session events.
#include "any_stream.h"

namespace tillerkv::python {
namespace {

void define_lease(py::module_& module) {
  py::class_<OwnerLease>(module, "OwnerLease")
      .def("get_id", &OwnerLease::get_id)
      .def("get_name", [](const OwnerLease& lease) { return py::bytes(lease.get_name()); })
      .def("get_value", [](const OwnerLease& lease) { return py::bytes(lease.get_value()); })
      .def("renew", [](const OwnerLease& lease) { check_result(lease.renew()); })
      .def("is_confirmed", &OwnerLease::is_confirmed)
      .def("watch_confirmation",
           [](const OwnerLease& lease, double timeout) {
             return std::make_unique<Watch>(
                 timeout, [&](const WatchOptions& options) { return lease.wait_until_unconfirmed(options); });
           })
      .def("watch_end",
           [](const OwnerLease& lease, double timeout) {
             return std::make_unique<Watch>(
                 timeout, [&](const WatchOptions& options) { return lease.wait_until_ended(options); });
           })
      .def("close",
           [](const OwnerLease& lease, double timeout) { return wrap_future(lease.close(parse_timeout(timeout))); });
  module.def("open_lease", [](const Database& database, py::handle name, double ttl, py::handle value, bool is_manual,
                              double timeout) {
    return start_opening([&](const std::stop_token& stop_token) {
      return database.open_lease(parse_bytes(name, "name"),
                                 {.ttl = parse_timeout(ttl, "ttl"),
                                  .value = std::string(parse_bytes(value, "value")),
                                  .renew = is_manual ? LeaseRenewal::manual : LeaseRenewal::automatic,
                                  .timeout = parse_timeout(timeout),
                                  .stop_token = stop_token});
    });
  });
  module.def("revoke_lease", [](const Database& database, py::handle lease_id, double timeout) {
    return wrap_future(
        database.revoke_lease(parse_integer<std::uint64_t>(lease_id, "lease_id"), parse_timeout(timeout)));
  });
}

void define_queries(py::module_& module) {
  module.def("list_leases", [](const Database& database, double timeout) {
    return Operation::create(database.list_leases(parse_timeout(timeout)), [](const std::vector<LeaseRecord>& leases) {
      py::list list;
      for (const LeaseRecord& lease : leases) list.append(convert_lease_record(lease));
      return list;
    });
  });
  module.def("get_owner", [](const Database& database, py::handle client_id, double timeout) {
    return Operation::create(
        database.get_owner(parse_bytes(client_id, "client_id"), parse_timeout(timeout)),
        [](const std::optional<LeaseRecord>& owner) { return owner ? convert_lease_record(*owner) : py::none(); });
  });
  module.def("list_sessions", [](const Database& database, py::handle lease_id, py::handle part_index,
                                 py::handle part_count, double timeout) {
    const ListSessionsOptions options{parse_integer<std::uint32_t>(part_index, "part_index"),
                                      parse_integer<std::uint32_t>(part_count, "part_count"), parse_timeout(timeout)};
    return Operation::create(database.list_sessions(parse_integer<std::uint64_t>(lease_id, "lease_id"), options),
                             [](const std::vector<std::string>& client_ids) {
                               py::list list;
                               for (const std::string& client_id : client_ids) list.append(py::bytes(client_id));
                               return list;
                             });
  });
}

void define_streams(py::module_& module) {
  py::class_<AnyStream>(module, "Stream")
      .def("read_batch",
           [](const AnyStream& stream, double timeout) { return stream.read_batch(parse_timeout(timeout)); })
      .def("close", [](const AnyStream& stream) { stream.close(); });
  module.def("watch_leases",
             [](const Database& database) { return AnyStream(database.watch_leases(), convert_lease_record); });
  module.def("read_session_events", [](const Database& database) {
    return AnyStream(database.read_session_events(), [](const SessionEvent& event) {
      return py::make_tuple(event.session, event.kind == SessionEvent::Kind::fenced ? "fenced" : "written");
    });
  });
  module.def("open_sessions", [](const Database& database, const py::list& pairs, double timeout,
                                 py::handle pipeline_depth, py::handle lease, py::handle expected_owner) {
    std::vector<SessionRequest> requests;
    requests.reserve(pairs.size());
    for (const py::handle pair : pairs) {
      const auto [client_id, ranges] = pair.cast<std::tuple<py::handle, py::list>>();
      requests.push_back({std::string(parse_bytes(client_id, "client_id")), parse_cache_ranges(ranges)});
    }
    const SessionOptions options = parse_session_options(timeout, pipeline_depth, lease, expected_owner);
    return AnyStream(database.open_sessions(std::move(requests), options), [](const SessionResult& result) {
      return py::make_tuple(py::bytes(result.client_id),
                            result.session ? py::cast(*result.session) : convert_error_fields(result.session.error()));
    });
  });
}

}  // namespace

void define_ownership(py::module_& module) {
  py::class_<Handover>(module, "Handover")
      .def_property_readonly("operation", &Handover::get_operation)
      .def("accept", &Handover::accept)
      .def("interrupt", &Handover::interrupt)
      .def("cancel", &Handover::cancel);
  define_lease(module);
  define_queries(module);
  define_streams(module);
}

}  // namespace tillerkv::python

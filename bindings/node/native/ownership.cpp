// The functions of the interface Native for owner leases, openSessions and session events.
#include "streams.h"

namespace tillerkv::nodejs {
namespace {

Napi::Value open_lease(Arguments arguments) {
  LeaseOptions options{.value = parse_bytes(arguments[3], "value"),
                       .renew = arguments[4].ToBoolean() ? LeaseRenewal::manual : LeaseRenewal::automatic,
                       .timeout = parse_timeout(arguments[5])};
  if (!arguments[2].IsUndefined()) options.ttl = parse_timeout(arguments[2], "ttlMs");
  return convert_future(arguments, get_database(arguments).open_lease(parse_bytes(arguments[1], "name"), options));
}

Napi::Value open_sessions(Arguments arguments) {
  const auto pairs = arguments[1].As<Napi::Array>();
  std::vector<SessionRequest> requests(pairs.Length());
  for (std::uint32_t index = 0; index < requests.size(); ++index) {
    const Napi::HandleScope scope(arguments.Env());
    const auto pair = pairs.Get(index).As<Napi::Array>();
    requests[index] = {parse_bytes(pair.Get(0U), "clientId"), parse_cache_ranges(pair.Get(1U))};
  }
  return convert_stream(
      arguments, get_database(arguments).open_sessions(std::move(requests), parse_session_options(arguments, 2)));
}

Napi::Value list_sessions(Arguments arguments) {
  const auto parse_part = [&](std::size_t index, std::string_view name) {
    return static_cast<std::uint32_t>(parse_unsigned(arguments[index], name, kMaxUint32));
  };
  const ListSessionsOptions options{parse_part(2, "partIndex"), parse_part(3, "partCount"),
                                    parse_timeout(arguments[4])};
  return convert_future(arguments,
                        get_database(arguments).list_sessions(parse_unsigned(arguments[1], "leaseId"), options));
}

}  // namespace

void add_ownership_functions(Exports& exports) {
  exports.add_function("openLease", [](Arguments arguments) { return open_lease(arguments); });
  exports.add_function("describeLease", [](Arguments arguments) {
    const auto& lease = get_object<OwnerLease>(arguments);
    return convert_value(arguments.Env(), LeaseRecord{lease.get_id(), lease.get_name(), lease.get_value()});
  });
  exports.add_function("renewLease",
                       [](Arguments arguments) { check_result(arguments, get_object<OwnerLease>(arguments).renew()); });
  exports.add_function("watchLeaseEnd", [](Arguments arguments) {
    return start_watch(arguments, [&](const WatchOptions& options) {
      return get_object<OwnerLease>(arguments).wait_until_ended(options);
    });
  });
  exports.add_function("isLeaseConfirmed", [](Arguments arguments) {
    return Napi::Boolean::New(arguments.Env(), get_object<OwnerLease>(arguments).is_confirmed());
  });
  exports.add_function("watchConfirmation", [](Arguments arguments) {
    return start_watch(arguments, [&](const WatchOptions& options) {
      return get_object<OwnerLease>(arguments).wait_until_unconfirmed(options);
    });
  });
  exports.add_function("closeLease", [](Arguments arguments) {
    return convert_future(arguments, get_object<OwnerLease>(arguments).close(parse_timeout(arguments[1])));
  });
  exports.add_function("revokeLease", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).revoke_lease(parse_unsigned(arguments[1], "leaseId"),
                                                                          parse_timeout(arguments[2])));
  });
  exports.add_function("listLeases", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).list_leases(parse_timeout(arguments[1])));
  });
  exports.add_function("getOwner", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).get_owner(parse_bytes(arguments[1], "clientId"),
                                                                       parse_timeout(arguments[2])));
  });
  exports.add_function("listSessions", [](Arguments arguments) { return list_sessions(arguments); });
  exports.add_function("openSessions", [](Arguments arguments) { return open_sessions(arguments); });
  exports.add_function("watchLeases", [](Arguments arguments) {
    return convert_stream(arguments, get_database(arguments).watch_leases());
  });
  exports.add_function("readSessionEvents", [](Arguments arguments) {
    return convert_stream(arguments, get_database(arguments).read_session_events());
  });
}

}  // namespace tillerkv::nodejs

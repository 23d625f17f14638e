#include "futures.h"

namespace tillerkv::c_api {
extern "C" {

tillerkv_future* tillerkv_open_lease(tillerkv_handle database, tillerkv_bytes name, tillerkv_lease_options options) {
  LeaseOptions parsed{.value = copy_bytes(options.value),
                      .renew = options.has_manual_renewal ? LeaseRenewal::manual : LeaseRenewal::automatic,
                      .timeout = parse_timeout(options.timeout)};
  parsed.ttl = parse_timeout(options.ttl, parsed.ttl);
  const auto convert = [](ResultBuilder& builder, const OwnerLease& lease) {
    builder.set_value(lease);
    builder.set_element(
        tillerkv_lease_record{lease.get_id(), make_view(lease.get_name()), make_view(lease.get_value()), true});
  };
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_lease_opening(
        [&](const std::stop_token& stop_token) {
          parsed.stop_token = stop_token;
          return object.open_lease(parse_bytes(name), parsed);
        },
        convert);
  });
}

tillerkv_error* tillerkv_renew_lease(tillerkv_handle lease) {
  return call_object<OwnerLease>(lease, [](const OwnerLease& object) { return object.renew(); });
}

tillerkv_future* tillerkv_wait_until_ended(tillerkv_handle lease, tillerkv_timeout timeout) {
  return start_operation<OwnerLease>(lease, [&](const OwnerLease& object) {
    return wrap_wait(timeout, [&](const WatchOptions& options) { return object.wait_until_ended(options); });
  });
}

bool tillerkv_is_lease_confirmed(tillerkv_handle lease) {
  const Result<std::shared_ptr<const OwnerLease>> object = find_object<OwnerLease>(lease);
  return object && (*object)->is_confirmed();
}

tillerkv_future* tillerkv_wait_until_unconfirmed(tillerkv_handle lease, tillerkv_timeout timeout) {
  return start_operation<OwnerLease>(lease, [&](const OwnerLease& object) {
    return wrap_wait(timeout, [&](const WatchOptions& options) { return object.wait_until_unconfirmed(options); });
  });
}

tillerkv_future* tillerkv_close_lease(tillerkv_handle lease, tillerkv_timeout timeout) {
  return start_operation<OwnerLease>(
      lease, [&](const OwnerLease& object) { return wrap_future(object.close(parse_timeout(timeout))); });
}

tillerkv_future* tillerkv_revoke_lease(tillerkv_handle database, uint64_t lease_id, tillerkv_timeout timeout) {
  return start_operation<Database>(database, [&](const Database& object) {
    return ignore_cancellation(wrap_future(object.revoke_lease(lease_id, parse_timeout(timeout))));
  });
}

tillerkv_future* tillerkv_list_leases(tillerkv_handle database, tillerkv_timeout timeout) {
  return start_operation<Database>(
      database, [&](const Database& object) { return wrap_future(object.list_leases(parse_timeout(timeout))); });
}

tillerkv_future* tillerkv_watch_leases(tillerkv_handle database) {
  return start_operation<Database>(database, [](const Database& object) { return wrap_stream(object.watch_leases()); });
}

tillerkv_future* tillerkv_get_owner(tillerkv_handle database, tillerkv_bytes client_id, tillerkv_timeout timeout) {
  const auto convert = [](ResultBuilder& builder, const std::optional<LeaseRecord>& owner) {
    if (owner) builder.set_value(owner);
  };
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_future(object.get_owner(parse_bytes(client_id), parse_timeout(timeout)), convert);
  });
}

tillerkv_future* tillerkv_list_sessions(tillerkv_handle database, uint64_t lease_id, uint32_t part_index,
                                        uint32_t part_count, tillerkv_timeout timeout) {
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_future(object.list_sessions(lease_id, {part_index, part_count, parse_timeout(timeout)}));
  });
}

}  // extern "C"
}  // namespace tillerkv::c_api

#include "futures.h"

namespace tillerkv::c_api {
extern "C" {

tillerkv_future* tillerkv_connect(tillerkv_bytes addresses, tillerkv_connect_options options) {
  ConnectOptions parsed{.cluster_id = copy_bytes(options.cluster_id),
                        .tls_directory = copy_bytes(options.tls_directory),
                        .allows_inline_calls = true};
  if (options.cache_memory_bytes != 0) parsed.cache_memory_bytes = options.cache_memory_bytes;
  return wrap_result(connect(parse_bytes(addresses), parsed), [](ResultBuilder& builder, const Database& database) {
    builder.database = database;
    builder.set_value(database);
  });
}

tillerkv_future* tillerkv_open_snapshot(tillerkv_handle database, const uint64_t* version, bool allow_stale,
                                        tillerkv_timeout timeout) {
  SnapshotOptions options{.allow_stale = allow_stale, .timeout = parse_timeout(timeout)};
  if (version != nullptr) options.version = *version;
  return start_operation<Database>(database,
                                   [&](const Database& object) { return wrap_future(object.snapshot(options)); });
}

tillerkv_future* tillerkv_get_outcome(tillerkv_handle database, tillerkv_commit_id commit_id,
                                      tillerkv_timeout timeout) {
  return start_operation<Database>(database, [&](const Database& object) {
    return ignore_cancellation(
        wrap_future(object.get_outcome(parse_bytes(commit_id.client_id), commit_id.sequence, parse_timeout(timeout)),
                    [](ResultBuilder& builder, const Outcome& outcome) { builder.set_value(outcome.version); }));
  });
}

tillerkv_future* tillerkv_acknowledge_outcomes(tillerkv_handle database, tillerkv_commit_id commit_id,
                                               tillerkv_timeout timeout) {
  return start_operation<Database>(database, [&](const Database& object) {
    return ignore_cancellation(wrap_future(
        object.acknowledge_outcomes(parse_bytes(commit_id.client_id), commit_id.sequence, parse_timeout(timeout))));
  });
}

tillerkv_future* tillerkv_delete_client(tillerkv_handle database, tillerkv_bytes client_id, tillerkv_timeout timeout) {
  return start_operation<Database>(database, [&](const Database& object) {
    // A deletion that continued unobserved could fence a session that its cancelled caller opens next.
    return ignore_cancellation(wrap_future(object.delete_client(parse_bytes(client_id), parse_timeout(timeout))));
  });
}

tillerkv_future* tillerkv_get_statistics(tillerkv_handle database) {
  const auto convert = [](ResultBuilder& builder, const ClientStatistics& totals) {
    builder.set_element(tillerkv_statistics{totals.commit_attempt_count, totals.commit_count, totals.abort_count,
                                            totals.unknown_outcome_count, totals.resend_count,
                                            totals.connection_count});
  };
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_result<ClientStatistics>(object.get_statistics(), convert);
  });
}

tillerkv_future* tillerkv_finish_calls(tillerkv_handle database, tillerkv_timeout timeout) {
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_future(object.finish_calls(parse_timeout(timeout, Timeout::max())));
  });
}

tillerkv_error* tillerkv_close_database(tillerkv_handle database, tillerkv_timeout timeout) {
  return call_object<Database>(database, [&](const Database& object) {
    object.close(parse_timeout(timeout, Timeout::max()));
    return Result<void>();
  });
}

}  // extern "C"
}  // namespace tillerkv::c_api

#include "futures.h"

namespace tillerkv::c_api {
namespace {

SessionRequest parse_request(const tillerkv_session_request& request) {
  SessionRequest parsed{copy_bytes(request.client_id)};
  for (std::size_t index = 0; index < 2 * request.cache_range_count; index += 2) {
    parsed.cache_ranges.push_back(
        {copy_bytes(request.cache_bounds[index]), copy_bytes(request.cache_bounds[index + 1])});
  }
  return parsed;
}

// Returns `start(Database, SessionOptions)`.
template <typename Start>
tillerkv_future* start_opening(tillerkv_handle database, const tillerkv_session_options& options, Start start) {
  SessionOptions parsed{.pipeline_depth = options.pipeline_depth,
                        .timeout = parse_timeout(options.timeout),
                        .expected_owner = options.expected_owner};
  if (options.lease != 0) {
    const Result<std::shared_ptr<const OwnerLease>> lease = find_object<OwnerLease>(options.lease);
    if (!lease) return wrap_error(lease.error());
    parsed.lease = **lease;
  }
  return start_operation<Database>(database, [&](const Database& object) { return start(object, parsed); });
}

tillerkv_session export_session(const ResultBuilder& builder, const Session& session) {
  return {create_handle({builder.database, session}), make_view(session.get_client_id()), session.get_generation(),
          session.has_cache_ranges()};
}

void convert_results(ResultBuilder& builder, const std::vector<SessionResult>& results) {
  const auto convert = [&](const SessionResult& result) -> tillerkv_session {
    if (result.session) return export_session(builder, *result.session);
    return {.client_id = make_view(result.client_id),
            .error = &builder.create_value<OwnedError>(result.session.error())};
  };
  builder.set_elements(builder.create_array(results, convert), results.size());
}

void convert_events(ResultBuilder& builder, const std::vector<SessionEvent>& events) {
  const auto convert = [&](const SessionEvent& event) {
    tillerkv_session session = export_session(builder, event.session);
    session.event_kind = event.kind == SessionEvent::Kind::fenced ? TILLERKV_EVENT_FENCED : TILLERKV_EVENT_WRITTEN;
    return session;
  };
  builder.set_elements(builder.create_array(events, convert), events.size());
}

}  // namespace

extern "C" {

tillerkv_future* tillerkv_open_session(tillerkv_handle database, tillerkv_session_request request,
                                       tillerkv_session_options options) {
  return start_opening(database, options, [&](const Database& object, SessionOptions& parsed) {
    parsed.cache_ranges = parse_request(request).cache_ranges;
    return wrap_wait(
        options.timeout,
        [&](const WatchOptions& wait) {
          return object.open_session(parse_bytes(request.client_id), parsed, wait.stop_token);
        },
        Handover{[](ResultBuilder& builder, const Session& session) {
                   builder.set_element(export_session(builder, session));
                 },
                 [](const Session& session) { std::ignore = session.close(); }});
  });
}

tillerkv_future* tillerkv_open_sessions(tillerkv_handle database, const tillerkv_session_request* requests,
                                        size_t request_count, tillerkv_session_options options) {
  return start_opening(database, options, [&](const Database& object, const SessionOptions& parsed) {
    std::vector<SessionRequest> parsed_requests(request_count);
    std::transform(requests, requests + request_count, parsed_requests.begin(), parse_request);
    return wrap_stream(object.open_sessions(std::move(parsed_requests), parsed), &convert_results);
  });
}

tillerkv_future* tillerkv_read_session_events(tillerkv_handle database) {
  return start_operation<Database>(
      database, [](const Database& object) { return wrap_stream(object.read_session_events(), &convert_events); });
}

uint64_t tillerkv_get_last_committed_sequence(tillerkv_handle session) {
  const Result<std::shared_ptr<const Session>> object = find_object<Session>(session);
  return object ? (*object)->get_last_committed_sequence() : 0;
}

tillerkv_future* tillerkv_get_cached_snapshot(tillerkv_handle session, tillerkv_timeout timeout) {
  return start_operation<Session>(session, [&](const Session& object) {
    return wrap_future(object.get_cached_snapshot(parse_timeout(timeout, kDefaultCachedSnapshotTimeout)));
  });
}

tillerkv_future* tillerkv_wait_until_fenced(tillerkv_handle session, tillerkv_timeout timeout) {
  return start_operation<Session>(session, [&](const Session& object) {
    return wrap_wait(timeout, [&](const WatchOptions& options) { return object.wait_until_fenced(options); });
  });
}

tillerkv_future* tillerkv_close_session(tillerkv_handle session, tillerkv_timeout timeout) {
  return start_operation<Session>(
      session, [&](const Session& object) { return wrap_future(object.close(parse_timeout(timeout))); });
}

}  // extern "C"
}  // namespace tillerkv::c_api

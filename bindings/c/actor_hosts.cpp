#include "futures.h"

namespace tillerkv::c_api {
namespace {

static_assert(TILLERKV_HOST_EVENT_ENDED == std::to_underlying(ActorHostEvent::Kind::ended) + 1);

std::vector<std::string> copy_strings(const tillerkv_bytes* strings, std::size_t count) {
  std::vector<std::string> copies(count);
  std::transform(strings, strings + count, copies.begin(), copy_bytes);
  return copies;
}

std::optional<std::string> copy_optional_bytes(tillerkv_bytes bytes) {
  return bytes.data == nullptr ? std::nullopt : std::optional(copy_bytes(bytes));
}

ActorHostOptions parse_options(tillerkv_bytes name, const tillerkv_host_options& options) {
  ActorHostOptions parsed{.name = copy_bytes(name),
                          .value = copy_bytes(options.value),
                          .cache_prefixes = copy_strings(options.cache_prefixes, options.cache_prefix_count),
                          .request_prefix = copy_optional_bytes(options.request_prefix),
                          .timeout = parse_timeout(options.timeout)};
  parsed.ttl = parse_timeout(options.ttl, parsed.ttl);
  parsed.idle_timeout = parse_timeout(options.idle_timeout, parsed.idle_timeout);
  if (options.request_history != 0) parsed.request_history = options.request_history;
  if (options.max_pool_size != 0) parsed.max_pool_size = options.max_pool_size;
  if (options.pipeline_depth != 0) parsed.pipeline_depth = options.pipeline_depth;
  return parsed;
}

void convert_events(ResultBuilder& builder, const std::vector<ActorHostEvent>& events) {
  const auto convert = [](const ActorHostEvent& event) {
    return tillerkv_host_event{std::to_underlying(event.kind) + 1U,
                               event.actor_id.empty() ? tillerkv_bytes{} : make_view(event.actor_id)};
  };
  builder.set_elements(builder.create_array(events, convert), events.size());
}

void convert_hosts(ResultBuilder& builder, const std::vector<ActorHostRecord>& hosts) {
  const auto convert = [](const ActorHostRecord& host) {
    return tillerkv_host_record{make_view(host.lease), host.group_count, host.is_draining};
  };
  builder.set_elements(builder.create_array(hosts, convert), hosts.size());
}

}  // namespace

extern "C" {

tillerkv_future* tillerkv_open_actor_host(tillerkv_handle database, tillerkv_bytes actor_set, tillerkv_bytes name,
                                          tillerkv_host_options options) {
  const auto convert = [](ResultBuilder& builder, const ActorHost& host) {
    builder.set_value(host);
    builder.set_element(make_view(host.get_lease()));
  };
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_lease_opening(
        [&](const std::stop_token& stop_token) {
          ActorHostOptions parsed = parse_options(name, options);
          parsed.stop_token = stop_token;
          return object.open_actor_host(parse_bytes(actor_set), parsed);
        },
        convert);
  });
}

tillerkv_future* tillerkv_create_actor_call(tillerkv_handle host, tillerkv_bytes actor_id, tillerkv_bytes request_id,
                                            const tillerkv_bytes* prefetch_keys, size_t prefetch_key_count) {
  return start_operation<ActorHost>(host, [&](const ActorHost& object) {
    return wrap_object(ActorCall{object, copy_bytes(actor_id), copy_optional_bytes(request_id),
                                 copy_strings(prefetch_keys, prefetch_key_count)});
  });
}

tillerkv_future* tillerkv_find_request_result(tillerkv_handle attempt) {
  const auto convert = [](ResultBuilder& builder, const std::optional<RequestResult>& stored) {
    if (stored) builder.set_value(*stored);
  };
  return start_operation<TrackedTransaction>(attempt, [&](const TrackedTransaction& object) {
    return track_read(wrap_future(ActorHost::find_request_result(object), convert), object);
  });
}

tillerkv_error* tillerkv_store_request_result(tillerkv_handle attempt, tillerkv_bytes result) {
  return call_object<TrackedTransaction>(attempt, [&](const Transaction& object) {
    return ActorHost::store_request_result(object, copy_optional_bytes(result));
  });
}

tillerkv_future* tillerkv_get_actor_snapshot(tillerkv_handle host, tillerkv_bytes actor_id, tillerkv_timeout timeout) {
  return start_operation<ActorHost>(host, [&](const ActorHost& object) {
    return wrap_future(
        object.get_cached_snapshot(parse_bytes(actor_id), parse_timeout(timeout, kDefaultCachedSnapshotTimeout)));
  });
}

tillerkv_error* tillerkv_deactivate_actor(tillerkv_handle host, tillerkv_bytes actor_id) {
  return call_object<ActorHost>(host,
                                [&](const ActorHost& object) { return object.deactivate(parse_bytes(actor_id)); });
}

tillerkv_future* tillerkv_read_host_events(tillerkv_handle host) {
  return start_operation<ActorHost>(
      host, [](const ActorHost& object) { return wrap_stream(object.read_events(), &convert_events); });
}

tillerkv_future* tillerkv_get_host_statistics(tillerkv_handle host) {
  const auto convert = [](ResultBuilder& builder, const ActorHostStatistics& totals) {
    builder.set_element(tillerkv_host_statistics{totals.group_count, totals.active_actor_count, totals.pool_size,
                                                 totals.call_count, totals.cached_call_count});
  };
  return start_operation<ActorHost>(host, [&](const ActorHost& object) {
    return wrap_result<ActorHostStatistics>(object.get_statistics(), convert);
  });
}

tillerkv_future* tillerkv_drain_host(tillerkv_handle host, tillerkv_timeout timeout) {
  return start_operation<ActorHost>(
      host, [&](const ActorHost& object) { return wrap_future(object.drain(parse_timeout(timeout))); });
}

tillerkv_future* tillerkv_close_host(tillerkv_handle host, tillerkv_timeout timeout) {
  return start_operation<ActorHost>(
      host, [&](const ActorHost& object) { return wrap_future(object.close(parse_timeout(timeout))); });
}

tillerkv_future* tillerkv_locate_actor(tillerkv_handle database, tillerkv_bytes actor_set, tillerkv_bytes actor_id,
                                       tillerkv_timeout timeout) {
  const auto convert = [](ResultBuilder& builder, const std::optional<LeaseRecord>& owner) {
    if (owner) builder.set_value(owner);
  };
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_future(object.locate_actor(parse_bytes(actor_set), parse_bytes(actor_id), parse_timeout(timeout)),
                       convert);
  });
}

tillerkv_future* tillerkv_list_actor_hosts(tillerkv_handle database, tillerkv_bytes actor_set,
                                           tillerkv_timeout timeout) {
  return start_operation<Database>(database, [&](const Database& object) {
    return wrap_future(object.list_actor_hosts(parse_bytes(actor_set), parse_timeout(timeout)), &convert_hosts);
  });
}

}  // extern "C"
}  // namespace tillerkv::c_api

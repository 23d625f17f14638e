// The functions of the interface Native for actor hosts.
#include "streams.h"

namespace tillerkv::nodejs {
namespace {

std::vector<std::string> parse_strings(Napi::Value value, std::string_view name) {
  const auto array = value.As<Napi::Array>();
  std::vector<std::string> strings(array.Length());
  for (std::uint32_t index = 0; index < strings.size(); ++index) strings[index] = parse_bytes(array.Get(index), name);
  return strings;
}

std::optional<std::string> parse_optional_bytes(Napi::Value value, std::string_view name) {
  return value.IsUndefined() ? std::nullopt : std::optional(parse_bytes(value, name));
}

Napi::Value open_host(Arguments arguments) {
  const auto object = arguments[3].As<Napi::Object>();
  ActorHostOptions options{.name = parse_bytes(arguments[2], "name"),
                           .value = parse_optional_bytes(object.Get("value"), "value").value_or(""),
                           .cache_prefixes = parse_strings(arguments[4], "a cache prefix"),
                           .request_prefix = parse_optional_bytes(object.Get("requestPrefix"), "requestPrefix"),
                           .timeout = parse_timeout(object.Get("timeoutMs"))};
  for (const auto& [name, timeout] : {std::pair("ttlMs", &options.ttl), {"idleTimeoutMs", &options.idle_timeout}}) {
    if (const Napi::Value value = object.Get(name); !value.IsUndefined()) *timeout = parse_timeout(value, name);
  }
  for (const auto& [name, count] : {std::pair("requestHistory", &options.request_history),
                                    {"maxPoolSize", &options.max_pool_size},
                                    {"pipelineDepth", &options.pipeline_depth}}) {
    if (const Napi::Value value = object.Get(name); !value.IsUndefined()) *count = parse_unsigned(value, name);
  }
  return convert_future(arguments,
                        get_database(arguments).open_actor_host(parse_bytes(arguments[1], "actorSet"), options));
}

Napi::Value begin_call(Arguments arguments) {
  ActorCallOptions options{.request_id = parse_optional_bytes(arguments[3], "requestId"),
                           .timeout = parse_timeout(arguments[2])};
  if (!arguments[4].IsUndefined()) options.prefetch = parse_strings(arguments[4], "a key of prefetch");
  return create_handle(arguments.Env(), get_database(arguments),
                       get_object<ActorHost>(arguments).begin_run(parse_bytes(arguments[1], "actorId"), options));
}

Napi::Value find_request_result(Arguments arguments) {
  const auto convert = [](Napi::Env env, const Database& /*owner*/, Result<std::optional<RequestResult>>& stored) {
    return create_pair(env, Napi::Boolean::New(env, stored->has_value()), convert_value(env, *stored));
  };
  return Completions::get_instance(arguments.Env())
      .create_promise(arguments.Env(), get_database(arguments),
                      ActorHost::find_request_result(get_object<Transaction>(arguments)), convert,
                      /*allows_immediate_result=*/false);
}

void store_request_result(Arguments arguments) {
  if (!arguments[1].IsUndefined() && !arguments[1].IsString() && !arguments[1].IsTypedArray()) {
    check_result(arguments,
                 make_error(ErrorCode::invalid_argument,
                            "the function of a call with a requestId must return undefined, a string or a Uint8Array"));
  }
  check_result(arguments, ActorHost::store_request_result(get_object<Transaction>(arguments),
                                                          parse_optional_bytes(arguments[1], "the function's result")));
}

Napi::Value get_statistics(Arguments arguments) {
  const ActorHostStatistics totals = get_object<ActorHost>(arguments).get_statistics();
  Napi::Object object = Napi::Object::New(arguments.Env());
  object.Set("groupCount", static_cast<double>(totals.group_count));
  object.Set("activeActorCount", static_cast<double>(totals.active_actor_count));
  object.Set("poolSize", static_cast<double>(totals.pool_size));
  object.Set("callCount", static_cast<double>(totals.call_count));
  object.Set("cachedCallCount", static_cast<double>(totals.cached_call_count));
  return object;
}

}  // namespace

void add_actor_host_functions(Exports& exports) {
  exports.add_function("openActorHost", [](Arguments arguments) { return open_host(arguments); });
  exports.add_function("describeHost", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<ActorHost>(arguments).get_lease());
  });
  exports.add_function("beginActorCall", [](Arguments arguments) { return begin_call(arguments); });
  exports.add_function("findRequestResult", [](Arguments arguments) { return find_request_result(arguments); });
  exports.add_function("storeRequestResult", [](Arguments arguments) { store_request_result(arguments); });
  exports.add_function("deactivateActor", [](Arguments arguments) {
    check_result(arguments, get_object<ActorHost>(arguments).deactivate(parse_bytes(arguments[1], "actorId")));
  });
  exports.add_function("readHostEvents", [](Arguments arguments) {
    return convert_stream(arguments, get_object<ActorHost>(arguments).read_events());
  });
  exports.add_function("getHostStatistics", [](Arguments arguments) { return get_statistics(arguments); });
  exports.add_function("drainHost", [](Arguments arguments) {
    return convert_future(arguments, get_object<ActorHost>(arguments).drain(parse_timeout(arguments[1])));
  });
  exports.add_function("closeHost", [](Arguments arguments) {
    return convert_future(arguments, get_object<ActorHost>(arguments).close(parse_timeout(arguments[1])));
  });
  exports.add_function("locateActor", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).locate_actor(parse_bytes(arguments[1], "actorSet"),
                                                                          parse_bytes(arguments[2], "actorId"),
                                                                          parse_timeout(arguments[3])));
  });
  exports.add_function("listActorHosts", [](Arguments arguments) {
    return convert_future(arguments, get_database(arguments).list_actor_hosts(parse_bytes(arguments[1], "actorSet"),
                                                                              parse_timeout(arguments[2])));
  });
}

}  // namespace tillerkv::nodejs

// The functions behind src/cached_snapshot.ts.
#include "handles.h"

namespace tillerkv::nodejs {
namespace {

template <typename T>
T get_value(Arguments arguments, Result<T> result) {
  if (!result) throw convert_error(arguments.Env(), result.error());
  return std::move(*result);
}

template <typename T>
Napi::Value convert_result(Arguments arguments, Result<T> result) {
  return convert_value(arguments.Env(), get_value(arguments, std::move(result)));
}

}  // namespace

void add_cached_snapshot_functions(Exports& exports) {
  exports.add_function("getCachedSnapshot", [](Arguments arguments) {
    const Timeout timeout = arguments[1].IsUndefined() ? kDefaultCachedSnapshotTimeout : parse_timeout(arguments[1]);
    const auto* host = std::get_if<ActorHost>(&get_handle(arguments).object);
    Future<CachedSnapshot> snapshot = host ? host->get_cached_snapshot(parse_bytes(arguments[2], "actorId"), timeout)
                                           : get_object<Session>(arguments).get_cached_snapshot(timeout);
    return create_handle(arguments.Env(), get_database(arguments), get_value(arguments, snapshot.wait()));
  });
  exports.add_function("getCachedVersion", [](Arguments arguments) {
    return convert_value(arguments.Env(), get_object<CachedSnapshot>(arguments).get_version());
  });
  exports.add_function("getCachedValue", [](Arguments arguments) {
    return convert_result(arguments, get_object<CachedSnapshot>(arguments).get(parse_bytes(arguments[1], "key")));
  });
  exports.add_function("getCachedValues", [](Arguments arguments) {
    const auto array = arguments[1].As<Napi::Array>();
    std::vector<std::string> keys(array.Length());
    for (std::uint32_t index = 0; index < keys.size(); ++index) keys[index] = parse_bytes(array.Get(index), "key");
    return convert_result(arguments, get_object<CachedSnapshot>(arguments).get_many(keys));
  });
  exports.add_function("getCachedRows", [](Arguments arguments) {
    const std::uint64_t limit = arguments[3].IsUndefined() ? 0 : parse_unsigned(arguments[3], "limit", kMaxUint32);
    return convert_result(arguments, get_object<CachedSnapshot>(arguments).get_range(
                                         parse_bytes(arguments[1], "begin"), parse_bytes(arguments[2], "end"), limit,
                                         parse_flag(arguments[4], "reverse")));
  });
}

}  // namespace tillerkv::nodejs

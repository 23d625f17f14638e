// The function readChanges of the interface Native.
#include "handles.h"

namespace tillerkv::nodejs {
namespace {

// Returns a PackedChanges of src/native.ts, because Node-API creates objects far more slowly than JavaScript does.
Napi::Value pack_changes(Napi::Env env, const Database& /*owner*/, Result<ChangeBatch>& batch) {
  using enum ChangeMutation::Type;
  std::vector<std::int64_t> integers;
  std::vector<std::optional<std::string>> strings;
  for (Change& change : batch->changes) {
    integers.insert(integers.end(), {static_cast<std::int64_t>(change.version),
                                     change.commit_time.time_since_epoch().count(), std::ssize(change.mutations)});
    strings.emplace_back(std::move(change.client_id));
    strings.emplace_back(std::move(change.annotation));
    for (auto& [type, key, value, end, delta] : change.mutations) {
      integers.push_back(std::to_underlying(type));
      strings.emplace_back(std::move(key));
      if (type == set) {
        strings.emplace_back(std::move(value));
      } else if (type == clear_range || type == import) {
        strings.emplace_back(std::move(end));
      } else if (type != clear) {
        integers.push_back(delta);
      }
    }
  }
  auto integer_array = Napi::BigInt64Array::New(env, integers.size());
  std::ranges::copy(integers, integer_array.Data());
  Napi::Object packed = Napi::Object::New(env);
  packed.Set("integers", integer_array);
  packed.Set("strings", convert_value(env, strings));
  packed.Set("version", convert_value(env, batch->version));
  packed.Set("isLast", batch->is_last);
  return packed;
}

Napi::Value read_changes(Arguments arguments) {
  const Version after_version = parse_unsigned(arguments[3], "afterVersion");
  ChangeFeedOptions options;
  if (!arguments[4].IsUndefined()) options.until_version = parse_unsigned(arguments[4], "untilVersion");
  const Database& database = get_database(arguments);
  const ChangeFeed feed = database.read_changes(parse_bytes(arguments[1], "begin"), parse_bytes(arguments[2], "end"),
                                                after_version, options);
  const Napi::Object object = Napi::Object::New(arguments.Env());
  Exports methods(object);
  methods.add_function("readBatch", [feed, database](Arguments call) {
    return Completions::get_instance(call.Env())
        .create_promise(call.Env(), database, feed.read_batch({.timeout = parse_timeout(call[0])}), pack_changes,
                        /*allows_immediate_result=*/false);
  });
  methods.add_function("close", [feed](Arguments /*call*/) { feed.close(); });
  return object;
}

}  // namespace

void add_change_feed_functions(Exports& exports) {
  exports.add_function("readChanges", [](Arguments arguments) { return read_changes(arguments); });
}

}  // namespace tillerkv::nodejs

// Converts a Stream and its elements.
#pragma once

#include "handles.h"

namespace tillerkv::nodejs {

inline Napi::Value create_pair(Napi::Env env, Napi::Value first, Napi::Value second) {
  Napi::Array pair = Napi::Array::New(env, 2);
  pair.Set(0U, first);
  pair.Set(1U, second);
  return pair;
}

inline Napi::Value convert_element(Napi::Env env, const Database& /*owner*/, const LeaseRecord& lease) {
  return convert_value(env, lease);
}

inline Napi::Value convert_element(Napi::Env env, const Database& owner, const SessionResult& result) {
  return create_pair(
      env, convert_value(env, result.client_id),
      result.session ? create_handle(env, owner, *result.session) : convert_error(env, result.session.error()).Value());
}

inline Napi::Value convert_element(Napi::Env env, const Database& owner, const SessionEvent& event) {
  return create_pair(env, create_handle(env, owner, event.session),
                     Napi::String::New(env, event.kind == SessionEvent::Kind::fenced ? "fenced" : "written"));
}

inline Napi::Value convert_element(Napi::Env env, const Database& /*owner*/, const ActorHostEvent& event) {
  return create_pair(env, event.actor_id.empty() ? env.Undefined() : convert_value(env, event.actor_id),
                     Napi::String::New(env, get_event_name(event.kind)));
}

// Returns a NativeStream.
template <typename T>
Napi::Value convert_stream(Arguments arguments, const Stream<T>& stream) {
  const auto convert_batch = [](Napi::Env env, const Database& owner, Result<std::vector<T>>& batch) -> Napi::Value {
    Napi::Array array = Napi::Array::New(env, batch->size());
    for (std::uint32_t index = 0; index < batch->size(); ++index)
      array.Set(index, convert_element(env, owner, (*batch)[index]));
    return array;
  };
  const Napi::Object object = Napi::Object::New(arguments.Env());
  Exports methods(object);
  methods.add_function("readBatch", [stream, convert_batch, database = get_database(arguments)](Arguments call) {
    return Completions::get_instance(call.Env())
        .create_promise(call.Env(), database, stream.read_batch({.timeout = parse_timeout(call[0])}), convert_batch,
                        /*allows_immediate_result=*/false);
  });
  methods.add_function("close", [stream](Arguments /*call*/) { stream.close(); });
  return object;
}

}  // namespace tillerkv::nodejs

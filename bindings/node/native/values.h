// Conversions between JavaScript and C++ values. The parse functions throw Napi::Error, which names the argument.
#pragma once

#include <napi.h>

#include <limits>
#include <utility>

#include "common/result.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::nodejs {

inline constexpr double kMaxSafeInteger = 9'007'199'254'740'991;

// Returns the TillerKvError subclass for `error`.
Napi::Error convert_error(Napi::Env env, const Error& error);

// Accepts a Uint8Array, or a string, which it encodes as UTF-8.
std::string parse_bytes(Napi::Value value, std::string_view name);
// These accept a bigint, or a number that is a safe integer.
std::int64_t parse_signed(Napi::Value value, std::string_view name);
std::uint64_t parse_unsigned(Napi::Value value, std::string_view name,
                             std::uint64_t maximum = std::numeric_limits<std::uint64_t>::max());
// Accepts a boolean, or undefined for false.
bool parse_flag(Napi::Value value, std::string_view name);
Timeout parse_timeout(Napi::Value milliseconds, std::string_view name = "timeoutMs");

Napi::Value convert_value(Napi::Env env, const std::string& bytes);
Napi::Value convert_value(Napi::Env env, std::uint64_t integer);
Napi::Value convert_value(Napi::Env env, const std::vector<KeyValue>& rows);
Napi::Value convert_value(Napi::Env env, const std::vector<std::optional<std::string>>& values);
Napi::Value convert_value(Napi::Env env, const ReadResult& result);
Napi::Value convert_value(Napi::Env env, const Outcome& outcome);
Napi::Value convert_value(Napi::Env env, const CommitId& id);
Napi::Value convert_value(Napi::Env env, const LeaseRecord& lease);
Napi::Value convert_value(Napi::Env env, const ActorHostRecord& host);
Napi::Value convert_value(Napi::Env env, const RunOutcome& outcome);
Napi::Value convert_value(Napi::Env env, const QueueMessage& message);
Napi::Value convert_value(Napi::Env env, const ClientStatistics& statistics);

template <typename T>
Napi::Value convert_value(Napi::Env env, const std::optional<T>& value) {
  return value ? convert_value(env, *value) : env.Undefined();
}

template <typename T>
Napi::Value convert_value(Napi::Env env, const std::vector<T>& values) {
  Napi::Array array = Napi::Array::New(env, values.size());
  for (std::uint32_t index = 0; index < values.size(); ++index) array.Set(index, convert_value(env, values[index]));
  return array;
}

}  // namespace tillerkv::nodejs

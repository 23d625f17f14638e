#include "values.h"

#include <algorithm>
#include <cmath>

#include "common/keys.h"
#include "completions.h"

namespace tillerkv::nodejs {
namespace {

constexpr double kMaxTimeoutMilliseconds = 1e12;

Napi::Value create_object(Napi::Env env, std::initializer_list<std::pair<const char*, Napi::Value>> properties) {
  Napi::Object object = Napi::Object::New(env);
  for (const auto& [name, value] : properties) object.Set(name, value);
  return object;
}

[[noreturn]] void throw_type_error(Napi::Value value, std::string_view name, std::string_view expected_type) {
  throw Napi::TypeError::New(value.Env(), fmt::format("{} must be {}", name, expected_type));
}

Napi::BigInt parse_bigint(Napi::Value value, std::string_view name) {
  if (value.IsBigInt()) return value.As<Napi::BigInt>();
  const double number = value.IsNumber() ? value.As<Napi::Number>().DoubleValue() : NAN;
  if (std::trunc(number) != number || std::abs(number) > kMaxSafeInteger) {
    throw_type_error(value, name, "a bigint or a safe integer");
  }
  return Napi::BigInt::New(value.Env(), static_cast<std::int64_t>(number));
}

[[noreturn]] void throw_range_error(Napi::Value value, std::string_view name, std::int64_t minimum,
                                    std::uint64_t maximum) {
  throw convert_error(value.Env(), format_error(ErrorCode::invalid_argument, "{} {} is outside {} to {}", name,
                                                value.ToString().Utf8Value(), minimum, maximum));
}

Napi::Value convert_version(Napi::Env env, Version version) {
  return version != 0 ? convert_value(env, version) : env.Undefined();
}

// Node-API encodes an unpaired surrogate as U+FFFD, which would give distinct strings the same bytes.
std::string encode_string(Napi::String string, std::string_view name) {
  std::string bytes = string.Utf8Value();
  if (!bytes.contains("\uFFFD")) return bytes;
  const std::u16string units = string.Utf16Value();
  const auto is_high_surrogate = [](char16_t unit) { return (unit & 0xFC00) == 0xD800; };
  const auto is_low_surrogate = [](char16_t unit) { return (unit & 0xFC00) == 0xDC00; };
  for (std::size_t index = 0; index < units.size(); ++index) {
    if (is_high_surrogate(units[index]) && is_low_surrogate(units[index + 1])) {
      ++index;
    } else if (is_high_surrogate(units[index]) || is_low_surrogate(units[index])) {
      throw convert_error(
          string.Env(),
          format_error(ErrorCode::invalid_argument,
                       "{} has an unpaired surrogate at index {}, which UTF-8 cannot encode", name, index));
    }
  }
  return bytes;
}

// Returns PackedBuffers of src/packed_buffers.ts. `get_string(index)` returns a pointer, which is null for no value.
// Node-API takes about 1 us to create a Buffer, so small strings share one, as in Node.js's own pool.
template <typename GetString>
Napi::Value pack_strings(Napi::Env env, std::size_t count, GetString get_string) {
  constexpr std::size_t kPoolBytes = 8192;
  const auto get_size = [&](std::size_t index) {
    return sizeof(std::int32_t) + (get_string(index) ? get_string(index)->size() : 0);
  };
  Napi::Array pools = Napi::Array::New(env);
  for (std::size_t index = 0, pool_count = 0; index < count;) {
    std::size_t end_index = index;
    std::size_t byte_count = get_size(end_index++);
    while (end_index < count && byte_count + get_size(end_index) <= kPoolBytes) byte_count += get_size(end_index++);
    const auto pool = Napi::Buffer<char>::New(env, byte_count);
    for (char* output = pool.Data(); index < end_index; ++index) {
      const std::string* string = get_string(index);
      const std::int32_t size = string ? static_cast<std::int32_t>(string->size()) : -1;
      output = std::copy_n(reinterpret_cast<const char*>(&size), sizeof(size), output);
      if (string) output = std::ranges::copy(*string, output).out;
    }
    pools.Set(static_cast<std::uint32_t>(pool_count++), pool);
  }
  return pools;
}

}  // namespace

Napi::Error convert_error(Napi::Env env, const Error& error) {
  const std::vector<std::string> conflict_range{error.conflict_begin, error.conflict_end};
  const Napi::Value details = create_object(
      env, {{"code", Napi::String::New(env, std::string(get_error_name(error.code)))},
            {"isRetryable", Napi::Boolean::New(env, error.is_retryable)},
            {"clientId", convert_value(env, error.client_id)},
            {"sequence", convert_value(env, error.sequence)},
            {"version", convert_version(env, error.version)},
            {"owner", error.owner ? convert_value(env, *error.owner) : env.Undefined()},
            {"conflictRange", error.conflict_end.empty() ? env.Undefined() : convert_value(env, conflict_range)}});
  return {env, Completions::get_instance(env).error_factory.Call({Napi::String::New(env, error.message), details})};
}

std::string parse_bytes(Napi::Value value, std::string_view name) {
  if (value.IsString()) return encode_string(value.As<Napi::String>(), name);
  if (!value.IsTypedArray() || value.As<Napi::TypedArray>().TypedArrayType() != napi_uint8_array) {
    throw_type_error(value, name, "a string or a Uint8Array");
  }
  const auto array = value.As<Napi::Uint8Array>();
  return {array.Data(), array.Data() + array.ElementLength()};
}

std::int64_t parse_signed(Napi::Value value, std::string_view name) {
  using Limits = std::numeric_limits<std::int64_t>;
  bool is_lossless = false;
  const std::int64_t integer = parse_bigint(value, name).Int64Value(&is_lossless);
  if (!is_lossless) throw_range_error(value, name, Limits::min(), Limits::max());
  return integer;
}

std::uint64_t parse_unsigned(Napi::Value value, std::string_view name, std::uint64_t maximum) {
  bool is_lossless = false;
  const std::uint64_t integer = parse_bigint(value, name).Uint64Value(&is_lossless);
  if (!is_lossless || integer > maximum) throw_range_error(value, name, 0, maximum);
  return integer;
}

bool parse_flag(Napi::Value value, std::string_view name) {
  if (!value.IsUndefined() && !value.IsBoolean()) throw_type_error(value, name, "a boolean");
  return value.ToBoolean();
}

Timeout parse_timeout(Napi::Value milliseconds, std::string_view name) {
  if (milliseconds.IsUndefined()) return kDefaultTimeout;
  if (!milliseconds.IsNumber()) throw_type_error(milliseconds, name, "a number");
  const double count = milliseconds.As<Napi::Number>().DoubleValue();
  if (!(count > 0)) {
    throw convert_error(milliseconds.Env(),
                        format_error(ErrorCode::invalid_argument, "{} {} is not a positive number", name, count));
  }
  return std::chrono::duration_cast<Timeout>(
      std::chrono::duration<double, std::milli>(std::min(count, kMaxTimeoutMilliseconds)));
}

Napi::Value convert_value(Napi::Env env, const std::string& bytes) {
  return Napi::Buffer<char>::Copy(env, bytes.data(), bytes.size());
}

Napi::Value convert_value(Napi::Env env, std::uint64_t integer) { return Napi::BigInt::New(env, integer); }

Napi::Value convert_value(Napi::Env env, const std::vector<KeyValue>& rows) {
  return pack_strings(env, 2 * rows.size(), [&](std::size_t index) {
    return index % 2 == 0 ? &rows[index / 2].key : &rows[index / 2].value;
  });
}

Napi::Value convert_value(Napi::Env env, const std::vector<std::optional<std::string>>& values) {
  return pack_strings(env, values.size(), [&](std::size_t index) { return values[index] ? &*values[index] : nullptr; });
}

Napi::Value convert_value(Napi::Env env, const ReadResult& result) {
  return create_object(env,
                       {{"values", convert_value(env, result.values)}, {"ranges", convert_value(env, result.ranges)}});
}

Napi::Value convert_value(Napi::Env env, const Outcome& outcome) {
  return create_object(env, {{"isCommitted", Napi::Boolean::New(env, outcome.is_committed)},
                             {"version", convert_version(env, outcome.version)}});
}

Napi::Value convert_value(Napi::Env env, const CommitId& id) {
  return create_object(env,
                       {{"clientId", convert_value(env, id.client_id)}, {"sequence", convert_value(env, id.sequence)}});
}

Napi::Value convert_value(Napi::Env env, const LeaseRecord& lease) {
  return create_object(env, {{"id", convert_value(env, lease.id)},
                             {"name", convert_value(env, lease.name)},
                             {"value", convert_value(env, lease.value)},
                             {"isLive", Napi::Boolean::New(env, lease.is_live)}});
}

Napi::Value convert_value(Napi::Env env, const ActorHostRecord& host) {
  Napi::Object object = Napi::Object::New(env);
  object.Set("lease", convert_value(env, host.lease));
  object.Set("groupCount", host.group_count);
  object.Set("isDraining", host.is_draining);
  return object;
}

Napi::Value convert_value(Napi::Env env, const RunOutcome& outcome) {
  return create_object(
      env, {{"isCommitted", outcome.is_committed ? Napi::Boolean::New(env, *outcome.is_committed) : env.Undefined()},
            {"commitId", convert_value(env, outcome.commit_id)},
            {"version", convert_version(env, outcome.version)}});
}

Napi::Value convert_value(Napi::Env env, const QueueMessage& message) {
  return create_object(env, {{"value", convert_value(env, message.value)},
                             {"messageId", convert_value(env, message.message_id)},
                             {"attemptCount", Napi::Number::New(env, message.attempt_count)}});
}

Napi::Value convert_value(Napi::Env env, const ClientStatistics& statistics) {
  const auto convert_count = [env](std::uint64_t count) { return Napi::Number::New(env, static_cast<double>(count)); };
  return create_object(env, {{"commitAttemptCount", convert_count(statistics.commit_attempt_count)},
                             {"commitCount", convert_count(statistics.commit_count)},
                             {"abortCount", convert_count(statistics.abort_count)},
                             {"unknownOutcomeCount", convert_count(statistics.unknown_outcome_count)},
                             {"resendCount", convert_count(statistics.resend_count)},
                             {"connectionCount", convert_count(statistics.connection_count)}});
}

}  // namespace tillerkv::nodejs

// Conversions between wire messages and the types that the logic uses.
#pragma once

#include <cstdint>

#include "common.pb.h"
#include "common/commit_point.h"
#include "tillerkv/error.h"

namespace tillerkv {

inline CommitPoint decode_point(const proto::CommitPoint& point) {
  return {point.version(), point.epoch(), point.index()};
}

inline void encode_point(const CommitPoint& point, proto::CommitPoint& output) {
  output.set_version(point.version);
  output.set_epoch(point.epoch);
  output.set_index(point.index);
}

inline Error decode_error(const proto::Error& error) {
  return {.code = static_cast<ErrorCode>(error.code()), .message = error.message()};
}

inline void encode_error(const Error& error, proto::Error& output) {
  output.set_code(static_cast<std::uint32_t>(error.code));
  output.set_message(error.message);
}

}  // namespace tillerkv

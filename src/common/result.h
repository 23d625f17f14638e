#pragma once

#include <fmt/format.h>

#include <utility>

#include "tillerkv/error.h"

namespace tillerkv {

template <typename... Args>
Error format_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return Error{.code = code, .message = fmt::format(format, std::forward<Args>(args)...)};
}

// Returns a value that converts to a failed Result<T> for any T.
template <typename... Args>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(format_error(code, format, std::forward<Args>(args)...));
}

}  // namespace tillerkv

// Returns from the enclosing function if `expression`, a Result, holds an error.
#define RETURN_IF_ERROR(expression)                              \
  do {                                                           \
    if (auto&& checked_result = (expression); !checked_result) { \
      return std::unexpected(std::move(checked_result.error())); \
    }                                                            \
  } while (false)

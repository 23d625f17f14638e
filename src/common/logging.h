// Diagnostic messages to standard error, and assertions that stay on in every build type.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string_view>
#include <utility>

namespace tillerkv {

enum class LogLevel { debug, info, warning, error, off };

// The default is `off`, so that the client library prints nothing. Call both before starting threads.
void set_log_level(LogLevel level);
// Replaces standard error as the destination.
void set_log_sink(std::function<void(LogLevel, std::string_view)> sink);

bool is_log_enabled(LogLevel level);
// Escapes control characters in `message`. Never waits for standard error: if that is too slow, the line is dropped,
// and a later line gives the count.
void write_log(LogLevel level, std::string_view message);
// For the reason why the process ends: the line is never dropped, and flush_log follows.
void write_fatal_log(std::string_view message);
// Waits up to 1 s until the queued lines are written. It also runs at exit.
void flush_log();
[[noreturn]] void fail_check(const char* file, int line, std::string_view message);

template <typename... Args>
void log_message(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
  if (is_log_enabled(level)) write_log(level, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace tillerkv

#define LOG_DEBUG(...) ::tillerkv::log_message(::tillerkv::LogLevel::debug, __VA_ARGS__)
#define LOG_INFO(...) ::tillerkv::log_message(::tillerkv::LogLevel::info, __VA_ARGS__)
#define LOG_WARNING(...) ::tillerkv::log_message(::tillerkv::LogLevel::warning, __VA_ARGS__)
#define LOG_ERROR(...) ::tillerkv::log_message(::tillerkv::LogLevel::error, __VA_ARGS__)

// Assertions on our own logic. Invalid input gets an error instead.
#define CHECK(condition) ((condition) ? void() : ::tillerkv::fail_check(__FILE__, __LINE__, #condition))
#define CHECK_OPERATOR(left, op, right)                           \
  (((left)op(right)) ? void()                                     \
                     : ::tillerkv::fail_check(__FILE__, __LINE__, \
                                              fmt::format("{} ({} vs {})", #left " " #op " " #right, left, right)))
#define CHECK_EQ(left, right) CHECK_OPERATOR(left, ==, right)
#define CHECK_LE(left, right) CHECK_OPERATOR(left, <=, right)
#define CHECK_LT(left, right) CHECK_OPERATOR(left, <, right)

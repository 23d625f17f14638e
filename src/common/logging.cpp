#include "common/logging.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <cstdlib>

#include "common/keys.h"

namespace tillerkv {
namespace {

LogLevel minimum_level = LogLevel::off;
std::function<void(LogLevel, std::string_view)> custom_sink;

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }
void set_log_sink(std::function<void(LogLevel, std::string_view)> sink) { custom_sink = std::move(sink); }
bool is_log_enabled(LogLevel level) { return level >= minimum_level; }

void write_log(LogLevel level, std::string_view message) {
  if (custom_sink) return custom_sink(level, message);
  // Never destroyed: other threads may log while the process exits.
  static auto* const logger = [] {
    auto* created = new spdlog::logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %P %l %v", spdlog::pattern_time_type::utc);
    created->set_level(spdlog::level::debug);
    return created;
  }();
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  logger->log(kLevels.at(static_cast<std::size_t>(level)), escape_bytes(message));
}

void fail_check(const char* file, int line, std::string_view message) {
  write_log(LogLevel::error, fmt::format("{}:{}: check failed: {}", file, line, message));
  std::abort();
}

}  // namespace tillerkv

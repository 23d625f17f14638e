// What a command prints, and how it exits.
#pragma once

#include <nlohmann/json.hpp>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace tillerkv::cli {

using Json = nlohmann::ordered_json;

enum class ExitCode {
  success = 0,
  not_found = 1,             // The key is absent, or the transaction is not committed.
  verification_failure = 1,  // Of `bench` or `scrub`.
  invalid_input = 2,
  failure = 3,
  unavailable = 4,
  unknown_outcome = 5,
};

// Returns one line. Invalid UTF-8 is replaced.
std::string format_json(const Json& json);
// Writes `json` if `is_json`, otherwise `text`, as a line of standard output, and flushes it.
void print_result(bool is_json, const Json& json, std::string_view text);
// Writes a line of standard error, with control characters escaped.
void print_diagnostic(std::string_view message);
// Prints `error` to standard error, and with `is_json` also to standard output. A suggested command includes
// `connection_options`, which is empty or starts with a space.
ExitCode report_error(const Error& error, bool is_json, std::string_view connection_options);

// Tells the user, every few seconds, what a command waits for.
class WaitReporter {
 public:
  void report_problems(const std::vector<std::string>& problems);

 private:
  Instant last_report_time_ = std::chrono::steady_clock::now();
};

}  // namespace tillerkv::cli

#include "cli/support/output.h"

#include "cli/support/text.h"
#include "common/keys.h"
#include "common/logging.h"

namespace tillerkv::cli {
namespace {

ExitCode get_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
    case ErrorCode::too_large:
      return ExitCode::invalid_input;
    case ErrorCode::no_leader:
    case ErrorCode::overloaded:
    case ErrorCode::unavailable:
    case ErrorCode::timeout:
      return ExitCode::unavailable;
    case ErrorCode::unknown_outcome:
      return ExitCode::unknown_outcome;
    default:
      return ExitCode::failure;
  }
}

// Unlike fmt::print, does not throw: a closed pipe must not stop a server.
void write_line(std::FILE* stream, std::string_view text) {
  std::fputs(fmt::format("{}\n", text).c_str(), stream);
  std::fflush(stream);
}

}  // namespace

std::string format_json(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

void print_result(bool is_json, const Json& json, std::string_view text) {
  write_line(stdout, is_json ? format_json(json) : text);
}

void print_diagnostic(std::string_view message) { write_line(stderr, "tillerkv: " + escape_bytes(message)); }

ExitCode report_error(const Error& error, bool is_json, std::string_view connection_options) {
  flush_log();
  print_diagnostic(fmt::format("{}: {}", get_error_name(error.code), error.message));
  Json json{{"code", get_error_name(error.code)}, {"message", error.message}};
  if (error.code == ErrorCode::unknown_outcome) {
    json["client_id"] = encode_text(error.client_id);
    json["sequence"] = error.sequence;
    print_diagnostic(fmt::format("to learn whether the commit took effect, run: tillerkv outcome{} -- {} {}",
                                 connection_options, quote_shell_word(encode_text(error.client_id)), error.sequence));
  }
  if (is_json) print_result(true, {{"error", json}}, "");
  return get_exit_code(error.code);
}

void WaitReporter::report_problems(const std::vector<std::string>& problems) {
  constexpr Duration kReportInterval = 5s;
  const Instant now = std::chrono::steady_clock::now();
  if (now < last_report_time_ + kReportInterval) return;
  last_report_time_ = now;
  for (const std::string& problem : problems) print_diagnostic("waiting: " + problem);
}

}  // namespace tillerkv::cli

#include "checker/history/findings.h"

#include <array>

namespace tillerkv::checker {

std::string quote_bytes(std::string_view bytes) {
  constexpr std::size_t kMaxBytes = 160;
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  std::string text = "\"";
  for (const unsigned char byte : bytes.substr(0, kMaxBytes)) {
    if (byte >= ' ' && byte <= '~') {
      text += static_cast<char>(byte);
    } else {
      text += {'\\', 'x', kHexDigits[byte >> 4], kHexDigits[byte & 0xf]};
    }
  }
  return text + (bytes.size() > kMaxBytes ? "\"..." : "\"");
}

std::ostream& operator<<(std::ostream& output, const Event& event) {
  constexpr std::array kKindNames = {"transaction",     "strict_snapshot",      "leaderless_snapshot",
                                     "get_outcome",     "acknowledge_outcomes", "open_session",
                                     "excess_fault",    "wait_until_fenced",    "watch",
                                     "cached_snapshot", "actor_owner"};
  constexpr std::array kOutcomeNames = {"succeeded", "rejected", "unknown", "abandoned", "reused", "discarded"};
  output << '{' << kKindNames.at(std::to_underlying(event.kind)) << ' ' << quote_bytes(event.label) << ' '
         << kOutcomeNames.at(std::to_underlying(event.outcome));
  if (!event.client_id.empty()) output << " client_id=" << quote_bytes(event.client_id);
  if (event.sequence != 0) output << " sequence=" << event.sequence;
  if (event.session_id != 0) output << " session_id=" << event.session_id;
  if (!event.actor_id.empty()) output << " actor_id=" << quote_bytes(event.actor_id) << " lease_id=" << event.lease_id;
  if (!event.request_id.empty()) output << " request_id=" << quote_bytes(event.request_id);
  if (event.call_index != 0) output << " call_index=" << event.call_index;
  if (event.snapshot_version != 0) output << " snapshot_version=" << event.snapshot_version;
  if (event.version != 0) output << " version=" << event.version;
  return output << " time_ns=" << event.invocation << ".." << event.completion << '}';
}

std::ostream& operator<<(std::ostream& output, const CommittedRecord& record) {
  return output << "{replica=" << quote_bytes(record.replica) << " epoch=" << record.epoch << " index=" << record.index
                << " hash=" << record.hash << '}';
}

}  // namespace tillerkv::checker

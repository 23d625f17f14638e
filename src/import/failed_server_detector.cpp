#include "import/failed_server_detector.h"

namespace tillerkv {
namespace {

// Longer than the leader takes to omit a server that is down, which it does only until that server returns.
constexpr Duration kMinOutageDuration = 10s;
// A request that is sent later after a failed one is not its retry.
constexpr Duration kMaxRetryInterval = 5s;

}  // namespace

void FailedServerDetector::add_success(const std::string& server_name, Instant now) {
  outages_.erase(server_name);
  for (auto& [name, outage] : outages_) outage.start_time = outage.start_time.value_or(now);
  success_time_ = now;
}

bool FailedServerDetector::add_error(const std::string& server_name, ErrorCode code, Instant send_time, Instant now) {
  if (code != ErrorCode::unavailable && code != ErrorCode::timeout && code != ErrorCode::closed) {
    outages_.erase(server_name);
    return code == ErrorCode::io_error;
  }
  Outage& outage = outages_[server_name];
  if (send_time > outage.end_time + kMaxRetryInterval) outage.start_time.reset();
  outage.end_time = now;
  return outage.start_time && success_time_ >= *outage.start_time + kMinOutageDuration;
}

}  // namespace tillerkv

#include "archive/timestamps.h"

#include <absl/time/time.h>

#include "common/keys.h"
#include "common/time.h"

namespace tillerkv {

Result<std::uint64_t> parse_time(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) && time >= absl::UnixEpoch() &&
      time != absl::InfiniteFuture()) {
    return absl::ToUnixMillis(time);
  }
  return make_error(ErrorCode::invalid_argument, "{} is not an RFC 3339 time with a zone, such as 2027-01-09T14:02:00Z",
                    quote_key(text));
}

std::string format_time(std::uint64_t time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(static_cast<std::int64_t>(time_ms)),
                          absl::UTCTimeZone());
}

}  // namespace tillerkv

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "common/time.h"
#include "leader/pipeline/pending_request.h"

namespace tillerkv {

// The commits of sessions that Reservations has refused, until their clients resend them. A later commit of the same
// session that was decided meanwhile would abort them.
class RefusedCommits {
 public:
  bool is_empty() const { return commits_.empty(); }

  void add_commit(const RequestView& request, Duration retry_delay, Instant now) {
    remove_commit(request);
    // The client adds up to half of the delay.
    const Times times{now + retry_delay, now + retry_delay * 3 / 2 + kResendMargin};
    expiries_.emplace(times.expiry_time, commits_.emplace(make_key(request), times).first->first);
  }

  void remove_commit(const RequestView& request) {
    if (auto entry = commits_.extract(make_key(request))) expiries_.erase({entry.mapped().expiry_time, entry.key()});
  }

  void expire_commits(Instant now) {
    for (; !expiries_.empty() && expiries_.begin()->first <= now; expiries_.erase(expiries_.begin())) {
      commits_.erase(expiries_.begin()->second);
    }
  }

  // Returns the earliest resend of the first refused commit of the session, if that precedes `request`.
  std::optional<Instant> find_predecessor_resend_time(const RequestView& request) const {
    const auto first = commits_.lower_bound({std::string(request.client_id), request.generation, 0});
    if (first == commits_.end() || first->first >= make_key(request)) return std::nullopt;
    return first->second.resend_time;
  }

 private:
  using Key = std::tuple<std::string, std::uint64_t, std::uint64_t>;  // Client ID, generation and sequence.
  struct Times {
    Instant resend_time;
    Instant expiry_time;  // The client has probably given the commit up.
  };

  // For the client's own backoff, and the queues on the way.
  static constexpr Duration kResendMargin = 2s;

  static Key make_key(const RequestView& request) {
    return {std::string(request.client_id), request.generation, request.sequence};
  }

  std::map<Key, Times> commits_;
  std::set<std::pair<Instant, Key>> expiries_;
};

}  // namespace tillerkv

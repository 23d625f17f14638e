#pragma once

#include <algorithm>

#include "common/time.h"
#include "wire.pb.h"

namespace tillerkv {

// Holds the newest summary that this process has observed, and answers requests from it.
class HealthCache {
 public:
  void set_summary(proto::HealthSummary summary, Instant now) {
    summary_ = std::move(summary);
    expiry_time_ = now + kMaxAge;
  }

  proto::Message create_reply(const proto::HealthRequest& request, Instant now) const {
    proto::Message message;
    proto::HealthSummary& reply = *message.mutable_health_summary();
    if (now >= expiry_time_) return message;
    reply.set_is_current(true);
    *reply.mutable_problem_counts() = summary_.problem_counts();
    reply.set_metrics(summary_.metrics());
    for (const proto::HealthProblem& problem : summary_.problems()) {
      const bool is_own = !problem.server().empty() && problem.server() == request.table_name();
      if (problem.is_outage() || is_own) *reply.add_problems() = problem;
    }
    if (std::ranges::count(summary_.incarnations(), request.incarnation()) > 0) {
      reply.add_incarnations(request.incarnation());
    }
    return message;
  }

 private:
  // An observation starts 1 s after the previous one, and takes up to about 4 s if servers are silent or lag.
  static constexpr Duration kMaxAge = 6s;

  proto::HealthSummary summary_;
  Instant expiry_time_ = Instant::min();
};

}  // namespace tillerkv

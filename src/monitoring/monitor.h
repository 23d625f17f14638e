#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "monitoring/http_server.h"

namespace tillerkv {

// A server's conclusions from the state of the cluster.
struct HealthReport {
  std::string metrics;                       // In the Prometheus text format.
  std::vector<std::string> unready_reasons;  // Empty if the server is ready.
};

// The content of /metrics, /health/live and /health/ready. It polls the loops of a server for their status, and answers
// from the last replies, so a stalled loop delays no response and the rate of scrapes costs the loops nothing.
// It must outlive the running of those loops.
class Monitor {
 public:
  // Formats a status that it owns as metrics. It is called on the HTTP server's thread.
  using MetricFormatter = std::function<std::string()>;
  // Must not block, and must call its argument once, from any thread. An empty formatter keeps the previous one.
  using Collector = std::function<void(std::function<void(MetricFormatter)>)>;
  using Clock = std::function<Instant()>;

  static constexpr Duration kPollInterval = 250ms;
  // A loop that has not answered a poll for this long makes the server unready, or not live.
  static constexpr Duration kUnreadyDelay = 2s;
  static constexpr Duration kNotLiveDelay = 30s;
  // An older health report counts as none.
  static constexpr Duration kMaxReportAge = 10s;

  explicit Monitor(Clock get_time) : get_time_(std::move(get_time)) {}

  // Must precede the other calls.
  void add_source(std::string name, Collector collect_status);
  // Thread-safe. The server is unready without a current report.
  void set_health_report(HealthReport report);
  // Both must be called on one thread.
  void poll_sources();
  HttpResponse handle_request(std::string_view path) const;

 private:
  struct Sample {
    MetricFormatter format_metrics;
    Instant poll_time = Instant::max();  // Of the poll that is not answered yet.
  };
  struct Source {
    std::string name;
    Collector collect_status;
    Sample sample;  // Guarded by mutex_.
  };

  Sample get_sample(const Source& source) const;
  std::optional<HealthReport> get_health_report() const;

  Clock get_time_;
  std::deque<Source> sources_;
  mutable std::mutex mutex_;
  HealthReport health_report_;  // Guarded by mutex_, like the next member.
  Instant report_expiry_time_ = Instant::min();
};

}  // namespace tillerkv

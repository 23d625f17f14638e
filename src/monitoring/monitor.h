#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <string>

#include "monitoring/http_server.h"
#include "monitoring/report.h"

namespace tillerkv {

// The content of /metrics, /health/live and /health/ready. It polls the loops of a server for their status, and answers
// from the last replies, so a stalled loop delays no response and the rate of scrapes costs the loops nothing.
// It must outlive the running of those loops.
class Monitor {
 public:
  // Formats a status that it owns. It is called on the HTTP server's thread.
  using ReportFactory = std::function<Report()>;
  // Must not block, and must call its argument once, from any thread. An empty factory keeps the previous one.
  using Collector = std::function<void(std::function<void(ReportFactory)>)>;
  using Clock = std::function<Instant()>;

  static constexpr Duration kPollInterval = 250ms;
  // A loop that has not answered a poll for this long makes the server unready, or not live.
  static constexpr Duration kUnreadyDelay = 2s;
  static constexpr Duration kNotLiveDelay = 30s;

  explicit Monitor(Clock get_time) : get_time_(std::move(get_time)) {}

  // Must precede the other calls.
  void add_source(std::string name, Collector collect_status);
  // Both must be called on one thread.
  void poll_sources();
  HttpResponse handle_request(std::string_view path) const;

 private:
  struct Sample {
    ReportFactory create_report;
    Instant poll_time = Instant::max();  // Of the poll that is not answered yet.
  };
  struct Source {
    std::string name;
    Collector collect_status;
    Sample sample;  // Guarded by mutex_.
  };

  Sample get_sample(const Source& source) const;

  Clock get_time_;
  std::deque<Source> sources_;
  mutable std::mutex mutex_;
};

}  // namespace tillerkv

#include "monitoring/monitor.h"

#include "common/keys.h"
#include "monitoring/metric_writer.h"

namespace tillerkv {

void Monitor::add_source(std::string name, Collector collect_status) {
  sources_.push_back({std::move(name), std::move(collect_status)});
}

Monitor::Sample Monitor::get_sample(const Source& source) const {
  const std::lock_guard lock(mutex_);
  return source.sample;
}

void Monitor::poll_sources() {
  for (Source& source : sources_) {
    {
      const std::lock_guard lock(mutex_);
      if (source.sample.poll_time != Instant::max()) continue;
      source.sample.poll_time = get_time_();
    }
    source.collect_status([this, &source](ReportFactory create_report) {
      const std::lock_guard lock(mutex_);
      source.sample.poll_time = Instant::max();
      if (create_report) std::swap(source.sample.create_report, create_report);
    });
  }
}

HttpResponse Monitor::handle_request(std::string_view path) const {
  const bool is_readiness = path == "/health/ready";
  if (!is_readiness && path != "/health/live" && path != "/metrics") {
    return {404, "the paths are /metrics, /health/live and /health/ready\n"};
  }
  MetricWriter writer;
  std::string metrics;
  std::string problems;
  for (const Source& source : sources_) {
    const Sample sample = get_sample(source);
    const Instant now = get_time_();
    const Duration stall_duration = now - std::min(now, sample.poll_time);
    writer.add_value("loop_stall_seconds", "How long the loop has not answered; its other metrics are that old.",
                     to_seconds(stall_duration), fmt::format("loop=\"{}\"", source.name));
    const Report report = sample.create_report ? sample.create_report() : Report{"", "the server is starting"};
    metrics += report.metrics;
    if (stall_duration >= (is_readiness ? kUnreadyDelay : kNotLiveDelay)) {
      problems += fmt::format("the {} loop has not answered for {} ms\n", source.name, to_milliseconds(stall_duration));
    } else if (is_readiness && !report.unready_reason.empty()) {
      problems += escape_bytes(report.unready_reason) + "\n";
    }
  }
  if (path == "/metrics") return {200, writer.get_text() + metrics};
  return problems.empty() ? HttpResponse{200, "ok\n"} : HttpResponse{503, problems};
}

}  // namespace tillerkv

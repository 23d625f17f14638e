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

void Monitor::set_health_report(HealthReport report) {
  const std::lock_guard lock(mutex_);
  health_report_ = std::move(report);
  report_expiry_time_ = get_time_() + kMaxReportAge;
}

std::optional<HealthReport> Monitor::get_health_report() const {
  const std::lock_guard lock(mutex_);
  return get_time_() < report_expiry_time_ ? std::optional(health_report_) : std::nullopt;
}

void Monitor::poll_sources() {
  for (Source& source : sources_) {
    {
      const std::lock_guard lock(mutex_);
      if (source.sample.poll_time != Instant::max()) continue;
      source.sample.poll_time = get_time_();
    }
    source.collect_status([this, &source](MetricFormatter format_metrics) {
      const std::lock_guard lock(mutex_);
      source.sample.poll_time = Instant::max();
      if (format_metrics) std::swap(source.sample.format_metrics, format_metrics);
    });
  }
}

HttpResponse Monitor::handle_request(std::string_view path) const {
  if (path != "/health/ready" && path != "/health/live" && path != "/metrics") {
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
    if (path == "/metrics" && sample.format_metrics) metrics += sample.format_metrics();
    if (stall_duration >= (path == "/health/live" ? kNotLiveDelay : kUnreadyDelay)) {
      problems += fmt::format("the {} loop has not answered for {} ms\n", source.name, to_milliseconds(stall_duration));
    }
  }
  if (path != "/health/live") {
    const HealthReport report = get_health_report().value_or(HealthReport{"", {"the state of the cluster is unknown"}});
    metrics += report.metrics;
    for (const std::string& reason : report.unready_reasons) problems += escape_bytes(reason) + "\n";
  }
  writer.add_value("ready", "1 while /health/ready succeeds.", problems.empty());
  if (path == "/metrics") return {200, writer.get_text() + metrics};
  return problems.empty() ? HttpResponse{200, "ok\n"} : HttpResponse{503, problems};
}

}  // namespace tillerkv

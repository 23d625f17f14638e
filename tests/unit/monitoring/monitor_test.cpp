#include "monitoring/monitor.h"

#include <gmock/gmock.h>

#include "monitoring/metric_writer.h"
#include "monitoring/server_metrics.h"
#include "protocol/latency_histogram.h"

namespace tillerkv {
namespace {

using testing::HasSubstr;

TEST(MonitorTest, AnswersFromLastSampleWhileLoopIsStalled) {
  Instant now;
  std::vector<std::function<void(Monitor::MetricFormatter)>> polls;
  Monitor monitor([&] { return now; });
  monitor.add_source("node", [&](auto store_sample) { polls.push_back(std::move(store_sample)); });
  monitor.poll_sources();
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 503);
  polls.back()([] { return "tillerkv_example 1\n"; });
  monitor.set_health_report({});
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 200);

  monitor.poll_sources();
  now += Monitor::kUnreadyDelay;
  monitor.poll_sources();
  EXPECT_EQ(polls.size(), 2);
  EXPECT_THAT(monitor.handle_request("/metrics").body,
              testing::AllOf(HasSubstr("{loop=\"node\"} 2\n"), HasSubstr("tillerkv_example 1\n")));
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 503);
  EXPECT_EQ(monitor.handle_request("/health/live").status, 200);
  now += Monitor::kNotLiveDelay;
  EXPECT_EQ(monitor.handle_request("/health/live").status, 503);

  polls.back()(nullptr);
  monitor.set_health_report({});
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 200);
}

TEST(MonitorTest, HistogramBucketsAreCumulativeAndIncludeTheirLimit) {
  LatencyHistogram histogram;
  for (const Duration duration : std::initializer_list<Duration>{0ns, 1ms, 1ms + 1ns, 1h}) {
    histogram.add_duration(duration);
  }
  proto::Histogram encoded;
  histogram.encode_histogram(encoded);
  MetricWriter writer;
  writer.add_histogram("example", "Help.", encoded);
  for (const char* line : {"{le=\"0.0005\"} 1\n", "{le=\"0.001\"} 2\n", "{le=\"0.002\"} 3\n", "{le=\"16.384\"} 3\n",
                           "{le=\"+Inf\"} 4\n", "_count 4\n"}) {
    EXPECT_THAT(writer.get_text(), HasSubstr(line));
  }
}

TEST(MonitorTest, ReportsLogLagInSeconds) {
  proto::LogStatus status;
  status.set_lag_ms(2500);
  EXPECT_THAT(format_log_metrics(status, "a"), HasSubstr("tillerkv_log_lag_seconds 2.5\n"));
}

TEST(MonitorTest, IsUnreadyWithProblemOrWithoutCurrentReport) {
  Instant now;
  Monitor monitor([&] { return now; });
  monitor.set_health_report({.unready_reasons = {"first\n", "second"}});
  EXPECT_EQ(monitor.handle_request("/health/ready").body, "first\\x0a\nsecond\n");
  monitor.set_health_report({.metrics = "tillerkv_example 1\n"});
  EXPECT_THAT(monitor.handle_request("/metrics").body, HasSubstr("tillerkv_ready 1\ntillerkv_example 1\n"));
  now += Monitor::kMaxReportAge;
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 503);
  EXPECT_THAT(monitor.handle_request("/metrics").body, testing::EndsWith("tillerkv_ready 0\n"));
  EXPECT_EQ(monitor.handle_request("/health/live").status, 200);
}

}  // namespace
}  // namespace tillerkv

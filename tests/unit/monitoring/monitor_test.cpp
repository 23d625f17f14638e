#include "monitoring/monitor.h"

#include <gmock/gmock.h>

#include "monitoring/metric_writer.h"
#include "protocol/latency_histogram.h"

namespace tillerkv {
namespace {

using testing::HasSubstr;

TEST(MonitorTest, AnswersFromLastSampleWhileLoopIsStalled) {
  Instant now;
  std::vector<std::function<void(Monitor::ReportFactory)>> polls;
  Monitor monitor([&] { return now; });
  monitor.add_source("node", [&](auto store_sample) { polls.push_back(std::move(store_sample)); });
  monitor.poll_sources();
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 503);
  polls.back()([] { return Report{"tillerkv_example 1\n"}; });
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 200);

  monitor.poll_sources();
  now += Monitor::kUnreadyDelay;
  monitor.poll_sources();
  EXPECT_EQ(polls.size(), 2);
  EXPECT_THAT(monitor.handle_request("/metrics").body, HasSubstr("{loop=\"node\"} 2\ntillerkv_example 1\n"));
  EXPECT_EQ(monitor.handle_request("/health/ready").status, 503);
  EXPECT_EQ(monitor.handle_request("/health/live").status, 200);
  now += Monitor::kNotLiveDelay;
  EXPECT_EQ(monitor.handle_request("/health/live").status, 503);

  polls.back()(nullptr);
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

TEST(MonitorTest, LaggingLogIsUnreadyAndCountsInNoQuorum) {
  proto::LogStatus status;
  status.mutable_topology()->add_log_members("a");
  status.set_is_verified(true);
  EXPECT_EQ(create_log_report(status, "a").unready_reason, "");
  status.set_lag_ms(2500);
  const auto [metrics, unready_reason] = create_log_report(status, "a");
  EXPECT_THAT(unready_reason, HasSubstr("2500 ms behind"));
  EXPECT_THAT(metrics, HasSubstr("tillerkv_log_lag_seconds 2.5\n"));
  EXPECT_THAT(metrics, HasSubstr("tillerkv_log_counts_in_quorum 0\n"));
}

TEST(MonitorTest, UnverifiedLogIsUnreadyOnlyOnMember) {
  proto::LogStatus status;
  status.mutable_topology()->add_log_members("a");
  EXPECT_THAT(create_log_report(status, "a").unready_reason, HasSubstr("unverified"));
  EXPECT_EQ(create_log_report(status, "b").unready_reason, "");
}

}  // namespace
}  // namespace tillerkv

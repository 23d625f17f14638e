#include "monitoring/metric_writer.h"

#include "protocol/latency_histogram.h"

namespace tillerkv {

void MetricWriter::start_family(std::string_view name, std::string_view help, std::string_view type) {
  if (name == family_name_) return;
  family_name_ = name;
  text_ += fmt::format("# HELP tillerkv_{0} {1}\n# TYPE tillerkv_{0} {2}\n", name, help, type);
}

void MetricWriter::add_sample(std::string_view name, std::string_view labels, std::string_view value) {
  text_ += fmt::format("tillerkv_{}{} {}\n", name, labels.empty() ? "" : fmt::format("{{{}}}", labels), value);
}

void MetricWriter::add_histogram(std::string_view name, std::string_view help, const proto::Histogram& histogram,
                                 std::string_view label) {
  start_family(name, help, "histogram");
  std::uint64_t total_count = 0;
  for (int index = 0; index < histogram.bucket_counts_size(); ++index) {
    total_count += histogram.bucket_counts(index);
    const std::chrono::duration<double> limit = LatencyHistogram::get_bucket_limit(index);
    const std::string limit_text = index + 1 == histogram.bucket_counts_size() ? "+Inf" : fmt::to_string(limit.count());
    add_sample(fmt::format("{}_bucket", name),
               fmt::format("{}{}le=\"{}\"", label, label.empty() ? "" : ",", limit_text), fmt::to_string(total_count));
  }
  add_sample(fmt::format("{}_sum", name), label, fmt::to_string(histogram.sum_seconds()));
  add_sample(fmt::format("{}_count", name), label, fmt::to_string(total_count));
}

}  // namespace tillerkv

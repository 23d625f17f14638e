#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "common.pb.h"

namespace tillerkv {

// Writes the Prometheus text format. Names get the prefix "tillerkv_". The samples of one name must be consecutive.
// `label` is empty or name="value". Nothing is escaped: every argument must be the program's own text, never a user's.
class MetricWriter {
 public:
  // A name that ends in "_total" is a counter, and any other a gauge.
  template <typename Number>
  void add_value(std::string_view name, std::string_view help, Number value, std::string_view label = "") {
    start_family(name, help, name.ends_with("_total") ? "counter" : "gauge");
    add_sample(name, label, fmt::to_string(+value));
  }
  void add_histogram(std::string_view name, std::string_view help, const proto::Histogram& histogram,
                     std::string_view label = "");

  const std::string& get_text() const { return text_; }

 private:
  void start_family(std::string_view name, std::string_view help, std::string_view type);
  void add_sample(std::string_view name, std::string_view labels, std::string_view value);

  std::string text_;
  std::string family_name_;
};

}  // namespace tillerkv

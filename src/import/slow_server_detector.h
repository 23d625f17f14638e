#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/time.h"

namespace tillerkv {

// Finds a table server that delays the staged files much longer than their other replicas do.
class SlowServerDetector {
 public:
  // For each replica of one file, by name: how long the file waited for it.
  using Delays = std::map<std::string, Duration>;

  // Adds a file that was stored at `now`. Returns one of its servers if that has just proved slow.
  std::optional<std::string> add_file(const Delays& delays, Instant now);

 private:
  struct Window {
    Instant start_time;
    int file_count = 0;
    int delayed_file_count = 0;
    Duration delay{};
  };

  std::map<std::string, Window> windows_;
};

}  // namespace tillerkv

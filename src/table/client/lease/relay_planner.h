#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "runtime/peer_backoff.h"

namespace tillerkv {

// Decides whether the leader sends each append to a single log member, its source, which relays it to the others, and
// which members may be sources. See journal/leader-link.md.
class RelayPlanner {
 public:
  // Records are relayed from this rate of the log on, and until it falls below three quarters of that.
  explicit RelayPlanner(double min_bytes_per_second) : min_bytes_per_second_(min_bytes_per_second) {}

  // Call once per tick, with the total size of the records so far.
  void update_load(std::uint64_t appended_bytes, Instant now);
  bool is_load_high() const { return is_load_high_; }

  // An append that `name` had to relay has not arrived in time.
  void record_failure(const std::string& name, Instant now);
  bool is_source_allowed(const std::string& name, Instant now) const;

 private:
  double min_bytes_per_second_;
  bool is_load_high_ = false;
  Instant period_start_{};
  std::uint64_t period_start_bytes_ = 0;
  std::map<std::string, PeerBackoff> backoffs_;
};

}  // namespace tillerkv

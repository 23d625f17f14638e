#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"

namespace tillerkv {

// Decides which log members get their records from other members instead of the leader, whose link otherwise carries
// each record once for every member. A quorum still gets them directly, and two of that quorum both relay each record
// to the rest, so a commit takes no further hop and no single failure delays it. See journal/leader-link.md.
class RelayPlanner {
 public:
  struct Member {
    std::string name;
    std::string address;
    std::uint64_t durable_index = 0;
    std::uint64_t relayed_index = 0;  // As in AppendReply.
  };

  // Records are relayed from this rate of the log on, and until it falls below three quarters of that.
  explicit RelayPlanner(double min_bytes_per_second) : min_bytes_per_second_(min_bytes_per_second) {}

  // Call once per tick, with the total size of the records so far.
  void update_load(std::uint64_t appended_bytes, Instant now);
  // Call once per tick while all log members are current, and otherwise stop_relay.
  void update_plan(std::vector<Member> members, std::uint64_t last_index, Instant now);
  // The leader sends to every member again.
  void stop_relay();

  // Returns the addresses to which `name` relays the records that it is sent.
  std::vector<std::string> list_target_addresses(std::string_view name) const;
  // Whether the leader sends no records to `name`.
  bool is_relayed(std::string_view name) const;

 private:
  void start_relay(std::vector<Member> members, std::uint64_t last_index);

  double min_bytes_per_second_;
  bool is_load_high_ = false;
  Instant period_start_{};
  std::uint64_t period_start_bytes_ = 0;

  std::vector<Member> sources_;
  std::vector<Member> targets_;
  std::uint64_t first_index_ = 0;
  // Until the targets have received first_index_ from both sources, the leader sends to them too.
  bool is_established_ = false;
  std::deque<std::uint64_t> recent_last_indexes_;  // One for each tick, oldest first.
  Duration retry_delay_{};
  Instant retry_time_{};
};

}  // namespace tillerkv

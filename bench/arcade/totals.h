#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/arcade/schema.h"

namespace tillerkv::bench {

// Sums the rows of one snapshot, and checks the workload's invariants.
class Totals {
 public:
  explicit Totals(const DataSet& data_set)
      : actor_count_(data_set.actor_count), is_item_seen_(actor_count_ * kItemsPerActor) {}

  // Thread-safe. `key` is an item, state, wallet or bank key.
  void add_row(std::string_view key, std::string_view value);
  std::int64_t get_counter_sum() const { return counter_sum_; }
  std::uint64_t get_checksum() const { return checksum_; }
  // Returns one message for each invariant that does not hold.
  std::vector<std::string> find_violations(std::int64_t expected_counter_sum,
                                           std::optional<std::uint64_t> expected_checksum) const;
  // For the rows of one of several parts. Each difference sums to 0 modulo 2^64 over all parts if the invariants hold.
  // The first part subtracts the expected values.
  std::map<std::string, std::uint64_t> compute_differences(bool is_first_part, std::int64_t expected_counter_sum,
                                                           std::optional<std::uint64_t> expected_checksum) const;

 private:
  std::int64_t actor_count_;
  std::vector<std::atomic<bool>> is_item_seen_;
  std::atomic<std::int64_t> duplicate_item_count_ = 0;
  std::atomic<std::int64_t> invalid_row_count_ = 0;
  std::atomic<std::int64_t> wallet_count_ = 0;
  std::atomic<std::int64_t> gold_sum_ = 0;
  std::atomic<std::int64_t> counter_sum_ = 0;
  std::atomic<std::uint64_t> checksum_ = 0;
};

}  // namespace tillerkv::bench

#include "bench/arcade/totals.h"

#include <algorithm>
#include <charconv>

namespace tillerkv::bench {

void Totals::add_row(std::string_view key, std::string_view value) {
  const std::string_view suffix = key.substr(std::min(key.size(), std::string_view("actor/").size() + kIdDigitCount));
  const std::int64_t number = decode_integer(value);
  std::uint32_t item_id = 0;
  if (!suffix.starts_with("/state/")) checksum_ += hash_row(key, value);
  if (suffix.starts_with("/state/") && number > 0) {
    counter_sum_ += number;
  } else if ((suffix == "/wallet" || suffix == "/bank") && value.size() == sizeof(number) && number >= 0) {
    gold_sum_ += number;
    if (suffix == "/wallet") ++wallet_count_;
  } else if (suffix.starts_with("/item/") && value.size() == kItemBytes &&
             std::from_chars(key.end() - kIdDigitCount, key.end(), item_id, 16).ptr == key.end() &&
             item_id < is_item_seen_.size()) {
    if (is_item_seen_[item_id].exchange(true)) ++duplicate_item_count_;
  } else {
    ++invalid_row_count_;
  }
}

std::vector<std::string> Totals::find_violations(std::int64_t expected_counter_sum,
                                                 std::optional<std::uint64_t> expected_checksum) const {
  std::vector<std::string> violations;
  const auto expect_equal = [&](std::string_view name, std::int64_t actual, std::int64_t expected) {
    if (actual != expected) violations.push_back(fmt::format("{} is {}, expected {}", name, actual, expected));
  };
  expect_equal("the number of missing items", std::count(is_item_seen_.begin(), is_item_seen_.end(), false), 0);
  expect_equal("the number of duplicate items", duplicate_item_count_, 0);
  expect_equal("the number of invalid rows", invalid_row_count_, 0);
  expect_equal("the number of wallets", wallet_count_, actor_count_);
  expect_equal("the sum of gold", gold_sum_, actor_count_ * kInitialGold);
  expect_equal("the sum of state counters", counter_sum_, expected_counter_sum);
  if (expected_checksum && checksum_ != *expected_checksum) {
    violations.emplace_back("the checksum of items, wallets and banks differs from that of the acknowledged commits");
  }
  return violations;
}

std::map<std::string, std::uint64_t> Totals::compute_differences(bool is_first_part, std::int64_t expected_counter_sum,
                                                                 std::optional<std::uint64_t> expected_checksum) const {
  const std::uint64_t weight = is_first_part ? 1 : 0;
  std::uint64_t item_hash = 0;
  for (std::uint64_t item_id = 0; item_id < is_item_seen_.size(); ++item_id) {
    item_hash += XXH3_64bits(&item_id, sizeof(item_id)) * (is_item_seen_[item_id] - weight);
  }
  std::map<std::string, std::uint64_t> differences{{"item_hash", item_hash},
                                                   {"duplicate_items", duplicate_item_count_},
                                                   {"invalid_rows", invalid_row_count_},
                                                   {"wallets", wallet_count_ - weight * actor_count_},
                                                   {"gold", gold_sum_ - weight * actor_count_ * kInitialGold},
                                                   {"state_counters", counter_sum_ - weight * expected_counter_sum}};
  if (expected_checksum) differences["checksum"] = checksum_ - weight * *expected_checksum;
  return differences;
}

}  // namespace tillerkv::bench

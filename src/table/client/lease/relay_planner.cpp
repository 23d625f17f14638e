#include "table/client/lease/relay_planner.h"

#include <algorithm>
#include <utility>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr std::size_t kSourceCount = 2;
constexpr Duration kLoadPeriod = 200ms;
constexpr double kStopLoadRatio = 0.75;
// A target that lacks a record from one source, or on its disk, for this long is sent to directly.
constexpr std::size_t kMaxLagTicks = 4;
// An attempt adds traffic, and fails every time between members that cannot reach each other.
constexpr Duration kMinRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 16s;

}  // namespace

void RelayPlanner::update_load(std::uint64_t appended_bytes, Instant now) {
  if (now - period_start_ < kLoadPeriod) return;
  const std::chrono::duration<double> period = now - std::exchange(period_start_, now);
  const auto bytes = static_cast<double>(appended_bytes - std::exchange(period_start_bytes_, appended_bytes));
  is_load_high_ = bytes / period.count() >= min_bytes_per_second_ * (is_load_high_ ? kStopLoadRatio : 1);
}

void RelayPlanner::update_plan(std::vector<Member> members, std::uint64_t last_index, Instant now) {
  if (!is_load_high_ || members.size() <= kSourceCount) return stop_relay();
  if (targets_.empty()) {
    if (now >= retry_time_) start_relay(std::move(members), last_index);
    return;
  }
  std::uint64_t received_index = last_index;
  for (const Member& target : targets_) {
    const auto member = std::ranges::find(members, target.name, &Member::name);
    if (member == members.end()) return stop_relay();
    // No record before first_index_ is relayed.
    const std::uint64_t relayed_index = std::max(member->relayed_index, first_index_ - 1);
    received_index = std::min({received_index, relayed_index, member->durable_index});
  }
  recent_last_indexes_.push_back(last_index);
  if (recent_last_indexes_.size() > kMaxLagTicks) {
    if (received_index < recent_last_indexes_.front()) {
      count_probe("log_relay_lagged");
      retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
      retry_time_ = now + retry_delay_;
      return stop_relay();
    }
    recent_last_indexes_.pop_front();
  }
  if (!is_established_ && received_index >= first_index_) {
    count_probe("log_relay_established");
    is_established_ = true;
    retry_delay_ = {};
  }
}

void RelayPlanner::start_relay(std::vector<Member> members, std::uint64_t last_index) {
  // The fastest members form the quorum.
  std::ranges::stable_sort(members, std::greater<>(), &Member::durable_index);
  sources_.assign(members.begin(), members.begin() + kSourceCount);
  targets_.assign(members.begin() + std::ssize(members) / 2 + 1, members.end());
  first_index_ = last_index + 1;
}

void RelayPlanner::stop_relay() {
  sources_.clear();
  targets_.clear();
  recent_last_indexes_.clear();
  is_established_ = false;
}

std::vector<std::string> RelayPlanner::list_target_addresses(std::string_view name) const {
  std::vector<std::string> addresses;
  if (std::ranges::find(sources_, name, &Member::name) == sources_.end()) return addresses;
  for (const Member& target : targets_) addresses.push_back(target.address);
  return addresses;
}

bool RelayPlanner::is_relayed(std::string_view name) const {
  return is_established_ && std::ranges::find(targets_, name, &Member::name) != targets_.end();
}

}  // namespace tillerkv

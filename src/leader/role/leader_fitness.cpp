#include "leader/role/leader_fitness.h"

#include <algorithm>
#include <utility>

namespace tillerkv {
namespace {

// The nodes are backlogged if they hold this many commits, and the leader needs this long for them.
constexpr std::uint64_t kMinBacklogCount = 256;
constexpr Duration kMinBacklogDelay = 100ms;
// The backlog must not shrink for this long. One that does is the remainder of an outage.
constexpr Duration kBacklogWindow = 400ms;
constexpr double kMaxShrinkage = 0.9;
// Two rates differ clearly from this ratio.
constexpr double kRateMargin = 1.25;
// Without a higher rate in the history, a handover is a guess, and needs a longer and larger backlog.
constexpr Duration kGuessDelay = 3s;
constexpr std::uint64_t kMinGuessBacklogCount = 4096;
// After this many, the cluster is overloaded and not its leader. The first successor may be a slow machine too.
// One more is allowed from a leader that is clearly slower than both.
constexpr std::size_t kMaxUselessHandoverCount = 2;
constexpr Duration kLimitLifetime = 300s;
constexpr Duration kRecoveryDuration = 1s;

// A leader without requests loses nothing by a handover. One that serves waits until the store has dropped dead nodes.
constexpr Duration kIdleIsolationDelay = 300ms;
constexpr Duration kBusyIsolationDelay = 4s;
// The delays double, because the nodes may all be cut off from each other.
constexpr int kMaxIsolationDoublings = 4;
// If the lease has returned after this many handovers, the other nodes are cut off as well.
constexpr int kMaxUselessIsolationCount = 2;

// All nodes notice a log member's failure or return within this time.
constexpr Duration kLogDeficitDelay = 3s;
// The delay doubles, because the successor may return the lease for another reason, such as its latency.
constexpr int kMaxLogDeficitDoublings = 6;
constexpr Duration kLogHandoverLifetime = 600s;

}  // namespace

void LeaderFitness::start_lease() {
  backlog_samples_.clear();
  isolation_start_.reset();
  log_deficit_start_.reset();
}

bool LeaderFitness::check_load(const Load& load, const Succession::Reports& reports, Instant now) {
  if (backlog_samples_.empty()) backlog_start_ = now;
  backlog_samples_.push_back({now, load});
  while (backlog_samples_.size() > 1 && now - backlog_samples_[1].time >= kBacklogWindow) backlog_samples_.pop_front();
  const BacklogSample& first = backlog_samples_.front();
  const Duration window = now - first.time;
  const double rate =
      window > Duration::zero() ? static_cast<double>(load.version - first.load.version) / to_seconds(window) : 0;
  const auto held_count = static_cast<double>(load.held_count);
  if (load.held_count < kMinBacklogCount || held_count < rate * to_seconds(kMinBacklogDelay)) {
    backlog_samples_.clear();
    return false;
  }
  // The nodes admit waiting transactions as others commit, so their backlog does not shrink during a long drain.
  const bool is_draining = history_.compute_deficit(rate) >= held_count;
  if (is_draining) backlog_start_ = now;
  is_overloaded_ = is_draining || is_cluster_overloaded(reports, rate, now);
  const auto limiting_count =
      std::ranges::count_if(backlog_samples_, [](const auto& sample) { return sample.load.is_leader_limiting; });
  if (window < kBacklogWindow || held_count < kMaxShrinkage * static_cast<double>(first.load.held_count) ||
      !load.is_leader_limiting || 2 * limiting_count <= std::ssize(backlog_samples_)) {
    return false;
  }
  const bool may_guess = now - backlog_start_ >= kGuessDelay && load.held_count >= kMinGuessBacklogCount;
  if (is_overloaded_ || (kRateMargin * rate >= history_.get_peak_rate() && !may_guess)) return false;
  limit_ = {.rate = static_cast<std::uint64_t>(rate) + 1, .time = now};
  last_backlog_time_ = now;
  return true;
}

bool LeaderFitness::is_cluster_overloaded(const Succession::Reports& reports, double rate, Instant now) const {
  // Of the earlier leaders of this backlog.
  std::vector<double> limit_rates;
  const auto add_limit = [&](const proto::PeerReport& report) {
    if (report.limit_rate() != 0 && !report.is_outperformed())
      limit_rates.push_back(static_cast<double>(report.limit_rate()));
  };
  proto::PeerReport own;
  describe_fitness(own, now);
  add_limit(own);
  for (const auto& [address, report] : reports) {
    if (report) add_limit(*report);
  }
  if (limit_rates.size() != kMaxUselessHandoverCount) return limit_rates.size() > kMaxUselessHandoverCount;
  return kRateMargin * rate >= std::ranges::min(limit_rates);
}

bool LeaderFitness::check_reach(const Reach& reach, Instant now) {
  const std::size_t tunnel_count = isolation_count_ >= kMaxUselessIsolationCount ? reach.tunnel_count : 0;
  // Half of the nodes are enough only for a leader that serves, so that two halves do not take turns.
  if (2 * (reach.reached_count + tunnel_count) + reach.has_requests > reach.node_count) {
    if (2 * reach.reached_count > reach.node_count) isolation_count_ = 0;
    isolation_start_.reset();
    return false;
  }
  if (!isolation_start_) isolation_start_ = now;
  const Duration delay = reach.has_requests ? kBusyIsolationDelay : kIdleIsolationDelay;
  if (now - *isolation_start_ < delay * (1 << isolation_count_)) return false;
  isolation_count_ = std::min(isolation_count_ + 1, kMaxIsolationDoublings);
  isolation_start_.reset();
  return true;
}

bool LeaderFitness::check_table_servers(bool has_better_node, Instant now) {
  if (!has_better_node) {
    log_deficit_start_.reset();
    return false;
  }
  if (!log_deficit_start_) log_deficit_start_ = now;
  if (now - *log_deficit_start_ < kLogDeficitDelay * (1 << log_handover_count_)) return false;
  log_handover_count_ = std::min(log_handover_count_ + 1, kMaxLogDeficitDoublings);
  log_handover_time_ = now;
  log_deficit_start_.reset();
  return true;
}

void LeaderFitness::observe_log_members(std::uint32_t reached_mask, Instant now) {
  const bool has_new_member = (reached_mask & ~std::exchange(reached_log_member_mask_, reached_mask)) != 0;
  if (has_new_member || now - log_handover_time_ >= kLogHandoverLifetime) log_handover_count_ = 0;
}

void LeaderFitness::observe_leader(const proto::Announcement& announcement, Instant now) {
  if (announcement.epoch() != 0) isolation_count_ = 0;
  if (announcement.epoch() == 0 || announcement.is_backlogged()) last_backlog_time_ = now;
  if (!limit_ || limit_->is_outperformed || now - last_backlog_time_ < kRecoveryDuration) return;
  limit_->is_outperformed = history_.get_rate() >= kRateMargin * static_cast<double>(limit_->rate);
  // The load has fallen, so the limit says nothing about this machine.
  if (!limit_->is_outperformed) limit_.reset();
}

void LeaderFitness::describe_fitness(proto::PeerReport& report, Instant now) const {
  report.set_has_blocked_shard(log_handover_count_ > 0);
  if (!limit_ || now - limit_->time >= kLimitLifetime) return;
  report.set_limit_rate(limit_->rate);
  report.set_is_outperformed(limit_->is_outperformed);
}

}  // namespace tillerkv

#include "table/shard/store_monitor.h"

#include <cmath>

#include "table/shard/peak_sizes.h"

namespace tillerkv {
namespace {

constexpr Duration kStatisticsInterval = 100ms;
constexpr Duration kShardInterval = 1s;
// A size split key is reused for as many rounds as it takes to find about this many in each.
constexpr std::size_t kSplitKeysPerRound = 64;
constexpr std::size_t kMinLoadSampleCount = 16;
// The weight of the newest round in sustained_load. Moves must not follow short bursts.
constexpr double kLoadSmoothing = 0.05;

// Returns the key that divides the sorted `keys` most evenly, or an empty one if a side would have under a tenth.
std::string find_load_split_key(std::span<const std::string> keys) {
  if (keys.size() < kMinLoadSampleCount) return "";
  const auto [first, last] = std::ranges::equal_range(keys, keys[keys.size() / 2]);
  const auto lower_count = first - keys.begin();
  const auto upper_count = keys.end() - last;
  if (std::max(lower_count, upper_count) < std::ssize(keys) / 10) return "";
  return lower_count >= upper_count ? *first : *last;
}

std::span<const std::string> select_keys(std::span<const std::string> keys, std::string_view begin,
                                         std::string_view end) {
  return {std::ranges::lower_bound(keys, begin), std::ranges::lower_bound(keys, end)};
}

// False for the split key of an earlier round if the load has moved on, as at the end of a queue or of a bulk load in
// key order. A split there would leave all the load in one part.
bool is_load_divided(std::span<const std::string> keys, std::string_view split_key) {
  const auto lower_count = std::ranges::lower_bound(keys, split_key) - keys.begin();
  return std::min(lower_count, std::ssize(keys) - lower_count) > std::ssize(keys) / 20;
}

// The parts of a split shard divide its load as they divide the sorted `keys`: one round has too few samples to replace
// that average.
std::optional<double> find_previous_load(const ShardMeasurements& previous, const KeyRange& range,
                                         std::span<const std::string> keys) {
  const auto next = previous.upper_bound(range.begin);
  if (next == previous.begin()) return std::nullopt;
  const auto& [begin, report] = *std::prev(next);
  if (report.end() < range.end) return std::nullopt;
  if (begin == range.begin && report.end() == range.end) return report.sustained_load();
  const std::size_t total_count = select_keys(keys, begin, report.end()).size();
  if (total_count == 0) return report.sustained_load() / 2;
  return report.sustained_load() * static_cast<double>(select_keys(keys, range.begin, range.end).size()) /
         static_cast<double>(total_count);
}

}  // namespace

StoreMonitor::StoreMonitor(EventLoop& loop, ShardState& state, std::string server_name)
    : loop_(loop),
      state_(state),
      server_name_(std::move(server_name)),
      sample_time_(loop.get_time()),
      timer_(loop.create_timer([this] { measure_store(); })) {
  timer_->start(kStatisticsInterval);
}

void StoreMonitor::measure_store() {
  timer_->start(kStatisticsInterval);
  const ShardViewPtr view = state_.view.get_value();
  if (!view->store) return;
  if (view->layout.topology && loop_.get_time() - sample_time_ >= kShardInterval) {
    measure_shards(*view->store, *view->layout.topology);
    state_.shard_measurements.set_value(std::make_shared<ShardMeasurements>(shards_));
  }
  state_.statistics.set_value(view->store->get_statistics());
}

void StoreMonitor::measure_shards(RowStore& store, const proto::Topology& topology) {
  const Instant now = loop_.get_time();
  const double seconds = to_seconds(now - std::exchange(sample_time_, now));
  const Duration busy_time(std::max(state_.write_busy_time.exchange(0), state_.read_busy_time.exchange(0)));
  state_.utilization = static_cast<float>(
      std::lerp(double{state_.utilization}, std::min(to_seconds(busy_time) / seconds, 1.0), kLoadSmoothing));
  LoadSampler::Sample sample = state_.load_sampler.take_sample();
  std::ranges::sort(sample.keys);
  const double rate_per_key =
      static_cast<double>(sample.operation_count) / seconds / std::max(1.0, static_cast<double>(sample.keys.size()));
  const ShardMeasurements previous = std::exchange(shards_, {});
  auto previous_split_keys = std::exchange(load_split_keys_, {});
  const std::size_t split_key_period = previous.size() / kSplitKeysPerRound + 1;
  const std::uint64_t durable_index =
      decode_position(store.get_durable_metadata()).value_or(ShardPosition{}).point.index;
  ++round_;
  for (int index = 0; index < topology.shards_size(); ++index) {
    if (!is_shard_assigned(topology.shards(index), server_name_)) continue;
    const KeyRange range{topology.shards(index).begin(), std::string(get_shard_end(topology, index))};
    proto::ShardReport& report = shards_[range.begin];
    report.set_end(range.end);
    // The size omits imported files until their flush. A partial total would make the leader split and move shards.
    report.set_is_measured(std::ranges::none_of(topology.imports(), [&](const proto::ImportJob& job) {
      return job.publication_index() > durable_index && job.begin() < range.end && range.begin < job.end();
    }));
    report.set_size_bytes(store.estimate_size(range));
    const auto old = previous.find(range.begin);
    const bool is_unchanged = old != previous.end() && old->second.end() == range.end;
    const bool is_reusable = is_unchanged && (round_ + shards_.size()) % split_key_period != 0;
    report.set_size_split_key(is_reusable ? old->second.size_split_key() : store.find_split_key(range));
    const std::span keys = select_keys(sample.keys, range.begin, range.end);
    const double rate = rate_per_key * static_cast<double>(keys.size());
    report.set_operations_per_second(static_cast<std::uint64_t>(rate));
    report.set_sustained_load(
        std::lerp(find_previous_load(previous, range, sample.keys).value_or(rate), rate, kLoadSmoothing));
    const std::string& split_key = load_split_keys_[range.begin] = find_load_split_key(keys);
    if (is_load_divided(keys, previous_split_keys[range.begin])) report.set_load_split_key(split_key);
  }
  update_peak_sizes(previous, shards_);
  std::vector<std::string> boundary_keys;
  for (const auto& [begin, report] : shards_) boundary_keys.insert(boundary_keys.end(), {begin, report.end()});
  store.get_copyable_files().set_boundary_keys(std::move(boundary_keys));
}

}  // namespace tillerkv

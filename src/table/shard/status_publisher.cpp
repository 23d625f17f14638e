#include "table/shard/status_publisher.h"

#include "protocol/log_record.h"
#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

// After this long without activity, only the statuses with a shard list are sent.
constexpr Duration kIdleDelay = 1s;
constexpr Duration kShardListInterval = 500ms;
constexpr Duration kStalledWriteDuration = 250ms;
// At a low write rate, no write waits for a disk that hangs.
constexpr Duration kStalledFlushDuration = 60s;
// A subscriber with more unsent bytes is skipped.
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxStatusBytes = kMaxFrameBytes - 1024;

}  // namespace

void limit_status_size(proto::ShardStatus& status) {
  std::size_t bytes = status.ByteSizeLong();
  if (bytes <= kMaxStatusBytes) return;
  std::vector<proto::ShardReport*> reports(status.mutable_shards()->pointer_begin(),
                                           status.mutable_shards()->pointer_end());
  std::ranges::sort(reports, {}, &proto::ShardReport::size_bytes);
  for (proto::ShardReport* report : reports) {
    if (bytes <= kMaxStatusBytes) return;
    bytes -= report->size_split_key().size() + report->load_split_key().size();
    report->clear_size_split_key();
    report->clear_load_split_key();
  }
}

StatusPublisher::StatusPublisher(EventLoop& loop, const ShardState& state, const ChannelServer& server,
                                 const Identity& identity)
    : loop_(loop),
      state_(state),
      server_(server),
      server_name_(identity.name),
      context_(identity.context),
      timer_(loop.create_timer([this] { send_statuses(); })) {}

void StatusPublisher::add_subscriber(ChannelId id, bool is_single) {
  subscribers_[id] = {.is_single = is_single};
  timer_->start(Duration::zero());
}

bool StatusPublisher::has_recent_activity(const proto::ShardStatus& status) {
  const Activity activity{status.announced_point().index(), status.applied_point().index(), status.error().code(),
                          status.is_write_stalled(), status.unlogged_pin_version()};
  if (std::exchange(activity_, activity) != activity ||
      status.applied_point().index() < status.announced_point().index()) {
    activity_time_ = loop_.get_time();
  }
  return loop_.get_time() - activity_time_ < kIdleDelay;
}

void StatusPublisher::send_statuses() {
  std::erase_if(subscribers_, [this](const auto& entry) { return !server_.find_channel(entry.first); });
  for (auto& [id, subscriber] : subscribers_) {
    Channel& channel = *server_.find_channel(id);
    if (channel.get_queued_bytes() > kMaxQueuedBytes) continue;
    if (std::optional<proto::ShardStatus> status = create_status(subscriber);
        status && (has_recent_activity(*status) || status->has_shards())) {
      proto::Message message;
      *message.mutable_shard_status() = std::move(*status);
      channel.send_message(message);
    }
  }
  std::erase_if(subscribers_,
                [](const auto& entry) { return entry.second.is_single && entry.second.expiry_time != Instant(); });
  if (subscribers_.empty()) return;
  timer_->start(compute_status_interval(context_->get_size()));
}

std::optional<proto::ShardStatus> StatusPublisher::create_status() const {
  Subscriber subscriber;
  return create_status(subscriber);
}

std::optional<proto::ShardStatus> StatusPublisher::create_status(Subscriber& subscriber) const {
  const Instant now = loop_.get_time();
  // A status with the view before an erasure must have the claim.
  const bool was_claiming_repair = state_.is_claiming_repair;
  const ShardViewPtr view = state_.view.get_value();
  // While the server may return to its erased rows, it needs their log, and no other server may rely on its new rows.
  const std::uint64_t erased_index = state_.erased_index;
  // Read first: it can rise to any index that an earlier status has reported as flushed.
  const std::uint64_t trim_index = state_.trim_index;
  std::string durable_metadata = view->store ? view->store->get_durable_metadata() : "";
  std::uint64_t flushed_index = decode_position(durable_metadata).value_or(ShardPosition{}).point.index;
  if (erased_index != 0) {
    flushed_index = std::min(flushed_index, erased_index);
    durable_metadata.clear();
  }
  const ShardPosition durable_position = decode_position(durable_metadata).value_or(ShardPosition{});
  const RowStoreStatistics statistics = state_.statistics.get_value();
  proto::ShardStatus status;
  encode_point(state_.announced_point.load_point(), *status.mutable_announced_point());
  encode_point(state_.applied_point.load_point(), *status.mutable_applied_point());
  // The positions may be past the removal of a range that `view` still has.
  if (state_.revocation_count > view->revocation_count) return std::nullopt;
  status.set_flushed_index(flushed_index);
  status.set_trim_index(trim_index);
  status.set_is_claiming_repair(was_claiming_repair);
  state_.retention.describe_watermarks(status);
  status.set_topology_index(view->layout.topology ? view->layout.topology->index() : 0);
  if (const std::optional<Error> error = state_.store_error.get_value()) encode_error(*error, *status.mutable_error());
  status.set_is_preloading_cache(statistics.is_preloading_cache);
  status.set_row_cache_miss_count(statistics.cache_miss_count);
  status.set_is_write_stalled(statistics.is_write_stalled ||
                              state_.write_start_time.load() < now - kStalledWriteDuration);
  status.set_is_flush_stalled(state_.flush_start_time.load() < now - kStalledFlushDuration);
  status.set_is_purging(state_.is_purging(now));
  status.set_is_copying_staged_files(state_.is_copying_staged_files);
  status.set_utilization(state_.utilization);
  status.set_copied_bytes(state_.copied_bytes);
  status.set_is_copy_rate_limited(now < state_.copy_resume_time.load());
  status.set_disk_bytes(statistics.disk_bytes);
  status.set_free_disk_bytes(statistics.free_disk_bytes);
  if (const auto credit = view->store ? view->store->get_space_credit() : std::nullopt)
    status.set_space_credit(*credit);
  if (now >= subscriber.expiry_time || durable_metadata != subscriber.durable_metadata ||
      status.topology_index() != subscriber.topology_index || view->revocation_count != subscriber.revocation_count) {
    subscriber = {std::move(durable_metadata), status.topology_index(), view->revocation_count,
                  now + kShardListInterval, subscriber.is_single};
    status.set_has_shards(true);
    state_.retention.describe_pins(now, status);
    *status.mutable_scrub_counts() = state_.scrub_counts.get_value();
    status.set_pinned_bytes(statistics.pins.bytes);
    status.set_max_pinned_bytes(statistics.pins.max_bytes);
    if (view->layout.topology) add_shard_reports(*view, durable_position, status);
    limit_status_size(status);
  }
  return status;
}

void StatusPublisher::add_shard_reports(const ShardView& view, const ShardPosition& durable_position,
                                        proto::ShardStatus& status) const {
  const std::shared_ptr<const ShardMeasurements> measurements = state_.shard_measurements.get_value();
  const ShardLayout& layout = view.layout;
  const Version oldest_version = std::max(view.store ? view.store->get_gc_watermark() : 0, status.gc_watermark());
  const Version retention_version = state_.retention.get_retention_version();
  const proto::Topology& topology = *layout.topology;
  for (int index = 0; index < topology.shards_size(); ++index) {
    if (!is_shard_assigned(topology.shards(index), server_name_)) continue;
    const std::string& begin = topology.shards(index).begin();
    const std::string_view end = get_shard_end(topology, index);
    proto::ShardReport& report = *status.add_shards();
    if (const auto entry = measurements->find(begin); entry != measurements->end() && entry->second.end() == end) {
      report = entry->second;
    }
    report.set_begin(begin);
    report.set_end(std::string(end));
    const std::optional<Availability> availability = layout.available.find_range(begin, end);
    if (!availability) continue;
    // The shard has been complete since its last chunk, so any flush after that chunk holds it.
    report.set_is_durable(durable_position.point.index >= std::max<std::uint64_t>(status.trim_index(), 1) &&
                          availability->copy_sequence <= durable_position.copy_sequence);
    report.set_readable_from(std::max({availability->readable_from, oldest_version, kGenesisPoint.version}));
    report.set_has_full_history(report.readable_from() <= retention_version);
  }
}

}  // namespace tillerkv

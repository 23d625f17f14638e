#include "table/shard/log_applier.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/cluster_version.h"
#include "table/shard/watch_notifier.h"

namespace tillerkv {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
constexpr int kGcWatermarkStepsPerRetention = 60;
constexpr Duration kPromptFlushInterval = 1s;
constexpr std::uint64_t kFirstFlushBytes = std::uint64_t{16} << 20;
constexpr Duration kMinReopenDelay = 250ms;
constexpr Duration kMaxReopenDelay = 8s;
// A store must work for this long to reset the delay.
constexpr Duration kStableDuration = 60s;
constexpr Duration kReleasePollInterval = 10ms;
constexpr Duration kRepairPollInterval = 20ms;
// Twice the timeout of a copy's read.
constexpr Duration kRebuildStallTimeout = 10s;

}  // namespace

LogApplier::LogApplier(Host& host, EventLoop& loop, ShardState& state, const Identity& identity,
                       const std::vector<std::string>& table_addresses, const ShardOptions& options,
                       RowStoreFactory open_store, std::function<void()> notify_readers, WatchNotifier& watches,
                       std::function<void(TopologyPtr, const CommitPoint&)> handle_notice)
    : loop_(loop),
      flush_loop_(host.create_loop("shard-flush")),
      state_(state),
      options_(options),
      open_store_(std::move(open_store)),
      notify_readers_(std::move(notify_readers)),
      watches_(watches),
      handle_notice_(std::move(handle_notice)),
      directory_(loop, identity, /*is_node=*/false, table_addresses,
                 {.handle_change = [this] { handle_directory_change(); }}),
      copier_(loop, host.create_loop("shard-copy"), state, directory_, peers_, options,
              {.handle_range_copied = [this] { needs_prompt_flush_ = true; },
               .handle_write_error = [this](const Error& error) { record_error(error); },
               .is_copy_deferred = std::bind_front(&LogApplier::is_refill_check_pending, this)}),
      scrub_worker_(loop, host.create_loop("shard-scrub"), state),
      repairer_(loop, scrub_worker_, state, directory_, peers_, copier_,
                {.request_flush = [this] { needs_prompt_flush_ = true; },
                 .reopen_store =
                     [this] {
                       reopen_delay_ = {};
                       stop_store();
                     },
                 .handle_write_error = [this](const Error& error) { record_error(error); }}),
      scrubber_({loop, state, peers_, scrub_worker_, identity.name, std::bind_front(&LogApplier::replace_range, this)},
                options.scrub_interval, [this] { record_scrub(); }),
      open_timer_(loop.create_timer([this] { this->open_store(); })),
      maintenance_timer_(loop.create_timer([this] { run_maintenance(); })),
      repair_timer_(loop.create_timer([this] { advance_repair(); })),
      gap_timer_(loop.create_timer([this] { cross_gap(); })) {
  open_timer_->start(Duration::zero());
}

void LogApplier::handle_directory_change() {
  state_.announced_point.store_point(directory_.get_commit_point());
  state_.trim_index = directory_.get_highest_trim_index();
  handle_notice_(directory_.get_topology(), directory_.get_commit_point());
}

void LogApplier::add_commit_hint(const CommitPoint& point) {
  commit_hint_ = point;
  if (follower_) follower_->add_commit_hint(commit_hint_);
}

void LogApplier::close_store() {
  if (writer_) std::exchange(writer_, nullptr)->close_view();
}

void LogApplier::open_store() {
  close_store();
  // The other loops release the store when they see the view without it.
  if (store_.use_count() > 1) return open_timer_->start(kReleasePollInterval);
  store_.reset();
  // Damage that persists is found again.
  damage_.reset();
  repair_sources_.reset();
  ++store_generation_;
  has_open_failed_ = true;
  open_time_ = flush_time_ = rebuild_progress_time_ = loop_.get_time();
  if (should_erase_) {
    count_probe("shard_store_erased");
    LOG_WARNING(
        "erasing the damaged row store; its files are kept until it is rebuilt from the log and other replicas");
  }
  Result<std::unique_ptr<RowStore>> store = open_store_(std::exchange(should_erase_, false));
  if (!store) return record_error(store.error());
  store_ = std::move(*store);
  // Both precede the first status of this store.
  check_damage();
  track_erased_rows();
  auto writer = ShardWriter::open(loop_, state_, directory_.get_identity(), store_, store_generation_, notify_readers_);
  if (!writer) return record_error(writer.error());
  writer_ = std::move(*writer);
  has_open_failed_ = false;
  watches_.publish_restart(writer_->get_position().point);
  directory_.add_known_point(writer_->get_position().point);
  if (const TopologyPtr& topology = writer_->get_layout().topology) directory_.connect_members(*topology);
  flushed_bytes_ = rebuild_index_ = 0;
  durable_progress_ = {};
  needs_prompt_flush_ = writer_->get_position().point.index == 0 || has_reported_error_;
  follow_log();
  maintenance_timer_->start(kMaintenanceInterval);
  repairer_.set_writer(writer_.get());
  repairer_.advance_repair();
  if (!repairer_.is_awaiting_flush()) return;
  // The first record may stop the store again, at other damage, which is located only after this repair.
  const Result<void> flush = store_->flush_writes();
  if (!flush && flush.error().code != ErrorCode::out_of_space) return record_error(flush.error());
  repairer_.advance_repair();
}

void LogApplier::handle_store_error(std::uint64_t store_generation, const Error& error) {
  if (store_generation != store_generation_ || !follower_) return;
  error.code == ErrorCode::corruption ? check_damage() : record_error(error);
}

void LogApplier::stop_store() {
  follower_.reset();
  record_saver_.reset();
  refill_recovery_.reset();
  next_refill_key_.clear();
  gap_base_.reset();
  copier_.restart_copying(nullptr);
  repairer_.set_writer(nullptr);
  maintenance_timer_->cancel();
  const bool was_stable = loop_.get_time() - open_time_ >= kStableDuration;
  reopen_delay_ = std::clamp(was_stable ? Duration::zero() : 2 * reopen_delay_, kMinReopenDelay, kMaxReopenDelay);
  open_timer_->start(reopen_delay_);
}

void LogApplier::record_error(const Error& error) {
  count_probe("shard_store_failed");
  stop_store();
  LOG_ERROR("the row store failed with {}: {}; reopening it in {} ms", get_error_name(error.code), error.message,
            to_milliseconds(reopen_delay_));
  if (error.code == ErrorCode::corruption) return record_damage(error);
  state_.store_error.set_value(damage_.value_or(error));
  has_reported_error_ = true;
}

// The error is published before the other servers are asked, so two damaged replicas never rely on each other.
void LogApplier::record_damage(const Error& error) {
  damage_ = error;
  state_.is_claiming_repair = true;
  state_.store_error.set_value(error);
  has_reported_error_ = true;
  repair_sources_.reset();
  repair_timer_->start(Duration::zero());
  if (writer_) repairer_.start_repair();
}

void LogApplier::check_damage() {
  const std::optional<Error> damage = store_->get_damage();
  if (!damage && std::exchange(damage_, std::nullopt)) needs_prompt_flush_ = true;
  if (!damage || damage_) return;
  LOG_ERROR(
      "the row store found corruption: {}; it serves its other rows until other servers can replace the damaged ones",
      damage->message);
  record_damage(*damage);
}

void LogApplier::replace_range(const KeyRange& range) {
  if (!follower_ || gap_base_ || !writer_->get_layout().topology ||
      !writer_->get_layout().available.find_range(range.begin, range.end)) {
    return;
  }
  if (const Result<void> result = writer_->distrust_range(range); !result) return record_error(result.error());
  copier_.restart_copying(writer_.get());
}

void LogApplier::record_scrub() {
  if (!follower_) return;
  if (const Result<void> result = writer_->record_scrub(); !result) record_error(result.error());
}

bool LogApplier::request_erasure() {
  if (writer_ && repairer_.get_phase() == DamageRepairer::Phase::idle) repairer_.start_repair();
  const DamageRepairer::Phase phase = repairer_.get_phase();
  const bool is_confined = !has_open_failed_ && phase != DamageRepairer::Phase::unconfined;
  if (is_confined && (phase != DamageRepairer::Phase::lacks_source || !repair_sources_->can_replay_shards())) {
    state_.is_claiming_repair = false;
    return false;
  }
  return repair_sources_->request_erasure(follower_ ? store_.get() : nullptr);
}

void LogApplier::advance_repair() {
  const bool needs_space = follower_ && state_.statistics.get_value().needs_erased_space;
  if (should_erase_ || (!damage_ && !needs_space && !is_rebuild_stalled())) return repair_sources_.reset();
  repair_timer_->start(kRepairPollInterval);
  if (!repair_sources_) repair_sources_ = std::make_unique<RepairSources>(loop_, directory_, state_.is_claiming_repair);
  repair_sources_->connect_servers();
  if (damage_ && request_erasure()) {
    should_erase_ = true;
    if (follower_) stop_store();
    close_store();
  } else if (is_rebuild_stalled() && repair_sources_->lacks_intact_replica()) {
    count_probe("shard_erased_rows_restored");
    LOG_WARNING("the rebuild of the row store has no source; returning to the damaged rows");
    if (record_saver_) record_saver_->write_buffer();
    if (const Result<void> result = store_->restore_erased_rows(); !result) return record_error(result.error());
    stop_store();
    close_store();
  } else if (!damage_ && needs_space && repair_sources_->can_delete_erased_rows()) {
    store_->release_erased_rows();
  }
}

// Reopening would discard the applied records in memory, and with them the only readable copy of the newest version.
void LogApplier::record_full_disk(const Error& error) {
  count_probe("shard_flush_out_of_space");
  options_.handle_full_disk(true);
  if (!std::exchange(has_reported_error_, true)) LOG_ERROR("the row store lacks disk space: {}", error.message);
  state_.store_error.set_value(damage_.value_or(error));
  needs_prompt_flush_ = true;
}

void LogApplier::clear_error() {
  if (const auto error = store_->get_space_error()) return record_full_disk(*error);
  if (damage_ || !std::exchange(has_reported_error_, false)) return;
  LOG_INFO("the row store works again");
  options_.handle_full_disk(false);
  state_.store_error.set_value(std::nullopt);
}

void LogApplier::follow_log() {
  LogFollower::Options options{.next_index = writer_->get_position().point.index + 1,
                               .accepts_watermarks = true,
                               .server_name = directory_.get_identity().name};
  if (!is_whole_key_space(writer_->get_assigned())) options.filter = writer_->get_assigned();
  follower_ = std::make_unique<LogFollower>(
      loop_, directory_, std::move(options),
      LogFollower::Handlers{
          .handle_gap = [this](const proto::LogBase& base) { handle_gap(base); },
          .handle_records = [this](std::span<const LogRecordPtr> records) { handle_records(records); }});
  follower_->add_commit_hint(commit_hint_);
  copier_.restart_copying(writer_.get());
}

void LogApplier::handle_gap(const proto::LogBase& base) {
  const std::uint64_t applied_index = writer_->get_position().point.index;
  if (base.point().index() <= applied_index) return;
  count_probe("shard_log_gap");
  LOG_WARNING("the log no longer holds index {}; continuing after index {} and copying the rows that differ",
              applied_index + 1, base.point().index());
  gap_base_ = base;
  copier_.restart_copying(nullptr);
  gap_timer_->start(Duration::zero());
}

void LogApplier::cross_gap() {
  if (!gap_base_) return;
  const std::uint64_t applied_index = writer_->get_position().point.index;
  const Result<std::vector<LogRecordPtr>> records = load_saved_records(*store_, applied_index + 1);
  if (!records) return record_error(records.error());
  if (!records->empty()) return apply_saved_records(*records);
  // The saved records have passed this base, and another log replica has a higher one.
  if (applied_index >= gap_base_->point().index()) {
    gap_base_.reset();
    return follow_log();
  }
  if (const Result<void> result = writer_->skip_to_base(*gap_base_); !result) return record_error(result.error());
  gap_base_.reset();
  watches_.publish_restart(writer_->get_position().point);
  needs_prompt_flush_ = true;
  follow_log();
}

void LogApplier::apply_saved_records(std::span<const LogRecordPtr> records) {
  for (const LogRecordPtr& saved_record : records) {
    const LogRecordPtr record = saved_record->filter_mutations(writer_->get_assigned());
    if (const Result<void> result = writer_->apply_records({&record, 1}); !result) return record_error(result.error());
  }
  const CommitPoint& point = writer_->get_position().point;
  LOG_INFO("applied the saved log through index {} to the restored rows", point.index);
  watches_.publish_restart(point);
  if (point.index < directory_.get_highest_base_index()) return gap_timer_->start(Duration::zero());
  gap_base_.reset();
  follow_log();
}

void LogApplier::handle_records(std::span<const LogRecordPtr> records) {
  directory_.merge_point(records.back()->get_header().get_point());
  if (gap_base_) return;
  while (!records.empty() && records.front()->get_header().index <= writer_->get_position().point.index) {
    records = records.subspan(1);
  }
  while (!records.empty()) {
    const auto change =
        std::ranges::find_if(records, [](const LogRecordPtr& record) { return record->changes_topology(); });
    const bool has_change = change != records.end() && (change == records.begin() || !(*change)->find_publication());
    const std::span batch(records.begin(), has_change ? change + 1 : change);
    records = records.subspan(batch.size());
    const std::vector<KeyRange> filter = has_change ? writer_->get_assigned() : std::vector<KeyRange>();
    if (const Result<void> result = writer_->apply_records(batch); !result) return record_error(result.error());
    // Each commit before the leader learns of a full disk must fit in the reserve.
    if (const auto error = has_reported_error_ ? std::nullopt : store_->get_space_error()) record_full_disk(*error);
    watches_.publish_records(batch);
    copier_.keep_records(batch);
    if (const proto::ImportJob* job = batch.back()->find_publication()) {
      // Replaying the record would not add the imported rows to a copy that began before it.
      copier_.restart_range({job->begin(), job->end()});
      needs_prompt_flush_ = true;
    }
    // The remaining records were filtered for the old assignment.
    if (has_change && writer_->get_assigned() != filter) return follow_log();
  }
}

void LogApplier::run_maintenance() {
  maintenance_timer_->start(kMaintenanceInterval);
  state_.hinted_index = 0;
  state_.copy_resume_time = copier_.get_resume_time();
  check_damage();
  track_rebuild_progress();
  if (state_.statistics.get_value().needs_erased_space || is_rebuild_stalled()) repair_timer_->start(Duration::zero());
  const std::string durable_metadata = store_->get_durable_metadata();
  const ShardPosition durable_position = decode_position(durable_metadata).value_or(ShardPosition{});
  flush_if_due(durable_metadata, durable_position.point.index);
  release_if_rebuilt(durable_position);
  track_erased_rows();
  advance_gc_watermark(durable_position);
  recover_refills();
}

// A partial copy would make the stored rows unverifiable, and its source may be the only replica that has recovered.
bool LogApplier::is_refill_check_pending(const KeyRange& shard) const {
  return writer_->get_position().needs_scrub && shard.begin >= next_refill_key_ &&
         RefillRecovery::find_candidate(*writer_, shard.begin) == shard;
}

void LogApplier::recover_refills() {
  if (!follower_ || gap_base_ || !writer_->get_position().needs_scrub) return refill_recovery_.reset();
  if (rebuild_index_ == 0 || writer_->get_position().point.index < rebuild_index_) return;
  const ClusterVersion cluster_version = get_cluster_version(*writer_->get_layout().topology);
  if (std::exchange(refill_cluster_version_, cluster_version) != cluster_version) {
    refill_recovery_.reset();
    next_refill_key_.clear();
  }
  if (!refill_recovery_) {
    std::optional<KeyRange> range = RefillRecovery::find_candidate(*writer_, next_refill_key_);
    if (!range) return;
    refill_recovery_ =
        std::make_shared<RefillRecovery>(loop_, directory_, scrub_worker_, *writer_, std::move(*range), options_);
  }
  const Result<bool> has_ended = refill_recovery_->advance_recovery();
  if (!has_ended) return record_error(has_ended.error());
  if (!*has_ended) return;
  const KeyRange range = std::exchange(refill_recovery_, nullptr)->get_range();
  next_refill_key_ = range.end;
  copier_.restart_range(range);
  needs_prompt_flush_ = true;
}

void LogApplier::advance_gc_watermark(const ShardPosition& durable_position) {
  const Instant now = loop_.get_time();
  if (now - gc_watermark_time_ < options_.version_retention / kGcWatermarkStepsPerRetention) return;
  gc_watermark_time_ = now;
  state_.retention.revoke_pins(state_.statistics.get_value().pins, now);
  // A reopened store is behind the watermark until it has applied the log again.
  const Version gc_watermark = std::min(state_.retention.release_versions(now), writer_->get_position().point.version);
  store_->set_retained_versions(state_.retention.list_retained_versions());
  if (const Result<void> result = writer_->raise_gc_watermark(gc_watermark, durable_position); !result) {
    record_error(result.error());
  }
}

void LogApplier::track_erased_rows() {
  trimmed_index_ = std::max(trimmed_index_, directory_.get_highest_base_index());
  const std::uint64_t index = decode_position(store_->get_erased_metadata()).value_or(ShardPosition{}).point.index;
  const std::uint64_t saved_index = std::max(index, store_->get_saved_index());
  if (index == 0 || std::max(saved_index, record_saver_ ? record_saver_->get_last_index() : 0) < trimmed_index_) {
    state_.erased_index = 0;
    return record_saver_.reset();
  }
  // The saved records share a disk with damaged rows, so they replace only the log that the leader no longer keeps.
  state_.erased_index = index >= trimmed_index_ ? index : saved_index;
  if (record_saver_ || !follower_ || writer_->get_position().point.index < saved_index) return;
  const TopologyPtr& topology = writer_->get_layout().topology;
  record_saver_ =
      std::make_unique<RecordSaver>(loop_, directory_, *store_, saved_index,
                                    topology->index() <= saved_index ? topology : nullptr, options_.flush_interval);
}

void LogApplier::track_rebuild_progress() {
  if (const std::uint64_t commit_index = directory_.get_commit_point().index;
      rebuild_index_ == 0 && commit_index != 0) {
    rebuild_index_ = std::max<std::uint64_t>(commit_index, state_.erased_index);
  }
  const ShardPosition& position = writer_->get_position();
  const bool has_replayed_log = rebuild_index_ != 0 && position.point.index >= rebuild_index_;
  if (has_replayed_log && !damage_) state_.is_claiming_repair = false;
  const bool is_copying = writer_->has_missing_ranges();
  if (has_replayed_log && !is_copying && position.needs_scrub) scrubber_.expedite_background_pass();
  const std::uint64_t progress = position.copy_sequence + std::min(position.point.index, rebuild_index_);
  if (std::exchange(rebuild_progress_, progress) != progress || (has_replayed_log && !is_copying)) {
    rebuild_progress_time_ = loop_.get_time();
  }
}

bool LogApplier::is_rebuild_stalled() const {
  return follower_ && state_.erased_index != 0 && loop_.get_time() - rebuild_progress_time_ >= kRebuildStallTimeout;
}

void LogApplier::release_if_rebuilt(const ShardPosition& durable_position) {
  if (rebuild_index_ != 0 && durable_position.point.index >= rebuild_index_ && !writer_->has_missing_ranges() &&
      durable_position.copy_sequence == writer_->get_position().copy_sequence) {
    store_->release_erased_rows();
  }
}

void LogApplier::flush_if_due(const std::string& durable_metadata, std::uint64_t durable_index) {
  const ShardPosition& position = writer_->get_position();
  const Instant now = loop_.get_time();
  if (state_.flush_start_time.load() != Instant::max()) return;
  // The store also flushes by itself. Another flush soon afterwards would add a small run, and so hasten a merge.
  if (durable_index > std::exchange(durable_progress_.index, durable_index)) {
    durable_progress_ = {durable_index, now, writer_->get_written_bytes()};
  }
  if (position.point.index == 0 || durable_metadata == encode_position(position)) {
    if (now - open_time_ >= kPromptFlushInterval) clear_error();
    return;
  }
  const std::uint64_t written_bytes = writer_->get_written_bytes();
  const bool is_at_limit = now - std::max(flush_time_, durable_progress_.time) >= options_.flush_interval ||
                           written_bytes - durable_progress_.written_bytes >= options_.flush_bytes;
  // The leader permitted the trim for an earlier disk of this server, or without waiting for it.
  const bool has_passed_trim = durable_index < state_.trim_index && state_.trim_index <= position.point.index;
  const bool is_prompt = (needs_prompt_flush_ || has_passed_trim) && now - flush_time_ >= kPromptFlushInterval;
  // Shard sizes count only flushed rows, so a newly opened store is flushed each time it has doubled.
  const bool has_doubled = written_bytes - flushed_bytes_ >= std::max(flushed_bytes_, kFirstFlushBytes);
  const bool has_unreported_error = !has_reported_error_ && state_.statistics.get_value().is_out_of_space;
  const bool is_requested = state_.requested_flush_index.exchange(0) > durable_index;
  if (!is_at_limit && !is_prompt && !has_doubled && !is_requested && !has_unreported_error) return;
  state_.flush_start_time = now;
  needs_prompt_flush_ = false;
  flush_time_ = now;
  flushed_bytes_ = durable_progress_.written_bytes = written_bytes;
  flush_loop_.post([this, store_generation = store_generation_] {
    // Taken from the view, because a task that owned the store and never ran would outlive the server.
    const ShardViewPtr view = state_.view.get_value();
    const bool is_open = view->store && view->store_generation == store_generation;
    loop_.post([this, store_generation, result = is_open ? view->store->flush_writes() : Result<void>()] {
      state_.flush_start_time = Instant::max();
      if (!follower_ || store_generation != store_generation_) return;
      if (!result && result.error().code != ErrorCode::out_of_space) return record_error(result.error());
      result ? clear_error() : record_full_disk(result.error());
    });
  });
}

}  // namespace tillerkv

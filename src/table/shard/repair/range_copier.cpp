#include "table/shard/repair/range_copier.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kWarningInterval = 5s;
// A copy omits the history after this many consecutive transfers of one key have found it unreadable.
constexpr int kMaxFailureCount = 4;
// The rate limit lets this much unused time be made up for.
constexpr Duration kBurstDuration = 20ms;
// A comparison of equal rows copies nothing, and counts as progress for this long.
constexpr Duration kProgressDuration = 1s;

}  // namespace

RangeCopier::RangeCopier(EventLoop& loop, EventLoop& worker_loop, ShardState& state, const ReplicaDiscovery& directory,
                         PeerClient& peers, const ShardOptions& options, Handlers handlers)
    : loop_(loop),
      state_(state),
      directory_(directory),
      peers_(peers),
      worker_(loop, worker_loop, state),
      options_(options),
      handlers_(std::move(handlers)),
      timer_(loop.create_timer([this] { advance_jobs(); })) {}

void RangeCopier::restart_copying(ShardWriter* writer) {
  const auto is_unassigned = [writer](const Job& job) {
    return !writer || std::ranges::none_of(writer->get_assigned(), [&](const KeyRange& range) {
      return range.begin <= job.remaining.begin && job.remaining.end <= range.end;
    });
  };
  if (std::erase_if(jobs_, is_unassigned) > 0) count_probe("copy_cancelled");
  writer_ = writer;
  if (!writer) {
    // As after a restart, the new copy does not wait for the cost of an earlier one.
    next_step_time_ = resume_time_ = {};
    last_step_cost_ = {};
    excess_bytes_ = 0;
  }
  timer_->start(Duration::zero());
}

void RangeCopier::restart_range(const KeyRange& range) {
  std::erase_if(jobs_,
                [&](const Job& job) { return job.remaining.begin < range.end && range.begin < job.remaining.end; });
  timer_->start(Duration::zero());
}

void RangeCopier::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) jobs_.clear();
  timer_->start(Duration::zero());
}

void RangeCopier::keep_records(std::span<const LogRecordPtr> records) {
  for (const LogRecordPtr& record : records) excess_bytes_ -= std::min(excess_bytes_, record->get_bytes().size());
  for (const Job& job : jobs_) {
    if (job.transfer) job.transfer->keep_records(records);
  }
}

std::optional<RangeCopier::Job> RangeCopier::find_next_job() {
  const ShardLayout& layout = writer_->get_layout();
  const proto::Topology& topology = *layout.topology;
  const std::string& name = directory_.get_identity().name;
  for (int visited_count = 0; visited_count < topology.shards_size(); ++visited_count) {
    shard_cursor_ = (shard_cursor_ + 1) % topology.shards_size();
    const proto::Shard& shard = topology.shards(shard_cursor_);
    if (!is_shard_assigned(shard, name)) continue;
    const auto missing = layout.available.find_missing(shard.begin(), get_shard_end(topology, shard_cursor_));
    if (missing && handlers_.is_copy_deferred(get_shard_range(topology, shard_cursor_))) continue;
    if (missing && std::ranges::none_of(jobs_, [&](const Job& job) {
          return job.remaining.begin < missing->end && missing->begin < job.remaining.end;
        })) {
      return Job{*missing, missing->begin, directory_.get_commit_point().index};
    }
  }
  return std::nullopt;
}

void RangeCopier::advance_jobs() {
  if (is_paused_ || !writer_) return;
  if (!writer_->has_missing_ranges()) {
    jobs_.clear();
    history_failures_.clear();
    return remove_staged_files();
  }
  may_have_staged_files_ = true;
  const Instant now = loop_.get_time();
  std::erase_if(jobs_, [&](const Job& job) {
    const AvailableRanges& available = writer_->get_layout().available;
    return job.release_time <= now || (!job.transfer && available.overlaps_range(job.remaining));
  });
  while (std::ssize(jobs_) < options_.parallel_copy_count) {
    std::optional<Job> job = find_next_job();
    if (!job) break;
    jobs_.push_back(std::move(*job));
  }
  timer_->start(kRetryDelay);
  if (should_pause_steps()) return;
  for (Job& job : jobs_) {
    if ((job.transfer && job.transfer->get_state() != RangeTransfer::State::ready) ||
        writer_->get_position().point.index < job.start_index) {
      continue;
    }
    if (now < next_step_time_) return timer_->start(std::min(next_step_time_ - now, kRetryDelay));
    // Charging the expected cost now spaces the steps, which would otherwise start and end together.
    job.charged_cost = last_step_cost_;
    next_step_time_ = std::max(next_step_time_, now - kBurstDuration) + job.charged_cost;
    start_step(job);
  }
}

// A crash or a cancelled transfer leaves them.
void RangeCopier::remove_staged_files() {
  if (!std::exchange(may_have_staged_files_, false)) return;
  const auto remove_files = [](RowStore& store) -> Result<void> {
    const Result<std::vector<StagedFile>> files = store.get_staged_files().list_files();
    RETURN_IF_ERROR(files);
    for (const StagedFile& file : *files) {
      if (file.name.starts_with(kCopyFilePrefix)) RETURN_IF_ERROR(store.get_staged_files().remove_file(file.name));
    }
    return {};
  };
  worker_.post_work(remove_files, [this](const Result<void>& result) { may_have_staged_files_ |= !result; });
}

// While flushes are behind, copies write at most as many bytes as the log, so neither can starve the other. On a full
// disk the last buffer is left to the log.
bool RangeCopier::should_pause_steps() const {
  const RowStoreStatistics statistics = state_.statistics.get_value();
  return statistics.is_flush_behind && (statistics.is_out_of_space || excess_bytes_ > 0);
}

void RangeCopier::start_step(Job& job) {
  if (!job.transfer) {
    RangeTransfer::Context context{loop_,
                                   state_,
                                   peers_,
                                   worker_,
                                   *writer_,
                                   options_,
                                   std::bind_front(&RangeCopier::handle_step_end, this),
                                   handlers_.handle_write_error};
    // Otherwise a part that this server has dropped would exclude the older versions from the whole transfer.
    job.transfer = std::make_shared<RangeTransfer>(std::move(context),
                                                   writer_->get_layout().past.find_uniform_prefix(job.remaining),
                                                   job.begin, job.is_history_unreadable);
  }
  std::shared_ptr(job.transfer)->start_step();
}

// Counts the failure of the transfer of `job`, and returns whether no source can supply the history.
bool RangeCopier::count_failure(const Job& job) {
  if (!job.transfer->has_found_unreadable_history()) {
    history_failures_.erase(job.remaining.begin);
    return false;
  }
  const Instant now = loop_.get_time();
  HistoryFailures& failures = history_failures_.try_emplace(job.remaining.begin, now).first->second;
  return ++failures.count >= kMaxFailureCount && now - failures.start_time >= kHistoryTimeout;
}

void RangeCopier::handle_step_end(RangeTransfer& transfer, std::size_t bytes, std::uint32_t row_count) {
  const auto job = std::ranges::find(jobs_, &transfer, [](const Job& entry) { return entry.transfer.get(); });
  if (job == jobs_.end()) return;
  const Instant now = loop_.get_time();
  timer_->start(Duration::zero());
  // Redundancy of the newest rows comes first.
  if (transfer.get_state() == RangeTransfer::State::failed && count_failure(*job)) {
    LOG_WARNING("copying the rows from {} without history: {}", quote_key(job->remaining.begin),
                transfer.get_failure().message);
    job->remaining =
        writer_->get_layout().available.find_missing(job->remaining.begin, job->remaining.end).value_or(job->remaining);
    job->is_history_unreadable = true;
    return job->transfer.reset();
  }
  if (transfer.get_state() == RangeTransfer::State::failed) {
    job->release_time = now + kRetryDelay;
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    LOG_WARNING("cannot copy the rows from {}: {}", quote_key(job->remaining.begin), transfer.get_failure().message);
    return;
  }
  state_.copied_bytes += bytes;
  last_step_cost_ = std::max(
      Duration(1s) * static_cast<std::int64_t>(bytes) / static_cast<std::int64_t>(options_.copy_bytes_per_second),
      Duration(1s) * row_count / options_.copy_rows_per_second);
  next_step_time_ += last_step_cost_ - job->charged_cost;
  resume_time_ = std::max(next_step_time_, now + kProgressDuration);
  excess_bytes_ = state_.statistics.get_value().is_flush_behind ? excess_bytes_ + bytes : 0;
  if (transfer.get_state() != RangeTransfer::State::complete) return;
  job->remaining.begin = transfer.get_range().end;
  job->transfer.reset();
  if (job->remaining.begin < job->remaining.end) return;
  jobs_.erase(job);
  handlers_.handle_range_copied();
}

}  // namespace tillerkv

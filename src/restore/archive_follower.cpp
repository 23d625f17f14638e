#include "restore/archive_follower.h"

#include <deque>

#include "archive/manifest.h"
#include "archive/timestamps.h"
#include "client/error_classes.h"
#include "common/test_hooks.h"
#include "restore/lost_shard_restore.h"
#include "restore/skipped_ranges.h"
#include "restore/system_rows.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

// A request ends with the first batch that takes it past this size. Any batch fits in kMaxPackedListBytes.
constexpr std::size_t kTargetRequestBytes = std::size_t{512} << 10;
constexpr std::size_t kMaxPendingRequestCount = 8;
constexpr Duration kPollInterval = 100ms;
// An idle follower rewrites the cursor, which updates the leader's lag metric and detects the promotion.
constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kLostRangeCheckInterval = 2s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kReportInterval = 10s;

// `corruption` is not among these: a file is also missing while its share is unmounted.
bool is_permanent(ErrorCode code) {
  return client::is_request_error(code) || code == ErrorCode::protocol_error || code == ErrorCode::wrong_cluster ||
         code == ErrorCode::closed;
}

KeyRange get_imported_range(const ArchivedCommit& commit) {
  std::optional<KeyRange> range;
  visit_mutations(commit.mutations, [&](const Mutation& mutation) {
    if (!range) range = {.begin = std::string(mutation.key)};
    range->end = mutation.operand;
  });
  return range.value_or(KeyRange());
}

// Replays from one position. After an error or an import, the position must be read again.
class Follower {
 public:
  Follower(const Database& database, const ArchiveReader& archive, const TransferOptions& options,
           const StandbyPosition& position)
      : database_(database),
        client_(database, options.request_timeout),
        archive_(archive),
        options_(options),
        skipped_count_(position.state.skipped_count),
        known_version_(position.read_version),
        cursor_(position.cursor),
        condition_(create_condition(position)),
        sessions_(position.cursor.max_session_end()),
        lost_ranges_(position.lost_ranges),
        is_cursor_lost_(position.has_lost_system_rows()) {
    cursor_.clear_is_crossing_requested();
  }

  // Succeeds after an import, and when the standby cluster has lost a range.
  Result<void> replay_archive() {
    for (Instant check_time = blocking::get_time() + kLostRangeCheckInterval;;) {
      const Result<ArchiveSummary> summary = archive_.refresh_summary();
      RETURN_IF_ERROR(summary);
      if (!lost_ranges_.empty()) return refill_lost_range(*summary);
      if (const Instant now = blocking::get_time(); now >= check_time) {
        check_time = now + kLostRangeCheckInterval;
        const Result<proto::ImportReply> imports = blocking::wait_for(query_imports(client_));
        RETURN_IF_ERROR(imports);
        if (!imports->lost_ranges().empty()) return wait_for_replies(0);
      }
      cursor_.set_report_version(known_version_);
      cursor_.set_archived_version(std::max(cursor_.archived_version(), summary->log_intervals.back().last_version));
      for (const proto::KeyRange& skipped : cursor_.skipped_ranges()) {
        const KeyRange range{skipped.begin(), skipped.end()};
        if (can_load_range(*summary, range)) return import_range(range, cursor_.version());
      }
      const std::vector<RestorableInterval>& intervals = summary->intervals;
      const auto interval =
          std::ranges::upper_bound(intervals, cursor_.version(), {}, &RestorableInterval::max_version);
      if (interval == intervals.end()) {
        RETURN_IF_ERROR(wait_for_commits(*summary));
        if (imported_range_) return {};
        continue;
      }
      cursor_.clear_is_at_gap();
      if (!can_replay(*summary, *interval)) return reload_all_rows(intervals.back());
      const Result<void> result = archive_.read_commits(
          get_whole_key_space(), cursor_.version(), interval->max_version, OutsideMutations::none,
          std::bind_front(&Follower::add_commit, this), std::bind_front(&Follower::stop_at_import, this));
      if (imported_range_) {
        const Version version = cursor_.version() + 1;
        return list_intact_partitions(archive_, *imported_range_, version) ? import_range(*imported_range_, version)
                                                                           : reload_all_rows(intervals.back());
      }
      RETURN_IF_ERROR(result);
      cursor_.set_version(interval->max_version);
      cursor_.set_time_ms(interval->max_time_ms);
      cursor_.set_is_at_gap(std::next(interval) == intervals.end() && find_log_end(*summary) > cursor_.version());
      RETURN_IF_ERROR(send_mutations(kMaxPendingRequestCount));
    }
  }

 private:
  bool can_replay(const ArchiveSummary& summary, const RestorableInterval& interval) const {
    return cursor_.skipped_ranges().empty() && interval.min_version <= cursor_.version() + 1 &&
           std::ranges::any_of(summary.log_intervals, [&](const LogInterval& log) {
             return log.after_version <= cursor_.version() && interval.max_version <= log.last_version;
           });
  }

  // Whether the archive holds `range` at the cursor. A version inside a closed gap can need a damaged file.
  bool can_load_range(const ArchiveSummary& summary, const KeyRange& range) const {
    const auto interval =
        std::ranges::lower_bound(summary.intervals, cursor_.version(), {}, &RestorableInterval::max_version);
    const bool is_in_closed_gap = interval != summary.intervals.end() && interval->min_version > cursor_.version();
    return !is_in_closed_gap && list_intact_partitions(archive_, range, cursor_.version());
  }

  Result<void> wait_for_commits(const ArchiveSummary& summary) {
    RETURN_IF_ERROR(wait_for_replies(0));
    blocking::sleep_for(kPollInterval);
    const Version log_end = find_log_end(summary);
    cursor_.set_is_at_gap(log_end > cursor_.version());
    // A request that precedes this follower's first write is that of a promotion that may have been interrupted.
    if (cursor_.is_at_gap() && send_time_ != Instant()) {
      const Result<StandbyPosition> position = read_standby_position(client_);
      RETURN_IF_ERROR(position);
      if (position->cursor.is_crossing_requested()) return cross_gap(log_end);
    }
    if (blocking::get_time() - send_time_ < kHeartbeatInterval) return {};
    if (!summary.intervals.empty() && summary.intervals.back().max_version == cursor_.version()) {
      cursor_.set_time_ms(summary.intervals.back().max_time_ms);
    }
    return send_mutations(0);
  }

  // Returns the version through which cross_gap can replay.
  Version find_log_end(const ArchiveSummary& summary) const {
    const auto log = std::ranges::upper_bound(summary.log_intervals, cursor_.version(), {}, &LogInterval::last_version);
    const bool is_continued = log != summary.log_intervals.end() && log->after_version <= cursor_.version();
    return is_continued && unskippable_version_ != cursor_.version() + 1 ? log->last_version : cursor_.version();
  }

  // Whether the standby cluster has rows in `range` after the mutations that have been added.
  Result<bool> has_rows(KeyRange range) {
    RETURN_IF_ERROR(send_mutations(0));
    while (true) {
      const Result<proto::RangeReply> page = blocking::wait_for(client_.read_page(known_version_, range, 1));
      RETURN_IF_ERROR(page);
      if (page->row_count() > 0 || !page->has_resume_key()) return page->row_count() > 0;
      range.begin = page->resume_key();
    }
  }

  // Whether the archive yields all rows of `range` at the cursor. Only a read finds the damage that no writer has
  // marked.
  bool can_read_range(const KeyRange& range) const {
    const Result<std::vector<ArchivePartition>> partitions = archive_.list_partitions(range, cursor_.version());
    return partitions && scan_partitions(create_range_reader(archive_, cursor_.version()), *partitions, options_);
  }

  // Replays the log alone, and leaves the range of each import or prefix restore empty. It stops before deleting rows
  // that no command could load again: those that an inexact refill replaces, or that the archive cannot read.
  // It also stops before the first write to such a range, since it could apply only a part of that commit.
  // It ends with the load of an import that the archive has copied, which keeps the old rows until its commit.
  Result<void> cross_gap(Version log_end) {
    options_.report_progress(fmt::format("a forced promotion crosses the gap after version {}", cursor_.version()));
    // The state after the last whole batch.
    Version batch_version = cursor_.version();
    std::uint64_t batch_time_ms = cursor_.time_ms();
    std::size_t batch_bytes = mutations_.size();
    const auto replay_commit = [&](const ArchivedCommit& commit) -> Result<void> {
      if (!commit.is_import && has_skipped_write(commit.mutations, cursor_) && is_safeguard_enabled("whole_commits")) {
        mutations_.resize(batch_bytes);
        cursor_.set_version(batch_version);
        cursor_.set_time_ms(batch_time_ms);
        unskippable_version_ = batch_version + 1;
        return make_error(ErrorCode::cancelled, "version {} writes to a skipped range", commit.version);
      }
      RETURN_IF_ERROR(add_commit(commit));
      if (commit.ends_batch || commit.is_import) {
        batch_version = commit.version;
        batch_time_ms = commit.commit_time_ms;
        batch_bytes = mutations_.size();
      }
      return {};
    };
    const auto skip_import = [&](const ArchivedCommit& commit) -> Result<void> {
      const KeyRange range = get_imported_range(commit);
      const proto::ImportJob::Kind kind = get_job_kind(commit.annotation, range);
      if (kind == proto::ImportJob::EXACT_REFILL) {
        return replay_commit({.version = commit.version, .commit_time_ms = commit.commit_time_ms, .ends_batch = true});
      }
      if (list_intact_partitions(archive_, range, commit.version)) return stop_at_import(commit);
      cursor_.set_version(commit.version - 1);
      const bool is_prefix_restore = kind == proto::ImportJob::PREFIX_RESTORE;
      const Result<bool> must_keep_rows =
          is_prefix_restore && can_read_range(range) ? Result<bool>(false) : has_rows(range);
      RETURN_IF_ERROR(must_keep_rows);
      if (!*must_keep_rows && add_skipped_range(range, cursor_)) return replay_commit(commit);
      unskippable_version_ = commit.version;
      return make_error(ErrorCode::cancelled, "the import at version {} cannot be skipped", commit.version);
    };
    const Result<void> result = archive_.read_commits(get_whole_key_space(), cursor_.version(), log_end,
                                                      OutsideMutations::none, replay_commit, skip_import);
    if (imported_range_) return import_range(*imported_range_, cursor_.version() + 1);
    const bool is_stopped = unskippable_version_ > cursor_.version();
    if (!is_stopped) RETURN_IF_ERROR(result);
    cursor_.set_version(is_stopped ? unskippable_version_ - 1 : log_end);
    return send_mutations(0);
  }

  // Stops the read, with the cursor directly before the import.
  Result<void> stop_at_import(const ArchivedCommit& commit) {
    imported_range_ = get_imported_range(commit);
    cursor_.set_version(commit.version - 1);
    return make_error(ErrorCode::cancelled, "version {} is an import", commit.version);
  }

  Result<void> add_commit(const ArchivedCommit& commit) {
    visit_mutations(commit.mutations, [this](const Mutation& mutation) {
      if (mutation.type == MutationType::set) sessions_.add_row(mutation.key, mutation.operand);
      append_converted_mutation(mutations_, mutation, skipped_count_);
    });
    cursor_.set_version(commit.version);
    cursor_.set_time_ms(commit.commit_time_ms);
    if (!commit.ends_batch || mutations_.size() < kTargetRequestBytes) return {};
    return send_mutations(kMaxPendingRequestCount);
  }

  Result<void> send_mutations(std::size_t max_pending_count) {
    proto::CommitRequest request = create_restore_request(proto::AdminRequest::Restore::REPLAY);
    request.set_mutations(mutations_);
    mutations_.clear();
    cursor_.set_max_session_end(sessions_.get_max_session_end());
    *request.mutable_admin()->mutable_restore()->mutable_cursor() = cursor_;
    *request.mutable_admin()->mutable_cursor_condition() =
        std::exchange(condition_, create_condition({.cursor = cursor_}));
    replies_.push_back(client_.send_commit(std::move(request)));
    send_time_ = blocking::get_time();
    if (send_time_ >= report_time_ + kReportInterval) {
      report_time_ = send_time_;
      options_.report_progress(
          fmt::format("replaying version {} of {}", cursor_.version(), format_time(cursor_.time_ms())));
    }
    return wait_for_replies(max_pending_count);
  }

  Result<void> wait_for_replies(std::size_t max_pending_count) {
    for (; !replies_.empty() && (replies_.size() > max_pending_count || replies_.front().await_ready());
         replies_.pop_front()) {
      const Result<proto::CommitReply> reply = blocking::wait_for(replies_.front());
      RETURN_IF_ERROR(reply);
      known_version_ = std::max(known_version_, reply->known_point().version());
    }
    return {};
  }

  // The standby cluster has lost the range, and has discarded the mutations that were replayed into it since.
  Result<void> refill_lost_range(const ArchiveSummary& summary) {
    const KeyRange& range = lost_ranges_.front();
    options_.report_progress(fmt::format("the standby cluster has lost the range {}", quote_range(range)));
    if (!is_cursor_lost_ && can_load_range(summary, range)) return import_range(range, cursor_.version());
    if (summary.intervals.empty() || summary.intervals.back().max_version < cursor_.version()) {
      return make_error(ErrorCode::unavailable, "the archive cannot restore version {} or a later one",
                        cursor_.version());
    }
    // Without its cursor, the standby cluster may hold the only copy of what a damaged file contained.
    if (const Version version = summary.last_damaged_version;
        is_cursor_lost_ && version > summary.intervals.back().max_version) {
      return make_error(
          ErrorCode::unavailable,
          "a reload could undo commits through version {}, which the archive cannot restore; let its writer end "
          "that gap, or restore into a new cluster",
          version);
    }
    return reload_all_rows(summary.intervals.back());
  }

  // The cluster keeps its rows, and can be promoted, until the import replaces them in one commit.
  Result<void> reload_all_rows(const RestorableInterval& interval) {
    Result<proto::ImportReply> imports = blocking::wait_for(query_imports(client_, get_standby_job_name()));
    RETURN_IF_ERROR(imports);
    const proto::ImportJob& job = imports->job();
    const Version begun_version = is_job_active(job) ? get_source_version(job, archive_.get_summary().backup_id) : 0;
    const bool is_resumed = begun_version >= interval.min_version && get_job_range(job) == get_whole_key_space();
    const Version version = is_resumed ? begun_version : interval.max_version;
    options_.report_progress(fmt::format("the replay cannot continue, so all rows of version {} are loaded", version));
    return import_range(get_whole_key_space(), version);
  }

  Result<void> import_range(const KeyRange& range, Version version) {
    // The new job hides the previous one, whose publication may be the only record of the cursor.
    if (!is_cursor_lost_) RETURN_IF_ERROR(send_mutations(0));
    // The standby cluster may hold the only copy of a range that the archive's cluster has lost, so it waits for the
    // refill.
    const Result<std::vector<ArchivePartition>> partitions = list_intact_partitions(archive_, range, version);
    RETURN_IF_ERROR(partitions);
    const RangeReader read_range = create_range_reader(archive_, version);
    const Result<RowLayout> layout = scan_partitions(sessions_.observe_rows(read_range), *partitions, options_);
    RETURN_IF_ERROR(layout);

    const Result<StandbyPosition> position = read_standby_position(client_);
    RETURN_IF_ERROR(position);
    if (position->cursor.version() != cursor_.version()) return {};
    const ImportPlan plan{.job_name = get_standby_job_name(),
                          .replaces_rows = true,
                          .fingerprint = version,
                          .cursor_condition = create_condition(*position),
                          .kind = proto::ImportJob::STANDBY_LOAD,
                          .backup_id = position->state.backup_id,
                          .backup_version = version};
    proto::StandbyCursor cursor;
    cursor.set_version(version);
    cursor.set_max_session_end(sessions_.get_max_session_end());
    RETURN_IF_ERROR(
        import_rows(database_, plan, convert_system_rows(read_range, skipped_count_, cursor), *layout, options_));
    return {};
  }

  const Database& database_;
  client::RawClient client_;
  const ArchiveReader& archive_;
  const TransferOptions& options_;
  std::uint64_t skipped_count_;
  Version known_version_;             // The standby cluster has committed this version.
  proto::StandbyCursor cursor_;       // After mutations_.
  proto::CursorCondition condition_;  // Names the cursor before mutations_.
  std::string mutations_;
  std::optional<KeyRange> imported_range_;
  Version unskippable_version_ = 0;  // The last one before which cross_gap has stopped.
  SessionEndTracker sessions_;
  std::vector<KeyRange> lost_ranges_;
  bool is_cursor_lost_;
  std::deque<Future<proto::CommitReply>> replies_;
  Instant send_time_;
  Instant report_time_ = blocking::get_time();
};

// Opens the archive, loads it and replays it. Each step starts from the cluster's state, so any may be repeated.
class FollowerSteps {
 public:
  FollowerSteps(const Database& database, const FollowOptions& follow, const TransferOptions& options)
      : database_(database), follow_(follow), options_(options) {}

  Result<std::optional<proto::StandbyCursor>> run_steps() {
    Result<void> result;
    for (Instant report_time;;) {
      const Result<StandbyPosition> position = read_standby_position({database_, options_.request_timeout});
      if (!position && is_permanent(position.error().code)) return std::unexpected(position.error());
      if (position) {
        const RestoreState& state = position->state;
        if (state.is_complete && !state.is_standby) return finish_steps(position->cursor);
        // Another follower has completed the load, which explains any error of this one's.
        if (state.is_complete && !was_standby_) result = {};
        was_standby_ = state.is_standby;
        if (!result && is_final(result.error(), state)) return std::unexpected(std::move(result.error()));
      }
      if (const Instant now = blocking::get_time(); !result && now >= report_time) {
        report_time = now + kReportInterval;
        options_.report_progress("retrying: " + result.error().message);
      }
      result = position ? run_step(*position) : std::unexpected(position.error());
      if (has_staged_part_) return std::nullopt;
      if (!result) blocking::sleep_for(kRetryDelay);
    }
  }

 private:
  // Until the cluster has begun to load it, a target without a readable manifest is more likely a wrong location.
  bool is_final(const Error& error, const RestoreState& state) const {
    return is_permanent(error.code) || (error.code == ErrorCode::corruption && !archive_ && state.backup_id == 0);
  }

  Result<std::optional<proto::StandbyCursor>> finish_steps(const proto::StandbyCursor& cursor) const {
    if (was_standby_) return cursor;
    return make_error(ErrorCode::invalid_argument,
                      "the cluster is not a standby cluster: it was promoted or restored at version {} of the archive",
                      cursor.version());
  }

  Result<void> run_step(const StandbyPosition& position) {
    if (!archive_) {
      Result<std::unique_ptr<ArchiveReader>> archive = ArchiveReader::open_archive(follow_.target);
      RETURN_IF_ERROR(archive);
      archive_ = std::move(*archive);
    }
    const ArchiveSummary summary = archive_->get_summary();
    if (!summary.is_continuous) {
      return make_error(ErrorCode::invalid_argument, "--follow needs a continuous archive, and {} is a one-time backup",
                        follow_.target->get_location());
    }
    if (!position.state.is_complete) return load_rows(position.state);
    if (position.state.backup_id != summary.backup_id) {
      return make_error(ErrorCode::invalid_argument, "the cluster follows backup {:016x}, not backup {:016x}",
                        position.state.backup_id, summary.backup_id);
    }
    Result<void> result = Follower(database_, *archive_, options_, position).replay_archive();
    // The replay takes its arguments from the archive and the cluster, which the writer and other followers change.
    if (!result && result.error().code == ErrorCode::invalid_argument) result.error().code = ErrorCode::aborted;
    return result;
  }

  Result<void> load_rows(const RestoreState& state) {
    const Result<ArchiveSummary> summary = archive_->refresh_summary();
    RETURN_IF_ERROR(summary);
    const Result<RestoreResult> result =
        summary->intervals.empty()
            ? make_error(ErrorCode::unavailable, "the archive's first copy of the rows is incomplete")
            : restore_cluster(database_, *archive_, {.part = follow_.part, .is_standby = true}, options_);
    // Otherwise the cluster would report every row as absent while the follower waits.
    if (!result && !is_permanent(result.error().code) && state.backup_id == 0) {
      Result<void> reservation = reserve_cluster(database_, summary->backup_id, options_.request_timeout);
      if (!reservation && is_permanent(reservation.error().code)) return reservation;
    }
    RETURN_IF_ERROR(result);
    follow_.report_load(*archive_, *result);
    has_staged_part_ = result->version == 0;
    was_standby_ = true;
    return {};
  }

  const Database& database_;
  const FollowOptions& follow_;
  const TransferOptions& options_;
  std::unique_ptr<ArchiveReader> archive_;
  bool was_standby_ = false;
  bool has_staged_part_ = false;  // And other parts are missing.
};

}  // namespace

Result<std::optional<proto::StandbyCursor>> follow_archive(const Database& database, const FollowOptions& follow,
                                                           const TransferOptions& options) {
  return FollowerSteps(database, follow, options).run_steps();
}

}  // namespace tillerkv

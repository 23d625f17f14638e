#include "checker/workload/feeds.h"

#include <array>

#include "common/test_hooks.h"

namespace tillerkv::checker {
namespace {

constexpr std::uint64_t kMeanBatchesPerFeed = 12;
constexpr std::uint64_t kMeanResumptionCount = 4;

FeedChange describe_change(const Change& change) {
  using enum OperationKind;
  constexpr std::array kKindsByType = {set, clear, clear_range, add, set_max, set_min, clear_range};
  FeedChange description{.version = change.version,
                         .commit_time_ms = static_cast<std::uint64_t>(change.commit_time.time_since_epoch().count()),
                         .client_id = change.client_id,
                         .annotation = change.annotation};
  for (const auto& [type, key, value, end, delta] : change.mutations) {
    description.is_import |= type == ChangeMutation::Type::import;
    description.writes.append_operation(
        {.kind = kKindsByType.at(std::to_underlying(type)), .key = key, .end = end, .value = value, .delta = delta});
  }
  if (description.is_import) count_probe("feed_yielded_import");
  return description;
}

class FeedAction {
 public:
  FeedAction(Recorder& recorder, const WorkloadOptions& options, CacheRange range)
      : recorder_(recorder), options_(options), range_(std::move(range)) {}

  Future<void> execute_action() {
    AWAIT_OR_RETURN(first_version, confirm_version());
    cursor_ = first_version;
    while (!recorder_.is_finishing() && !recorder_.draw_one_in(kMeanResumptionCount)) {
      if (Result<void> result = co_await read_batches(std::nullopt); !result) co_return result;
    }
    AWAIT_OR_RETURN(until_version, confirm_version());
    co_return co_await read_batches(until_version);
  }

 private:
  const Database& draw_database() { return recorder_.get_database(recorder_.draw_source().database_index); }

  Future<Version> confirm_version() {
    AWAIT_OR_RETURN(snapshot, draw_database().snapshot({.timeout = options_.timeout}));
    co_return snapshot.get_version();
  }

  Future<void> read_batches(std::optional<Version> until_version) {
    const ChangeFeed feed =
        draw_database().read_changes(range_.begin, range_.end, cursor_, {until_version.value_or(UINT64_MAX)});
    while (!recorder_.is_expired() && (until_version || !recorder_.is_finishing())) {
      const Result<ChangeBatch> batch =
          co_await feed.read_batch({.timeout = std::min(recorder_.draw_commit_timeout(), options_.max_open_duration)});
      if (!batch && batch.error().code == ErrorCode::timeout) continue;
      if (!batch) co_return report_error(batch.error());
      record_batch(*batch);
      if (batch->is_last != (cursor_ == until_version)) {
        co_return report_error(
            format_error(ErrorCode::corruption, "is_last={} at version {}", batch->is_last, cursor_));
      }
      if (batch->is_last) co_return {};
      if (!until_version && recorder_.draw_one_in(kMeanBatchesPerFeed)) {
        // A consumer may stop inside a batch of the log.
        if (!batch->changes.empty()) cursor_ = batch->changes[recorder_.draw_below(batch->changes.size())].version;
        co_return {};
      }
      if (recorder_.draw_one_in(16)) co_await recorder_.sleep_up_to(options_.max_open_duration);
    }
    co_return {};
  }

  void record_batch(const ChangeBatch& batch) {
    FeedBatch record{range_.begin, range_.end, std::exchange(cursor_, batch.version), batch.version};
    for (const Change& change : batch.changes) record.changes.push_back(describe_change(change));
    recorder_.add_feed_batch(std::move(record));
  }

  Result<void> report_error(const Error& error) {
    if (error.code == ErrorCode::transaction_too_old) {
      count_probe("feed_behind_retained_log");
    } else if (error.code != ErrorCode::closed) {
      recorder_.report_violation(format_error(error.code, "unexpected error in read_changes: {}", error.message));
    }
    return std::unexpected(error);
  }

  Recorder& recorder_;
  const WorkloadOptions& options_;
  const CacheRange range_;
  Version cursor_ = 0;
};

}  // namespace

Future<void> run_feed(Recorder& recorder, const WorkloadOptions& options, CacheRange range) {
  FeedAction action(recorder, options, std::move(range));
  co_return co_await action.execute_action();
}

}  // namespace tillerkv::checker

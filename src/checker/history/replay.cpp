// P1 and P2: replays the commits in version order, and compares every read with the replayed state.
#include <algorithm>
#include <future>
#include <limits>
#include <set>

#include "checker/history/findings.h"
#include "checker/history/model_store.h"
#include "checker/history/stages.h"

namespace tillerkv::checker {
namespace {

constexpr std::uint64_t kMaxVersion = std::numeric_limits<std::uint64_t>::max();
// Finding the writer of an unexpected value scans the history, so it is done for the first mismatches only.
constexpr std::size_t kMaxWriterSearches = 8;
// The keys of a long history are divided into partitions, which are replayed concurrently.
constexpr std::size_t kMinCommitsPerPartition = 50'000;
constexpr std::size_t kMaxPartitionCount = 8;
constexpr std::size_t kCommitsPerKeySample = 97;

std::string describe_mismatch(const Mismatch& mismatch) {
  const auto describe_value = [&](const std::optional<std::string>& value) -> std::string {
    if (!value) return "absent";
    return mismatch.is_counter ? std::to_string(decode_counter(*value)) : quote_bytes(*value);
  };
  std::ostringstream text;
  if (const Operation& read = *mismatch.read; read.kind == OperationKind::get_range) {
    text << "in get_range(" << quote_bytes(read.key) << ", " << quote_bytes(read.end) << ", limit=" << read.limit
         << ", reverse=" << read.is_reverse << ") ";
  }
  text << "key " << quote_bytes(mismatch.key) << " was read as " << describe_value(mismatch.observed) << ", expected "
       << describe_value(mismatch.expected);
  if (mismatch.write_version != 0) text << " from version " << mismatch.write_version;
  return text.str();
}

// The keys that unresolved transactions write. Their expected values are unknown.
class UncertainKeys {
 public:
  explicit UncertainKeys(const std::vector<const Event*>& transactions) {
    for (const Event* transaction : transactions) {
      for (const Operation& operation : transaction->operations.parse_operations()) {
        if (operation.kind == OperationKind::clear_range) {
          ranges_.emplace(operation.key, operation.end);
        } else if (operation.kind == OperationKind::set_versionstamped_key) {
          const std::string prefix = operation.key.substr(0, operation.offset);
          ranges_.emplace(prefix, prefix + '\xff');
        } else if (operation.is_write()) {
          keys_.insert(operation.key);
        }
      }
    }
  }

  bool contains_key(const std::string& key) const {
    return keys_.contains(key) ||
           std::ranges::any_of(ranges_, [&](const auto& range) { return range.first <= key && key < range.second; });
  }

 private:
  std::set<std::string> keys_;
  std::set<std::pair<std::string, std::string>> ranges_;
};

// By the index of a commit and of one of its copies: why that copy cannot have taken effect.
using CopyFailures = std::map<std::size_t, std::map<std::size_t, std::string>>;

class Replay {
 public:
  Replay(const History& history, const Decisions& decisions, const KeyPartition& partition, Report& report,
         CopyFailures& failures)
      : history_(history),
        decisions_(decisions),
        partition_(partition),
        report_(report),
        failures_(failures),
        uncertain_keys_(decisions.unresolved_transactions) {}

  // Applies the commits through `version`, and checks the reads of each against the state just before it.
  void advance_to(std::uint64_t version) {
    for (; applied_count_ < decisions_.commits.size(); ++applied_count_) {
      const Commit& commit = decisions_.commits[applied_count_];
      if (commit.version > version) break;
      count_check(report_, Promise::serializability);
      std::vector<Operation> operations;
      for (std::size_t index = 0; index < commit.copies.size(); ++index) {
        const Event& copy = *commit.copies[index];
        operations = copy.operations.parse_operations();
        const std::optional<std::string> failure = copy.snapshot_version >= commit.version
                                                       ? "its snapshot does not precede its commit"
                                                       : find_overwritten_read(copy, operations);
        if (failure) failures_[applied_count_][index] = *failure;
      }
      store_.apply_writes(operations, commit.version);
    }
  }

  void check_read_only_position(const ReadOnlyPosition& position) {
    count_check(report_, Promise::serializability);
    if (const auto failure = find_overwritten_read(*position.event, position.event->operations.parse_operations())) {
      add_violation(report_, Promise::serializability, "read-only ", *position.event, " must hold at version ",
                    position.version, ", but ", *failure);
    }
  }

  void check_watch(const Event& watch) {
    count_check(report_, Promise::serializability);
    const std::vector<Operation> operations = watch.operations.parse_operations();
    if (!partition_.contains_key(operations.empty() ? "" : operations.front().key)) return;
    if (store_.find_mismatch(operations, kMaxVersion)) return;
    if (!operations.empty() && uncertain_keys_.contains_key(operations.front().key)) return;
    add_violation(report_, Promise::serializability, "the value has not changed at the version of ", watch);
  }

  void check_snapshot_reads(const Event& event) {
    const std::vector<Operation> operations = event.operations.parse_operations();
    report_.operation_count += operations.size();
    if (event.has_cached_reads) return;
    for (const Operation& operation : operations) {
      if (!operation.is_write()) count_check(report_, Promise::durability);
    }
    const auto mismatch = store_.find_mismatch(operations, kMaxVersion);
    if (!mismatch) return;
    inconsistent_events_.insert(&event);
    const auto [promise, cause] = classify_mismatch(*mismatch, event.snapshot_version);
    add_violation(report_, promise, cause, ": ", describe_mismatch(*mismatch), ", by ", event);
  }

 private:
  std::optional<std::string> find_overwritten_read(const Event& event, const std::vector<Operation>& operations) {
    if (inconsistent_events_.contains(&event)) return std::nullopt;
    const auto mismatch =
        store_.find_mismatch(operations, event.has_cached_reads ? kMaxVersion : event.snapshot_version);
    if (!mismatch) return std::nullopt;
    return (event.has_cached_reads ? "a cached read was not current: " : "a read was overwritten: ") +
           describe_mismatch(*mismatch);
  }

  static bool has_written_observed_value(const Event& event, const Mismatch& mismatch) {
    if (!event.operations.bytes.contains(*mismatch.observed)) return false;
    return std::ranges::any_of(event.operations.parse_operations(), [&](const Operation& operation) {
      return operation.kind == OperationKind::set && operation.key == mismatch.key &&
             operation.value == mismatch.observed;
    });
  }

  // Returns the promise that a wrong read at `version` most likely breaks, and why.
  std::pair<Promise, std::string> classify_mismatch(const Mismatch& mismatch, std::uint64_t version) {
    const std::pair lost_write(Promise::durability, "an acknowledged write is missing");
    if (!mismatch.observed) return lost_write;
    if (mismatch.is_counter) {
      if (decode_counter(*mismatch.observed) < decode_counter(*mismatch.expected)) return lost_write;
      return {Promise::exactly_once, "an add was applied twice, or although it was rejected"};
    }
    // Later mismatches are mostly consequences of the earlier ones.
    if (++writer_search_count_ > kMaxWriterSearches) return {last_promise_, "a read is wrong"};
    auto result = classify_by_writer(mismatch, version).value_or(lost_write);
    last_promise_ = result.first;
    return result;
  }

  // Returns nothing if an earlier commit wrote the observed value.
  std::optional<std::pair<Promise, std::string>> classify_by_writer(const Mismatch& mismatch,
                                                                    std::uint64_t version) const {
    for (const Commit& commit : decisions_.commits) {
      if (!has_written_observed_value(*commit.first_copy, mismatch)) continue;
      if (commit.version <= version) return std::nullopt;
      return {
          {Promise::serializability, "a write of the later version " + std::to_string(commit.version) + " is visible"}};
    }
    for (const Event& event : history_.events) {
      if (!has_written_observed_value(event, mismatch)) continue;
      std::ostringstream cause;
      cause << "a write of the uncommitted " << event << " is visible";
      return {{Promise::exactly_once, cause.str()}};
    }
    return {{Promise::serializability, "no transaction set the value that was read"}};
  }

  const History& history_;
  const Decisions& decisions_;
  const KeyPartition& partition_;
  Report& report_;
  CopyFailures& failures_;
  UncertainKeys uncertain_keys_;
  ModelStore store_{[this](const std::string& key) { return uncertain_keys_.contains_key(key); }, partition_};
  std::size_t applied_count_ = 0;
  // Their reads are wrong at their snapshot already, which is reported once.
  std::set<const Event*> inconsistent_events_;
  std::size_t writer_search_count_ = 0;
  Promise last_promise_ = Promise::durability;
};

struct Step {
  ReadOnlyPosition position;
  bool is_snapshot = false;
};

struct PartitionResult {
  Report report;
  CopyFailures failures;
};

PartitionResult check_partition(const History& history, const Decisions& decisions, std::span<const Step> steps,
                                const KeyPartition& partition) {
  PartitionResult result;
  Replay replay(history, decisions, partition, result.report, result.failures);
  for (const Step& step : steps) {
    replay.advance_to(step.position.version);
    if (step.is_snapshot) {
      replay.check_snapshot_reads(*step.position.event);
    } else if (step.position.event->kind == EventKind::watch) {
      replay.check_watch(*step.position.event);
    } else {
      replay.check_read_only_position(step.position);
    }
  }
  replay.advance_to(kMaxVersion);
  return result;
}

std::vector<KeyPartition> divide_keys(const std::vector<Commit>& commits) {
  const std::size_t partition_count = std::min(commits.size() / kMinCommitsPerPartition, kMaxPartitionCount);
  std::vector<std::string> keys;
  for (std::size_t index = 0; partition_count > 1 && index < commits.size(); index += kCommitsPerKeySample) {
    for (Operation& operation : commits[index].first_copy->operations.parse_operations())
      keys.push_back(std::move(operation.key));
  }
  std::ranges::sort(keys);
  std::vector<KeyPartition> partitions(1);
  for (std::size_t index = 1; index < partition_count; ++index) {
    const std::string& key = keys[keys.size() * index / partition_count];
    partitions.back().end = key;
    partitions.push_back({.begin = key});
  }
  return partitions;
}

}  // namespace

void check_reads(const History& history, const Decisions& decisions, const std::vector<ReadOnlyPosition>& positions,
                 Report& report) {
  std::vector<Step> steps;
  const std::vector<Event> cached_snapshots = expand_cached_snapshots(history, decisions);
  steps.reserve(cached_snapshots.size());
  for (const Event& event : cached_snapshots) steps.push_back({{event.snapshot_version, &event}, true});
  for (const Event& event : history.events) {
    if (event.kind == EventKind::cached_snapshot) continue;
    if (!event.operations.bytes.empty()) steps.push_back({{event.snapshot_version, &event}, true});
    if (event.kind == EventKind::watch && event.outcome == Outcome::succeeded)
      steps.push_back({{event.version, &event}, false});
  }
  for (const ReadOnlyPosition& position : positions) steps.push_back({position, false});
  std::ranges::sort(steps, {}, [](const Step& step) { return std::pair(step.position.version, !step.is_snapshot); });

  std::vector<std::future<PartitionResult>> results;
  for (const KeyPartition& partition : divide_keys(decisions.commits)) {
    results.push_back(std::async(results.empty() ? std::launch::deferred : std::launch::async,
                                 [&, partition] { return check_partition(history, decisions, steps, partition); }));
  }
  CopyFailures failures;
  for (std::future<PartitionResult>& future : results) {
    PartitionResult result = future.get();
    for (auto& [commit_index, copies] : result.failures) failures[commit_index].merge(copies);
    // Each partition has counted every check.
    report.operation_count = result.report.operation_count;
    for (std::size_t index = 0; index < kPromiseCount; ++index) {
      if (&future == &results.front()) report.verdicts[index].check_count += result.report.verdicts[index].check_count;
      add_violations(result.report.verdicts[index], report.verdicts[index]);
    }
  }
  for (const auto& [commit_index, copies] : failures) {
    const Commit& commit = decisions.commits[commit_index];
    if (copies.size() < commit.copies.size()) continue;
    add_violation(report, Promise::serializability, *commit.copies.back(), " committed at version ", commit.version,
                  ", but ", copies.rbegin()->second);
  }
}

}  // namespace tillerkv::checker

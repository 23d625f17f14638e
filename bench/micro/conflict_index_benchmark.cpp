// The cost of a ConflictIndex in its steady state, on the keys of the arcade workload.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <random>

#include "bench/arcade/action.h"
#include "leader/conflict/conflict_index.h"

namespace tillerkv::bench {
namespace {

constexpr DataSet kDataSet{.actor_count = 2'000'000};
constexpr std::size_t kMemoryBudget = std::size_t{8} << 30;
constexpr int kBatchSize = 128;
constexpr int kBatchCount = 16'000;

struct PackedTransaction {
  std::string reads;
  std::string mutations;
  std::vector<conflict::HashedRead> hashed_reads;
  std::vector<conflict::HashedWrite> hashed_writes;
};

// An I/O thread does this in a server, so it is not timed.
void hash_keys(PackedTransaction& transaction, Version snapshot_version) {
  conflict::hash_reads(transaction.reads, snapshot_version, transaction.hashed_reads = {});
  conflict::hash_writes(transaction.mutations, transaction.hashed_writes);
}

// CPU time, so that the longest batch shows a pause of the index and not of the scheduler.
double get_thread_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// An index that holds `retained_count` transactions, and prunes the older ones.
class History {
 public:
  explicit History(Version retained_count) : retained_count_(retained_count) {
    while (version_ < retained_count * 9 / 8) run_batch(0, 0);
  }

  // Checks and records one batch, and returns the seconds that this took.
  double run_batch(Version snapshot_age, std::uint32_t clear_range_percent) {
    for (PackedTransaction& transaction : batch_) {
      pack_transaction(transaction, clear_range_percent);
      hash_keys(transaction, version_ - snapshot_age);
    }
    const double start = get_thread_seconds();
    for (const PackedTransaction& transaction : batch_) {
      if (&transaction != &batch_.back()) {
        index_.prefetch_reads(std::next(&transaction)->hashed_reads);
        index_.prefetch_writes(std::next(&transaction)->hashed_writes);
      }
      benchmark::DoNotOptimize(index_.prove_reads_current(transaction.reads, transaction.hashed_reads, version_));
      index_.add_writes(transaction.mutations, ++version_, transaction.hashed_writes);
    }
    if (version_ > retained_count_) index_.raise_floor(version_ - retained_count_);
    return get_thread_seconds() - start;
  }

  bool has_conflict(std::string_view reads, Version snapshot_age) const {
    return index_.find_conflict(reads, version_ - snapshot_age).has_value();
  }

  std::size_t get_memory_bytes() const { return index_.get_memory_bytes(); }
  ActorId draw_actor() { return actors_.draw_actor(random_); }

 private:
  void pack_transaction(PackedTransaction& transaction, std::uint32_t clear_range_percent) {
    transaction.reads.clear();
    transaction.mutations.clear();
    const auto read = [&](std::string_view begin, std::string_view end = {}) {
      append_read_range(transaction.reads, {begin, end});
    };
    const auto write = [&](std::string_view key) {
      append_mutation(transaction.mutations, {MutationType::set, key, std::string_view(value_)});
    };
    const auto update = [&](std::string_view key) {
      read(key);
      write(key);
    };
    const Action action = draw_action(draw_actor(), kDataSet, actors_, random_);
    for (std::uint32_t index = 0; index < action.state_read_count; ++index) {
      const std::string key = make_state_key(action.actor, action.state_indexes[index]);
      index < action.state_write_count ? update(key) : read(key);
    }
    const ActorId owner = action.type == ActionType::trade ? action.seller : action.actor;
    const std::uint32_t item_id = owner * kItemsPerActor + random_.draw_integer(0, kItemsPerActor - 1);
    const KeyRange items = make_item_range(owner);
    if (action.type == ActionType::use_item) {
      read(make_wallet_key(owner));
      read(items.begin, items.end);
      write(make_item_key(owner, item_id));
    } else if (action.type == ActionType::trade) {
      update(make_wallet_key(action.actor));
      update(make_wallet_key(owner));
      read(items.begin, get_successor_key(make_item_key(owner, item_id)));
      write(make_item_key(owner, item_id));
      write(make_item_key(action.actor, item_id));
    } else if (action.type == ActionType::guild_deposit) {
      update(make_wallet_key(owner));
      update(make_bank_key(owner));
    }
    if (random_.draw_integer(0, 99) < clear_range_percent) {
      append_mutation(transaction.mutations, {MutationType::clear_range, items.begin, items.end});
    }
  }

  Version retained_count_;
  Version version_ = 1;
  ConflictIndex index_{version_, kMemoryBudget};
  Random random_{std::random_device()()};
  ActorDistribution actors_{compute_actor_probabilities(kDataSet.actor_count, 0.6)};
  std::string value_ = std::string(160, 'v');
  std::vector<PackedTransaction> batch_{kBatchSize};
};

History& get_history(Version retained_count) {
  static std::map<Version, History> histories;
  return histories.try_emplace(retained_count, retained_count).first->second;
}

// One iteration is one batch. Arguments: history and snapshot age in transactions, and the share with a clear_range.
void check_and_insert(benchmark::State& state) {
  History& history = get_history(state.range(0));
  std::vector<double> batch_seconds;
  double total_seconds = 0;
  while (state.KeepRunning()) {
    batch_seconds.push_back(history.run_batch(state.range(1), state.range(2)));
    total_seconds += batch_seconds.back();
    state.SetIterationTime(batch_seconds.back());
  }
  std::ranges::sort(batch_seconds);
  state.counters["ns_per_transaction"] = total_seconds * 1e9 / static_cast<double>(batch_seconds.size() * kBatchSize);
  state.counters["batch_p999_us"] = batch_seconds[batch_seconds.size() * 999 / 1000] * 1e6;
  state.counters["batch_max_us"] = batch_seconds.back() * 1e6;
  state.counters["memory_mib"] = static_cast<double>(history.get_memory_bytes() >> 20);
}

// Checks one read that has no conflict, with a snapshot that is a third of the history old.
void check_old_snapshot(benchmark::State& state) {
  History& history = get_history(state.range(0));
  while (state.KeepRunning()) {
    const ActorId actor = history.draw_actor();
    std::string reads;
    append_read_range(reads, {make_archive_key(actor, 0), state.range(1) != 0 ? make_actor_key(actor, "/b") : ""});
    if (history.has_conflict(reads, state.range(0) / 3)) state.SkipWithError("false conflict");
  }
}

// Checks a range of many actors, which is empty of conflicts only if the snapshot is recent enough.
void check_wide_range(benchmark::State& state) {
  History& history = get_history(state.range(0));
  double conflict_count = 0;
  while (state.KeepRunning()) {
    const ActorId actor = history.draw_actor();
    std::string reads;
    append_read_range(reads, {make_actor_key(actor, ""), make_actor_key(actor + 10'000, "")});
    conflict_count += history.has_conflict(reads, state.range(1)) ? 1 : 0;
  }
  state.counters["conflict_ratio"] = benchmark::Counter(conflict_count, benchmark::Counter::kAvgIterations);
}

// 30 s of history at 100,000 and at 1,000,000 transactions per second.
constexpr std::int64_t kHistories[] = {3'000'000, 30'000'000};

void add_batch_arguments(benchmark::internal::Benchmark* benchmark) {
  for (const std::int64_t history : kHistories) {
    for (const std::int64_t age : {3'000, 30'000, 300'000}) benchmark->Args({history, age, 0});
  }
}

BENCHMARK(check_and_insert)
    ->ArgNames({"history", "age", "clear_range_percent"})
    ->Apply(add_batch_arguments)
    ->UseManualTime()
    ->Iterations(kBatchCount);
BENCHMARK(check_old_snapshot)->ArgNames({"history", "is_range"})->ArgsProduct({{kHistories[0], kHistories[1]}, {0, 1}});
BENCHMARK(check_wide_range)
    ->ArgNames({"history", "age"})
    ->ArgsProduct({{kHistories[0], kHistories[1]}, {10, 1'000'000}});
// Last, because the cleared ranges stay in the history.
BENCHMARK(check_and_insert)
    ->ArgNames({"history", "age", "clear_range_percent"})
    ->Args({kHistories[0], 3'000, 10})
    ->UseManualTime()
    ->Iterations(kBatchCount);

}  // namespace
}  // namespace tillerkv::bench

BENCHMARK_MAIN();

// One row store under the arcade workload and under other access patterns. Every read is checked.
// The store is created in $TMPDIR. Counters named *_us are CPU time per commit or per operation.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <thread>

#include "bench/arcade/actor_distribution.h"
#include "common/logging.h"
#include "protocol/operations.h"
#include "protocol/rows.h"
#include "table/rows/rocks_row_store.h"

namespace tillerkv::bench {
namespace {

constexpr Version kRetainedVersions = 2'000'000;

double read_clock_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

double measure_thread_us(const auto& run) {
  const double start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  run();
  return read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us;
}

double read_background_us() { return read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - read_clock_us(CLOCK_THREAD_CPUTIME_ID); }

// A store in a temporary directory, with a batch of pending commits.
class MeasuredStore {
 public:
  explicit MeasuredStore(RocksRowStoreOptions options = {}) {
    CHECK(mkdtemp(directory_.data()) != nullptr);
    options.directory = directory_;
    open_store_ = make_rocks_row_store_factory(std::move(options));
    store_ = open_store_(false).value();
  }

  ~MeasuredStore() {
    store_.reset();
    std::filesystem::remove_all(directory_);
  }

  // Returns true if the batch was written.
  bool add_commit(std::string mutations) {
    pending_.push_back(std::move(mutations));
    if (pending_.size() < commits_per_write_) return false;
    write_batch();
    return true;
  }

  void flush_store() {
    write_batch();
    CHECK(store_->flush_writes());
  }

  // Returns the time to open the store.
  double reopen_store_ms() {
    store_.reset();
    const double start_us = read_clock_us(CLOCK_MONOTONIC);
    store_ = open_store_(false).value();
    return (read_clock_us(CLOCK_MONOTONIC) - start_us) / 1000;
  }

  void read_rows(const proto::ReadRequest& request, proto::ReadReply& reply, Version lag = 0) {
    CHECK(store_->read_rows(request, version_ - lag, reply));
  }

  void ingest_rows(const KeyRange& range, std::string_view rows) {
    CHECK(store_->get_staged_files().write_file("rows", rows));
    CHECK(store_->ingest_files({++version_, {range}, {"rows"}}, {}, "metadata"));
  }

  void set_commits_per_write(std::size_t count) { commits_per_write_ = count; }
  void set_retained_versions(Version count) { retained_versions_ = count; }
  RowStoreStatistics get_statistics() const { return store_->get_statistics(); }

  void reset_counters() {
    flush_store();
    start_ = {version_, read_clock_us(CLOCK_MONOTONIC), read_background_us(), store_->get_statistics().written_bytes};
    write_us_ = write_wall_us_ = 0;
  }

  void report_writes(benchmark::State& state) {
    flush_store();
    const auto commit_count = static_cast<double>(version_ - start_.version);
    state.counters["commits_per_second"] = commit_count * 1e6 / (read_clock_us(CLOCK_MONOTONIC) - start_.time_us);
    state.counters["write_us"] = write_us_ / commit_count;
    state.counters["write_wall_us"] = write_wall_us_ / commit_count;
    state.counters["background_us"] = (read_background_us() - start_.background_us) / commit_count;
    state.counters["written_bytes"] =
        static_cast<double>(store_->get_statistics().written_bytes - start_.written_bytes) / commit_count;
  }

 private:
  struct Counters {
    Version version = 0;
    double time_us = read_clock_us(CLOCK_MONOTONIC);
    double background_us = read_background_us();
    std::uint64_t written_bytes = 0;
  };

  void write_batch() {
    std::vector<VersionedMutations> entries;
    entries.reserve(pending_.size());
    for (const std::string& mutations : pending_) entries.push_back({++version_, mutations});
    const double start_us = read_clock_us(CLOCK_MONOTONIC);
    write_us_ += measure_thread_us([&] { CHECK(store_->write_mutations(entries, "metadata")); });
    write_wall_us_ += read_clock_us(CLOCK_MONOTONIC) - start_us;
    if (version_ > retained_versions_) CHECK(store_->raise_gc_watermark(version_ - retained_versions_));
    pending_.clear();
  }

  std::string directory_ = std::filesystem::temp_directory_path() / "tillerkv-rows-XXXXXX";
  RowStoreFactory open_store_;
  std::unique_ptr<RowStore> store_;
  std::vector<std::string> pending_;
  Version version_ = 0;
  Version retained_versions_ = kRetainedVersions;
  Counters start_;
  std::size_t commits_per_write_ = 50;
  double write_us_ = 0;
  double write_wall_us_ = 0;
};

std::string pack_mutation(const Mutation& mutation) {
  std::string mutations;
  append_mutation(mutations, mutation);
  return mutations;
}

// The reads and writes of arcade as one of three replicas sees them: all writes, and a third of the reads.
class ArcadeModel {
 public:
  ArcadeModel(MeasuredStore& store, std::uint32_t actor_count)
      : store_(store), distribution_(compute_actor_probabilities(actor_count, 0.6)), actors_(actor_count) {
    for (ActorId actor = 0; actor < actor_count; ++actor) {
      write_counter(make_wallet_key(actor), actors_[actor].wallet_counter, 8);
      for (std::uint32_t index = 0; index < kItemsPerActor; ++index) add_item(actor, actor * kItemsPerActor + index);
      store_.add_commit(std::exchange(mutations_, {}));
    }
  }

  // The reads run after the batch of their commit is written.
  void run_action() {
    const ActorId actor = distribution_.draw_actor(random_);
    Actor& state = actors_[actor];
    Read read{.actor = actor};
    if (const std::uint32_t choice = random_.draw_integer(0, 99); choice < 70) {
      const bool is_checkpoint = choice < 5;
      const std::uint32_t read_count = is_checkpoint ? kStateKeysPerActor : random_.draw_integer(2, 6);
      const std::uint32_t write_count = is_checkpoint ? 10 : random_.draw_integer(1, 3);
      for (std::uint32_t count = 0, index = random_.draw_integer(0, 19); count < read_count; ++count, index += 7) {
        std::uint32_t& counter = state.state_counters[index % kStateKeysPerActor];
        const std::string key = make_state_key(actor, index % kStateKeysPerActor);
        add_key(read, key, counter);
        if (count < write_count) write_counter(key, counter, random_.draw_integer(64, 256));
      }
    } else {
      add_key(read, make_wallet_key(actor), state.wallet_counter);
      if (choice < 80) {
        add_item_scan(read, 16);
        if (!state.items.empty()) write_item(actor, state.items.front());
      } else {
        const ActorId partner = distribution_.draw_actor(random_);
        add_key(read, make_wallet_key(partner), actors_[partner].wallet_counter);
        write_counter(make_wallet_key(actor), state.wallet_counter, 8);
        write_counter(make_wallet_key(partner), actors_[partner].wallet_counter, 8);
        if (choice < 95) trade_item(read, partner);
      }
    }
    append_mutation(mutations_, {MutationType::set, make_key("\xff/c/client-id", actor % 4096), filler_.substr(0, 48)});
    // Each node prefers one replica, and each actor has a home node.
    if (actor % 3 == 0) reads_.push_back(std::move(read));
    if (store_.add_commit(std::exchange(mutations_, {}))) run_reads();
  }

  void report_reads(benchmark::State& state) const {
    state.counters["point_read_us"] = read_us_[0] / read_count_;
    state.counters["range_read_us"] = read_us_[1] / read_count_;
  }

 private:
  struct Actor {
    std::uint32_t wallet_counter = 0;
    std::array<std::uint32_t, kStateKeysPerActor> state_counters{};
    std::vector<std::uint32_t> items;
  };

  struct Read {
    ActorId actor;
    // The keys, and the range.
    std::array<proto::ReadRequest, 2> requests;
    std::array<proto::ReadReply, 2> replies;
    std::vector<const std::uint32_t*> expected_counters;
  };

  static void add_key(Read& read, std::string_view key, const std::uint32_t& counter) {
    append_string(*read.requests[0].mutable_keys(), key);
    read.expected_counters.push_back(&counter);
  }

  static void add_item_scan(Read& read, std::uint32_t limit) {
    proto::RangeRequest& range = *read.requests[1].add_ranges();
    range.set_begin(make_item_range(read.actor).begin);
    range.set_end(make_item_range(read.actor).end);
    range.set_limit(limit);
  }

  void write_counter(std::string_view key, std::uint32_t& counter, std::size_t value_bytes) {
    append_mutation(mutations_,
                    {MutationType::set, key, encode_integer(++counter) + filler_.substr(8, value_bytes - 8)});
  }

  void write_item(ActorId actor, std::uint32_t item) {
    append_mutation(mutations_, {MutationType::set, make_item_key(actor, item), filler_.substr(0, kItemBytes)});
  }

  void add_item(ActorId actor, std::uint32_t item) {
    write_item(actor, item);
    actors_[actor].items.insert(std::ranges::lower_bound(actors_[actor].items, item), item);
  }

  void trade_item(Read& read, ActorId buyer) {
    add_item_scan(read, 1);
    std::vector<std::uint32_t>& items = actors_[read.actor].items;
    if (items.empty()) return;
    const std::uint32_t item = items.front();
    items.erase(items.begin());
    append_mutation(mutations_, {MutationType::clear, make_item_key(read.actor, item), ""});
    add_item(buyer, item);
  }

  void run_reads() {
    for (std::size_t index = 0; index < read_us_.size(); ++index) {
      read_us_[index] += measure_thread_us([&] {
        for (Read& read : reads_) {
          if (index == 0 || !read.requests[1].ranges().empty())
            store_.read_rows(read.requests[index], read.replies[index]);
        }
      });
    }
    for (const Read& read : reads_) {
      ByteReader values(read.replies[0].values());
      for (const std::uint32_t* counter : read.expected_counters) {
        CHECK_EQ(decode_integer(read_optional_value(values).value_or("")), *counter);
      }
      for (const proto::RangeRequest& range : read.requests[1].ranges()) {
        const std::size_t expected_count = std::min<std::size_t>(range.limit(), actors_[read.actor].items.size());
        CHECK_EQ(read.replies[1].ranges(0).row_count(), expected_count);
      }
    }
    read_count_ += static_cast<double>(reads_.size());
    reads_.clear();
  }

  MeasuredStore& store_;
  Random random_{static_cast<std::uint64_t>(read_clock_us(CLOCK_REALTIME))};
  const ActorDistribution distribution_;
  // The store does not compress, so the content of values is irrelevant.
  const std::string filler_ = std::string(256, 'v');
  std::vector<Actor> actors_;
  std::string mutations_;
  std::vector<Read> reads_;
  std::array<double, 2> read_us_{};
  double read_count_ = 0;
};

void run_arcade(benchmark::State& state) {
  MeasuredStore store;
  ArcadeModel model(store, state.range(0));
  store.reset_counters();
  store.set_commits_per_write(state.range(1));
  while (state.KeepRunning()) model.run_action();
  store.report_writes(state);
  model.report_reads(state);
}

void write_hot_key(benchmark::State& state, MutationType type) {
  MeasuredStore store;
  const std::string mutations = pack_mutation({type, "hot", encode_integer(1)});
  while (state.KeepRunning()) store.add_commit(mutations);
  store.report_writes(state);
  proto::ReadRequest request;
  append_string(*request.mutable_keys(), "hot");
  proto::ReadReply reply;
  constexpr int kReadCount = 100;
  const double read_us = measure_thread_us([&] {
    for (Version lag = 0; lag < kReadCount * 1000; lag += 1000) {
      store.read_rows(request, reply, lag);
      const std::int64_t expected = type == MutationType::add ? state.iterations() - lag : 1;
      CHECK_EQ(decode_integer(reply.values().substr(1)), expected);
    }
  });
  state.counters["old_read_us"] = read_us / kReadCount;
}

void clear_small_ranges(benchmark::State& state) {
  MeasuredStore store;
  Random random(1);
  while (state.KeepRunning()) {
    const ActorId actor = random.draw_integer(0, 200'000);
    const KeyRange range = make_item_range(actor);
    store.add_commit(pack_mutation({MutationType::clear_range, range.begin, range.end}) +
                     pack_mutation({MutationType::set, make_item_key(actor, random.draw_bits()), "value"}));
  }
  store.report_writes(state);
}

// Writes rows of range(0) bytes in random order and reads them after a restart.
// The store has 1/32 of the default memory, so it compacts like one with 32 times the data.
void read_cold_rows(benchmark::State& state) {
  MeasuredStore store({.cache_bytes = std::size_t{64} << 20, .write_buffer_bytes = std::size_t{8} << 20});
  const std::string value(state.range(0), 'v');
  const auto make_row_key = [](std::uint32_t index) { return make_key("row/", index * 2'654'435'761U); };
  std::uint32_t row_count = 0;
  while (state.KeepRunning()) store.add_commit(pack_mutation({MutationType::set, make_row_key(row_count++), value}));
  store.report_writes(state);
  state.counters["open_ms"] = store.reopen_store_ms();

  proto::ReadRequest request;
  proto::ReadReply reply;
  Random random(1);
  constexpr int kReadCount = 20'000;
  const auto read_keys = [&](Version lag) {
    for (int count = 0; count < kReadCount; ++count) {
      const std::uint32_t index = random.draw_integer(0, row_count - 1);
      request.clear_keys();
      append_string(*request.mutable_keys(), make_row_key(index));
      store.read_rows(request, reply, lag);
      CHECK_EQ(reply.values().size() > value.size(), index < row_count - lag);
    }
    request.clear_keys();
  };
  state.counters["point_read_us"] = measure_thread_us([&] { read_keys(0); }) / kReadCount;
  state.counters["old_read_us"] = measure_thread_us([&] { read_keys(row_count / 4); }) / kReadCount;

  proto::RangeRequest& range = *request.add_ranges();
  const auto scan_rows = [&](bool is_reverse) {
    range.set_begin("");
    range.set_end("z");
    range.set_is_reverse(is_reverse);
    std::uint32_t scanned_count = 0;
    do {
      store.read_rows(request, reply);
      scanned_count += reply.ranges(0).row_count();
      *(is_reverse ? range.mutable_end() : range.mutable_begin()) = reply.ranges(0).resume_key();
    } while (reply.ranges(0).has_resume_key());
    CHECK_EQ(scanned_count, row_count);
  };
  state.counters["scan_row_us"] = measure_thread_us([&] { scan_rows(false); }) / row_count;
  state.counters["reverse_row_us"] = measure_thread_us([&] { scan_rows(true); }) / row_count;
}

// One of 45 servers with 200 GB, at 1/8 of its size and 8 times its byte rate: 1.7 GB of cold rows between the hot
// ones. Loads them, runs arcade, and then clears a shard and copies in another at regular intervals. Give $TMPDIR a
// file system of its own: the peaks are its use divided by the size of the rows.
void run_large_store(benchmark::State& state) {
  constexpr std::uint32_t kShardCount = 48;
  constexpr std::uint32_t kActorsPerShard = 350;
  constexpr std::uint32_t kActorCount = kShardCount * kActorsPerShard;
  constexpr std::uint32_t kRowsPerActor = 25;
  constexpr std::uint32_t kActionCount = 4'000'000;
  constexpr std::uint32_t kMoveCount = 24;
  constexpr double kRowBytes = kActorCount * (kRowsPerActor * 4130.0 + 4200);
  const std::string value(4096, 'v');
  MeasuredStore store({.cache_bytes = std::size_t{32} << 20, .write_buffer_bytes = std::size_t{8} << 20});
  const std::uint64_t initial_free_bytes = store.get_statistics().free_disk_bytes;
  const auto make_archive_key = [](ActorId actor, std::uint32_t index) {
    return make_key(make_key("actor/", actor) + "/archive/", index);
  };
  const auto write_archive = [&](std::uint32_t actor) {
    std::string mutations;
    for (std::uint32_t index = 0; index < kRowsPerActor; ++index) {
      append_mutation(mutations, {MutationType::set, make_archive_key(actor, index), value});
    }
    store.add_commit(std::move(mutations));
  };
  // Calls `run_step` `count` times, evenly over `duration`.
  const auto run_phase = [&](const std::string& name, std::uint32_t count, std::chrono::microseconds duration,
                             const auto& run_step) {
    const RowStoreStatistics start = store.get_statistics();
    const auto start_time = std::chrono::steady_clock::now();
    const double start_us = read_background_us();
    std::uint64_t min_free_bytes = start.free_disk_bytes;
    double max_step_us = 0;
    for (std::uint32_t index = 0; index < count; ++index) {
      const double step_start_us = read_clock_us(CLOCK_MONOTONIC);
      run_step(index);
      max_step_us = std::max(max_step_us, read_clock_us(CLOCK_MONOTONIC) - step_start_us);
      if (index % (count / 2000) != 0) continue;
      min_free_bytes = std::min(min_free_bytes, store.get_statistics().free_disk_bytes);
      std::this_thread::sleep_until(start_time + duration * index / count);
    }
    state.counters[name + "_peak"] = static_cast<double>(initial_free_bytes - min_free_bytes) / kRowBytes;
    state.counters[name + "_written_mb"] =
        static_cast<double>(store.get_statistics().written_bytes - start.written_bytes) / 1e6;
    state.counters[name + "_background_s"] = (read_background_us() - start_us) / 1e6;
    state.counters[name + "_stall_ms"] = max_step_us / 1000;
  };
  while (state.KeepRunning()) {
    // A retention of 60 s is 1/35 of the load, and 30,000 actions.
    store.set_retained_versions(kActorCount / 35);
    run_phase("load", kActorCount, std::chrono::seconds(33),
              [&](std::uint32_t index) { write_archive(index / 25 * 277 % (kActorCount / 25) * 25 + index % 25); });
    store.set_retained_versions(30'000);
    ArcadeModel model(store, kActorCount);
    run_phase("arcade", kActionCount, std::chrono::seconds(20), [&](std::uint32_t) { model.run_action(); });
    model.report_reads(state);
    // The shards have no hot rows, so that the model's reads stay valid.
    constexpr std::uint32_t kActionsPerMove = 15'000;
    run_phase("move", kMoveCount * kActionsPerMove, std::chrono::seconds(20), [&](std::uint32_t index) {
      model.run_action();
      const std::uint32_t step = index % kActionsPerMove;
      const ActorId first_actor = kActorCount + index / kActionsPerMove * kActorsPerShard;
      if (step < kActorsPerShard) write_archive(first_actor + step);
      if (step != kActorsPerShard || index < 3 * kActionsPerMove) return;
      store.add_commit(pack_mutation({MutationType::clear_range, make_archive_key(first_actor - 3 * kActorsPerShard, 0),
                                      make_archive_key(first_actor - 2 * kActorsPerShard, 0)}));
    });
  }
}

double count_file_reads() {
  std::ifstream stream("/proc/self/io");
  double count = 0;
  for (std::string name; name != "syscr:" && stream >> name >> count;) {
  }
  return count;
}

// A server with 750 GB and a cache of 8 GiB, at 1/400 of both. Each actor has 4 hot rows and 25 cold ones. Counts the
// file reads for a cold row, and for the rows of a hot actor after a restart.
void read_dense_store(benchmark::State& state) {
  constexpr std::uint32_t kActorsPerFile = 600;
  constexpr std::uint32_t kActorCount = 30 * kActorsPerFile;
  MeasuredStore store({.cache_bytes = (std::size_t{8} << 30) / 400});
  store.set_retained_versions(0);
  const auto make_row_key = [](ActorId actor, std::uint32_t index) {
    return make_key(make_key("actor/", actor) + (index < 25 ? "/archive/" : "/state/"), index);
  };
  const auto get_value_size = [](std::uint32_t index) -> std::size_t { return index < 25 ? 4096 : 64; };
  for (ActorId actor = 0; actor < kActorCount;) {
    KeyRange range{make_key("actor/", actor), make_key("actor/", actor + kActorsPerFile)};
    std::string rows;
    for (const ActorId end = actor + kActorsPerFile; actor < end; ++actor) {
      for (std::uint32_t index = 0; index < 29; ++index)
        append_row(rows, make_row_key(actor, index), std::string(get_value_size(index), 'v'));
    }
    store.ingest_rows(range, rows);
  }
  store.flush_store();
  const auto measure_reads = [&](std::uint32_t first_index, std::uint32_t last_index, int count) {
    Random random(count);
    const double start_count = count_file_reads();
    for (int read_count = 0; read_count < count; ++read_count) {
      proto::ReadRequest request;
      proto::ReadReply reply;
      const ActorId actor = random.draw_integer(0, kActorCount - 1);
      append_string(*request.mutable_keys(), make_row_key(actor, random.draw_integer(first_index, last_index)));
      store.read_rows(request, reply);
      CHECK_LT(get_value_size(first_index), reply.values().size());
    }
    return (count_file_reads() - start_count) / count;
  };
  while (state.KeepRunning()) {
    measure_reads(25, 28, 500'000);
    state.counters["cold_row_reads"] = measure_reads(0, 24, 50'000);
    // The store saves its cached ranges after 30 s.
    std::this_thread::sleep_for(std::chrono::seconds(32));
    const double start_us = read_clock_us(CLOCK_MONOTONIC);
    store.reopen_store_ms();
    while (store.get_statistics().is_preloading_cache) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    state.counters["restart_ms"] = (read_clock_us(CLOCK_MONOTONIC) - start_us) / 1000;
    state.counters["hot_row_reads"] = measure_reads(25, 28, 10'000);
  }
}

BENCHMARK(read_dense_store)->Iterations(1);
BENCHMARK(run_large_store)->Iterations(1);
// The arguments are the actors, and the commits in each write. A server that falls behind makes large writes.
BENCHMARK(run_arcade)->ArgsProduct({{200'000, 2'000'000}, {50, 4000}})->Iterations(5'000'000);
BENCHMARK_CAPTURE(write_hot_key, set, MutationType::set)->Iterations(5'000'000);
BENCHMARK_CAPTURE(write_hot_key, add, MutationType::add)->Iterations(5'000'000);
BENCHMARK(clear_small_ranges)->Iterations(2'000'000);
BENCHMARK(read_cold_rows)->Arg(64)->Iterations(5'000'000);
BENCHMARK(read_cold_rows)->Arg(4096)->Iterations(300'000);

}  // namespace
}  // namespace tillerkv::bench

BENCHMARK_MAIN();

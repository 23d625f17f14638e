// The CPU time in which the log members divide one record among all table servers, without the system calls. The record
// has 12 commits of 4 mutations and about 500 bytes each, so 60,000 commits/s are 5,000 records/s. Each mutation is in
// a random one of 1,800 shards, which is worse than `arcade`, where most commits stay inside one shard.
#include <benchmark/benchmark.h>

#include <random>

#include "protocol/log_record.h"
#include "protocol/record_splitter.h"
#include "protocol/topology.h"

namespace tillerkv {
namespace {

constexpr int kShardCount = 1800;

std::vector<RecordFilter> create_filters(std::size_t server_count) {
  std::vector<RecordFilter> filters(server_count, {.ranges = std::vector<KeyRange>()});
  std::minstd_rand random;
  for (int shard = 0; shard < kShardCount; ++shard) {
    const KeyRange range{fmt::format("actor/{:08x}", shard), fmt::format("actor/{:08x}", shard + 1)};
    for (int zone = 0; zone < kShardReplicaCount; ++zone) {
      const std::size_t server_index = random() % (server_count / kShardReplicaCount) * kShardReplicaCount + zone;
      std::vector<KeyRange>& ranges = *filters[server_index].ranges;
      if (ranges.empty() || ranges.back().end != range.begin) ranges.push_back(range);
      ranges.back().end = range.end;
    }
  }
  return filters;
}

std::vector<LogRecordPtr> create_records() {
  std::minstd_rand random;
  std::vector<LogRecordPtr> records;
  while (records.size() < 256) {
    EntryWriter entries;
    for (Version version = 1; version <= 12; ++version) {
      std::string mutations;
      for (int index = 0; index < 4; ++index) {
        const std::string key = fmt::format("actor/{:08x}/state/01", random() % kShardCount);
        append_mutation(mutations, {MutationType::set, key, std::string(100, 'x')});
      }
      entries.add_commit({.version = version}, mutations);
    }
    records.push_back(LogRecord::create({.epoch = 1, .index = 1, .last_version = 12}, entries.get_bytes(), nullptr));
  }
  return records;
}

void split_record(benchmark::State& state) {
  const std::vector<RecordFilter> filters = create_filters(state.range(0));
  std::vector<const RecordFilter*> pointers(filters.size());
  std::ranges::transform(filters, pointers.begin(), [](const RecordFilter& filter) { return &filter; });
  RecordSplitter splitter(pointers);
  const std::vector<bool> is_selected(filters.size(), true);
  const std::vector<LogRecordPtr> records = create_records();
  for (std::size_t iteration = 0; state.KeepRunning(); ++iteration) {
    const LogRecord& record = *records[iteration % records.size()];
    for (const RecordSplitter::Part& part : splitter.split_entries(record.get_entries(), is_selected)) {
      benchmark::DoNotOptimize(record.encode_with_entries(part.entries));
    }
  }
}

BENCHMARK(split_record)->ArgName("servers")->ArgsProduct({{3, 12, 48, 150, 450}})->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tillerkv

BENCHMARK_MAIN();

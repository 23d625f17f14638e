#include "bench/arcade/verifier.h"

#include "bench/arcade/loader.h"
#include "bench/arcade/parallel.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

constexpr std::string_view kIncrementCountKey = "arcade/increment_count";
constexpr std::string_view kRunBegin = "arcade/run/";
constexpr std::string_view kRunEnd = "arcade/run0";
constexpr auto kScanTimeout = 120s;
// A prime above any guild count, so that its multiples visit every guild once.
constexpr std::size_t kGuildStride = 2654435761;

std::string make_run_key(std::uint64_t run_id) { return fmt::format("{}{:016x}", kRunBegin, run_id); }

Future<void> scan_guild(Snapshot snapshot, DataSet data_set, std::uint32_t guild, Totals& totals) {
  const ActorId begin = guild * kActorsPerGuild;
  const ActorId end = std::min(begin + kActorsPerGuild, data_set.actor_count);
  ReadSet reads;
  reads.add_range(make_bank_key(begin), get_successor_key(make_bank_key(begin)));
  if (data_set.archive_rows_per_actor == 0) {
    reads.add_range(make_actor_key(begin, ""), make_actor_key(end, ""));
  } else {
    for (ActorId actor = begin; actor < end; ++actor) {
      const KeyRange range = make_live_range(actor);
      reads.add_range(range.begin, range.end);
    }
  }
  const Result<ReadResult> result = co_await snapshot.read(std::move(reads));
  if (!result) co_return std::unexpected(result.error());
  for (const std::vector<KeyValue>& rows : result->ranges) {
    for (const KeyValue& row : rows) totals.add_row(row.key, row.value);
  }
  co_return {};
}

Future<void> scan_newest_guild(Database client, DataSet data_set, std::uint32_t guild, Totals& totals) {
  const Result<Snapshot> snapshot = co_await client.snapshot({.timeout = kScanTimeout});
  if (!snapshot) co_return std::unexpected(snapshot.error());
  co_return co_await scan_guild(*snapshot, data_set, guild, totals);
}

}  // namespace

Result<void> scan_data(std::span<const Database> clients, const DataSet& data_set, Totals& totals) {
  std::vector<Snapshot> snapshots;
  SnapshotOptions options{.timeout = kScanTimeout};
  for (const Database& client : clients) {
    Result<Snapshot> snapshot = client.snapshot(options).wait();
    if (!snapshot) return std::unexpected(snapshot.error());
    options.version = snapshot->get_version();
    snapshots.push_back(std::move(*snapshot));
  }
  return run_in_parallel(clients, get_guild_count(data_set), "scanning", [&](std::size_t client, std::size_t index) {
    // In key order, all reads would go to the servers of one shard.
    return scan_guild(snapshots[client], data_set, index * kGuildStride % get_guild_count(data_set), totals);
  });
}

Result<void> scan_part(std::span<const Database> clients, const BenchOptions& options, Totals& totals) {
  const DataSet data_set = options.get_data_set();
  const std::size_t guild_count = get_guild_count(data_set);
  const std::size_t task_count = (guild_count + options.part_count - 1 - options.part_index) / options.part_count;
  return run_in_parallel(clients, task_count, "scanning", [&](std::size_t client, std::size_t index) {
    const std::size_t guild = (index * options.part_count + options.part_index) * kGuildStride % guild_count;
    return scan_newest_guild(clients[client], data_set, guild, totals);
  });
}

Result<RecordedRuns> read_recorded_runs(const Database& client) {
  const Result<Snapshot> snapshot = client.snapshot().wait();
  if (!snapshot) return std::unexpected(snapshot.error());
  const auto rows = snapshot
                        ->read(ReadSet()
                                   .add_key(kIncrementCountKey)
                                   .add_key(kChecksumKey)
                                   .add_key(kChecksumMarkerKey)
                                   .add_range(kRunBegin, kRunEnd))
                        .wait();
  if (!rows) return std::unexpected(rows.error());
  RecordedRuns runs{decode_integer(rows->values[0].value_or("")), rows->ranges[0].size(), std::nullopt};
  if (rows->values[2]) runs.checksum = decode_integer(rows->values[1].value_or(""));
  return runs;
}

Result<void> reset_recorded_runs(const Database& client, const Totals& totals) {
  return client.run([&](Transaction& transaction) -> Result<void> {
    RETURN_IF_ERROR(transaction.clear_range(kRunBegin, kRunEnd));
    RETURN_IF_ERROR(transaction.set(kChecksumKey, encode_integer(static_cast<std::int64_t>(totals.get_checksum()))));
    return transaction.set(kIncrementCountKey, encode_integer(totals.get_counter_sum()));
  });
}

Result<void> record_run_start(const Database& client, std::uint64_t run_id) {
  return client.run([&](Transaction& transaction) { return transaction.set(make_run_key(run_id), ""); });
}

Result<void> record_run_end(const Database& client, std::uint64_t run_id, std::int64_t increment_count,
                            std::uint64_t checksum_change) {
  return client.run([&](Transaction& transaction) -> Result<void> {
    RETURN_IF_ERROR(transaction.clear(make_run_key(run_id)));
    RETURN_IF_ERROR(transaction.add(kChecksumKey, static_cast<std::int64_t>(checksum_change)));
    return transaction.add(kIncrementCountKey, increment_count);
  });
}

}  // namespace tillerkv::bench

#include "bench/arcade/archive.h"

#include <algorithm>
#include <atomic>

#include "bench/arcade/loader.h"
#include "bench/arcade/parallel.h"
#include "bench/arcade/random.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

// Rows are numbered across actors. Each batch of a guild's rows has its own seed.
constexpr std::uint64_t kRowsPerBatch = 64;

std::uint64_t get_first_row(const DataSet& data_set, std::uint32_t guild) {
  return std::uint64_t{std::min(guild * kActorsPerGuild, data_set.actor_count)} * data_set.archive_rows_per_actor;
}

std::string make_row_key(const DataSet& data_set, std::uint64_t row) {
  return make_archive_key(row / data_set.archive_rows_per_actor, row % data_set.archive_rows_per_actor);
}

std::vector<KeyValue> generate_batch(const DataSet& data_set, std::uint64_t begin, std::uint64_t end) {
  Random random(~begin);
  std::vector<KeyValue> rows;
  for (std::uint64_t row = begin; row < end; ++row) {
    rows.push_back({make_row_key(data_set, row), ""});
    random.append_bytes(rows.back().value, kArchiveRowBytes);
  }
  return rows;
}

Future<void> write_batch(Transaction transaction, DataSet data_set, std::uint64_t begin, std::uint64_t end) {
  for (const KeyValue& row : generate_batch(data_set, begin, end)) {
    if (Result<void> result = transaction.set(row.key, row.value); !result) co_return result;
  }
  co_return {};
}

// The ranges of all batches cover each actor's keys below its live range, so that they include any unexpected row.
ReadSet list_batch_ranges(const DataSet& data_set, std::uint64_t begin, std::uint64_t end) {
  const std::uint64_t rows_per_actor = data_set.archive_rows_per_actor;
  ReadSet reads;
  for (ActorId actor = begin / rows_per_actor; actor * rows_per_actor < end; ++actor) {
    reads.add_range(actor * rows_per_actor < begin ? make_row_key(data_set, begin) : make_actor_key(actor, ""),
                    (actor + 1) * rows_per_actor > end ? make_row_key(data_set, end) : make_live_range(actor).begin);
  }
  return reads;
}

std::uint64_t count_differences(const std::vector<KeyValue>& expected_rows, const ReadResult& result) {
  std::uint64_t difference_count = expected_rows.size();
  for (const std::vector<KeyValue>& rows : result.ranges) {
    for (const KeyValue& row : rows) {
      const auto expected = std::ranges::lower_bound(expected_rows, row.key, {}, &KeyValue::key);
      if (expected == expected_rows.end() || expected->key != row.key) {
        ++difference_count;
      } else if (expected->value == row.value) {
        --difference_count;
      }
    }
  }
  return difference_count;
}

// Each guild has its own snapshot, so that reading terabytes keeps no old version alive.
Future<void> verify_guild(Database client, DataSet data_set, std::uint32_t guild,
                          std::atomic<std::uint64_t>& wrong_row_count) {
  const Result<Snapshot> snapshot = co_await client.snapshot({.timeout = kLoadTimeout});
  if (!snapshot) co_return std::unexpected(snapshot.error());
  const std::uint64_t end_row = get_first_row(data_set, guild + 1);
  for (std::uint64_t begin = get_first_row(data_set, guild); begin < end_row; begin += kRowsPerBatch) {
    const std::uint64_t end = std::min(begin + kRowsPerBatch, end_row);
    const Result<ReadResult> result = co_await snapshot->read(list_batch_ranges(data_set, begin, end));
    if (!result) co_return std::unexpected(result.error());
    wrong_row_count += count_differences(generate_batch(data_set, begin, end), *result);
  }
  co_return {};
}

}  // namespace

Future<void> load_archive_rows(Database client, DataSet data_set, std::uint32_t guild) {
  const std::uint64_t end_row = get_first_row(data_set, guild + 1);
  for (std::uint64_t begin = get_first_row(data_set, guild); begin < end_row; begin += kRowsPerBatch) {
    const Result<void> result = co_await client.run(
        [&](Transaction& transaction) {
          return write_batch(transaction, data_set, begin, std::min(begin + kRowsPerBatch, end_row));
        },
        kLoadTimeout);
    if (!result) co_return result;
  }
  co_return {};
}

Result<std::uint64_t> count_wrong_archive_rows(std::span<const Database> clients, const DataSet& data_set) {
  if (data_set.archive_rows_per_actor == 0) return 0;
  std::atomic<std::uint64_t> wrong_row_count = 0;
  RETURN_IF_ERROR(run_in_parallel(clients, get_guild_count(data_set), "reading the archive rows",
                                  [&](std::size_t client, std::size_t guild) {
                                    return verify_guild(clients[client], data_set, guild, wrong_row_count);
                                  }));
  return wrong_row_count.load();
}

}  // namespace tillerkv::bench

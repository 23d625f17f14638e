#include "bench/arcade/archive.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "bench/arcade/loader.h"
#include "bench/arcade/parallel.h"
#include "bench/arcade/random.h"
#include "bench/arcade/values.h"
#include "common/result.h"
#include "import/import.h"
#include "protocol/rows.h"

namespace tillerkv::bench {
namespace {

// Rows are numbered across actors. Each batch of a guild's rows has its own seed.
constexpr std::uint64_t kRowsPerBatch = 64;
// A sorted run fits in one staged file.
constexpr std::uint64_t kRowsPerSortedRun = kMaxStagedFileBytes / (kArchiveRowBytes + 64);
constexpr std::uint64_t kSampleKeyCount = 30'000;
// Each waits for one sorted run to reach three servers in turn.
constexpr int kImportThreadsPerClient = 4;

std::uint64_t get_first_row(const DataSet& data_set, std::uint32_t guild) {
  return std::uint64_t{std::min(guild * kActorsPerGuild, data_set.actor_count)} * data_set.archive_rows_per_actor;
}

std::string make_row_key(const DataSet& data_set, std::uint64_t row) {
  return make_archive_key(row / data_set.archive_rows_per_actor, row % data_set.archive_rows_per_actor);
}

void append_row_value(std::string& output, const DataSet& data_set, std::uint64_t row) {
  const std::uint64_t batch_offset =
      row % (std::uint64_t{kActorsPerGuild} * data_set.archive_rows_per_actor) % kRowsPerBatch;
  Random random(~(row - batch_offset), batch_offset * kArchiveRowBytes / sizeof(std::uint64_t));
  append_value(output, data_set.value_kind, kArchiveRowBytes, random);
}

std::vector<KeyValue> generate_batch(const DataSet& data_set, std::uint64_t begin, std::uint64_t end) {
  std::vector<KeyValue> rows;
  for (std::uint64_t row = begin; row < end; ++row) {
    rows.push_back({make_row_key(data_set, row), ""});
    append_row_value(rows.back().value, data_set, row);
  }
  return rows;
}

// Returns the packed rows [begin, end).
std::string generate_sorted_run(const DataSet& data_set, std::uint64_t begin, std::uint64_t end) {
  std::string rows;
  rows.reserve(kMaxStagedFileBytes);
  for (std::uint64_t row = begin; row < end; ++row) {
    append_string(rows, make_row_key(data_set, row));
    append_varint(rows, kArchiveRowBytes);
    append_row_value(rows, data_set, row);
  }
  return rows;
}

// Every part describes the whole job, so the first one places it.
ImportPlan plan_import(const BenchOptions& options, std::uint64_t row_count) {
  const DataSet data_set = options.get_data_set();
  ImportPlan plan{.job_name = "arcade",
                  .range = get_prefix_range("actor/"),
                  .part_index = options.part_index,
                  .part_count = options.part_count,
                  .fingerprint = std::uint64_t{data_set.actor_count} << 32 | data_set.archive_rows_per_actor,
                  .first_key = make_row_key(data_set, 0),
                  .last_key = make_row_key(data_set, row_count - 1),
                  .sampled_bytes = row_count * generate_sorted_run(data_set, 0, 1).size()};
  for (std::uint64_t index = 1; index < kSampleKeyCount; ++index) {
    // A shard that began inside an actor's keys would separate its archive from its live rows.
    const std::uint64_t actor = index * data_set.actor_count / kSampleKeyCount;
    plan.sample_keys.push_back(make_archive_key(actor, 0));
  }
  return plan;
}

Result<bool> has_actor_rows(const Database& client) {
  Result<Snapshot> snapshot = client.snapshot({.timeout = kLoadTimeout}).wait();
  RETURN_IF_ERROR(snapshot);
  auto rows = snapshot->get_range(make_actor_key(0, ""), make_actor_key(1, ""), /*limit=*/1).wait();
  RETURN_IF_ERROR(rows);
  return !rows->empty();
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

// The rows never change, so each batch has its own snapshot. One for a guild could outlast the retention of versions.
Future<void> verify_guild(Database client, DataSet data_set, std::uint32_t guild,
                          std::atomic<std::uint64_t>& wrong_row_count) {
  const std::uint64_t end_row = get_first_row(data_set, guild + 1);
  for (std::uint64_t begin = get_first_row(data_set, guild); begin < end_row; begin += kRowsPerBatch) {
    const std::uint64_t end = std::min(begin + kRowsPerBatch, end_row);
    const Result<Snapshot> snapshot = co_await client.snapshot({.timeout = kLoadTimeout});
    if (!snapshot) co_return std::unexpected(snapshot.error());
    const Result<ReadResult> result = co_await snapshot->read(list_batch_ranges(data_set, begin, end));
    if (!result) co_return std::unexpected(result.error());
    wrong_row_count += count_differences(generate_batch(data_set, begin, end), *result);
  }
  co_return {};
}

}  // namespace

Result<void> import_archive_rows(const Database& client, const BenchOptions& options) {
  const DataSet data_set = options.get_data_set();
  const std::uint64_t row_count = get_first_row(data_set, get_guild_count(data_set));
  Result<bool> is_published = row_count == 0 ? true : has_actor_rows(client);
  RETURN_IF_ERROR(is_published);
  if (*is_published) return {};

  const ImportPlan plan = plan_import(options, row_count);
  std::vector<std::uint32_t> run_numbers;
  for (std::uint32_t number = options.part_index; number * kRowsPerSortedRun < row_count;
       number += options.part_count) {
    run_numbers.push_back(number);
  }
  // In key order, all parts would write to the same few servers.
  std::ranges::sort(run_numbers, {}, [](std::uint32_t number) { return Random(number).draw_bits(); });
  const auto produce_sorted_runs = [&](Transfer& transfer, const SortedRunSink& sink) {
    return transfer.run_tasks(run_numbers.size(), [&](std::size_t index) {
      const std::uint64_t begin = run_numbers[index] * kRowsPerSortedRun;
      return sink(run_numbers[index],
                  generate_sorted_run(data_set, begin, std::min(begin + kRowsPerSortedRun, row_count)));
    });
  };
  RETURN_IF_ERROR(
      import_part(client, plan, {plan.sampled_bytes / options.part_count, produce_sorted_runs},
                  {.thread_count = static_cast<int>(options.thread_count) * kImportThreadsPerClient,
                   .report_progress = [](std::string_view text) { fmt::print(stderr, "archive: {}\n", text); }}));
  while ((is_published = has_actor_rows(client)) && !*is_published) {
    fmt::print(stderr, "waiting for the other parts to stage their archive rows\n");
    std::this_thread::sleep_for(1s);
  }
  RETURN_IF_ERROR(is_published);
  return {};
}

Result<std::uint64_t> count_wrong_archive_rows(std::span<const Database> clients, const BenchOptions& options) {
  const DataSet data_set = options.get_data_set();
  if (data_set.archive_rows_per_actor == 0) return 0;
  std::atomic<std::uint64_t> wrong_row_count = 0;
  std::vector<std::uint32_t> guilds;
  for (std::uint32_t guild = options.part_index; guild < get_guild_count(data_set); guild += options.part_count)
    guilds.push_back(guild);
  std::ranges::sort(guilds, {}, [](std::uint32_t guild) { return Random(guild).draw_bits(); });
  RETURN_IF_ERROR(
      run_in_parallel(clients, guilds.size(), "reading the archive rows", [&](std::size_t client, std::size_t index) {
        return verify_guild(clients[client], data_set, guilds[index], wrong_row_count);
      }));
  return wrong_row_count.load();
}

}  // namespace tillerkv::bench

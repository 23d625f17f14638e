#include "bench/arcade/long_transactions.h"

#include "bench/arcade/loader.h"
#include "bench/arcade/random.h"

namespace tillerkv::bench {
namespace {

constexpr int kActorsPerTransaction = 16;

Future<void> sleep_until(const Database& client, Instant time) {
  return client.sleep_for(std::max(Duration(), time - std::chrono::steady_clock::now()));
}

// Reads an absent key and an empty range between the rows of busy actors, and all load markers (one for each guild).
ReadSet build_read_set(std::uint32_t actor_count, Random& random) {
  ReadSet reads;
  for (int index = 0; index < kActorsPerTransaction; ++index) {
    const ActorId actor = random.draw_integer(0, actor_count - 1);
    reads.add_key(make_actor_key(actor, "/profile"));
    reads.add_range(make_actor_key(actor, "/mail/"), make_actor_key(actor, "/mail0"));
  }
  return reads.add_range(kLoadMarkerBegin, kLoadMarkerEnd);
}

Future<Version> run_long_transaction(Database client, ReadSet reads, std::uint32_t index, Instant commit_time) {
  const Transaction transaction = client.begin({.allow_stale = true});
  if (const auto rows = co_await transaction.read(std::move(reads)); !rows) co_return std::unexpected(rows.error());
  (void)co_await sleep_until(client, commit_time);
  std::ignore = transaction.add(make_key("arcade/long/", index), 1);  // The commit repeats its error.
  co_return co_await transaction.commit();
}

}  // namespace

Future<void> run_long_transactions(Database client, const BenchOptions& options, std::uint32_t index,
                                   Instant start_time, LongTransactionCounts& counts) {
  Random random(start_time.time_since_epoch().count() + index);
  const Duration last_offset = convert_seconds(options.duration_seconds) - kLongTransactionDuration;
  for (Duration offset = std::min(last_offset, kLongTransactionDuration) * index / options.long_transaction_count;
       offset <= last_offset; offset += kLongTransactionDuration) {
    (void)co_await sleep_until(client, start_time + offset);
    ++counts.started_count;
    const Result<Version> result = co_await run_long_transaction(client, build_read_set(options.actor_count, random),
                                                                 index, start_time + offset + kLongTransactionDuration);
    if (result) {
      ++counts.committed_count;
    } else if (const Error& error = result.error();
               error.code == ErrorCode::conflict || (!error.is_retryable && error.code != ErrorCode::unknown_outcome)) {
      co_return std::unexpected(error);
    }
  }
  co_return {};
}

}  // namespace tillerkv::bench

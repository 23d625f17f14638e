#include "bench/arcade/loader.h"

#include <algorithm>
#include <set>
#include <thread>

#include "bench/arcade/archive.h"
#include "bench/arcade/parallel.h"
#include "bench/arcade/random.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

constexpr std::string_view kDataSetKey = "arcade/data_set";
// 2^32 divided by the golden ratio. Every prefix of the order by this hash is spread evenly over the guilds.
constexpr std::uint32_t kFibonacciHashFactor = 2'654'435'769;

std::string draw_value(Random& random, std::size_t byte_count) {
  std::string value;
  random.append_bytes(value, byte_count);
  return value;
}

Result<void> write_actors(const Transaction& transaction, ActorId begin, ActorId end) {
  Random random(begin);
  std::uint64_t checksum = 0;
  const auto set_row = [&](std::string_view key, std::string_view value) {
    checksum += hash_row(key, value);
    return transaction.set(key, value);
  };
  for (ActorId actor = begin; actor < end; ++actor) {
    for (std::uint32_t item_id = actor * kItemsPerActor; item_id < (actor + 1) * kItemsPerActor; ++item_id) {
      RETURN_IF_ERROR(set_row(make_item_key(actor, item_id), draw_value(random, kItemBytes)));
    }
    RETURN_IF_ERROR(set_row(make_wallet_key(actor), encode_integer(kInitialGold)));
  }
  RETURN_IF_ERROR(set_row(make_bank_key(begin), encode_integer(0)));
  RETURN_IF_ERROR(transaction.add(kChecksumKey, static_cast<std::int64_t>(checksum)));
  return transaction.set(make_key(kLoadMarkerBegin, begin / kActorsPerGuild), "");
}

// Reading the marker keeps a slow second loader from resetting a guild that is already in use.
Future<void> write_missing_guild(Transaction transaction, ActorId begin, ActorId end) {
  const auto marker = co_await transaction.get(make_key(kLoadMarkerBegin, begin / kActorsPerGuild));
  if (!marker) co_return std::unexpected(marker.error());
  co_return *marker ? Result<void>() : write_actors(transaction, begin, end);
}

Result<std::vector<std::uint32_t>> find_missing_guilds(const Database& client, const DataSet& data_set) {
  const Result<Snapshot> snapshot = client.snapshot().wait();
  if (!snapshot) return std::unexpected(snapshot.error());
  const auto markers = snapshot->get_range(kLoadMarkerBegin, kLoadMarkerEnd).wait();
  if (!markers) return std::unexpected(markers.error());
  std::vector<std::uint32_t> guilds;
  for (std::uint32_t guild = 0; guild < get_guild_count(data_set); ++guild) {
    if (!std::ranges::binary_search(*markers, make_key(kLoadMarkerBegin, guild), {}, &KeyValue::key)) {
      guilds.push_back(guild);
    }
  }
  return guilds;
}

}  // namespace

Future<void> load_guild(Database client, DataSet data_set, std::uint32_t guild) {
  const ActorId begin = guild * kActorsPerGuild;
  const ActorId end = std::min(begin + kActorsPerGuild, data_set.actor_count);
  co_return co_await client.run([&](Transaction& transaction) { return write_missing_guild(transaction, begin, end); },
                                kLoadTimeout);
}

Result<void> check_data_set(const Database& client, const DataSet& data_set, bool may_create) {
  const std::string expected = fmt::format("format 1, --actors {} --cold-bytes-per-actor {}{}", data_set.actor_count,
                                           data_set.archive_rows_per_actor * kArchiveRowBytes,
                                           data_set.value_kind == ValueKind::json ? " --values json" : "");
  return client.run([&](Transaction& transaction) -> Result<void> {
    const auto stored = transaction.get(kDataSetKey).wait();
    if (!stored) return std::unexpected(stored.error());
    if (*stored == expected) return {};
    if (*stored) {
      return make_error(ErrorCode::invalid_argument,
                        "the cluster holds the data set ({}), not ({}): pass the same options, or use an empty cluster",
                        escape_bytes(**stored), expected);
    }
    if (!may_create) return make_error(ErrorCode::invalid_argument, "the cluster holds no arcade data set");
    for (const KeyRange& range : {KeyRange{"actor/", "actor0"}, {"arcade/", "arcade0"}, {"guild/", "guild0"}}) {
      const auto rows = transaction.get_range(range.begin, range.end, 1).wait();
      if (!rows) return std::unexpected(rows.error());
      if (rows->empty()) continue;
      return make_error(ErrorCode::invalid_argument,
                        "the cluster holds the key {}, which the benchmark did not write: use an empty cluster",
                        quote_key(rows->front().key));
    }
    RETURN_IF_ERROR(transaction.set(kChecksumMarkerKey, ""));
    return transaction.set(kDataSetKey, expected);
  });
}

Result<void> load_data(std::span<const Database> clients, const BenchOptions& options) {
  const DataSet data_set = options.get_data_set();
  RETURN_IF_ERROR(check_data_set(clients.front(), data_set, /*may_create=*/true));
  RETURN_IF_ERROR(import_archive_rows(clients.front(), options));
  while (true) {
    auto guilds = find_missing_guilds(clients.front(), data_set);
    if (!guilds) return std::unexpected(guilds.error());
    if (guilds->empty()) return {};
    std::erase_if(*guilds, [&](std::uint32_t guild) { return guild % options.part_count != options.part_index; });
    if (guilds->empty()) {
      fmt::print(stderr, "waiting for the other parts to load their actors\n");
      std::this_thread::sleep_for(1s);
      continue;
    }
    // In key order, all writes go to the three servers of one shard.
    if (!options.loads_in_key_order) {
      std::ranges::sort(*guilds, {}, [](std::uint32_t guild) { return guild * kFibonacciHashFactor; });
    }
    fmt::print(stderr, "loading {} guilds of {} actors\n", guilds->size(), kActorsPerGuild);
    RETURN_IF_ERROR(run_in_parallel(clients, guilds->size(), "loading", [&](std::size_t client, std::size_t index) {
      return load_guild(clients[client], data_set, (*guilds)[index]);
    }));
  }
}

}  // namespace tillerkv::bench

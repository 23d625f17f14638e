#pragma once

#include <span>

#include "bench/arcade/options.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

inline constexpr auto kLoadTimeout = 300s;
// One marker row for each loaded guild, written in the same transaction as the wallets and items of its actors.
inline constexpr std::string_view kLoadMarkerBegin = "arcade/loaded/";
inline constexpr std::string_view kLoadMarkerEnd = "arcade/loaded0";
// The loader and each finished run add their change of the checksum to the first row. A data set without the second
// was created before 0.2.0, so its checksum is incomplete.
inline constexpr std::string_view kChecksumKey = "arcade/checksum";
inline constexpr std::string_view kChecksumMarkerKey = "arcade/has_checksum";

inline std::uint32_t get_guild_count(const DataSet& data_set) {
  return (data_set.actor_count + kActorsPerGuild - 1) / kActorsPerGuild;
}

// Fails if the cluster holds a different data set. If it holds none, records `data_set` when `may_create` is set, and
// fails otherwise.
Result<void> check_data_set(const Database& client, const DataSet& data_set, bool may_create);

// Writes the initial rows of `guild` and its actors, unless it has been loaded.
Future<void> load_guild(Database client, DataSet data_set, std::uint32_t guild);

// Loads this part's share of the guilds that are missing, then waits until the other parts have loaded theirs.
Result<void> load_data(std::span<const Database> clients, const BenchOptions& options);

}  // namespace tillerkv::bench

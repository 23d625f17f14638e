// The keys and values of the arcade workload.
#pragma once

#include <xxhash.h>

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/keys.h"

namespace tillerkv::bench {

using ActorId = std::uint32_t;

inline constexpr std::int64_t kInitialGold = 1000;
inline constexpr std::uint32_t kStateKeysPerActor = 20;
inline constexpr std::uint32_t kItemsPerActor = 4;
inline constexpr std::uint32_t kActorsPerGuild = 200;
inline constexpr std::size_t kItemBytes = 64;
inline constexpr std::size_t kArchiveRowBytes = 4096;
inline constexpr std::size_t kIdDigitCount = 8;

// The contents of the state and archive rows.
enum class ValueKind { random, json };

struct DataSet {
  std::uint32_t actor_count = 0;
  std::uint32_t archive_rows_per_actor = 0;
  ValueKind value_kind = ValueKind::random;

  bool operator==(const DataSet&) const = default;
};

inline void append_hex(std::string& output, std::uint32_t number, int digit_count = kIdDigitCount) {
  for (int digit = digit_count - 1; digit >= 0; --digit) output += "0123456789abcdef"[(number >> (4 * digit)) & 15];
}

// Returns `prefix`, `id` in hexadecimal, and `suffix`.
inline std::string make_key(std::string_view prefix, std::uint32_t id, std::string_view suffix = {}) {
  std::string key;
  key.reserve(prefix.size() + suffix.size() + 2 * kIdDigitCount);
  key += prefix;
  append_hex(key, id);
  key += suffix;
  return key;
}

inline std::string make_client_id(ActorId actor) { return make_key("actor-", actor); }

inline ActorId parse_client_id(std::string_view client_id) {
  ActorId actor = 0;
  std::from_chars(client_id.end() - std::min(client_id.size(), kIdDigitCount), client_id.end(), actor, 16);
  return actor;
}

inline std::string make_actor_key(ActorId actor, std::string_view suffix) { return make_key("actor/", actor, suffix); }
inline std::string make_wallet_key(ActorId actor) { return make_actor_key(actor, "/wallet"); }
inline std::string make_bank_key(ActorId actor) { return make_key("guild/", actor / kActorsPerGuild, "/bank"); }

inline std::string make_state_key(ActorId actor, std::uint32_t index) {
  std::string key = make_actor_key(actor, "/state/");
  append_hex(key, index, 2);
  return key;
}

inline std::string make_item_key(ActorId actor, std::uint32_t item_id) {
  std::string key = make_actor_key(actor, "/item/");
  append_hex(key, item_id);
  return key;
}

inline std::string make_archive_key(ActorId actor, std::uint32_t index) {
  std::string key = make_actor_key(actor, "/archive/");
  append_hex(key, index);
  return key;
}

inline KeyRange make_item_range(ActorId actor) {
  return {make_actor_key(actor, "/item/"), make_actor_key(actor, "/item0")};
}

// The actor's items, state and wallet: all rows but the archive, which sorts first.
inline KeyRange make_live_range(ActorId actor) { return {make_actor_key(actor, "/item/"), make_actor_key(actor, "0")}; }

inline std::string encode_integer(std::int64_t number) {
  std::string value;
  append_fixed64(value, number);
  return value;
}

// Returns the integer in the first 8 bytes, or 0 if `value` is shorter.
inline std::int64_t decode_integer(std::string_view value) {
  return static_cast<std::int64_t>(ByteReader(value).read_fixed64());
}

// The checksum of a data set is the sum of this over its items, wallets and banks, modulo 2^64.
inline std::uint64_t hash_row(std::string_view key, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

}  // namespace tillerkv::bench

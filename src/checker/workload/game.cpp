#include "checker/workload/game.h"

#include <array>
#include <set>
#include <stdexcept>

#include "checker/history/model_store.h"
#include "tillerkv/limits.h"

namespace tillerkv::checker {
namespace {

constexpr std::int64_t kInitialGold = 20;
constexpr std::size_t kInitialItemCount = 4;
constexpr std::uint64_t kNoteCount = 8;
constexpr std::uint64_t kHotPlayerCount = 4;
constexpr std::uint32_t kAuditPageRows = 10'000;

Operation make_get(std::string key) { return {.kind = OperationKind::get, .key = std::move(key)}; }

// All keys of the workload are ASCII below '~'.
Operation make_prefix_scan(const std::string& prefix, std::uint32_t limit, bool is_reverse) {
  return {
      .kind = OperationKind::get_range, .key = prefix, .end = prefix + '~', .limit = limit, .is_reverse = is_reverse};
}

}  // namespace

Game Game::create_actor_game() {
  Game game = *this;
  game.actor_player_ = draw_player();
  return game;
}

std::vector<CacheRange> Game::draw_cache_ranges() {
  std::vector<CacheRange> ranges;
  if (!recorder_.draw_one_in(4)) ranges.push_back({actor_player_, actor_player_ + '~'});
  while (ranges.empty() || recorder_.draw_one_in(3)) {
    const std::string player = draw_player();
    const std::string note_key = draw_note_key(player);
    const std::array<CacheRange, 4> choices = {{{player, note_key},
                                                {note_key, player + '~'},
                                                {note_key, note_key + '\0'},
                                                // Up to 16 players, and often several shards.
                                                {player, player.substr(0, player.size() - 2) + '~'}}};
    ranges.push_back(choices[recorder_.draw_below(choices.size())]);
  }
  return ranges;
}

std::vector<std::string> Game::draw_prefetch_keys() {
  std::vector<std::string> keys;
  for (std::uint64_t count = 1 + recorder_.draw_below(3); count > 0; --count) {
    const std::string player = draw_player();
    keys.insert(keys.end(), {player + "wallet", player + "counter", draw_note_key(player), draw_note_key(player)});
  }
  return keys;
}

CacheRange Game::draw_feed_range() {
  CacheRange range{recorder_.draw_one_in(2) ? options_.key_prefix : draw_note_key(draw_player()),
                   recorder_.draw_one_in(2) ? options_.key_prefix + '~' : draw_note_key(draw_player())};
  if (range.begin > range.end) std::swap(range.begin, range.end);
  return range;
}

std::string Game::draw_player() {
  if (!actor_player_.empty() && !recorder_.draw_one_in(6)) return actor_player_;
  // The hot players' transactions are serial, so their share shrinks in a key space that is sized for a high rate.
  const bool is_hot = recorder_.draw_one_in(std::max<std::uint64_t>(64, options_.player_count / 16));
  const std::uint64_t count = is_hot ? std::min(kHotPlayerCount, options_.player_count) : options_.player_count;
  return fmt::format("{}{:06x}/", options_.key_prefix, recorder_.draw_below(count));
}

std::string Game::draw_note_key(const std::string& player) {
  return fmt::format("{}note/{}", player, recorder_.draw_below(kNoteCount));
}

std::string Game::create_unique_value() {
  std::string value = fmt::format("{}.{}.", options_.name, recorder_.create_serial_number());
  const std::size_t size = value.size() + recorder_.draw_below(options_.max_value_padding_bytes + 1);
  while (value.size() < size) value += fmt::format("{:x}", recorder_.draw_below(UINT64_MAX));
  value.resize(size);
  return value;
}

Operation Game::draw_read(const std::string& player) {
  const bool is_reverse = recorder_.draw_one_in(2);
  const auto limit = static_cast<std::uint32_t>(recorder_.draw_below(4));
  switch (recorder_.draw_below(9)) {
    case 0:
      return make_get(player + "counter");
    case 1:
      return make_prefix_scan(player + "note/", limit, is_reverse);
    case 2:
      return make_prefix_scan(player, 2 * limit, is_reverse);
    case 3: {
      // A limited scan that may cross players and shards.
      const std::string key = draw_note_key(player);
      return {.kind = OperationKind::get_range,
              .key = is_reverse ? options_.key_prefix : key,
              .end = is_reverse ? key : options_.key_prefix + '~',
              .limit = 1 + 4 * limit,
              .is_reverse = is_reverse};
    }
    case 4:
      return make_prefix_scan(player + "mail/", limit, is_reverse);
    default:
      return make_get(draw_note_key(player));
  }
}

void Game::write_randomly(RecordedTransaction& transaction, const std::string& player) {
  if (recorder_.draw_one_in(4)) transaction.set_annotation(create_unique_value().substr(0, kMaxAnnotationBytes));
  switch (recorder_.draw_below(10)) {
    case 0:
      return transaction.clear(draw_note_key(player));
    case 1: {
      const std::uint64_t first = recorder_.draw_below(kNoteCount);
      const std::uint64_t end = first + 1 + recorder_.draw_below(kNoteCount - first);
      return transaction.clear_range(fmt::format("{}note/{}", player, first), fmt::format("{}note/{}", player, end));
    }
    case 2:
      return transaction.add(player + "counter", 1 + static_cast<std::int64_t>(recorder_.draw_below(100)));
    case 3:
      // The note may be absent, or of any length.
      return transaction.add(draw_note_key(player), 1);
    case 4:
      if (recorder_.draw_one_in(3)) return transaction.clear_range(player + "mail/", player + "mail/~");
      return transaction.set_versionstamped_key(player + "mail/", create_unique_value());
    case 5: {
      std::string key = draw_note_key(player);
      const auto value = static_cast<std::int64_t>(recorder_.draw_below(UINT64_MAX));
      return value % 2 == 0 ? transaction.set_max(std::move(key), value) : transaction.set_min(std::move(key), value);
    }
    default: {
      std::string key = draw_note_key(player);
      return transaction.set(std::move(key), create_unique_value());
    }
  }
}

Future<void> Game::trade_item(RecordedTransaction& transaction) {
  const std::string seller = draw_player();
  const std::string buyer = draw_player();
  AWAIT_OR_RETURN(reads, transaction.read_batch({make_get(seller + "wallet"), make_get(buyer + "wallet"),
                                                 make_prefix_scan(seller + "item/", 1, recorder_.draw_one_in(2))}));
  if (!reads[0].value || !reads[1].value) {
    const std::string& player = reads[0].value ? buyer : seller;
    const std::string player_id = player.substr(options_.key_prefix.size());
    transaction.set(player + "wallet", encode_counter(kInitialGold));
    for (std::size_t index = 0; index < kInitialItemCount; ++index) {
      transaction.set(fmt::format("{}item/{}{}", player, player_id, index), create_unique_value());
    }
    co_return {};
  }
  if (reads[2].rows.empty()) co_return make_error(ErrorCode::application_error, "the seller has no item");
  const std::string& item_key = reads[2].rows.front().first;
  transaction.clear(item_key);
  transaction.set(buyer + item_key.substr(seller.size()), create_unique_value());
  const std::int64_t price = 1 + static_cast<std::int64_t>(recorder_.draw_below(10));
  const std::int64_t buyer_gold = decode_counter(*reads[1].value);
  if (buyer_gold < price) co_return make_error(ErrorCode::application_error, "the buyer has not enough gold");
  transaction.set(buyer + "wallet", encode_counter(buyer_gold - price));
  transaction.add(seller + "wallet", price);
  co_return {};
}

Future<void> Game::increment_counter(RecordedTransaction& transaction) {
  const std::string key = draw_player() + "counter";
  AWAIT_OR_RETURN(value, transaction.get(key));
  transaction.set(key, encode_counter(decode_counter(value.value_or("")) + 1));
  co_return {};
}

Future<void> Game::write_blindly(RecordedTransaction& transaction) {
  for (std::uint64_t count = 1 + recorder_.draw_below(3); count > 0; --count)
    write_randomly(transaction, draw_player());
  co_return {};
}

Future<void> Game::toggle_seat(RecordedTransaction& transaction) {
  const std::string seats = draw_player() + "seat/";
  const bool is_reverse = recorder_.draw_one_in(2);
  AWAIT_OR_RETURN(rows, transaction.get_range(seats, seats + '~', recorder_.draw_below(2), is_reverse));
  if (rows.empty()) {
    std::string key = fmt::format("{}{}", seats, recorder_.draw_below(8));
    transaction.set(std::move(key), create_unique_value());
  } else {
    transaction.clear_range(seats, seats + '~');
  }
  co_return {};
}

Future<void> Game::mix_operations(RecordedTransaction& transaction) {
  const std::string player = draw_player();
  for (std::uint64_t count = 2 + recorder_.draw_below(5); count > 0; --count) {
    if (recorder_.draw_one_in(2)) {
      write_randomly(transaction, player);
    } else {
      AWAIT_OR_RETURN(reads, transaction.read_batch({draw_read(player)}));
    }
  }
  co_return {};
}

Future<void> Game::throw_after_operations(RecordedTransaction& transaction) {
  if (Result<void> result = co_await mix_operations(transaction); !result) co_return result;
  throw std::runtime_error("the function has failed");
}

Future<void> Game::control_conflicts(RecordedTransaction& transaction) {
  // The other reads must hold only at the snapshot, like those of an abandoned transaction.
  Event unprotected{.invocation = options_.get_time(), .label = "read_without_conflict"};
  std::vector<Operation> reads;
  for (std::uint64_t count = 1 + recorder_.draw_below(3); count > 0; --count) {
    AWAIT_OR_RETURN(read, transaction.read_without_conflict(draw_read(draw_player())));
    reads.push_back(std::move(read));
  }
  for (const Operation& read : reads) {
    recorder_.draw_one_in(2) ? transaction.protect_read(read) : unprotected.operations.append_operation(read);
  }
  unprotected.snapshot_version = transaction.get_transaction().get_snapshot_version();
  // The reads of an actor's cached session have no common version.
  if (actor_player_.empty()) recorder_.finish_event(std::move(unprotected), Outcome::abandoned);
  write_randomly(transaction, draw_player());
  co_return {};
}

Future<void> Game::count_call(TransactionBody body, RecordedTransaction& transaction) {
  const Result<void> result = co_await body(transaction);
  if (transaction.has_writes()) transaction.add(draw_call_counter(), 1);
  co_return result;
}

Future<void> Game::hold_open(RecordedTransaction& transaction) {
  AWAIT_OR_RETURN(first_reads, transaction.read_batch({draw_read(draw_player())}));
  co_await recorder_.sleep_up_to(options_.max_open_duration);
  if (recorder_.draw_one_in(2)) {
    AWAIT_OR_RETURN(second_reads, transaction.read_batch({draw_read(draw_player())}));
  }
  write_randomly(transaction, draw_player());
  co_return {};
}

Future<void> Game::read_players(RecordedReader& reader) {
  for (std::uint64_t count = 1 + recorder_.draw_below(2); count > 0; --count) {
    AWAIT_OR_RETURN(reads, reader.read_batch({draw_read(draw_player()), draw_read(draw_player())}));
  }
  co_return {};
}

LabeledBody Game::draw_actor_body() {
  const std::uint64_t percentile = recorder_.draw_below(100);
  if (percentile < 2) return {"empty", [](RecordedTransaction&) -> Future<void> { co_return {}; }};
  if (percentile < 7) return {"throw", std::bind_front(&Game::throw_after_operations, this)};
  if (percentile < 20) return {"read_only", std::bind_front(&Game::read_players, this)};
  if (percentile < 25) return {"control_conflicts", std::bind_front(&Game::control_conflicts, this)};
  if (percentile < 50) return {"mix", std::bind_front(&Game::mix_operations, this)};
  if (percentile < 58) return {"toggle_seat", std::bind_front(&Game::toggle_seat, this)};
  if (percentile < 73) return {"increment", std::bind_front(&Game::increment_counter, this)};
  if (percentile < 88) return {"write_blindly", std::bind_front(&Game::write_blindly, this)};
  return {"trade", std::bind_front(&Game::trade_item, this)};
}

TransactionBody Game::create_repeatable_body() {
  struct Plan {
    std::vector<Operation> reads;
    std::string counter_key;
    std::string note_key;
    std::string note_value;

    static Future<void> execute_plan(Plan plan, RecordedTransaction& transaction) {
      if (!plan.reads.empty()) {
        AWAIT_OR_RETURN(reads, transaction.read_batch(plan.reads));
      }
      transaction.add(plan.counter_key, 1);
      transaction.set(plan.note_key, plan.note_value);
      co_return {};
    }
  };
  const std::string player = draw_player();
  Plan plan{.counter_key = player + "counter", .note_key = draw_note_key(player), .note_value = create_unique_value()};
  // A copy that reads its own keys would conflict with the original, unless deduplication comes first.
  if (recorder_.draw_one_in(2)) plan.reads = {make_get(plan.note_key)};
  return [plan](RecordedTransaction& transaction) { return Plan::execute_plan(plan, transaction); };
}

Future<void> Game::audit_players(RecordedReader& reader) {
  std::size_t player_count = 0;
  std::size_t item_count = 0;
  std::int64_t gold = 0;
  std::set<std::string> item_ids;
  for (std::string begin = options_.key_prefix;;) {
    AWAIT_OR_RETURN(rows, reader.get_range(begin, options_.key_prefix + '~', kAuditPageRows));
    for (const auto& [key, value] : rows) {
      if (key.ends_with("/wallet")) {
        ++player_count;
        gold += decode_counter(value);
      } else if (const std::size_t offset = key.find("/item/", options_.key_prefix.size()); offset != key.npos) {
        ++item_count;
        item_ids.insert(key.substr(offset));
      }
    }
    if (rows.size() < kAuditPageRows) break;
    begin = rows.back().first + '\0';
  }
  const std::int64_t expected_gold = static_cast<std::int64_t>(player_count) * kInitialGold;
  if (item_count != player_count * kInitialItemCount || item_ids.size() != item_count || gold != expected_gold) {
    co_return make_error(ErrorCode::application_error,
                         "the final state has {} items ({} distinct) and {} gold; expected {} items and {} gold",
                         item_count, item_ids.size(), gold, player_count * kInitialItemCount, expected_gold);
  }
  co_return {};
}

}  // namespace tillerkv::checker

#include "bench/arcade/action_execution.h"

#include "bench/arcade/values.h"
#include "common/result.h"

namespace tillerkv::bench {
namespace {

// The first key is the actor's wallet, unless the action reads state keys. An archive row is last.
ReadSet build_read_set(const Action& action) {
  ReadSet reads;
  for (std::uint32_t index = 0; index < action.state_read_count; ++index) {
    reads.add_key(make_state_key(action.actor, action.state_indexes[index]));
  }
  if (action.state_read_count == 0) reads.add_key(make_wallet_key(action.actor));
  if (action.type == ActionType::use_item) {
    const KeyRange items = make_item_range(action.actor);
    reads.add_range(items.begin, items.end, 16);
  } else if (action.type == ActionType::trade) {
    const KeyRange items = make_item_range(action.seller);
    reads.add_key(make_wallet_key(action.seller)).add_range(items.begin, items.end, 1);
  } else if (action.type == ActionType::guild_deposit) {
    reads.add_key(make_bank_key(action.actor));
  }
  if (action.archive_index) reads.add_key(make_archive_key(action.actor, *action.archive_index));
  return reads;
}

Result<void> write_state(const Transaction& transaction, const Action& action, const ReadResult& rows) {
  Random random(action.value_seed);
  for (std::uint32_t index = 0; index < action.state_write_count; ++index) {
    const std::optional<std::string>& previous = rows.values[index];
    std::string value = encode_integer(previous ? decode_integer(*previous) + 1 : 1);
    append_value(value, action.value_kind, random.draw_integer(56, 248), random);
    RETURN_IF_ERROR(transaction.set(make_state_key(action.actor, action.state_indexes[index]), value));
  }
  return {};
}

Result<void> write_items_and_gold(const Transaction& transaction, Action& action, const ReadResult& rows) {
  const auto replace_value = [&](std::string_view key, std::string_view old_value, std::string_view value) {
    action.checksum_change += hash_row(key, value) - hash_row(key, old_value);
    return transaction.set(key, value);
  };
  action.checksum_change = 0;
  std::int64_t gold = decode_integer(*rows.values[0]);
  if (action.type == ActionType::use_item && !rows.ranges[0].empty()) {
    Random random(action.value_seed);
    std::string value;
    random.append_bytes(value, kItemBytes);
    const KeyValue& item = rows.ranges[0][random.draw_integer(0, rows.ranges[0].size() - 1)];
    return replace_value(item.key, item.value, value);
  }
  if (action.type == ActionType::trade && gold > 0 && !rows.ranges[0].empty()) {
    const KeyValue& item = rows.ranges[0].front();
    const std::int64_t price = std::min<std::int64_t>(action.price, gold);
    gold -= price;
    const std::string key = make_item_range(action.actor).begin + item.key.substr(item.key.size() - kIdDigitCount);
    action.checksum_change += hash_row(key, item.value) - hash_row(item.key, item.value);
    RETURN_IF_ERROR(transaction.clear(item.key));
    RETURN_IF_ERROR(transaction.set(key, item.value));
    RETURN_IF_ERROR(replace_value(make_wallet_key(action.seller), *rows.values[1],
                                  encode_integer(decode_integer(*rows.values[1]) + price)));
  } else if (action.type == ActionType::guild_deposit && gold > 0) {
    --gold;
    RETURN_IF_ERROR(replace_value(make_bank_key(action.actor), *rows.values[1],
                                  encode_integer(decode_integer(*rows.values[1]) + 1)));
  }
  return replace_value(make_wallet_key(action.actor), *rows.values[0], encode_integer(gold));
}

}  // namespace

Future<void> execute_action(Transaction transaction, Action& action) {
  const Result<ReadResult> rows = co_await transaction.read(build_read_set(action));
  if (!rows) co_return std::unexpected(rows.error());
  for (std::size_t index = action.state_read_count; index < rows->values.size(); ++index) {
    if (!rows->values[index]) {
      co_return make_error(ErrorCode::corruption, "a wallet, bank or archive row is missing for actor {:08x}",
                           action.actor);
    }
  }
  co_return action.state_read_count > 0 ? write_state(transaction, action, *rows)
                                        : write_items_and_gold(transaction, action, *rows);
}

}  // namespace tillerkv::bench

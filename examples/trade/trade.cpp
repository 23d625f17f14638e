// Usage: trade HOST:PORT,...
// Alice sells a sword to Bob, atomically. For TLS, set TILLERKV_TLS_DIR.
#include <tillerkv/tillerkv.h>

#include <iostream>

namespace {

constexpr int kPrice = 30;

tillerkv::Future<void> create_players(tillerkv::Transaction& tx) {
  tx.clear_range("trade/", "trade0");
  tx.set("trade/alice/sword", "+3");
  tx.set("trade/alice/gold", "0");
  tx.set("trade/bob/gold", "100");
  co_return {};
}

// Returns whether the sale took place. `run` calls it again after a conflict, and applies it once.
tillerkv::Future<bool> sell_sword(tillerkv::Transaction& tx) {
  const std::vector<std::string> keys{"trade/alice/sword", "trade/alice/gold", "trade/bob/gold"};
  const auto values = co_await tx.get_many(keys);
  if (!values) co_return std::unexpected(values.error());
  const std::optional<std::string>& sword = (*values)[0];
  const int seller_gold = std::stoi((*values)[1].value_or("0"));
  const int buyer_gold = std::stoi((*values)[2].value_or("0"));
  if (!sword || buyer_gold < kPrice) co_return false;
  tx.clear("trade/alice/sword");
  tx.set("trade/bob/sword", *sword);
  tx.set("trade/alice/gold", std::to_string(seller_gold + kPrice));
  tx.set("trade/bob/gold", std::to_string(buyer_gold - kPrice));
  co_return true;
}

template <typename Value>
Value require_success(tillerkv::Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(result).value();
}

}  // namespace

int main(int argc, char** argv) {
  try {
    if (argc != 2) throw std::runtime_error("usage: trade HOST:PORT,...");
    const tillerkv::Database db = require_success(tillerkv::connect(argv[1]));
    require_success(db.run(create_players).wait());
    std::cout << (require_success(db.run(sell_sword).wait()) ? "sold" : "not sold") << '\n';
    const tillerkv::Snapshot snapshot = require_success(db.snapshot().wait());
    for (const auto& [key, value] : require_success(snapshot.get_range("trade/", "trade0").wait())) {
      std::cout << key << ' ' << value << '\n';
    }
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}

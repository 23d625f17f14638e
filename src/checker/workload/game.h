// The key space of the workload, and the bodies of its transactions. The rows of each player are:
//   wallet        gold; written together with the player's first items
//   item/<id>     an item, which trades move between players
//   counter       changed by add, and by read-modify-write
//   note/<0..7>   changed by blind writes, clears and clear_range
//   seat/<0..7>   at most one exists: it is inserted only into the empty range
//   mail/<version>  versionstamped keys, which clear_range removes
//   calls         changed only by add, so that a second application of a call stays visible
#pragma once

#include "checker/workload/recorder.h"

namespace tillerkv::checker {

struct LabeledBody {
  const char* label;
  TransactionBody body;
};

class Game {
 public:
  Game(Recorder& recorder, const WorkloadOptions& options) : recorder_(recorder), options_(options) {}

  // Returns a copy whose transactions mostly use the rows of one random player.
  Game create_actor_game();
  // That player's key prefix is the workload's, this ID and a slash.
  std::string get_actor_id() const {
    return actor_player_.substr(options_.key_prefix.size(), actor_player_.size() - options_.key_prefix.size() - 1);
  }
  // Returns keys that its transactions often read, of any players.
  std::vector<std::string> draw_prefetch_keys();
  // Returns ranges that cover all or some of that player's rows, and sometimes others. They may overlap.
  std::vector<CacheRange> draw_cache_ranges();
  // Returns all rows, or a range whose bounds divide commits and cleared ranges.
  CacheRange draw_feed_range();

  Future<void> trade_item(RecordedTransaction& transaction);
  Future<void> increment_counter(RecordedTransaction& transaction);
  Future<void> write_blindly(RecordedTransaction& transaction);
  Future<void> toggle_seat(RecordedTransaction& transaction);
  // Interleaves random writes and reads on the same keys.
  Future<void> mix_operations(RecordedTransaction& transaction);
  // The same, and then throws an exception.
  Future<void> throw_after_operations(RecordedTransaction& transaction);
  // Reads without conflicts, adds a conflict range for some of those reads, and writes.
  Future<void> control_conflicts(RecordedTransaction& transaction);
  // Calls `body`, and counts the call in a row if it has written.
  Future<void> count_call(TransactionBody body, RecordedTransaction& transaction);
  // Reads, waits, reads again, and writes elsewhere.
  Future<void> hold_open(RecordedTransaction& transaction);
  Future<void> read_players(RecordedReader& reader);
  // Returns any of the above that an actor calls.
  LabeledBody draw_actor_body();
  // Returns a body that makes the same writes on every call. It may read too.
  TransactionBody create_repeatable_body();

  // Returns a key that must only be incremented.
  std::string draw_call_counter() { return draw_player() + "calls"; }

  // Reads every row. Fails with application_error if an item or gold was lost or duplicated.
  Future<void> audit_players(RecordedReader& reader);

 private:
  // Returns the key prefix of a random player.
  std::string draw_player();
  std::string draw_note_key(const std::string& player);
  Operation draw_read(const std::string& player);
  void write_randomly(RecordedTransaction& transaction, const std::string& player);
  std::string create_unique_value();

  Recorder& recorder_;
  const WorkloadOptions& options_;
  std::string actor_player_;  // Empty outside an actor.
};

}  // namespace tillerkv::checker

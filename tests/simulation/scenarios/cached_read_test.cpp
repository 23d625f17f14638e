// Compares random reads of a cached session with a serial execution in commit order (I13).
#include <map>
#include <random>

#include "protocol/operations.h"
#include "tests/simulation/scenarios/cached_session_fixture.h"

namespace tillerkv::simulation {
namespace {

using Rows = std::map<std::string, std::string>;

struct Operation {
  enum class Kind { get, get_range, set, clear, clear_range, add, append_row };

  Kind kind;
  std::string key;
  std::string operand;  // The value, or the end of the range.
  std::uint32_t limit = 0;
  bool is_reverse = false;
  std::vector<KeyValue> rows = {};  // What the last attempt read.
};
using Kind = Operation::Kind;

struct Call {
  std::vector<Operation> operations;
  std::optional<Transaction> last_attempt = {};
  bool is_own = true;
};

Future<void> execute_call(Transaction transaction, Call& call) {
  call.last_attempt = transaction;
  for (Operation& operation : call.operations) {
    if (operation.kind == Kind::get) {
      const auto value = co_await transaction.get(operation.key);
      if (!value) co_return std::unexpected(value.error());
      operation.rows.clear();
      if (*value) operation.rows.push_back({operation.key, **value});
    } else if (operation.kind == Kind::get_range) {
      auto rows =
          co_await transaction.get_range(operation.key, operation.operand, operation.limit, operation.is_reverse);
      if (!rows) co_return std::unexpected(rows.error());
      operation.rows = std::move(*rows);
    }
    if (operation.kind == Kind::set) require_value(transaction.set(operation.key, operation.operand));
    if (operation.kind == Kind::clear) require_value(transaction.clear(operation.key));
    if (operation.kind == Kind::clear_range) require_value(transaction.clear_range(operation.key, operation.operand));
    if (operation.kind == Kind::add) require_value(transaction.add(operation.key, 1));
    if (operation.kind == Kind::append_row) require_value(transaction.append_row(operation.key, operation.operand));
  }
  co_return {};
}

std::vector<KeyValue> read_rows(const Rows& rows, const Operation& operation) {
  const std::string end = operation.kind == Kind::get ? get_successor_key(operation.key) : operation.operand;
  std::vector<KeyValue> result;
  for (auto row = rows.lower_bound(operation.key); row != rows.lower_bound(end); ++row) {
    result.push_back({row->first, row->second});
  }
  if (operation.is_reverse) std::ranges::reverse(result);
  if (operation.limit != 0 && result.size() > operation.limit) result.resize(operation.limit);
  return result;
}

void replay_call(const Call& call, Version version, Rows& rows) {
  for (const Operation& operation : call.operations) {
    std::string bytes;
    switch (operation.kind) {
      case Kind::get:
      case Kind::get_range:
        ASSERT_EQ(operation.rows, read_rows(rows, operation)) << operation.key << " at version " << version;
        break;
      case Kind::set:
        rows[operation.key] = operation.operand;
        break;
      case Kind::clear:
        rows.erase(operation.key);
        break;
      case Kind::clear_range:
        rows.erase(rows.lower_bound(operation.key), rows.lower_bound(operation.operand));
        break;
      case Kind::add:
        append_fixed64(bytes, 1);
        rows[operation.key] = apply_add(rows[operation.key], bytes);
        break;
      case Kind::append_row:
        append_fixed64(bytes, std::byteswap(version));
        rows[operation.key + bytes + std::string(4, '\0')] = operation.operand;
        break;
    }
  }
}

class CachedReadTest : public CachedSessionFixture {
 protected:
  // The keys are "own/a" to "own/t". Two stretches of them are cached, one as two adjacent ranges.
  void start_partial_session(ClusterOptions options = get_default_options()) {
    start_session({.cache_ranges = {{"own/j", "own/m"}, {"own/b", "own/e"}, {"own/d", "own/g"}, {"own/m", "own/q"}}},
                  std::move(options));
  }

  // Runs bursts of concurrent calls, during some of which the cached ranges stand still.
  void run_bursts(int outside_calls_per_burst) {
    for (int burst = 0; burst < 150; ++burst) {
      if (draw_below(3) == 0) draw_below(2) == 0 ? hold_notifications() : release_frames();
      std::vector<Future<void>> futures;
      for (int count = 1 + draw_below(20); count > 0; --count) futures.push_back(start_call(*session));
      for (int count = outside_calls_per_burst; count > 0; --count) {
        run_for(draw_below(2000) * 1us);
        futures.push_back(start_call(*outside));
        calls_.back().is_own = false;
      }
      for (Future<void>& future : futures) require_value(wait_for(std::move(future)));
    }
    release_frames();
  }

  void check_serial_execution() {
    // A call without mutations follows the commit that has its version.
    std::multimap<std::pair<Version, bool>, const Call*> order;
    Version own_version = 0;
    for (const Call& call : calls_) {
      const std::optional<Result<Version>> result = call.last_attempt->get_commit_result();
      const Version version = require_value(result.value());
      if (call.is_own) ASSERT_GE(version, std::exchange(own_version, version));
      order.emplace(std::pair(version, !call.last_attempt->get_commit_id()), &call);
    }
    Rows rows;
    for (const auto& [position, call] : order) ASSERT_NO_FATAL_FAILURE(replay_call(*call, position.first, rows));
    calls_.clear();
  }

 private:
  int draw_below(int limit) { return static_cast<int>(random_() % limit); }
  std::string draw_key() { return std::string("own/") + static_cast<char>('a' + draw_below(20)); }

  Operation draw_operation() {
    constexpr std::array kKinds{Kind::get, Kind::get, Kind::get_range, Kind::get_range, Kind::get_range,   Kind::set,
                                Kind::set, Kind::set, Kind::set,       Kind::clear,     Kind::clear_range, Kind::add};
    Operation operation{kKinds.at(draw_below(kKinds.size())), draw_key(), std::to_string(draw_below(1000))};
    if (operation.kind != Kind::get_range && operation.kind != Kind::clear_range) return operation;
    operation.operand = draw_key() + (draw_below(3) == 0 ? std::string(1, '\0') : "");
    if (operation.operand < operation.key) std::swap(operation.key, operation.operand);
    operation.limit = draw_below(4);
    operation.is_reverse = draw_below(2) == 0;
    return operation;
  }

  Future<void> start_call(const auto& source) {
    Call& call = calls_.emplace_back();
    for (int count = 1 + draw_below(5); count > 0; --count) call.operations.push_back(draw_operation());
    // Last, because a transaction does not read its own versionstamped keys.
    if (draw_below(10) == 0) call.operations.push_back({Kind::append_row, draw_key(), "appended"});
    // Such a call of a stateless client would have no version.
    if constexpr (std::is_same_v<decltype(source), const Database&>)
      call.operations.insert(call.operations.begin(), {Kind::set, draw_key(), "outside"});
    return source.run([&call](Transaction& transaction) { return execute_call(transaction, call); });
  }

  std::mt19937_64 random_{std::stoull(std::getenv("TILLERKV_SEED") ? std::getenv("TILLERKV_SEED") : "1")};
  std::deque<Call> calls_;
};

TEST_F(CachedReadTest, OwnWritesAreVisibleAndNeverConflict) {
  start_partial_session();
  run_bursts(/*outside_calls_per_burst=*/0);
  check_serial_execution();
  EXPECT_EQ(database->get_statistics().abort_count, 0);
  EXPECT_GT(probe_counts["read_waits_for_pending_commit"], 0);
}

TEST_F(CachedReadTest, WritesFromOutsideLeaveCallsSerializable) {
  start_partial_session();
  run_bursts(/*outside_calls_per_burst=*/2);
  check_serial_execution();
  EXPECT_GT(probe_counts["pending_commit_discarded"], 0);
  EXPECT_GT(probe_counts["running_attempt_discarded"], 0);
}

ClusterOptions get_paced_options() {
  ClusterOptions options = get_default_options();
  // Only a server that lacks some shard follows through a FollowerHub.
  options.table_count = 9;
  options.log_only_count = 3;
  options.table.shard.version_retention = 500ms;
  options.node.store.management.min_split_bytes = 50;
  options.size_factor = 10;
  return options;
}

TEST_F(CachedReadTest, OwnWritesAreVisibleAtReplicasThatReceiveLogInIntervals) {
  start_partial_session(get_paced_options());
  run_bursts(/*outside_calls_per_burst=*/0);
  check_serial_execution();
  EXPECT_EQ(database->get_statistics().abort_count, 0);
  EXPECT_GT(probe_counts["read_at_older_point"], 0);
}

TEST_F(CachedReadTest, ReadsOfOlderRowsLeaveCallsSerializable) {
  start_partial_session(get_paced_options());
  run_bursts(/*outside_calls_per_burst=*/2);
  check_serial_execution();
  EXPECT_GT(probe_counts["read_at_older_point"], 0);
}

class OlderRowsTest : public CachedSessionFixture {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.size_factor = 100;
    start_session({.cache_ranges = {{"own/", "own0"}}}, options);
    require_value(wait_for(set_value(*outside, "foreign", "old")));
    run_for(1s);
    // The node samples its commit point at each such read.
    proto::Message request;
    request.mutable_read_request()->set_min_version(1);
    require_value(wait_for(send_request(get_follower(), request)));
    intercept_frames(FrameAction::hold,
                     [](const SimulatedFrame& frame) { return frame.get_type() == proto::Message::kFollowBatch; });
  }

  // Returns what each attempt of one call has read. The shard replicas receive the log again after 20 ms.
  std::vector<std::string> read_in_session(ReadOptions options = {}) {
    std::vector<std::string> values;
    Future<void> call = session->run([&](Transaction transaction) -> Future<void> {
      const auto other = co_await transaction.get("other");
      if (!other) co_return std::unexpected(other.error());
      const auto value = co_await transaction.get("foreign", options);
      if (!value) co_return std::unexpected(value.error());
      values.push_back(value->value_or(""));
      co_return transaction.set("own/copy", values.back());
    });
    run_for(20ms);
    release_frames();
    require_value(wait_for(std::move(call)));
    return values;
  }
};

// R4.
TEST_F(OlderRowsTest, OnlyFirstAttemptMissesNewestCommit) {
  require_value(wait_for(set_value(*database, "foreign", "new")));
  EXPECT_EQ(read_in_session(), (std::vector<std::string>{"old", "new"}));
}

// R2.
TEST_F(OlderRowsTest, NoAttemptMissesCommitOfItsSession) {
  require_value(wait_for(
      session->run([](Transaction transaction) -> Future<void> { co_return transaction.set("foreign", "new"); })));
  EXPECT_EQ(read_in_session(), std::vector<std::string>{"new"});
}

// R6.
TEST_F(OlderRowsTest, ReadWithoutConflictsMissesNoCommitOfItsClient) {
  require_value(wait_for(set_value(*database, "foreign", "new")));
  EXPECT_EQ(read_in_session({.snapshot = true}), std::vector<std::string>{"new"});
}

TEST_F(CachedReadTest, RangesThatDoNotFitAreReadFromTheServers) {
  ClusterOptions options = get_default_options();
  options.client.cache_memory_bytes = 1500;
  options.rows.max_scanned_keys = 3;
  start_partial_session(options);
  run_bursts(/*outside_calls_per_burst=*/1);
  check_serial_execution();
  EXPECT_GT(probe_counts["cached_range_evicted"], 0);
}

TEST_F(CachedReadTest, LostConnectionsLeaveCallsSerializable) {
  start_partial_session();
  for (int index = 1; index <= 40; ++index) {
    database->sleep_for(index * 17ms).then([this](const Result<void>& slept) {
      if (slept) get_network().reset_connections(std::string(kClientAddress));
    });
  }
  run_bursts(/*outside_calls_per_burst=*/1);
  check_serial_execution();
  EXPECT_GT(probe_counts["request_deduplicated"], 0);
}

}  // namespace
}  // namespace tillerkv::simulation

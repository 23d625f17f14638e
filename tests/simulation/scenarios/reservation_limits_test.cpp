// Reservations that hold many or large commits, and many reservations at once.
#include "client/client_core.h"
#include "client/raw_client.h"
#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {
namespace {

class ReservationLimitsTest : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options = get_default_options();
    options.table.log.storage.segment_bytes = 4 << 20;
    start_cluster(options, /*has_workload=*/false);
  }

  // Repeats a function of 300 ms on each key for 3 s, against `writer_count` blind writers of that key. Returns the
  // number of runs that reach their timeout, which allows 10 attempts.
  int count_starved_runs(int key_count, int writer_count, std::size_t value_bytes = 1) {
    const Database writer = connect_client(get_follower());
    const Database database = connect_client(get_follower(1));
    std::vector<Future<void>> writers;
    std::vector<Future<int>> runners;
    are_writers_stopped_ = false;
    for (int index = 0; index < key_count; ++index) {
      const std::string key = fmt::format("hot/{}", index);
      std::generate_n(std::back_inserter(writers), writer_count,
                      [&] { return repeat_writes(writer, key, std::string(value_bytes, 'x')); });
      runners.push_back(repeat_slow_runs(database, key, get_time() + 3s));
    }
    int starved_count = 0;
    for (Future<int>& runner : runners) starved_count += require_value(wait_for(std::move(runner)));
    are_writers_stopped_ = true;
    for (Future<void>& future : writers) require_value(wait_for(std::move(future)));
    return starved_count;
  }

  // Runs one function that reads `idle_key_count` keys and then `busy_key_count` keys, each of which has a writer.
  // Returns the name of its result.
  std::string run_against_writers(int idle_key_count, int busy_key_count, Duration function_duration,
                                  Duration timeout) {
    const Database writer = connect_client(get_follower());
    const Database database = connect_client(get_follower(1));
    std::vector<std::string> keys;
    keys.reserve(idle_key_count + busy_key_count);
    for (int index = 0; index < idle_key_count; ++index) keys.push_back(fmt::format("cold/{}", index));
    std::vector<Future<void>> writers;
    writers.reserve(busy_key_count);
    are_writers_stopped_ = false;
    for (int index = 0; index < busy_key_count; ++index) {
      writers.push_back(repeat_writes(writer, keys.emplace_back(fmt::format("hot/{}", index)), "x", 30s));
    }
    const auto function = [&](Transaction& transaction) -> Future<void> {
      if (const auto values = co_await transaction.get_many(keys); !values) co_return std::unexpected(values.error());
      co_await database.sleep_for(function_duration);
      co_return transaction.set("result", "slow");
    };
    const std::string result_name(get_result_name(wait_for(database.run(function, timeout))));
    are_writers_stopped_ = true;
    for (Future<void>& future : writers) require_value(wait_for(std::move(future)));
    return result_name;
  }

  // Returns a commit that conflicts, and so reserves `key`.
  proto::Message create_reserving_commit(const Database& database, const std::string& key, Duration duration) {
    const Version version = require_value(wait_for(set_value(database, key, "")));
    proto::Message message;
    proto::CommitRequest& request = *message.mutable_commit_request();
    request.set_client_id(key);
    request.set_sequence(1);
    request.set_snapshot_version(version - 1);
    append_read_range(*request.mutable_reads(), {key, ""});
    append_mutation(*request.mutable_mutations(), {MutationType::set, key, ""});
    request.set_reservation_token(version);
    request.set_reservation_ms(to_milliseconds(duration));
    return message;
  }

  // Reserves `key` on the connection of `database`.
  void reserve_key(const Database& database, const std::string& key, Duration duration) {
    const std::shared_ptr<client::ClientCore> core = client::RawClient(database, 5s).get_core();
    const Promise<bool> is_reserved;
    core->post_task([core, is_reserved, message = create_reserving_commit(database, key, duration)] {
      core->get_dispatcher().submit_request(
          message, core->compute_deadline(5s), [is_reserved](client::Response& response) {
            is_reserved.set_result(response.reply && response.reply->commit_reply().is_reserved());
          });
    });
    ASSERT_TRUE(require_value(wait_for(is_reserved.get_future())));
  }

  std::int64_t measure_write_delay_ms(const Database& database, const std::string& key) {
    const Duration start_time = get_time();
    require_value(wait_for(set_value(database, key, "x")));
    return to_milliseconds(get_time() - start_time);
  }

 private:
  Future<void> repeat_writes(Database database, std::string key, std::string value, Duration timeout = 5s) const {
    const auto function = [&](Transaction& transaction) -> Future<void> { co_return transaction.set(key, value); };
    while (!are_writers_stopped_) {
      if (const auto result = co_await database.run(function, timeout); !result) co_return result;
      co_await database.sleep_for(200ms);
    }
    co_return Result<void>();
  }

  Future<int> repeat_slow_runs(Database database, std::string key, Duration end_time) {
    const auto function = [&](Transaction& transaction) -> Future<void> {
      co_await transaction.get(key);
      co_await database.sleep_for(300ms);
      co_return transaction.set(key, "slow");
    };
    int failure_count = 0;
    while (get_time() < end_time) failure_count += !(co_await database.run(function, 3s)).has_value();
    co_return failure_count;
  }

  bool are_writers_stopped_ = false;
};

TEST_F(ReservationLimitsTest, RunCommitsAgainstManyWriters) {
  EXPECT_EQ(count_starved_runs(1, 250), 0);
  const int starved_count = count_starved_runs(1, 300);
  EXPECT_EQ(starved_count, 0);
}

TEST_F(ReservationLimitsTest, RunCommitsAgainstLargeWrites) {
  EXPECT_EQ(count_starved_runs(1, 2, 400'000), 0);
  const int starved_count = count_starved_runs(1, 3, 400'000);
  EXPECT_EQ(starved_count, 0);
}

TEST_F(ReservationLimitsTest, RunCommitsAgainstMoreWritersThanLeaderHolds) {
  const int starved_count = count_starved_runs(1, 2200);
  EXPECT_EQ(starved_count, 0);
}

TEST_F(ReservationLimitsTest, FunctionLongerThanReservationCommits) {
  EXPECT_EQ(run_against_writers(0, 1, 7s, 40s), "success");
  const std::string result_name = run_against_writers(0, 1, 9s, 50s);
  EXPECT_EQ(result_name, "success");
}

TEST_F(ReservationLimitsTest, RunCommitsWithBusyKeysBeyondReservedReads) {
  EXPECT_EQ(run_against_writers(900, 50, 300ms, 3s), "success");
  const std::string result_name = run_against_writers(1100, 50, 300ms, 3s);
  EXPECT_EQ(result_name, "success");
}

TEST_F(ReservationLimitsTest, RunCommitsAgainstMoreBytesThanLeaderHolds) {
  EXPECT_EQ(count_starved_runs(1, 24, 400'000), 0);
}

TEST_F(ReservationLimitsTest, FunctionLongerThanHoldOfNodeCommits) {
  EXPECT_EQ(run_against_writers(0, 1, 14s, 70s), "success");
}

TEST_F(ReservationLimitsTest, RunsCommitOnManyKeysAtOnce) {
  EXPECT_EQ(count_starved_runs(60, 1), 0);
  const int starved_count = count_starved_runs(600, 1);
  EXPECT_EQ(starved_count, 0);
}

TEST_F(ReservationLimitsTest, RefusedCommitOfSessionIsNotOvertaken) {
  const Database database = connect_client(get_follower());
  const Session session = require_value(wait_for(database.open_session("actor")));
  reserve_key(database, "hot", 3s);
  std::vector<Future<Version>> commits;
  std::generate_n(std::back_inserter(commits), 2100, [&] { return set_value(database, "hot", "x"); });
  wait_until([] { return probe_counts["commit_refused_by_reservation"] > 0; });

  for (const char* key : {"hot", "a", "b", "c", "hot", "d", "e", "f"}) {
    const Transaction transaction = session.begin();
    require_value(transaction.set(key, "session"));
    commits.push_back(transaction.commit());
    run_for(10ms);
  }

  for (Future<Version>& commit : commits) EXPECT_TRUE(is_success(wait_for(std::move(commit))));
}

TEST_F(ReservationLimitsTest, ReservationEndsWithConnectionOfOwner) {
  const Database database = connect_client(get_follower());
  // Its connection closes after the reply.
  Future<proto::Message> reply = send_request(get_leader(), create_reserving_commit(database, "hot", 6s));
  ASSERT_TRUE(require_value(wait_for(std::move(reply))).commit_reply().is_reserved());

  EXPECT_LT(measure_write_delay_ms(database, "hot"), 2000);
}

TEST_F(ReservationLimitsTest, ReservationOfIdleOwnerLasts) {
  reserve_key(connect_client(get_follower()), "hot", 6s);

  EXPECT_GT(measure_write_delay_ms(connect_client(get_leader()), "hot"), 5500);
}

TEST_F(ReservationLimitsTest, ReservationEndsWhileOwnerIsSilent) {
  const std::string node_address = get_follower().address;
  reserve_key(connect_client(get_follower(), /*has_one_address=*/true), "hot", 6s);
  // The hold also delays the close of the connection.
  intercept_frames(FrameAction::hold, [node_address](const SimulatedFrame& frame) {
    return frame.source_address == kClientAddress && frame.target_address == node_address;
  });

  EXPECT_LT(measure_write_delay_ms(connect_client(get_leader()), "hot"), 3000);
}

TEST_F(ReservationLimitsTest, ReservationEndsIfOwnerDiesWithItsNode) {
  const Database owner = connect_client(get_follower(), /*has_one_address=*/true);
  reserve_key(owner, "hot", 6s);
  Machine& node = get_follower();
  get_cluster().cut_power(node);
  owner.close();

  EXPECT_LT(measure_write_delay_ms(connect_client(get_leader()), "hot"), 2000);
  get_cluster().start_process(node);
}

TEST_F(ReservationLimitsTest, HeldCommitsDelayNoTransactionOnOtherKeys) {
  const Database database = connect_client(get_follower(), /*has_one_address=*/true);
  const auto start_update = [&](const std::string& read_key, const std::string& written_key, Duration timeout) {
    return database.run(
        [read_key, written_key](Transaction& transaction) -> Future<void> {
          if (const auto value = co_await transaction.get(read_key); !value) co_return std::unexpected(value.error());
          co_return transaction.add(written_key, 1);
        },
        timeout);
  };
  reserve_key(database, "hot/0", 2s);
  reserve_key(database, "hot/1", 6s);
  std::vector<Future<void>> held_updates;
  for (int index = 0; index < 600; ++index, run_for(1ms)) {
    held_updates.push_back(start_update("unwritten", fmt::format("hot/{}", index % 2), 30s));
  }
  run_for(1500ms);

  for (int index = 0; index < 10; ++index) {
    const Duration start_time = get_time();
    EXPECT_TRUE(is_success(wait_for(start_update("other", "other", 1s))));
    EXPECT_LT(get_time() - start_time, 100ms);
  }

  EXPECT_FALSE(held_updates.back().await_ready());
  for (Future<void>& update : held_updates) require_value(wait_for(std::move(update)));
}

}  // namespace
}  // namespace tillerkv::simulation

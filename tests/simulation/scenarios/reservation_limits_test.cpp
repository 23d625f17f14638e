// Reservations that hold many or large commits, and many reservations at once.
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

 private:
  Future<void> repeat_writes(Database database, std::string key, std::string value) const {
    const auto function = [&](Transaction& transaction) -> Future<void> { co_return transaction.set(key, value); };
    while (!are_writers_stopped_) {
      if (const auto result = co_await database.run(function, 5s); !result) co_return result;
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

TEST_F(ReservationLimitsTest, RunsCommitOnManyKeysAtOnce) {
  EXPECT_EQ(count_starved_runs(60, 1), 0);
  const int starved_count = count_starved_runs(600, 1);
  EXPECT_EQ(starved_count, 0);
}

}  // namespace
}  // namespace tillerkv::simulation

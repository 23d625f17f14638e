// Commits and reads while shards move and servers fail. Every reply must equal the model at its version.
#include <gtest/gtest.h>

#include "tests/unit/shard/shard_cluster.h"

namespace tillerkv {
namespace {

constexpr std::string_view kServerNames = "abcde";

class RandomFaultTest : public testing::TestWithParam<int> {
 protected:
  RandomFaultTest() {
    for (const char name : kServerNames) inject_store_faults(name, 0);
  }

  std::string draw_key() { return fmt::format("k{:03}", random.draw_index(200)); }

  void commit_random_mutation() {
    const std::string key = draw_key();
    std::string operand;
    append_fixed64(operand, random.draw_bits());
    if (random.draw_bool(0.02)) {
      cluster.commit_mutations({{MutationType::clear_range, key, std::max(key, draw_key())}});
    } else {
      cluster.commit_mutations({{random.draw_bool(0.5) ? MutationType::set : MutationType::add, key, operand},
                                {MutationType::add, draw_key(), operand}});
    }
  }

  void start_random_read() {
    const Version newest = cluster.log.get_point().version;
    const Version version = random.draw_bool(0.5) ? 0 : newest - random.draw_index(std::min<Version>(newest, 300));
    proto::ReadRequest request = request_keys({}, version);
    for (auto count = random.draw_index(4); count > 0; --count) append_string(*request.mutable_keys(), draw_key());
    for (auto count = random.draw_index(3); count > 0; --count) {
      proto::RangeRequest& range = *request.add_ranges();
      range.set_begin(draw_key());
      range.set_end(std::max(range.begin(), draw_key()));
      range.set_limit(random.draw_index(8));
      range.set_is_reverse(random.draw_bool(0.5));
    }
    ++pending_count;
    cluster.start_read(request, [this](proto::ReadReply& reply) {
      --pending_count;
      success_count += reply.has_error() ? 0 : 1;
      const ErrorCode code = get_error_code(reply);
      EXPECT_TRUE(!reply.has_error() || code == ErrorCode::transaction_too_old || code == ErrorCode::timeout)
          << reply.error().message();
    });
  }

  void run_traffic(Duration duration) {
    for (const Duration end_time = cluster.scheduler.get_time() + duration; cluster.scheduler.get_time() < end_time;) {
      commit_random_mutation();
      start_random_read();
      cluster.scheduler.run_for(random.draw_logarithmic(100us, 20ms));
    }
  }

  // Delays every operation, which interleaves the loops, and fails some.
  void inject_store_faults(char name, double error_probability) {
    cluster.get_server(name).inject_error = [this, error_probability](RowStoreOperation) -> Result<void> {
      block_running_loop(random.draw_logarithmic(1us, 2ms));
      if (!random.draw_bool(error_probability)) return {};
      return make_error(random.draw_bool(0.3) ? ErrorCode::corruption : ErrorCode::io_error, "injected");
    };
  }

  // Splits a shard, starts a move, and completes the earlier moves, all of which are durable.
  void change_shards() {
    for (ShardSpec& shard : shards) {
      if (!shard.incoming.empty()) shard.replicas = shard.replicas.substr(1) + std::exchange(shard.incoming, {});
    }
    const std::string key = draw_key();
    const auto next = std::ranges::upper_bound(shards, key, {}, &ShardSpec::begin);
    if (std::prev(next)->begin != key) shards.insert(next, {key, std::prev(next)->replicas});
    for (ShardSpec& shard : shards) {
      const char name = random.draw_element(kServerNames);
      if (!shard.replicas.contains(name)) shard.incoming = name;
    }
    cluster.change_shards(shards);
  }

  // Harms one server, while the others keep every shard.
  void inject_fault(char name) {
    TestServer& server = cluster.get_server(name);
    const std::uint64_t kind = random.draw_index(4);
    if (kind <= 1) cluster.stop_server(name, random.draw_bool(0.5) ? CrashMode::reset : CrashMode::silent);
    if (kind == 1) server.disk = {};
    if (kind == 2) inject_store_faults(name, 0.02);
    if (kind == 3) cluster.network.set_isolated(ShardCluster::get_address(name), true);
    run_traffic(random.draw_logarithmic(10ms, 2s));
    std::uint64_t flushed_index = cluster.log.get_point().index;
    for (const char other : kServerNames) {
      if (other != name) flushed_index = std::min(flushed_index, cluster.get_server(other).status.flushed_index());
    }
    if (random.draw_bool(0.7)) cluster.log.trim_through(flushed_index);
    cluster.network.heal_partitions();
    inject_store_faults(name, 0);
    if (!server.host) cluster.start_server(name);
  }

  bool run_until_durable() {
    const std::uint64_t index = cluster.log.get_point().index + 1;
    for (int attempt = 0; attempt < 300; ++attempt) {
      run_traffic(100ms);
      if (std::ranges::all_of(kServerNames, [&](char name) {
            return cluster.is_durable(name) && cluster.get_server(name).status.flushed_index() >= index;
          })) {
        return true;
      }
    }
    return false;
  }

  std::vector<ShardSpec> shards{{"", "abc"}};
  ShardCluster cluster{shards, get_test_options(), static_cast<std::uint64_t>(GetParam())};
  SimulatedRandom& random = cluster.scheduler.get_random();
  int pending_count = 0;
  int success_count = 0;
};

TEST_P(RandomFaultTest, ReadsEqualTheModel) {
  for (int round = 0; round < 8; ++round) {
    change_shards();
    run_traffic(random.draw_logarithmic(1ms, 100ms));
    inject_fault(random.draw_element(kServerNames));
    ASSERT_TRUE(run_until_durable()) << "round " << round;
  }
  ASSERT_TRUE(cluster.scheduler.run_until([&] { return pending_count == 0; }));
  EXPECT_GT(success_count, cluster.log.get_point().version * 3 / 4);
  for (const char name : kServerNames) {
    const proto::ShardStatus status = cluster.get_server(name).status;
    for (const proto::ShardReport& shard : status.shards()) cluster.scan_server(name, shard.begin(), shard.end());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(0, 20));

}  // namespace
}  // namespace tillerkv

#include "table/placement/balance_damper.h"

#include <gmock/gmock.h>

namespace tillerkv {
namespace {

class BalanceDamperTest : public testing::Test {
 protected:
  // Returns the view of server "a", beside a server "b" with a load of 100.
  ServerView sample_servers(Duration time, std::uint64_t load, bool is_incoming = false) {
    const auto topology = std::make_shared<proto::Topology>();
    topology->add_shards()->add_incoming(is_incoming ? "a" : "b");
    ClusterView view{.topology = topology};
    for (const std::string name : {"a", "b"}) {
      topology->add_servers()->set_name(name);
      const auto status = std::make_shared<proto::ShardStatus>();
      status->add_shards()->set_operations_per_second(name == "a" ? load : 100);
      view.servers[name].status = status;
    }
    damper_.add_sample(view, Instant(time));
    damper_.describe_servers(Instant(time), view);
    return view.servers["a"];
  }

  BalanceDamper damper_;
};

TEST_F(BalanceDamperTest, TreatsLoadAsTransientUntilItHasLastedWithoutInterruption) {
  for (const Duration time : {0s, 29s}) EXPECT_TRUE(sample_servers(time, 500).is_load_transient);
  EXPECT_TRUE(sample_servers(30s, 50).is_load_transient);
  EXPECT_TRUE(sample_servers(31s, 500).is_load_transient);
  EXPECT_FALSE(sample_servers(61s, 500).is_load_transient);
}

TEST_F(BalanceDamperTest, ListsShardForSomeTimeAfterItsArrival) {
  sample_servers(0s, 0, /*is_incoming=*/true);
  EXPECT_THAT(sample_servers(29s, 0).new_shard_begins, testing::ElementsAre(""));
  EXPECT_THAT(sample_servers(30s, 0).new_shard_begins, testing::IsEmpty());
}

}  // namespace
}  // namespace tillerkv

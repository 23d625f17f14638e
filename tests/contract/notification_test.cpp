
#include "protocol/subscriptions.h"
#include "tests/contract/store_contract.h"

namespace tillerkv::contract {
namespace {

using testing::ElementsAre;
using testing::Pair;

class NotificationContract : public StoreContract, private SubscriptionSource::Listener {
 protected:
  static constexpr std::uint64_t kClientId = 3;
  static constexpr std::uint64_t kSubscriptionId = 5;

  // These two return after the confirmation. The range is [b, d).
  std::uint64_t add_watch() {
    Result<std::uint64_t> id;
    follower.execute_task([&] {
      id = follower.store->get_watch_source().add_watch({"b", "d"}, [&](const Result<WatchEvent>& event) {
        follower.expect_no_reentry();
        events.push_back(event.value());
      });
    });
    wait_until([&] { return !events.empty(); });
    EXPECT_TRUE(events.front().is_registration);
    return id.value();
  }

  void add_subscription() {
    std::string subscriptions;
    append_subscription(subscriptions, {kSubscriptionId, /*version=*/0, "b", "d"});
    follower.execute_task([&] {
      follower.subscriptions = follower.store->create_subscription_source(*this);
      follower.subscriptions->add_subscriptions(kClientId, subscriptions);
    });
    wait_until([&] { return is_confirmed_; });
  }

  // A store that is still starting may register at an older point, or end a subscription.
  void SetUp() override {
    set_value("b", "old");
    run_for(1s);
  }

  std::vector<WatchEvent> events;
  std::uint64_t stream_id = 0;  // 0 after the stream's end.
  Version stream_version = 0;
  std::vector<std::pair<std::string, Version>> writes;
  bool accepts_updates = true;

 private:
  void handle_routes(std::uint64_t client_id, SubscriptionRoutes& routes) override {
    EXPECT_EQ(client_id, kClientId);
    stream_id = routes.routes.at(0).stream_id;
  }
  bool handle_update(std::uint64_t /*client_id*/, StreamUpdate& update) override {
    EXPECT_EQ(update.stream_id, stream_id);
    visit_subscribed_writes(
        update.writes, [&](const SubscribedWrite& write) { writes.emplace_back(write.mutation.key, write.version); });
    is_confirmed_ |= !update.started_ids.empty();
    stream_version = update.point.version;
    return accepts_updates;
  }
  void handle_stream_end(std::uint64_t /*client_id*/, std::uint64_t ended_id) override {
    EXPECT_EQ(ended_id, std::exchange(stream_id, 0));
  }

  bool is_confirmed_ = false;
};

INSTANTIATE_TEST_SUITE_P(Backends, NotificationContract, testing::ValuesIn(list_backend_names()),
                         [](const auto& info) { return info.param; });

TEST_P(NotificationContract, WatchReportsOnlyFirstWriteInRange) {
  add_watch();
  set_value("d", "");
  run_for(1s);
  ASSERT_EQ(events.size(), 1);
  const CommitPoint point = commit_batch(leader, {{MutationType::clear_range, "a", "c"}});
  set_value("c", "");
  run_for(1s);
  ASSERT_EQ(events.size(), 2);
  EXPECT_FALSE(events.back().is_registration);
  EXPECT_GE(events.back().point.version, point.version);
}

TEST_P(NotificationContract, CancelledWatchReportsNothing) {
  const std::uint64_t id = add_watch();
  follower.execute_task([&] { follower.store->get_watch_source().cancel_watch(id); });
  set_value("b", "");
  run_for(1s);
  EXPECT_EQ(events.size(), 1);
}

TEST_P(NotificationContract, SubscriptionReceivesWritesInRangeAndAdvancesWithoutThem) {
  add_subscription();
  const Version first_version = set_value("c", "").version;
  const Version second_version = set_value("b", "").version;
  const Version last_version = set_value("d", "").version;
  wait_until([&] { return stream_version == last_version; });
  EXPECT_THAT(writes, ElementsAre(Pair("c", first_version), Pair("b", second_version)));
}

TEST_P(NotificationContract, ClientCannotEndStreamOfAnotherClient) {
  add_subscription();
  std::string ids;
  append_varint(ids, kSubscriptionId);
  follower.execute_task([&] {
    follower.subscriptions->cancel_subscriptions(kClientId + 1, stream_id, ids);
    follower.subscriptions->end_stream(kClientId + 1, stream_id);
  });
  const Version version = set_value("b", "").version;
  run_for(1s);
  EXPECT_THAT(writes, ElementsAre(Pair("b", version)));
}

TEST_P(NotificationContract, DroppedUpdateEndsStream) {
  add_subscription();
  accepts_updates = false;
  set_value("b", "");
  wait_until([&] { return stream_id == 0; });
  writes.clear();
  set_value("c", "");
  run_for(1s);
  EXPECT_TRUE(writes.empty());
}

}  // namespace
}  // namespace tillerkv::contract

// Session::get_cached_snapshot while the cache is behind (R5).
#include "tests/simulation/scenarios/cached_session_fixture.h"

namespace tillerkv::simulation {
namespace {

using testing::ElementsAre;

class CachedSnapshotTest : public CachedSessionFixture {
 protected:
  template <typename Source>
  void move_item(const Source& source, const std::string& old_key, const std::string& new_key) {
    const auto function = [&](Transaction& transaction) -> Future<void> {
      const auto value = co_await transaction.get(old_key);
      require_value(transaction.clear(old_key));
      co_return transaction.set(new_key, require_value(value).value_or("sword"));
    };
    require_value(wait_for(source.run(function)));
  }

  std::vector<KeyValue> read_rows(Future<CachedSnapshot> snapshot) {
    return require_value(require_value(wait_for(std::move(snapshot))).get_range("own/", "own0"));
  }

  // Only the session's second commit shows that the item has left "own/1".
  void regain_item_with_stale_cache() {
    start_session();
    move_item(*session, "own/0", "own/1");
    run_for(20ms);
    hold_notifications();
    move_item(*outside, "own/1", "market");
    run_for(20ms);
    move_item(*session, "market", "own/2");
  }
};

TEST_F(CachedSnapshotTest, IncludesOwnCommitsWithoutWaitingForTheCache) {
  start_session();
  run_for(200ms);
  hold_notifications();
  move_item(*session, "own/0", "own/1");
  move_item(*session, "own/1", "own/2");
  Future<CachedSnapshot> snapshot = session->get_cached_snapshot();
  EXPECT_TRUE(snapshot.await_ready());
  EXPECT_THAT(read_rows(std::move(snapshot)), ElementsAre(KeyValue{"own/2", "sword"}));
}

TEST_F(CachedSnapshotTest, WaitsForForeignCommitsThatOwnCommitsHaveRead) {
  regain_item_with_stale_cache();
  EXPECT_EQ(get_result_name(wait_for(session->get_cached_snapshot(10ms))), "timeout");
  Future<CachedSnapshot> snapshot = session->get_cached_snapshot(20ms);
  release_frames();
  EXPECT_THAT(read_rows(std::move(snapshot)), ElementsAre(KeyValue{"own/2", "sword"}));
}

TEST_F(CachedSnapshotTest, ClosingEndsTheWait) {
  regain_item_with_stale_cache();
  Future<CachedSnapshot> snapshot = session->get_cached_snapshot();
  require_value(wait_for(session->close()));
  EXPECT_EQ(get_result_name(wait_for(std::move(snapshot))), "closed");
}

}  // namespace
}  // namespace tillerkv::simulation

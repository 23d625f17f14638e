// Sessions of one Database that cache the same range.
#include "tests/simulation/scenarios/cached_session_fixture.h"

namespace tillerkv::simulation {
namespace {

class SharedRangeTest : public CachedSessionFixture {
 protected:
  Session open_reader(int index) {
    SessionOptions options{.cache_ranges = {{"own/", "own0"}}};
    return require_value(wait_for(database->open_session(fmt::format("reader-{}", index), std::move(options))));
  }

  std::optional<std::string> read_value(const Session& reader) {
    return require_value(wait_for(reader.run([](Transaction& transaction) { return transaction.get("own/key"); })));
  }

  void count_client_frames() {
    intercept_frames(FrameAction::deliver, [this](const SimulatedFrame& frame) {
      if (frame.service != Service::client) return false;
      read_count += frame.get_type() == proto::Message::kReadRequest ? 1 : 0;
      if (frame.get_type() == proto::Message::kSubscriptionReply) update_bytes += frame.payload.size();
      return false;
    });
  }

  int read_count = 0;
  std::size_t update_bytes = 0;
};

TEST_F(SharedRangeTest, LoadsOnceAndReceivesEachWriteOnce) {
  start_session();
  count_client_frames();
  const Duration start_time = get_time();
  std::vector<Session> readers;
  readers.reserve(50);
  for (int index = 0; index < 50; ++index) readers.push_back(open_reader(index));
  // An idle stream reports its version only every 100 ms.
  EXPECT_LT(get_time() - start_time, 50 * 10ms);
  const std::string value(20'000, 'v');
  require_value(wait_for(set_value(*outside, "own/key", value)));
  run_for(20ms);
  for (const Session& reader : readers) EXPECT_EQ(read_value(reader), value);
  EXPECT_EQ(read_count, 0);
  EXPECT_LT(update_bytes, 2 * value.size());
}

TEST_F(SharedRangeTest, LastsUntilItsLastSessionCloses) {
  start_session();
  const Session reader = open_reader(0);
  count_client_frames();
  require_value(wait_for(session->close()));
  require_value(wait_for(set_value(*outside, "own/key", "1")));
  run_for(20ms);
  EXPECT_EQ(read_value(reader), "1");
  EXPECT_EQ(read_count, 0);

  require_value(wait_for(reader.close()));
  run_for(20ms);
  update_bytes = 0;
  require_value(wait_for(set_value(*outside, "own/key", "2")));
  run_for(200ms);
  EXPECT_EQ(update_bytes, 0);
}

TEST_F(SharedRangeTest, ReportsEachForeignWriteToEverySessionWhoseEventWasRead) {
  start_session();
  std::vector<Session> readers;
  readers.reserve(9);
  for (int index = 0; index < 9; ++index) readers.push_back(open_reader(index));
  const Stream<SessionEvent> events = database->read_session_events();
  for (int round = 0; round < 3; ++round) {
    for (const char* value : {"1", "2"}) require_value(wait_for(set_value(*outside, "own/key", value)));
    run_for(20ms);
    EXPECT_EQ(require_value(wait_for(events.read_batch())).size(), 10);
  }
  require_value(wait_for(
      readers[3].run([](Transaction& transaction) -> Future<void> { co_return transaction.set("own/key", "3"); })));
  run_for(20ms);
  EXPECT_EQ(require_value(wait_for(events.read_batch())).size(), 9);
  for (const Session& reader : readers) EXPECT_EQ(read_value(reader), "3");
}

}  // namespace
}  // namespace tillerkv::simulation

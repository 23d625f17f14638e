#include "table/client/lease/link_tester.h"

#include "common/test_hooks.h"
#include "protocol/log_quorum.h"

namespace tillerkv {
namespace {

// Long enough for TCP's slow start, and to use up the burst of a rate limiter.
constexpr Duration kTestDuration = 100ms;
// A leader with a higher rate is not slow.
constexpr std::uint64_t kMaxBytesPerSecond = 500'000'000;
constexpr std::size_t kChunkBytes = std::size_t{16} << 10;
// A success is repeated after this time, and counts for twice as long.
constexpr Duration kRepetitionInterval = 1s;
// A test takes bandwidth from the leader, so a lasting overload gets few.
constexpr PeerBackoff::Options kBackoff{.min_duration = 2s, .max_duration = 60s, .repetition_interval = 10s};

}  // namespace

LinkTester::LinkTester(EventLoop& loop, const ReplicaDiscovery& discovery)
    : loop_(loop), discovery_(discovery), backoff_(kBackoff) {}

void LinkTester::request_test(std::uint64_t bytes_per_second) {
  const Instant now = loop_.get_time();
  if (test_ && now > test_->deadline) {
    count_probe("link_test_failed");
    backoff_.record_failure(test_->deadline);
    test_.reset();
    tested_rate_ = 0;
  }
  if (test_ || now < backoff_.get_end_time() || bytes_per_second > kMaxBytesPerSecond || !discovery_.get_topology() ||
      (tested_rate_ >= bytes_per_second && now - success_time_ < kRepetitionInterval)) {
    return;
  }
  const auto& members = discovery_.get_topology()->log_members();
  const std::uint64_t member_count = std::ranges::count_if(
      members, [this](const std::string& name) { return discovery_.find_replica(name) != nullptr; });
  if (member_count == 0) return;
  const std::uint64_t total_bytes = bytes_per_second * to_milliseconds(kTestDuration) / 1000;
  test_ = {.ping_id = loop_.draw_random() | 1,
           .bytes_per_second = bytes_per_second,
           .deadline = now + kTestDuration,
           .chunk_count = total_bytes / member_count / kChunkBytes + 1};
  for (const std::string& name : members) send_chunks(name);
}

// The window doubles in each round trip. A slow link therefore holds little more than it carries during the test.
void LinkTester::send_chunks(const std::string& name) {
  // A member ignores the reply to a ping that it has not sent.
  proto::Message chunk = create_ping(test_->ping_id);
  chunk.mutable_ping()->set_is_reply(true);
  chunk.mutable_ping()->mutable_padding()->resize(kChunkBytes);
  Transfer& transfer = test_->transfers[name];
  for (; transfer.sent_count < std::min(2 * transfer.received_count + 1, test_->chunk_count); ++transfer.sent_count) {
    discovery_.send_message(name, chunk);
    discovery_.send_message(name, create_ping(test_->ping_id));
  }
}

void LinkTester::handle_reply(const std::string& name, const proto::Ping& ping) {
  const Instant now = loop_.get_time();
  if (!test_ || ping.id() != test_->ping_id || now > test_->deadline) return;
  ++test_->transfers[name].received_count;
  send_chunks(name);
  const auto is_complete = [this](const std::string& member) {
    return test_->transfers[member].received_count == test_->chunk_count;
  };
  if (!LogQuorum(*discovery_.get_topology()).is_reached(is_complete)) return;
  count_probe("link_test_passed");
  tested_rate_ = std::exchange(test_, std::nullopt)->bytes_per_second;
  success_time_ = now;
}

std::uint64_t LinkTester::get_tested_rate() const {
  return loop_.get_time() - success_time_ < 2 * kRepetitionInterval ? tested_rate_ : 0;
}

}  // namespace tillerkv

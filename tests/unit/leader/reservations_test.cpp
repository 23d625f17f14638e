#include "leader/pipeline/reservations.h"

#include <gmock/gmock.h>

namespace tillerkv {
namespace {

using testing::ElementsAre;

class ReservationsTest : public testing::Test {
 protected:
  static PendingRequest make_commit(const Mutation& mutation, std::uint64_t token = 0, std::uint64_t id = 0) {
    proto::CommitRequest request;
    request.set_id(id);
    request.set_reservation_token(token);
    request.set_reservation_ms(token == 0 ? 0 : 60'000);
    append_mutation(*request.mutable_mutations(), mutation);
    return RequestPacker().pack_request(request, {});
  }

  // Reports a conflict of `token`, and returns whether the range was reserved.
  bool report_conflict(std::uint64_t token, const KeyRange& range) {
    proto::CommitReply reply;
    reply.mutable_conflict_range()->set_begin(range.begin);
    reply.mutable_conflict_range()->set_end(range.end);
    reservations_.handle_decision(make_commit({}, token), reply, now_);
    return reply.is_reserved();
  }

  void report_commit(const PendingRequest& pending) {
    proto::CommitReply reply;
    reservations_.handle_decision(pending, reply, now_);
  }

  bool try_hold_commit(const Mutation& mutation, std::uint64_t token = 0, std::uint64_t id = 0) {
    PendingRequest pending = make_commit(mutation, token, id);
    return reservations_.try_hold_request(pending, now_);
  }

  const KeyRange hot_range_{"hot", get_successor_key("hot")};
  const Mutation hot_write_{MutationType::set, "hot", ""};
  Instant now_{1s};
  std::deque<PendingRequest> queue_;
  Reservations reservations_{queue_};
};

TEST_F(ReservationsTest, HoldsOnlyOverlappingWritesOfNonOwners) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  ASSERT_TRUE(report_conflict(2, {"m", "p"}));
  EXPECT_TRUE(try_hold_commit(hot_write_));
  EXPECT_TRUE(try_hold_commit({MutationType::add, "m", ""}));
  EXPECT_TRUE(try_hold_commit({MutationType::clear_range, "a", "i"}));
  EXPECT_TRUE(try_hold_commit({MutationType::clear_range, "o", "z"}));
  EXPECT_FALSE(try_hold_commit({MutationType::set, "hot2", ""}));
  EXPECT_FALSE(try_hold_commit({MutationType::set, "p", ""}));
  EXPECT_FALSE(try_hold_commit({MutationType::clear_range, "a", "hot"}));
  EXPECT_FALSE(try_hold_commit({MutationType::clear_range, "i", "m"}));
  EXPECT_FALSE(try_hold_commit(hot_write_, 2));
}

TEST_F(ReservationsTest, HoldsLargeCommitWhoseLastWriteOverlaps) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && report_conflict(2, {"m", "p"}));
  for (const std::string_view last_key : {"hot", "n", "z"}) {
    proto::CommitRequest request;
    for (int count = 0; count < 50'000; ++count)
      append_mutation(*request.mutable_mutations(), {MutationType::set, "a", ""});
    append_mutation(*request.mutable_mutations(), {MutationType::set, last_key, ""});
    PendingRequest pending = RequestPacker().pack_request(request, {});
    EXPECT_EQ(reservations_.try_hold_request(pending, now_), last_key != "z") << last_key;
  }
}

TEST_F(ReservationsTest, ReleasesRequestsWithoutTokenFirstThenInArrivalOrder) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  ASSERT_TRUE(try_hold_commit(hot_write_, 9, 1) && try_hold_commit(hot_write_, 0, 2) &&
              try_hold_commit(hot_write_, 8, 3));
  report_commit(make_commit(hot_write_, 1));
  std::vector<std::uint64_t> ids;
  ids.reserve(queue_.size());
  for (const PendingRequest& pending : queue_) ids.push_back(pending.request.id);
  EXPECT_THAT(ids, ElementsAre(2, 1, 3));
  EXPECT_TRUE(reservations_.is_empty());
}

TEST_F(ReservationsTest, ExpiresAtMaximumDuration) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_));
  EXPECT_EQ(reservations_.expire_reservations(now_), now_ + Reservations::kMaxDuration);
  EXPECT_TRUE(queue_.empty());
  now_ += Reservations::kMaxDuration;
  const Instant cooldown_end_time = now_ + Reservations::kMaxDuration / Reservations::kCooldownDivisor;
  EXPECT_EQ(reservations_.expire_reservations(now_), cooldown_end_time);
  EXPECT_EQ(queue_.size(), 1);
  EXPECT_EQ(reservations_.expire_reservations(cooldown_end_time), std::nullopt);
}

TEST_F(ReservationsTest, LimitsRenewalsAndReservationCount) {
  for (std::size_t count = 0; count < Reservations::kMaxRangesPerReservation; ++count) {
    ASSERT_TRUE(report_conflict(1, hot_range_));
  }
  EXPECT_FALSE(report_conflict(1, hot_range_));
  EXPECT_TRUE(reservations_.is_empty());
  for (std::size_t token = 1; token <= Reservations::kMaxReservationCount; ++token) {
    ASSERT_TRUE(report_conflict(token, hot_range_));
  }
  EXPECT_FALSE(report_conflict(1000, hot_range_));
}

TEST_F(ReservationsTest, EndsWhenCommitBypassesFullQueue) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  for (std::size_t count = 0; count < Reservations::kMaxHeldCount; ++count) ASSERT_TRUE(try_hold_commit(hot_write_));
  PendingRequest pending = make_commit(hot_write_);
  ASSERT_FALSE(reservations_.try_hold_request(pending, now_));
  report_commit(pending);
  EXPECT_EQ(queue_.size(), Reservations::kMaxHeldCount);
}

TEST_F(ReservationsTest, DoesNotHoldRequestAfterItsDeadline) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_));
  report_commit(make_commit(hot_write_, 1));
  now_ += Reservations::kMaxHoldDuration;
  ASSERT_TRUE(report_conflict(2, hot_range_));
  EXPECT_FALSE(reservations_.try_hold_request(queue_.front(), now_));
}

TEST_F(ReservationsTest, HoldsRequestForLongReservationUntilSlowHoldDeadline) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_, 9));
  report_commit(make_commit(hot_write_, 1));
  now_ += Reservations::kMaxSlowHoldDuration - 1ms;
  ASSERT_TRUE(report_conflict(2, hot_range_));
  ASSERT_TRUE(reservations_.try_hold_request(queue_.front(), now_));
  queue_.pop_front();
  report_commit(make_commit(hot_write_, 2));
  now_ += 1ms;
  ASSERT_TRUE(report_conflict(3, hot_range_));
  EXPECT_FALSE(reservations_.try_hold_request(queue_.front(), now_));
}

TEST_F(ReservationsTest, TokenKeepsPositionAfterHoldDeadline) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_, 9));
  report_commit(make_commit(hot_write_, 1));
  now_ += Reservations::kMaxSlowHoldDuration;
  ASSERT_TRUE(report_conflict(2, hot_range_));
  ASSERT_FALSE(reservations_.try_hold_request(queue_.front(), now_));
  proto::CommitReply reply;
  encode_error({.code = ErrorCode::conflict}, *reply.mutable_error());
  reservations_.handle_decision(queue_.front(), reply, now_);
  queue_.clear();
  ASSERT_TRUE(try_hold_commit(hot_write_, 8) && try_hold_commit(hot_write_, 9));
  report_commit(make_commit(hot_write_, 2));
  EXPECT_EQ(queue_.front().request.reservation_token, 9);
}

TEST_F(ReservationsTest, CooldownFollowsExpiredReservation) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  now_ += Reservations::kMaxDuration;
  EXPECT_EQ(reservations_.expire_reservations(now_), now_ + 500ms);
  EXPECT_TRUE(try_hold_commit(hot_write_, 2));
  EXPECT_FALSE(try_hold_commit(hot_write_));
}

}  // namespace
}  // namespace tillerkv

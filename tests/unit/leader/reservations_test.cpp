#include "leader/pipeline/reservations.h"

#include <gmock/gmock.h>

#include <random>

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
    return reservations_.try_hold_request(pending, now_ += 1us);
  }

  const KeyRange hot_range_{"hot", get_successor_key("hot")};
  const Mutation hot_write_{MutationType::set, "hot", ""};
  Instant now_{1s};
  std::deque<PendingRequest> queue_;
  Reservations reservations_{queue_};
};

TEST_F(ReservationsTest, HoldsOnlyOverlappingWritesOfYoungerRuns) {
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
  EXPECT_TRUE(try_hold_commit(hot_write_, 2));
  EXPECT_FALSE(try_hold_commit({MutationType::set, "m", ""}, 1));
}

TEST_F(ReservationsTest, HoldsLargeCommitWhoseLastWriteOverlaps) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && report_conflict(2, {"m", "p"}));
  for (const std::string_view last_key : {"hot", "n", "z"}) {
    proto::CommitRequest request;
    for (int count = 0; count < 50'000; ++count)
      append_mutation(*request.mutable_mutations(), {MutationType::set, "a", ""});
    append_mutation(*request.mutable_mutations(), {MutationType::set, last_key, ""});
    PendingRequest pending = RequestPacker().pack_request(request, {});
    EXPECT_EQ(reservations_.try_hold_request(pending, now_ + 1us), last_key != "z") << last_key;
  }
}

TEST_F(ReservationsTest, OlderOwnerPassesAndEndsTheReservation) {
  ASSERT_TRUE(report_conflict(2, {"m", "p"}));
  now_ += 1ms;
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_));
  PendingRequest pending = make_commit(hot_write_, 2);
  ASSERT_FALSE(reservations_.try_hold_request(pending, now_));
  report_commit(pending);
  EXPECT_EQ(queue_.size(), 1);
  EXPECT_FALSE(try_hold_commit(hot_write_));
}

TEST_F(ReservationsTest, ReleasesRequestsWithoutTokenFirstThenByAge) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  now_ += 1s;
  PendingRequest older = make_commit(hot_write_, 9, 3);
  older.request->run_age_us = 500'000;
  ASSERT_TRUE(try_hold_commit(hot_write_, 8, 1) && try_hold_commit(hot_write_, 0, 2) &&
              reservations_.try_hold_request(older, now_));
  report_commit(make_commit(hot_write_, 1));
  std::vector<std::uint64_t> ids;
  ids.reserve(queue_.size());
  for (const PendingRequest& pending : queue_) ids.push_back(pending.request->id);
  EXPECT_THAT(ids, ElementsAre(2, 3, 1));
}

TEST_F(ReservationsTest, ExpiresAtMaximumDuration) {
  const Instant expiry_time = now_ + Reservations::kMaxDuration;
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_));
  EXPECT_EQ(reservations_.expire_reservations(now_), expiry_time);
  EXPECT_TRUE(queue_.empty());
  reservations_.expire_reservations(expiry_time);
  EXPECT_EQ(queue_.size(), 1);
  EXPECT_EQ(reservations_.expire_reservations(expiry_time + Reservations::kMaxDuration), std::nullopt);
  EXPECT_TRUE(reservations_.is_empty());
}

TEST_F(ReservationsTest, LimitsReservedBytes) {
  const KeyRange range{std::string(8192, 'a'), std::string(8192, 'b')};
  std::uint64_t token = 1;
  while (report_conflict(token, range)) ASSERT_LE(++token, Reservations::kMaxReservedBytes / 16384);
  EXPECT_GT(token, Reservations::kMaxReservedBytes / (16384 + 256));
  report_commit(make_commit(hot_write_, 1));
  EXPECT_TRUE(report_conflict(token, range));
}

TEST_F(ReservationsTest, EndsWhenCommitBypassesFullQueue) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  for (std::size_t count = 0; count < Reservations::kMaxHeldCount; ++count) ASSERT_TRUE(try_hold_commit(hot_write_));
  PendingRequest pending = make_commit(hot_write_);
  ASSERT_FALSE(reservations_.try_hold_request(pending, now_));
  report_commit(pending);
  EXPECT_EQ(queue_.size(), Reservations::kMaxHeldCount);
}

TEST_F(ReservationsTest, FullQueueRefusesOnlyCommitsWithTimeForResend) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  for (std::size_t count = 0; count < Reservations::kMaxHeldCount; ++count) ASSERT_TRUE(try_hold_commit(hot_write_));
  for (const std::uint32_t timeout_ms : {900, 5000}) {
    PendingRequest pending = make_commit(hot_write_);
    pending.request->call_timeout_ms = timeout_ms;
    EXPECT_EQ(reservations_.try_hold_request(pending, now_), timeout_ms == 5000);
    EXPECT_EQ(reservations_.take_refusals().size(), timeout_ms == 5000 ? 1 : 0);
  }
}

TEST(AscendingReadsTest, AgreesWithLinearSearch) {
  std::mt19937 random(1);
  const auto draw_range = [&] {
    const auto draw_key = [&] { return std::string(random() % 3, static_cast<char>(random() % 6)); };
    std::string begin = draw_key();
    return std::pair(std::move(begin), random() % 3 == 0 ? draw_key() : std::string());
  };
  const auto get_end = [](const auto& range) {
    return range.second.empty() ? get_successor_key(range.first) : range.second;
  };
  for (int round = 0; round < 2000; ++round) {
    std::vector<std::pair<std::string, std::string>> reads(1 + random() % 8);
    std::ranges::generate(reads, draw_range);
    if (round % 2 == 0) std::ranges::sort(reads);
    std::string packed;
    for (const auto& [begin, end] : reads) append_read_range(packed, {begin, end});
    std::vector<AscendingReads> runs;
    for (std::string_view remaining = packed; !remaining.empty();) runs.emplace_back(remaining);
    const auto write = draw_range();
    if (write.first >= get_end(write)) continue;

    const bool has_overlap = std::ranges::any_of(runs, [&](const AscendingReads& run) {
      const KeyRange bounds = run.get_bounds();
      return bounds.begin < get_end(write) && write.first < bounds.end && run.overlaps_range(write.first, write.second);
    });

    const auto overlaps_write = [&](const auto& read) {
      return std::max(read.first, write.first) < std::min(get_end(read), get_end(write));
    };
    ASSERT_EQ(has_overlap, std::ranges::any_of(reads, overlaps_write)) << "round " << round;
  }
}

TEST_F(ReservationsTest, ReleasesRequestBeforeItsCallTimesOutAndGrantsItNothing) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  PendingRequest pending = make_commit(hot_write_, 2);
  pending.request->call_timeout_ms = 200;
  ASSERT_TRUE(reservations_.try_hold_request(pending, now_));
  EXPECT_EQ(reservations_.expire_reservations(now_), now_ + 75ms);
  reservations_.expire_reservations(now_ += 75ms);
  ASSERT_FALSE(reservations_.try_hold_request(queue_.at(0), now_));
  proto::CommitReply reply;
  reply.mutable_conflict_range()->set_begin(hot_range_.begin);
  reply.mutable_conflict_range()->set_end(hot_range_.end);
  reservations_.handle_decision(queue_.front(), reply, now_);
  EXPECT_FALSE(reply.is_reserved());
}

TEST_F(ReservationsTest, OneHoldDeadlineCoversSuccessiveReservations) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_));
  report_commit(make_commit(hot_write_, 1));
  const Instant hold_deadline = now_ + Reservations::kMaxDuration;
  // Only an older run holds the request again.
  PendingRequest older = make_commit({}, 2);
  older.request->run_age_us = 60'000'000;
  proto::CommitReply reply;
  reply.mutable_conflict_range()->set_begin(hot_range_.begin);
  reply.mutable_conflict_range()->set_end(hot_range_.end);
  reservations_.handle_decision(older, reply, hold_deadline - 1ms);
  ASSERT_TRUE(reservations_.try_hold_request(queue_.at(0), hold_deadline - 1ms));
  queue_.pop_front();
  reservations_.expire_reservations(hold_deadline);
  EXPECT_FALSE(reservations_.try_hold_request(queue_.at(0), hold_deadline));
  EXPECT_TRUE(queue_.at(0).has_bypassed_reservation);
}

TEST_F(ReservationsTest, RenewalsDoNotProlongHold) {
  ASSERT_TRUE(report_conflict(1, hot_range_) && try_hold_commit(hot_write_));
  const Instant hold_deadline = now_ + Reservations::kMaxDuration;
  for (now_ += 1s; now_ < hold_deadline; now_ += 1s) {
    ASSERT_TRUE(report_conflict(1, hot_range_));
    ASSERT_EQ(reservations_.expire_reservations(now_), hold_deadline);
  }
  reservations_.expire_reservations(hold_deadline);
  EXPECT_FALSE(reservations_.try_hold_request(queue_.at(0), hold_deadline));
}

TEST_F(ReservationsTest, CooldownFollowsExpiredReservation) {
  ASSERT_TRUE(report_conflict(1, hot_range_));
  now_ += Reservations::kMaxDuration;
  EXPECT_EQ(reservations_.expire_reservations(now_),
            now_ + Reservations::kMaxDuration / Reservations::kCooldownDivisor);
  EXPECT_TRUE(try_hold_commit(hot_write_, 2));
  EXPECT_FALSE(try_hold_commit(hot_write_));
}

}  // namespace
}  // namespace tillerkv

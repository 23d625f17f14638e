#include "leader/outcomes/steady_row.h"

#include <gtest/gtest.h>

#include <random>

#include "leader/outcomes/client_record.h"

namespace tillerkv {
namespace {

// A client that mostly commits in order, and sometimes skips, repeats, conflicts, acknowledges late or opens a session.
TEST(SteadyRowTest, AcceptsOnlyUndecidedSequencesAndWritesSameRowAsClientRecord) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::Message() << "--gtest_random_seed=" << testing::UnitTest::GetInstance()->random_seed());
  const auto draw_offset = [&]() -> std::uint64_t { return random() % 12 == 0 ? random() % 7 - 3 : 0; };
  std::map<std::uint64_t, int> accepted_counts;  // By generation.
  std::string row;
  std::string buffer;
  std::uint64_t sequence = 1;
  std::uint64_t run_first = 1;
  for (Version version = 1; version < 100'000; ++version) {
    if (random() % 150 == 0) row = "", sequence = run_first = 1;
    ClientRecord record = ClientRecord::decode_row(row).value();
    std::string mutations;
    if (random() % (row.empty() ? 2 : 60) == 0) {
      record.open_session("id", random(), mutations);
      record.set_owner(random() % 2 * 300, version);
      sequence = run_first = record.get_first_sequence();
      row = record.encode_row(buffer);
      continue;
    }
    RequestView request{
        .sequence = sequence + draw_offset(), .generation = record.get_generation(), .mutation_hash = random()};
    const auto is_valid = [&](std::uint64_t number) {
      return validate_sequence(number) && is_session_sequence(number) == (request.generation != 0);
    };
    if (!is_valid(request.sequence)) continue;
    if (const std::uint64_t first = run_first + draw_offset(), last = sequence - 1 + draw_offset();
        is_valid(first) && is_valid(last) && first <= last && last < request.sequence) {
      request.delivered_first = first;
      request.delivered_last = last;
    }
    SteadyRow steady;
    const bool is_accepted = steady.read_row(row, request);
    const OutcomeSet& outcomes = record.get_outcomes(request.sequence);
    if (outcomes.needs_overflow_row(request.sequence) || outcomes.find_outcome(request.sequence, "").value() ||
        request.sequence < record.get_last_committed_sequence() ||
        (request.generation != 0 && request.sequence < record.get_first_sequence())) {
      ASSERT_FALSE(is_accepted);
      continue;
    }
    StoredOutcome outcome{request.sequence, {}, version, request.mutation_hash, request.generation};
    if (random() % 10 == 0) outcome.error_code = ErrorCode::conflict;
    record.discard_outcomes("id", request.delivered_first, request.delivered_last, mutations);
    record.add_outcome("id", outcome, mutations);
    if (SteadyRow::Buffer steady_buffer; is_accepted && !outcome.error_code) {
      ++accepted_counts[request.generation];
      ASSERT_EQ(steady.encode_row(request, version, steady_buffer), record.encode_row(buffer));
      ASSERT_EQ(steady.get_lease_id(), record.get_lease_id());
      ASSERT_EQ(mutations, "");
    }
    row = record.encode_row(buffer);
    sequence = std::max(sequence, request.sequence + 1);
  }
  for (const std::uint64_t generation : {0, 1, 2}) EXPECT_GT(accepted_counts[generation], 1000) << generation;
}

}  // namespace
}  // namespace tillerkv

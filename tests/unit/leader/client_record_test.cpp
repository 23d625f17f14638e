#include "leader/outcomes/client_record.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "protocol/operations.h"
#include "protocol/sequences.h"

namespace tillerkv {
namespace {

constexpr std::string_view kClientId = "actor-17";
constexpr std::uint64_t kFirst = kSessionSequenceBase + 1;

// A record together with its overflow rows, reloaded from its encoding after every change.
class StoredClient {
 public:
  template <typename Change>
  void apply_change(Change change) {
    std::string mutations;
    change(record_, mutations);
    std::string row;
    record_ = ClientRecord::decode_row(record_.encode_row(row)).value();
    visit_mutations(mutations, [&](const Mutation& mutation) {
      const std::string key(mutation.key);
      if (mutation.type == MutationType::set) {
        rows_[key] = mutation.operand;
      } else if (mutation.type == MutationType::clear) {
        rows_.erase(key);
      } else {
        rows_.erase(rows_.lower_bound(key), rows_.lower_bound(std::string(mutation.operand)));
      }
    });
  }

  void commit_sequence(std::uint64_t sequence) {
    apply_change([&](auto& record, auto& output) { record.add_outcome(kClientId, {sequence, {}, sequence}, output); });
  }
  void discard_sequences(std::uint64_t first, std::uint64_t last) {
    apply_change([&](auto& record, auto& output) { record.discard_outcomes(kClientId, first, last, output); });
  }
  void open_session() {
    apply_change([&](auto& record, auto& output) { record.open_session(kClientId, 7, output); });
  }

  std::optional<StoredOutcome> find_outcome(std::uint64_t sequence) const {
    const KeyRange range = OutcomeSet::get_overflow_range(kClientId, sequence);
    const auto row = rows_.lower_bound(range.begin);
    const bool has_row =
        record_.get_outcomes(sequence).needs_overflow_row(sequence) && row != rows_.end() && row->first < range.end;
    return record_.get_outcomes(sequence).find_outcome(sequence, has_row ? row->second : std::string()).value();
  }

  const ClientRecord& get_record() const { return record_; }
  std::size_t count_overflow_rows() const { return rows_.size(); }

 private:
  ClientRecord record_;
  std::map<std::string, std::string> rows_;
};

TEST(ClientRecordTest, SerialClientNeedsNoOverflowRow) {
  StoredClient client;
  for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
    client.discard_sequences(1, sequence - 1);
    client.commit_sequence(sequence);
  }
  EXPECT_EQ(client.count_overflow_rows(), 0);
  EXPECT_EQ(client.find_outcome(99)->error_code, ErrorCode::outcome_discarded);
  EXPECT_EQ(client.find_outcome(100)->version, 100);
  EXPECT_FALSE(client.find_outcome(101));
}

TEST(ClientRecordTest, AcknowledgementRemovesAllOverflowRows) {
  StoredClient client;
  for (std::uint64_t sequence = 1; sequence <= 1000; ++sequence) client.commit_sequence(sequence);
  EXPECT_EQ(client.find_outcome(1)->version, 1);
  client.discard_sequences(1, 1000);
  EXPECT_EQ(client.count_overflow_rows(), 0);
}

TEST(ClientRecordTest, NewSessionKeepsUndeliveredOutcomeAndUsesOtherSequences) {
  StoredClient client;
  client.open_session();
  ASSERT_EQ(client.get_record().get_first_sequence(), kFirst);
  client.commit_sequence(kFirst);
  client.open_session();
  const std::uint64_t first = client.get_record().get_first_sequence();
  EXPECT_GT(first, kFirst + kSessionSequenceGap);
  client.commit_sequence(first);
  client.discard_sequences(first, first);

  EXPECT_EQ(client.find_outcome(kFirst)->version, kFirst);
  EXPECT_FALSE(client.find_outcome(kFirst + 1));
  EXPECT_EQ(client.find_outcome(first)->error_code, ErrorCode::outcome_discarded);
}

TEST(ClientRecordTest, MatchesModelUnderRandomOperations) {
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    StoredClient client;
    std::set<std::uint64_t> committed;
    std::set<std::uint64_t> discarded;
    std::uint64_t run_first = 1;
    std::uint64_t run_last = 0;
    const auto discard_range = [&](std::uint64_t first, std::uint64_t last) {
      client.discard_sequences(first, last);
      for (std::uint64_t sequence = first; sequence <= last; ++sequence) discarded.insert(sequence);
    };
    for (int step = 0; step < 100; ++step) {
      const std::uint64_t sequence = 1 + random() % 120;
      const std::uint64_t choice = random() % 20;
      if (choice == 0) {
        discard_range(1, sequence / 3);
      } else if (choice == 1) {
        run_last += 1 + random() % 3;
        run_first = run_last + 1;
      } else if (choice < 8) {
        discard_range(run_first, ++run_last);
      } else if (!client.find_outcome(sequence)) {
        client.commit_sequence(sequence);
        committed.insert(sequence);
      }
      for (std::uint64_t checked = 1; checked <= 120; ++checked) {
        const auto outcome = client.find_outcome(checked);
        ASSERT_EQ(outcome.has_value(), committed.contains(checked) || discarded.contains(checked)) << seed;
        if (outcome) ASSERT_EQ(outcome->error_code.has_value(), discarded.contains(checked)) << seed;
      }
    }
  }
}

// Late sessions acknowledge in any order. An outcome may outlive its acknowledgement, but is never lost without one.
TEST(ClientRecordTest, DiscardsInAnyOrderNeverMakeSequenceUndecided) {
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    StoredClient client;
    client.open_session();
    std::set<std::uint64_t> decided;
    std::set<std::uint64_t> acknowledged;
    for (int step = 0; step < 150; ++step) {
      const std::uint64_t first = kFirst + random() % 200;
      if (random() % 3 == 0) {
        const std::uint64_t last = first + random() % 8;
        client.discard_sequences(first, last);
        for (std::uint64_t sequence = first; sequence <= last; ++sequence) acknowledged.insert(sequence);
      } else if (!client.find_outcome(first)) {
        client.commit_sequence(first);
        decided.insert(first);
      }
      for (std::uint64_t sequence = kFirst; sequence < kFirst + 210; ++sequence) {
        const auto outcome = client.find_outcome(sequence);
        ASSERT_TRUE(outcome || !decided.contains(sequence)) << seed;
        if (!outcome) continue;
        decided.insert(sequence);
        ASSERT_TRUE(outcome->error_code ? acknowledged.contains(sequence) : outcome->version == sequence) << seed;
      }
    }
    client.discard_sequences(kFirst, kFirst + 210);
    ASSERT_EQ(client.count_overflow_rows(), 0) << seed;
  }
}

TEST(ClientRecordTest, SessionsThatCloseAfterTheirSuccessorOpensLeaveNoRow) {
  StoredClient client;
  client.open_session();
  client.commit_sequence(kFirst);  // This session never closes.
  client.open_session();
  for (int count = 0; count < 100; ++count) {
    const std::uint64_t first = client.get_record().get_first_sequence();
    client.commit_sequence(first);
    client.open_session();
    client.discard_sequences(first, compute_session_end(first));
  }
  EXPECT_EQ(client.count_overflow_rows(), 1);
  EXPECT_EQ(client.find_outcome(kFirst)->version, kFirst);
  EXPECT_FALSE(client.find_outcome(kFirst + 1));
}

TEST(ClientRecordTest, RangesAreAcknowledgedSeparately) {
  StoredClient client;
  client.open_session();
  client.commit_sequence(7);
  client.commit_sequence(kFirst);
  client.discard_sequences(1, kMaxSessionSequence);
  EXPECT_EQ(client.find_outcome(7)->version, 7);
  client.discard_sequences(1, kMaxCallerSequence);
  client.open_session();
  EXPECT_FALSE(client.find_outcome(client.get_record().get_first_sequence()));
}

TEST(ClientRecordTest, FullPipelineStaysInlineAndCompact) {
  ClientRecord record;
  std::string mutations;
  record.open_session(kClientId, 7, mutations);
  std::vector<StoredOutcome> outcomes;
  outcomes.reserve(kMaxInlineOutcomes);
  for (std::uint64_t index = 0; index < kMaxInlineOutcomes; ++index) {
    outcomes.push_back({kFirst + index, {}, 5'000'000'000 + 50 * index, ~index, 1});
  }
  outcomes[3] = {kFirst + 3, ErrorCode::conflict, 4'999'999'000, 9, 1, 0xffff'ffff};
  outcomes[4] = {.sequence = kFirst + 4, .error_code = ErrorCode::aborted, .generation = 2};
  for (const StoredOutcome& outcome : outcomes) record.add_outcome(kClientId, outcome, mutations);
  std::string buffer;
  const std::string_view row = record.encode_row(buffer);

  EXPECT_EQ(mutations, "");
  EXPECT_LE(row.size(), 24 + 11 * kMaxInlineOutcomes);
  const ClientRecord decoded = ClientRecord::decode_row(row).value();
  for (const StoredOutcome& outcome : outcomes) {
    EXPECT_EQ(decoded.get_outcomes(kFirst).find_outcome(outcome.sequence, "").value(), outcome);
  }
}

TEST(ClientRecordTest, AcknowledgementsOfFencedSessionWriteNoRowOfDeletedClient) {
  StoredClient client;
  client.open_session();
  client.commit_sequence(kFirst);
  client.apply_change([](ClientRecord& record, std::string& mutations) {
    record.erase_outcomes(kClientId, mutations);
    record.open_session(kClientId, 8, mutations);
    record.mark_deleted(/*version=*/9);
  });

  for (std::uint64_t offset = 2; offset < 40; offset += 2) client.discard_sequences(kFirst + offset, kFirst + offset);
  EXPECT_EQ(client.count_overflow_rows(), 0);

  client.discard_sequences(1, kFirst + 40);
  EXPECT_EQ(client.find_outcome(kFirst + 40).value().error_code, ErrorCode::outcome_discarded);
}

TEST(ClientRecordTest, ReadsFormatVersion1) {
  // Generation 2; watermark 3; sequences 10 to 12 discarded; overflow rows through 5; then sequence 13 at version 99.
  const std::string row = std::string{1, 2, 7, 10, 3, 10, 12, 13, 13, 5, 13, 0, 99} + "hashhash";
  const std::string overflow_row = std::string{1, 5, 0, 42} + "hashhash";
  std::string buffer;
  const ClientRecord record = ClientRecord::decode_row(ClientRecord::decode_row(row)->encode_row(buffer)).value();
  const auto find_outcome = [&](std::uint64_t sequence) {
    return record.get_outcomes(sequence).find_outcome(sequence, overflow_row).value();
  };
  EXPECT_EQ(record.get_generation(), 2);
  EXPECT_EQ(record.get_last_committed_sequence(), 13);
  EXPECT_EQ(find_outcome(3)->error_code, ErrorCode::outcome_discarded);
  EXPECT_FALSE(find_outcome(4));
  EXPECT_EQ(find_outcome(5)->version, 42);
  EXPECT_EQ(find_outcome(11)->error_code, ErrorCode::outcome_discarded);
  EXPECT_EQ(find_outcome(13)->version, 99);
}

TEST(ClientRecordTest, RefusesUnknownFormatVersion) {
  std::string row;
  ClientRecord().encode_row(row);
  row[0] = 3;
  EXPECT_EQ(ClientRecord::decode_row(row).error().code, ErrorCode::corruption);
}

}  // namespace
}  // namespace tillerkv

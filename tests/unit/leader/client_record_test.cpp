#include "leader/outcomes/client_record.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "protocol/operations.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr std::string_view kClientId = "actor-17";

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

  std::optional<Outcome> find_outcome(std::uint64_t sequence) const {
    const KeyRange range = ClientRecord::get_overflow_range(kClientId, sequence);
    const auto row = rows_.lower_bound(range.begin);
    const bool has_row = record_.needs_overflow_row(sequence) && row != rows_.end() && row->first < range.end;
    return record_.find_outcome(sequence, has_row ? row->second : std::string()).value();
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
  ASSERT_EQ(client.get_record().get_first_sequence(), 1);
  client.commit_sequence(1);
  client.open_session();
  const std::uint64_t first = client.get_record().get_first_sequence();
  EXPECT_GT(first, 1 + kSessionSequenceGap);
  client.commit_sequence(first);
  client.discard_sequences(first, first);

  EXPECT_EQ(client.find_outcome(1)->version, 1);
  EXPECT_FALSE(client.find_outcome(2));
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

TEST(ClientRecordTest, RefusesUnknownFormatVersion) {
  std::string row;
  ClientRecord().encode_row(row);
  row[0] = 2;
  EXPECT_EQ(ClientRecord::decode_row(row).error().code, ErrorCode::corruption);
}

}  // namespace
}  // namespace tillerkv

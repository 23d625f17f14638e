#include "common/test_hooks.h"
#include "protocol/validation.h"
#include "tests/simulation/scenarios/scenario.h"
#include "tillerkv/limits.h"

namespace tillerkv::simulation {
namespace {

using testing::HasSubstr;

class LargeRequestTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(get_default_options(), /*has_workload=*/false); }

  static std::string get_key(std::size_t actor, std::string_view name) {
    return fmt::format("game/prod/eu-west/actor/{:08}/{}", actor, name);
  }

  // Reads in descending order, and then lets writes outside the reads fill the conflict history.
  Transaction read_mailboxes(const Database& database) {
    ReadSet reads;
    for (std::size_t actor = 3000; actor-- > 0;) reads.add_range(get_key(actor, "mail/"), get_key(actor, "mail0"));
    Transaction transaction = database.begin();
    require_value(wait_for(transaction.read(std::move(reads))));
    const Transaction writer = database.begin();
    for (std::size_t actor = 0; actor < 10'000; ++actor) require_value(writer.set(get_key(actor, "wallet"), ""));
    require_value(wait_for(writer.commit()));
    return transaction;
  }

  // Returns the node's error for a commit that the client library has not checked.
  Error send_invalid_commit(std::string reads, std::string mutations) {
    proto::Message message;
    proto::CommitRequest& request = *message.mutable_commit_request();
    request.set_client_id("raw");
    request.set_sequence(1);
    request.set_reads(std::move(reads));
    request.set_mutations(std::move(mutations));
    const proto::Message reply = require_value(wait_for(send_request(get_follower(), std::move(message))));
    EXPECT_FALSE(reply.commit_reply().was_forwarded());
    return decode_error(reply.commit_reply().error());
  }
};

TEST_F(LargeRequestTest, ManyReadsAreCheckedInStepsAndExactly) {
  const Database database = connect_client(get_follower());
  for (const bool has_write : {false, true}) {
    for (const bool has_conflict : {false, true}) {
      const std::uint64_t check_count = probe_counts["reads_checked_in_steps"];
      const std::uint64_t step_count = probe_counts["writes_indexed_in_steps"];
      const Transaction transaction = read_mailboxes(database);
      if (has_write) require_value(transaction.set("report", ""));
      if (has_conflict) require_value(wait_for(set_value(database, get_key(2999, "mail/1"), "")));
      EXPECT_EQ(get_result_name(wait_for(transaction.commit())), has_conflict ? "conflict" : "success");
      EXPECT_EQ(probe_counts["reads_checked_in_steps"], check_count + 1);
      EXPECT_GT(probe_counts["writes_indexed_in_steps"], step_count);
    }
  }
}

TEST_F(LargeRequestTest, ClientRefusesOperationBeyondCountLimit) {
  const Database database = connect_client(get_follower());
  const Transaction clears = database.begin();
  for (std::size_t count = 0; count < kMaxClearRangeCount; ++count) require_value(clears.clear_range("a", "b"));
  EXPECT_EQ(clears.clear_range("a", "b").error().message,
            "clear_range count 10001 exceeds the limit of 10000 per transaction");
  EXPECT_EQ(get_result_name(wait_for(clears.commit())), "too_large");

  const Transaction sets = database.begin();
  for (std::size_t count = 0; count < kMaxMutationCount; ++count) require_value(sets.set("a", ""));
  EXPECT_EQ(sets.add("a", 1).error().message, "write count 100001 exceeds the limit of 100000 per transaction");
  EXPECT_EQ(get_result_name(wait_for(sets.commit())), "too_large");
  EXPECT_EQ(database.get_statistics().commit_attempt_count, 0);
}

TEST_F(LargeRequestTest, NodeRefusesRequestBeyondCountLimit) {
  const auto repeat_mutation = [](const Mutation& mutation, std::size_t count) {
    std::string mutations;
    while (count-- > 0) append_mutation(mutations, mutation);
    return mutations;
  };
  const auto repeat_read = [](std::size_t count) {
    std::string reads;
    while (count-- > 0) append_read_range(reads, {"a", ""});
    return reads;
  };
  EXPECT_THAT(send_invalid_commit("", repeat_mutation({MutationType::clear, "a", ""}, kMaxMutationCount + 1)).message,
              HasSubstr("write count 100001"));
  EXPECT_THAT(
      send_invalid_commit("", repeat_mutation({MutationType::clear_range, "a", "b"}, kMaxClearRangeCount + 1)).message,
      HasSubstr("clear_range count 10001"));
  EXPECT_THAT(send_invalid_commit("", repeat_mutation({MutationType::add, "a", "12345678"}, kMaxAddCount + 1)).message,
              HasSubstr("add count 10001"));
  EXPECT_THAT(send_invalid_commit(repeat_read(kMaxReadRangeCount + 1), "").message,
              HasSubstr("read range count 500001"));
  EXPECT_EQ(send_invalid_commit(repeat_read(kMaxUnsortedReadRangeCount + 1), "").code, ErrorCode::protocol_error);
}

}  // namespace
}  // namespace tillerkv::simulation

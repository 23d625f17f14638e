#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "bench/arcade/action.h"
#include "bench/arcade/totals.h"

namespace tillerkv::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(ActorDistributionTest, GivesHottestActorItsSpecifiedShare) {
  EXPECT_NEAR(1 / std::ranges::max(compute_actor_probabilities(200'000, 0.6)), 328, 1);
}

TEST(ActorDistributionTest, DrawsPartitionInProportion) {
  constexpr int kDrawCount = 400'000;
  const std::vector<double> probabilities = compute_actor_probabilities(30, 0.9);
  const ActorDistribution distribution(probabilities, 1, 3);
  Random random(7);
  std::vector<double> shares(probabilities.size());
  for (int index = 0; index < kDrawCount; ++index) {
    shares[distribution.draw_actor(random)] += distribution.get_traffic_share() / kDrawCount;
  }
  for (ActorId actor = 0; actor < shares.size(); ++actor) {
    EXPECT_NEAR(shares[actor], actor % 3 == 1 ? probabilities[actor] : 0, 0.002) << actor;
  }
}

TEST(ZipfDistributionTest, HasTheSharesOfTheStoredDistribution) {
  constexpr int kDrawCount = 200'000;
  for (const double exponent : {0.0, 0.6, 1.0, 1.5}) {
    std::vector<double> expected_shares = compute_actor_probabilities(30, exponent);
    const ZipfDistribution distribution(30, exponent);
    Random random(7);
    std::vector<double> shares(30);
    for (int index = 0; index < kDrawCount; ++index) shares.at(distribution.draw_actor(random)) += 1.0 / kDrawCount;
    std::ranges::sort(shares);
    std::ranges::sort(expected_shares);
    EXPECT_THAT(shares, testing::Pointwise(testing::DoubleNear(0.003), expected_shares)) << exponent;
  }
}

TEST(ActionTest, DrawsSpecifiedMix) {
  constexpr int kDrawCount = 200'000;
  const ActorDistribution actors(compute_actor_probabilities(2, 0.6));
  Random random(7);
  std::map<ActionType, double> shares;
  double archive_share = 0;
  for (int index = 0; index < kDrawCount; ++index) {
    const Action action = draw_action(0, {.actor_count = 2, .archive_rows_per_actor = 3}, actors, random);
    shares[action.type] += 1.0 / kDrawCount;
    if (action.archive_index) archive_share += 1.0 / kDrawCount;
    ASSERT_LE(action.state_write_count, action.state_read_count);
    if (action.type == ActionType::trade) ASSERT_EQ(action.seller, 1);
  }
  EXPECT_NEAR(shares[ActionType::update_state], 0.65, 0.005);
  EXPECT_NEAR(shares[ActionType::use_item], 0.10, 0.005);
  EXPECT_NEAR(shares[ActionType::trade], 0.15, 0.005);
  EXPECT_NEAR(shares[ActionType::guild_deposit], 0.05, 0.005);
  EXPECT_NEAR(archive_share, 0.10, 0.005);
}

class TotalsTest : public testing::Test {
 protected:
  TotalsTest() {
    for (std::uint32_t item = 0; item < 2 * kItemsPerActor; ++item) rows[make_item_key(0, item)].resize(kItemBytes);
    rows[make_wallet_key(0)] = encode_integer(kInitialGold - 10);
    rows[make_wallet_key(1)] = encode_integer(kInitialGold + 7);
    rows[make_bank_key(0)] = encode_integer(3);
    rows[make_state_key(1, 19)] = encode_integer(5) + "payload";
  }

  std::vector<std::string> find_violations() const {
    Totals totals({.actor_count = 2});
    for (const auto& [key, value] : rows) totals.add_row(key, value);
    return totals.find_violations(5, std::nullopt);
  }

  // Each actor is in a part of its own. Returns the names of the differences that do not sum to 0.
  std::vector<std::string> find_differences() const {
    std::map<std::string, std::uint64_t> sums;
    for (const ActorId actor : {0, 1}) {
      Totals totals({.actor_count = 2});
      for (const auto& [key, value] : rows) {
        if (key.starts_with(make_actor_key(1, "")) == (actor == 1)) totals.add_row(key, value);
      }
      for (const auto& [name, value] : totals.compute_differences(actor == 0, 5, std::nullopt)) sums[name] += value;
    }
    std::vector<std::string> names;
    for (const auto& [name, sum] : sums) {
      if (sum != 0) names.push_back(name);
    }
    return names;
  }

  std::map<std::string, std::string> rows;
};

TEST_F(TotalsTest, AcceptsConsistentRows) { EXPECT_THAT(find_violations(), IsEmpty()); }

TEST_F(TotalsTest, DetectsDuplicateItemThatHidesMissingOne) {
  rows.erase(make_item_key(0, 1));
  rows[make_item_key(1, 2)].resize(kItemBytes);
  EXPECT_THAT(find_violations(), ElementsAre(HasSubstr("missing items is 1"), HasSubstr("duplicate items is 1")));
}

TEST_F(TotalsTest, DifferencesOfPartsShowItemThatIsDuplicatedAcrossThem) {
  EXPECT_THAT(find_differences(), IsEmpty());
  rows.erase(make_item_key(0, 1));
  rows[make_item_key(1, 2)].resize(kItemBytes);
  rows[make_state_key(1, 19)] = encode_integer(4);
  EXPECT_THAT(find_differences(), ElementsAre("item_hash", "state_counters"));
}

TEST_F(TotalsTest, DetectsCreatedGold) {
  rows[make_bank_key(0)] = encode_integer(4);
  EXPECT_THAT(find_violations(), ElementsAre(HasSubstr("gold is 2001, expected 2000")));
}

TEST_F(TotalsTest, DetectsLostIncrement) {
  rows[make_state_key(1, 19)] = encode_integer(4);
  EXPECT_THAT(find_violations(), ElementsAre(HasSubstr("counters is 4, expected 5")));
}

}  // namespace
}  // namespace tillerkv::bench

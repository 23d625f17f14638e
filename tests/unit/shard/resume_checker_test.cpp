#include "table/shard/resume_checker.h"

#include <gmock/gmock.h>

#include <map>

#include "tests/support/simulated_host.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::Pair;

class ResumeCheckerTest : public testing::Test {
 protected:
  void add_check(std::uint64_t id, KeyRange bounds, Version version, Version last_version) {
    ASSERT_TRUE(checker_.add_check({{std::move(bounds)}, version, last_version, 0, 0, id}));
  }

  // Adds versions from 100 on, which write to no checked range, until the history has discarded `version`.
  void discard_writes_through(Version version) {
    while (history_.get_floor() < version) history_.add_write(next_version_++, std::string(100, 'z'), "");
  }

  SimulatedScheduler scheduler_{1};
  SimulatedNetwork network_{scheduler_};
  SimulatedHost host_{network_, "table:1"};
  WriteHistory history_{16 * WriteHistory::kBlockBytes};
  Version next_version_ = 100;
  std::map<std::uint64_t, bool> results_;
  ResumeChecker checker_{host_.create_loop("watch"), history_, [this](const ResumeChecker::Check& check) {
                           results_[check.subscription_id] = check.may_have_changed;
                         }};
};

TEST_F(ResumeCheckerTest, CountsOnlyWritesInsideTheBoundsAndBetweenTheVersions) {
  history_.add_write(10, "b", "");
  history_.add_write(20, "d", "f");
  add_check(1, {"b", "c"}, 9, 10);
  add_check(2, {"b", "c"}, 10, 30);
  add_check(3, {"a", "b"}, 1, 30);
  add_check(4, {"e", "g"}, 1, 20);
  add_check(5, {"e", "g"}, 1, 19);
  add_check(6, {"f", "g"}, 1, 30);
  scheduler_.run_for(10ms);
  EXPECT_THAT(results_, ElementsAre(Pair(1, true), Pair(2, false), Pair(3, false), Pair(4, true), Pair(5, false),
                                    Pair(6, false)));
}

// The history discards the write after each number of steps that a pass takes.
TEST_F(ResumeCheckerTest, ReportsChangeWheneverTheHistoryDiscardsTheWrite) {
  for (int delay_us = 0; delay_us < 300; delay_us += 10) {
    const Version version = next_version_ - 1;
    for (int count = 0; count < 8'000; ++count) history_.add_write(next_version_++, std::string(100, 'z'), "");
    const Version write_version = next_version_++;
    history_.add_write(write_version, "b", "");
    ASSERT_LE(history_.get_floor(), version);
    results_.clear();
    add_check(1, {"b", "c"}, version, write_version);
    scheduler_.run_for(delay_us * 1us);
    discard_writes_through(write_version);
    scheduler_.run_for(10ms);
    ASSERT_THAT(results_, ElementsAre(Pair(1, true))) << "after " << delay_us << " us";
  }
}

}  // namespace
}  // namespace tillerkv

#include "leader/conflict/conflict_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <set>
#include <span>
#include <string>
#include <tuple>

#include "common/keys.h"
#include "runtime/posix_host.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::size_t kLargeBudget = std::size_t{1} << 30;

std::string pack_mutation(MutationType type, std::string_view key, std::string_view operand = {}) {
  std::string mutations;
  append_mutation(mutations, {type, key, operand});
  return mutations;
}

std::string pack_read(std::string_view begin, std::string_view end = {}) {
  std::string reads;
  append_read_range(reads, {begin, end});
  return reads;
}

// Keeps every write, and answers by a scan.
class Oracle {
 public:
  void add_writes(std::string_view mutations, Version version) {
    visit_mutations(mutations, [&](const Mutation& mutation) {
      const bool is_range = mutation.type == MutationType::clear_range;
      std::string end = is_range ? std::string(mutation.operand) : get_successor_key(mutation.key);
      if (mutation.key < end) writes_.push_back({{std::string(mutation.key), std::move(end)}, version});
    });
  }

  // Returns whether `range` was written at a version in [min_version, max_version].
  bool is_written(const ReadRange& range, Version min_version, Version max_version) const {
    const std::string end = range.end.empty() ? get_successor_key(range.begin) : std::string(range.end);
    if (range.begin >= end) return false;
    for (auto write = writes_.rbegin(); write != writes_.rend() && write->version >= min_version; ++write) {
      if (write->version <= max_version && write->range.begin < end && range.begin < write->range.end) return true;
    }
    return false;
  }

 private:
  struct Write {
    KeyRange range;
    Version version;
  };
  std::deque<Write> writes_;
};

enum class ExecutorMode { absent, irregular, stalled, thread };

void PrintTo(ExecutorMode mode, std::ostream* output) {
  *output << std::array{"absent", "irregular", "stalled", "thread"}[static_cast<int>(mode)];
}

class TestExecutor {
 public:
  explicit TestExecutor(ExecutorMode mode) : mode_(mode) { host_->start(); }

  Executor get_executor() {
    if (mode_ == ExecutorMode::absent) return {};
    if (mode_ == ExecutorMode::thread) return make_executor(loop_);
    return [this](Task task) { tasks_.push_back(std::move(task)); };
  }

  // In the irregular mode, may run one task. The rate changes between none, too few and enough.
  void advance_tasks(std::mt19937_64& random) {
    if (mode_ != ExecutorMode::irregular) return;
    if (random() % 8192 == 0) run_interval_ = std::uint64_t{1} << (random() % 16);
    if (tasks_.empty() || random() % run_interval_ != 0) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    task();
  }

  std::size_t get_task_count() const { return tasks_.size(); }

 private:
  ExecutorMode mode_;
  std::unique_ptr<PosixHost> host_ = PosixHost::create({}).value();
  EventLoop& loop_ = host_->create_loop("index");
  std::deque<Task> tasks_;
  std::uint64_t run_interval_ = 256;
};

struct Scenario {
  const char* name;
  std::size_t max_memory_bytes;
  int transaction_count;
  int max_suffix_bytes;
  std::size_t prefix_bytes;
  int clear_range_percent;
  int max_mutation_count;
  Version retained_versions;
};

void PrintTo(const Scenario& scenario, std::ostream* output) { *output << scenario.name; }

class RandomizedConflictIndexTest : public testing::TestWithParam<std::tuple<Scenario, ExecutorMode>> {
 protected:
  static const Scenario& get_scenario() { return std::get<Scenario>(GetParam()); }
  void advance_tasks(TestExecutor& executor) { executor.advance_tasks(random_); }
  std::uint64_t draw_integer(std::uint64_t limit) { return random_() % limit; }

  std::string draw_key() {
    constexpr std::string_view kAlphabet("\0\1ab\x80\xff", 6);
    std::string key(draw_integer(4) == 0 ? draw_integer(get_scenario().prefix_bytes + 1) : get_scenario().prefix_bytes,
                    'a');
    for (auto count = draw_integer(get_scenario().max_suffix_bytes + 1); count > 0; --count)
      key += kAlphabet[draw_integer(6)];
    return key;
  }

  // Most ranges are narrow, because a wide one always conflicts. Some are inverted.
  std::string draw_range_end(const std::string& begin) {
    if (draw_integer(50) == 0) return draw_key();
    return draw_integer(2) == 0 ? begin + static_cast<char>(draw_integer(256))
                                : begin.substr(0, begin.size() - draw_integer(2)) + "b";
  }

  std::string draw_mutations() {
    std::string mutations;
    for (auto count = draw_integer(get_scenario().max_mutation_count + 1); count > 0; --count) {
      const std::string key = draw_key();
      if (static_cast<int>(draw_integer(100)) < get_scenario().clear_range_percent) {
        append_mutation(mutations, {MutationType::clear_range, key, draw_range_end(key)});
      } else {
        append_mutation(mutations, {draw_integer(2) == 0 ? MutationType::set : MutationType::add, key, "12345678"});
      }
    }
    return mutations;
  }

  std::string draw_reads() {
    std::string reads;
    for (auto count = 1 + draw_integer(2); count > 0; --count) {
      const std::string key = draw_key();
      append_read_range(reads, {key, draw_integer(2) == 0 ? "" : draw_range_end(key)});
    }
    return reads;
  }

 private:
  std::mt19937_64 random_{static_cast<std::uint64_t>(testing::UnitTest::GetInstance()->random_seed())};
};

TEST_P(RandomizedConflictIndexTest, AgreesWithOracle) {
  SCOPED_TRACE(testing::Message() << "--gtest_random_seed=" << testing::UnitTest::GetInstance()->random_seed());
  const Scenario& scenario = get_scenario();
  TestExecutor executor(std::get<ExecutorMode>(GetParam()));
  Version version = 100;
  ConflictIndex index(version, scenario.max_memory_bytes, executor.get_executor());
  Oracle oracle;
  int conflict_count = 0;
  for (int transaction = 0; transaction < scenario.transaction_count; ++transaction) {
    version += transaction == 0 ? 1 : draw_integer(3);
    if (draw_integer(20'000) == 0) version += Version{1} << 33;
    const std::string mutations = draw_mutations();
    const Version previous_floor = index.get_floor();
    std::vector<conflict::HashedWrite> hashed_writes;
    if (transaction % 2 == 0) conflict::hash_writes(mutations, hashed_writes);
    index.add_writes(mutations, version, hashed_writes);
    oracle.add_writes(mutations, version);
    advance_tasks(executor);
    ASSERT_LE(index.get_memory_bytes(), scenario.max_memory_bytes);
    ASSERT_GE(index.get_floor(), previous_floor);
    ASSERT_LE(index.get_floor(), version);
    if (scenario.max_memory_bytes == kLargeBudget) ASSERT_EQ(index.get_floor(), previous_floor);
    if (draw_integer(100) == 0 && version > scenario.retained_versions)
      index.raise_floor(version - scenario.retained_versions);

    const Version age = draw_integer(Version{1} << draw_integer(draw_integer(10) == 0 ? 18 : 9));
    const Version snapshot_version = version - std::min(age, version - index.get_floor());
    const std::string reads = draw_reads();
    std::vector<conflict::HashedRead> hashed_reads;
    conflict::hash_reads(reads, snapshot_version, hashed_reads);
    const bool is_provable = !index.has_backlog() && index.get_memory_bytes() > 0;
    const bool is_proven = index.prove_reads_current(reads, hashed_reads, version);
    const auto conflict = index.find_conflict(reads, snapshot_version);
    ASSERT_EQ(is_proven, is_provable && !conflict) << transaction;
    if (conflict) {
      ++conflict_count;
      ASSERT_GT(conflict->version, snapshot_version);
      ASSERT_TRUE(oracle.is_written(conflict->range, conflict->version, conflict->version)) << transaction;
    } else {
      visit_read_ranges(reads, [&](const ReadRange& range) {
        ASSERT_FALSE(oracle.is_written(range, snapshot_version + 1, version)) << transaction;
      });
    }
  }
  EXPECT_GT(conflict_count, 0);
  EXPECT_LT(conflict_count, scenario.transaction_count);
}

// Writes arrive before the check, between its steps and after it. Few of them conflict, so each one matters.
TEST_P(RandomizedConflictIndexTest, StepwiseCheckAgreesWithOracle) {
  SCOPED_TRACE(testing::Message() << "--gtest_random_seed=" << testing::UnitTest::GetInstance()->random_seed());
  TestExecutor executor(std::get<ExecutorMode>(GetParam()));
  Version version = 100;
  ConflictIndex index(version, get_scenario().max_memory_bytes, executor.get_executor(), /*step_work=*/3000);
  Oracle oracle;
  const auto commit_mutations = [&](const std::string& mutations) {
    index.add_writes(mutations, ++version);
    oracle.add_writes(mutations, version);
    advance_tasks(executor);
  };
  for (int round = 0; round < 60; ++round) {
    std::set<std::pair<std::string, std::string>> ranges;
    for (auto count = 1 + draw_integer(1 << draw_integer(11)); count > 0; --count) {
      const std::string key = draw_key();
      ranges.emplace(key, draw_integer(2) == 0 ? "" : draw_range_end(key));
    }
    std::string reads;
    for (const auto& [begin, end] : ranges) append_read_range(reads, {begin, end});
    const auto write_near_reads = [&] {
      const auto& [begin, end] = *std::next(ranges.begin(), static_cast<int>(draw_integer(ranges.size())));
      const std::string key = std::array{begin, end, begin + '\0', draw_key()}[draw_integer(4)];
      commit_mutations(draw_integer(3) == 0 ? pack_mutation(MutationType::clear_range, key, draw_range_end(key))
                                            : pack_mutation(MutationType::set, key));
    };
    const auto write_above_reads = [&](std::uint64_t count) {
      std::string mutations;
      while (count-- > 0)
        mutations += pack_mutation(MutationType::set, fmt::format("{}{}", std::string(20, '\xff'), count));
      index.add_writes(mutations, ++version);
    };
    write_near_reads();
    const Version snapshot_version = version;
    const std::uint64_t write_phase = draw_integer(4);
    if (write_phase == 0) write_near_reads();
    write_above_reads(draw_integer(1 << draw_integer(15)));
    const auto check = ConflictIndex::create_check(reads, snapshot_version);
    const std::uint64_t write_step = draw_integer(1 << draw_integer(8));
    for (std::uint64_t step = 0; !index.advance_check(check); ++step) {
      if (write_phase == 1 && step == write_step) write_near_reads();
      if (step < 100) write_above_reads(draw_integer(30));
    }
    if (write_phase == 2) write_near_reads();

    if (const auto conflict = index.find_conflict(reads, snapshot_version)) {
      ASSERT_GT(conflict->version, snapshot_version);
      ASSERT_TRUE(oracle.is_written(conflict->range, conflict->version, conflict->version)) << round;
    } else if (snapshot_version >= index.get_floor()) {
      visit_read_ranges(reads, [&](const ReadRange& range) {
        ASSERT_FALSE(oracle.is_written(range, snapshot_version + 1, version)) << round;
      });
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, RandomizedConflictIndexTest,
    testing::Combine(testing::Values(Scenario{"few_keys", kLargeBudget, 30'000, 3, 0, 10, 3, 5'000},
                                     Scenario{"many_keys", kLargeBudget, 100'000, 14, 6, 0, 5, 60'000},
                                     Scenario{"rare_ranges", kLargeBudget, 60'000, 12, 20, 1, 5, 1'000'000},
                                     Scenario{"only_ranges", kLargeBudget, 30'000, 12, 3, 100, 3, 20'000},
                                     Scenario{"large_transactions", kLargeBudget, 60, 14, 10, 1, 8'000, 50},
                                     Scenario{"long_keys", 32 << 20, 3'000, 8, kMaxKeyBytes - 9, 10, 3, 9'000},
                                     Scenario{"small_budget", 1 << 20, 60'000, 12, 9, 5, 5, 1'000'000},
                                     Scenario{"tiny_budget", 192 << 10, 20'000, 3, 9, 5, 5, 1'000'000}),
                     testing::Values(ExecutorMode::absent, ExecutorMode::irregular, ExecutorMode::thread)),
    [](const auto& info) {
      return testing::PrintToString(std::get<0>(info.param)) + "_" + testing::PrintToString(std::get<1>(info.param));
    });

TEST(ConflictIndexTest, ReportsOnlyWritesAfterSnapshot) {
  ConflictIndex index(1, kLargeBudget);
  index.add_writes(pack_mutation(MutationType::set, "key", "value"), 5);
  const std::string reads = pack_read("other") + pack_read("key");

  const auto conflict = index.find_conflict(reads, 4);

  ASSERT_TRUE(conflict);
  EXPECT_EQ(conflict->range.begin, "key");
  EXPECT_EQ(conflict->version, 5);
  EXPECT_FALSE(index.find_conflict(reads, 5));
}

TEST(ConflictIndexTest, ExcludesRangeEnds) {
  ConflictIndex index(1, kLargeBudget);
  index.add_writes(pack_mutation(MutationType::clear_range, "b", "d"), 5);

  EXPECT_FALSE(index.find_conflict(pack_read("a", "b") + pack_read("d") + pack_read("d", "e"), 1));
  EXPECT_TRUE(index.find_conflict(pack_read("b"), 1));
  EXPECT_TRUE(index.find_conflict(pack_read("c", "cc"), 1));
}

using LongHistoryTest = testing::TestWithParam<ExecutorMode>;
INSTANTIATE_TEST_SUITE_P(Executors, LongHistoryTest, testing::Values(ExecutorMode::irregular, ExecutorMode::thread),
                         testing::PrintToStringParamName());

// Long enough for the ring to wrap at its full size, and for a merge on every level.
TEST_P(LongHistoryTest, FindsLastWritesInLongHistory) {
  constexpr std::uint32_t kKeyCount = 4'000'000;
  constexpr Version kLastVersion = 7'000'000;
  const auto make_key = [](std::uint32_t number) {
    return fmt::format("actor/{:07x}/state/{:x}", number / 16, number % 16);
  };
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::Message() << "--gtest_random_seed=" << testing::UnitTest::GetInstance()->random_seed());
  TestExecutor executor(GetParam());
  ConflictIndex index(0, kLargeBudget, executor.get_executor());
  std::vector<Version> last_versions(kKeyCount);
  for (Version version = 1; version <= kLastVersion; ++version) {
    const std::uint32_t number = random() % kKeyCount;
    index.add_writes(pack_mutation(MutationType::clear, make_key(number)), version);
    last_versions[number] = version;
    executor.advance_tasks(random);
    if (version % 500 != 0) continue;

    const std::uint32_t count = 1 + random() % (1 << (random() % 14));
    const std::uint32_t begin = random() % (kKeyCount - count);
    const std::string reads = pack_read(make_key(begin), count == 1 ? "" : make_key(begin + count));
    const Version last_version = std::ranges::max(std::span(last_versions).subspan(begin, count));
    ASSERT_FALSE(index.find_conflict(reads, last_version)) << version;
    if (last_version == 0) continue;
    const auto conflict = index.find_conflict(reads, last_version - 1);
    ASSERT_TRUE(conflict) << version;
    ASSERT_EQ(conflict->version, last_version);
  }
}

// The budget makes the filter start early. Each transaction writes several keys, so some span two segments.
TEST(ConflictIndexTest, FindsEveryWriteAfterOldSnapshot) {
  constexpr std::uint32_t kKeyCount = 400'000;
  const auto make_key = [](std::uint32_t number) {
    return fmt::format("actor/{:09x}/state/{:x}", number / 4, number % 4);
  };
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::Message() << "--gtest_random_seed=" << testing::UnitTest::GetInstance()->random_seed());
  ConflictIndex index(0, 16 << 20);
  std::vector<Version> last_versions(kKeyCount);
  std::vector<std::uint32_t> written_numbers;
  for (Version version = 1; version <= 60'000; ++version) {
    std::string mutations;
    for (int count = 0; count < 3; ++count) {
      mutations += pack_mutation(MutationType::clear, make_key(written_numbers.emplace_back(random() % kKeyCount)));
      last_versions[written_numbers.back()] = version;
    }
    index.add_writes(mutations, version);

    const std::size_t age = random() % std::min(written_numbers.size(), std::size_t{1} << (random() % 20));
    const std::uint32_t number = written_numbers[written_numbers.size() - 1 - age];
    const bool is_range = random() % 2 == 0;
    const std::uint32_t first_number = is_range ? number / 4 * 4 : number;
    const std::string reads = pack_read(make_key(first_number), is_range ? make_key(first_number + 3) + "0" : "");
    const Version last_version = std::ranges::max(std::span(last_versions).subspan(first_number, is_range ? 4 : 1));
    ASSERT_FALSE(index.find_conflict(reads, last_version)) << version;
    ASSERT_TRUE(index.find_conflict(reads, last_version - 1)) << version;
    ASSERT_TRUE(index.find_conflict(reads, random() % last_version)) << version;
  }
  EXPECT_EQ(index.get_floor(), 0);
}

TEST(ConflictIndexTest, ChecksOldSnapshotWithLittleWork) {
  constexpr Version kLastVersion = 80'000;
  ConflictIndex index(0, 16 << 20);
  for (Version version = 1; version <= kLastVersion; ++version) {
    index.add_writes(pack_mutation(MutationType::set, fmt::format("written/{}", version % 5000)), version);
  }
  const auto measure_work = [&](Version snapshot_age) {
    const conflict::Work start_work = index.get_total_work();
    for (int number = 0; number < 1000; ++number) {
      EXPECT_FALSE(index.find_conflict(pack_read(fmt::format("unwritten/{}", number)), kLastVersion - snapshot_age));
    }
    return index.get_total_work() - start_work;
  };

  EXPECT_LT(measure_work(50'000), 2 * measure_work(10));
}

TEST(ConflictIndexTest, FindsClearedRangeThatCoversManyOthers) {
  ConflictIndex index(0, kLargeBudget);
  Version version = 0;
  for (int number = 1000; number < 3000; ++number) {
    const std::string prefix = fmt::format("inventory/{}", number);
    index.add_writes(pack_mutation(MutationType::clear_range, prefix + "/", prefix + "0"), ++version);
  }
  index.add_writes(pack_mutation(MutationType::clear_range, "inventory/1", "inventory/25"), ++version);

  EXPECT_TRUE(index.find_conflict(pack_read("inventory/2000/item"), version - 1));
  EXPECT_FALSE(index.find_conflict(pack_read("inventory/2999/item"), version - 1));
  EXPECT_TRUE(index.find_conflict(pack_read("inventory/2999/item"), version - 2));
}

TEST(ConflictIndexTest, DividesLargestRequestsIntoSteps) {
  ConflictIndex index(1, kLargeBudget);
  const auto get_key = [](std::size_t actor, std::string_view name) {
    return fmt::format("game/prod/eu-west/actor/{:08}/{}", actor, name);
  };
  std::string mutations;
  std::string reads;
  for (std::size_t actor = 0; actor < kMaxMutationCount; ++actor) {
    mutations += actor < kMaxClearRangeCount
                     ? pack_mutation(MutationType::clear_range, get_key(actor, "x"), get_key(actor, "y"))
                     : pack_mutation(MutationType::set, get_key(actor, "wallet"));
    reads += pack_read(get_key(actor, "mail/"), get_key(actor, "mail0"));
  }
  conflict::Work previous_work = 0;
  const auto expect_one_step = [&] {
    ASSERT_LE(index.get_total_work() - previous_work, 2 * conflict::kDefaultStepWork);
    previous_work = index.get_total_work();
  };
  index.add_writes(mutations, 2);
  for (; index.has_backlog(); index.advance_backlog()) expect_one_step();
  expect_one_step();
  EXPECT_FALSE(index.can_check_in_one_step(reads, 1));
  const auto check = ConflictIndex::create_check(reads, 1);
  do {
    expect_one_step();
  } while (!index.advance_check(check));
  EXPECT_FALSE(index.find_conflict(reads, 1));
  expect_one_step();
  index.add_writes(pack_mutation(MutationType::set, get_key(7, "mail/1")), 3);
  EXPECT_EQ(index.find_conflict(reads, 1).value().range.begin, get_key(7, "mail/"));
}

TEST(ConflictIndexTest, KeepsMemoryFlatWhileFloorRisesAndExecutorIsStalled) {
  TestExecutor executor(ExecutorMode::stalled);
  ConflictIndex index(1, kLargeBudget, executor.get_executor());
  std::size_t early_peak_bytes = 0;
  for (Version version = 2; version < 3'000'000; ++version) {
    index.add_writes(pack_mutation(MutationType::clear, fmt::format("key/{}", 1'000'000 + version)), version);
    if (version > 20'000) index.raise_floor(version - 20'000);
    if (version < 1'000'000) early_peak_bytes = std::max(early_peak_bytes, index.get_memory_bytes());
  }
  EXPECT_LE(index.get_memory_bytes(), early_peak_bytes * 5 / 4);
  EXPECT_LE(executor.get_task_count(), 64);
}

}  // namespace
}  // namespace tillerkv

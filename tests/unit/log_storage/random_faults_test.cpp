// Runs random operations under crashes, power losses and I/O errors, and compares each recovery with a model.
#include <gtest/gtest.h>

#include <algorithm>

#include "table/log/storage/log_storage.h"
#include "tests/support/simulated_host.h"
#include "tests/unit/log_storage/test_log.h"

namespace tillerkv {
namespace {

class RandomFaultRun {
 public:
  RandomFaultRun(std::uint64_t seed, bool rewrites_segments) : scheduler_(seed), rewrites_segments_(rewrites_segments) {
    options_.segment_bytes = random_.draw_integer(1, 16) * kBlockBytes;
  }

  void run_incarnations(int count) {
    for (int incarnation = 0; incarnation < count && !testing::Test::HasFailure(); ++incarnation) {
      SimulatedHost host(network_, "table:1", &disk_);
      SimulatedLoop& background_loop = host.create_loop("background");
      host.create_loop("writer").post([&] { run_writer(background_loop); });
      // Short lifetimes end during recovery.
      const Duration end_time = scheduler_.get_time() + random_.draw_logarithmic(200us, 60ms);
      while (scheduler_.get_time() < end_time) {
        scheduler_.run_for(std::min(random_.draw_duration(10us, 6ms), end_time - scheduler_.get_time()));
        inject_fault();
      }
      host.crash();
      storage_.reset();
      if (random_.draw_bool(0.6)) disk_.lose_power();
    }
    disk_.get_faults() = {};
    disk_.lose_power();
    EXPECT_TRUE(recover_log());
  }

  int get_append_count() const { return append_count_; }
  int get_rewrite_count() const { return rewrite_count_; }

 private:
  void inject_fault() {
    DiskFaults& faults = disk_.get_faults();
    faults.write_error_count = random_.draw_bool(0.1) ? static_cast<int>(random_.draw_integer(1, 3)) : 0;
    faults.sync_error_count = random_.draw_bool(0.15) ? static_cast<int>(random_.draw_integer(1, 3)) : 0;
    faults.is_full = random_.draw_bool(0.1);
  }

  RecordMap remove_trimmed(RecordMap records) const {
    records.erase(records.begin(), records.upper_bound(trim_index_));
    return records;
  }

  bool recover_log() {
    auto log = open_log(disk_, options_);
    if (!log) return false;
    EXPECT_FALSE(log->recovery.is_damaged);
    const RecordMap records = remove_trimmed(log->records);
    EXPECT_TRUE(
        std::ranges::any_of(possible_logs_, [&](const RecordMap& model) { return remove_trimmed(model) == records; }));
    EXPECT_TRUE(std::ranges::count(possible_states_, log->recovery.state));
    EXPECT_GE(log->storage->get_write_count(), write_count_);
    possible_logs_ = {records};
    possible_states_ = {log->recovery.state};
    storage_ = std::move(log->storage);
    write_count_ = storage_->get_write_count();
    return true;
  }

  void run_writer(EventLoop& background_loop) {
    while (!recover_log()) block_running_loop(100us);
    while (true) {
      const std::uint64_t choice = random_.draw_index(20);
      if (choice < 12) {
        append_records();
      } else if (choice < 14) {
        save_state();
      } else if (choice < 16) {
        trim_index_ = random_.draw_integer(trim_index_, get_last_index());
        std::ignore = storage_->trim_records(trim_index_);
      } else if (choice < 18) {
        background_loop.post([this] { std::ignore = storage_->prepare_segment(); });
      } else {
        check_read();
      }
      if (rewrites_segments_ && random_.draw_bool(0.1)) rewrite_segment();
      block_running_loop(1us);
    }
  }

  std::uint64_t get_last_index() const {
    return std::max(trim_index_, possible_logs_[0].empty() ? 0 : possible_logs_[0].rbegin()->first);
  }

  // After a successful write, no earlier failed write may be recovered.
  void confirm_write() {
    possible_logs_ = {remove_trimmed(possible_logs_[0])};
    possible_states_.resize(1);
    EXPECT_EQ(storage_->get_write_count(), ++write_count_);
  }

  void append_records() {
    std::uint64_t index = get_last_index() + 1;
    if (random_.draw_bool(0.1)) index = random_.draw_integer(std::max(trim_index_, commit_index_) + 1, index);
    if (random_.draw_bool(0.02)) index += 5;
    std::vector<LogRecordPtr> records;
    RecordMap model = possible_logs_[0];
    for (auto count = random_.draw_integer(1, 3); count > 0; --count) {
      records.push_back(create_record(index++, random_.draw_logarithmic(1, 30'000), ++epoch_));
      apply_record(model, *records.back());
    }
    possible_logs_.push_back(model);
    if (!storage_->append_records(records, {})) return;
    ++append_count_;
    possible_logs_[0] = std::move(model);
    confirm_write();
  }

  // Leaves the content unchanged, whether or not it succeeds.
  void rewrite_segment() {
    const RecordMap model = remove_trimmed(possible_logs_[0]);
    // A failed append may have replaced the records.
    if (model.empty() || possible_logs_.size() > 1) return;
    const std::uint64_t index = random_.draw_element(model).first;
    if (!storage_->close_segment(index)) return;
    const IndexRange range = storage_->find_rewrite_range(index).value();
    commit_index_ = std::max(commit_index_, range.last);
    std::vector<LogRecordPtr> records;
    for (auto entry = model.lower_bound(range.first); entry != model.upper_bound(range.last); ++entry) {
      records.push_back(LogRecord::parse(entry->second).value());
    }
    rewrite_count_ += storage_->rewrite_segment(range, records, trim_index_).has_value();
  }

  void save_state() {
    const std::string state = std::string(random_.draw_logarithmic(1, 10'000), static_cast<char>(++epoch_));
    possible_states_.push_back(state);
    if (!storage_->save_state(state)) return;
    possible_states_[0] = state;
    confirm_write();
  }

  void check_read() {
    const RecordMap model = remove_trimmed(possible_logs_[0]);
    EXPECT_FALSE(storage_->read_records(get_last_index() + 1, 1));
    if (model.empty()) return;
    std::uint64_t index = random_.draw_element(model).first;
    const auto records = storage_->read_records(index, random_.draw_index(50'000));
    ASSERT_TRUE(records) << records.error().message;
    EXPECT_FALSE(records->empty());
    for (const LogRecordPtr& record : *records) EXPECT_TRUE(record->get_bytes() == model.at(index++));
  }

  SimulatedScheduler scheduler_;
  const bool rewrites_segments_;
  SimulatedRandom& random_ = scheduler_.get_random();
  SimulatedNetwork network_{scheduler_};
  SimulatedFileSystem disk_{scheduler_};
  LogStorageOptions options_{.directory = "/data/log"};
  std::unique_ptr<LogStorage> storage_;

  // The first element is the acknowledged content; the others result from failed or interrupted writes.
  std::vector<RecordMap> possible_logs_ = {RecordMap()};
  std::vector<std::string> possible_states_ = {""};
  std::uint64_t trim_index_ = 0;
  std::uint64_t commit_index_ = 0;  // No append replaces the records through it.
  std::uint64_t write_count_ = 0;
  std::uint64_t epoch_ = 0;
  int append_count_ = 0;
  int rewrite_count_ = 0;
};

// With --gtest_shuffle and --gtest_repeat, each repetition runs other seeds.
TEST(LogStorageRandomFaultsTest, RecoversAcknowledgedWritesAndNeverReportsDamage) {
  constexpr std::uint64_t kSeedCount = 100;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  int append_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    RandomFaultRun run(seed, /*rewrites_segments=*/false);
    run.run_incarnations(40);
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
    append_count += run.get_append_count();
  }
  EXPECT_GT(append_count, 1000);
}

TEST(LogStorageRandomFaultsTest, RewritesOfSegmentsChangeNoRecord) {
  int rewrite_count = 0;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    RandomFaultRun run(seed, /*rewrites_segments=*/true);
    run.run_incarnations(40);
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
    rewrite_count += run.get_rewrite_count();
  }
  EXPECT_GT(rewrite_count, 100);
}

}  // namespace
}  // namespace tillerkv

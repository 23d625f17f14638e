// A read in progress makes a compaction keep a delta and its base as two entries of one key.
#include "tests/unit/rows/row_database_fixture.h"

namespace tillerkv {
namespace {

class SplitKeyTest : public RowDatabaseTest {
 protected:
  // The base fills a block, so each file reaches its size limit directly after a delta.
  static std::string make_value(std::uint64_t number) { return encode_number(number) + std::string(4200, 'v'); }

  const std::vector<std::string> keys_ = {"player/100", "player/101", "player/102"};
};

// At 7d41fee, this test wrote tests/compatibility/7d41fee_split_keys.
TEST_F(SplitKeyTest, CompactionKeepsDeltaAndBaseInOneFile) {
  open_row_database();
  std::vector<OpenRead> open_reads = {newest_};
  for (int index = 100; index < 200; ++index) set_row(fmt::format("player/{}", index), "old");
  flush_buffer();
  clear_range({"player/", "player0"});
  for (const std::string& key : keys_) set_row(key, make_value(1000));
  flush_buffer();
  open_reads.push_back(newest_);
  for (const std::string& key : keys_) add_to_row(key, 3);
  flush_buffer();
  const std::uint64_t flushed_bytes = database_->get_written_bytes();
  run_due_compactions();
  ASSERT_GT(database_->get_written_bytes(), flushed_bytes);
  check_read(newest_, keys_);
  for (const OpenRead& read : open_reads) check_read(read, keys_);
}

TEST_F(SplitKeyTest, ReadsKeysThatEarlierReleaseSplitOverTwoFiles) {
  std::filesystem::copy(COMPATIBILITY_DIRECTORY "/7d41fee_split_keys", options_.directory,
                        std::filesystem::copy_options::recursive);
  open_row_database();
  for (const std::string& key : keys_) newest_.expected_rows[key] = make_value(1003);
  std::vector<std::string> keys = keys_;
  keys.emplace_back("player/150");
  check_read(newest_, keys);
  // Newer runs cover the split keys, until a compaction rewrites their files.
  for (int count = 0; count < 12; ++count) {
    add_to_row(keys_[1], 1);
    count % 2 == 0 ? clear_row(keys_[2]) : add_to_row(keys_[2], 1);
    flush_buffer();
    check_read(newest_, keys);
    if (count >= 2) run_due_compactions();
  }
  check_read(newest_, keys);
}

}  // namespace
}  // namespace tillerkv

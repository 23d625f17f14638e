// A table can disappear at any step of its repair.
#include <rocksdb/convenience.h>

#include <fstream>
#include <future>

#include "table/rows/rocksdb/damaged_blocks.h"
#include "tests/unit/row_faults/modelled_store.h"

namespace tillerkv {
namespace {

using DeletedTableTest = ModelledStoreTest;

TEST_F(DeletedTableTest, RemovesDamageOfTableThatIsDeletedMeanwhile) {
  reopen_store();
  write_version(1, pack_mutations({{MutationType::set, "key", make_random_value(100'000)}}));
  require_success(store_->flush_writes());
  store_.reset();
  const std::string directory = options_.directory + "/newest";
  const auto database = open_database(make_rows_options(1 << 20, 1 << 20), directory, /*is_read_only=*/false).value();
  std::vector<rocksdb::LiveFileMetaData> tables;
  database->GetLiveFilesMetaData(&tables);
  require_success(convert_status(database->CompactFiles({}, {tables.at(0).name}, database->NumberLevels() - 1)));
  tables.clear();
  database->GetLiveFilesMetaData(&tables);
  const std::string path = directory + tables.at(0).name;
  std::fstream(path).seekp(10) << "damage";

  std::atomic<bool> has_started = false;
  std::atomic<bool> is_deleted = false;
  std::atomic<std::thread::id> repair_thread;
  const ScopedFileFaults faults(options_.directory, [&](const FileCall& call) {
    if (std::this_thread::get_id() != repair_thread || call.path != path) return 0;
    has_started = true;
    return is_deleted ? 0 : kBlockCall;
  });
  auto removal = std::async(std::launch::async, [&] {
    repair_thread = std::this_thread::get_id();
    return empty_damaged_blocks(*database, {tables[0].name, {{"", std::string(kKeySpaceEnd)}}});
  });
  EXPECT_TRUE(wait_until([&] { return has_started.load(); }));
  require_success(
      convert_status(rocksdb::DeleteFilesInRange(database.get(), database->DefaultColumnFamily(), nullptr, nullptr)));
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(path); }));
  is_deleted = true;
  const Result<void> result = removal.get();
  EXPECT_TRUE(result) << result.error().message;
}

}  // namespace
}  // namespace tillerkv

// After the repair of a block, the newest rows, the history and a replay of the flushes agree with a model.
#include <xxhash.h>

#include <fstream>
#include <map>
#include <random>

#include "table/rows/rocksdb/rocks_support.h"
#include "tests/unit/rows/row_store_fixture.h"

namespace tillerkv {
namespace {

namespace fs = std::filesystem;

using Model = std::map<std::string, std::string>;

constexpr int kKeyCount = 1200;
const KeyRange kAllKeys{"", std::string(kKeySpaceEnd)};

std::string format_key(std::size_t index) { return fmt::format("key/{:05}", index); }

std::string read_file(const fs::path& path) {
  std::string content;
  require_success(convert_status(rocksdb::ReadFileToString(rocksdb::Env::Default(), path, &content)));
  return content;
}

void overwrite_bytes(const fs::path& path, std::size_t offset, std::string_view bytes) {
  std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << bytes;
}

// Returns the compression type and the checksum that follow the compressed `block`.
std::string compute_trailer(std::string_view block) {
  constexpr std::uint32_t kCompressionTypeFactor = 0x6b9083d9;
  std::string trailer(1, rocksdb::kLZ4Compression);
  append_fixed64(trailer,
                 XXH3_64bits(block.data(), block.size()) ^ (rocksdb::kLZ4Compression * kCompressionTypeFactor));
  return trailer.substr(0, 1 + sizeof(std::uint32_t));
}

class BlockRepairTest : public RowStoreTest, public testing::WithParamInterface<int> {
 protected:
  BlockRepairTest() { reopen_store(); }

  // Flushes the difference between the newest model and `model` as the next version.
  void flush_model(Model model) {
    std::string mutations;
    for (const auto& [key, value] : models_.back()) {
      if (!model.contains(key)) append_mutation(mutations, {MutationType::clear, key});
    }
    for (const auto& [key, value] : model) {
      const auto old_row = models_.back().find(key);
      if (old_row == models_.back().end() || old_row->second != value) {
        append_mutation(mutations, {MutationType::set, key, value});
      }
    }
    write_version(models_.size(), mutations);
    models_.push_back(std::move(model));
    require_success(store_->flush_writes());
  }

  // Changes single rows, and deletes or rewrites a run of adjacent ones.
  Model change_rows(Model model) {
    const std::size_t first_index = random_() % kKeyCount;
    const bool is_deletion = random_() % 2 == 0;
    for (std::size_t count = 0; count < 700; ++count) {
      const std::string key = format_key(count < 600 ? first_index + count : random_() % kKeyCount);
      model[key] = make_compressible_value(60, random_());
      if (count < 600 ? is_deletion : count % 2 == 0) model.erase(key);
    }
    return model;
  }

  void ingest_model(const Model& model, std::size_t file_count) {
    Ingestion ingestion{models_.size(), {{"key/", "key0"}}};
    auto row = model.begin();
    for (std::size_t index = 0; index < file_count; ++index) {
      std::string rows;
      for (std::size_t count = 0; count < model.size() / file_count; ++count, ++row) {
        append_row(rows, row->first, row->second);
      }
      ingestion.file_names.push_back(std::to_string(index));
      require_success(store_->get_staged_files().write_file(ingestion.file_names.back(), rows));
    }
    require_success(store_->ingest_files(ingestion, {}, std::to_string(ingestion.version)));
    models_.push_back(model);
    require_success(store_->flush_writes());
  }

  static Model create_unique_rows() {
    Model model;
    for (int index = 0; index < kKeyCount; ++index) model[format_key(index)] = make_compressible_value(60, index);
    return model;
  }

  // Returns the name of the table that holds `value`, and an offset in that value.
  std::pair<std::string, std::size_t> find_value(std::string_view value) const {
    for (const RowFile& file : store_->list_files(kAllKeys)) {
      const std::size_t offset = read_file(get_table_path(file.name)).find(get_literal_part(value));
      if (offset != std::string::npos) return {file.name, offset};
    }
    fail_check(__FILE__, __LINE__, "no table holds the value");
  }

  fs::path get_table_path(const std::string& name) const { return options_.directory + "/newest" + name; }

  // Repairs the store as its owner does, up to the copy. Returns false if table `name` has no damaged data block.
  bool erase_damaged_ranges(const std::string& name) {
    if (store_->verify_file(name)) {
      may_have_damaged_history_ = true;
      return false;
    }
    const Result<FileDamage> damage = store_->locate_damage();
    require_success(damage);
    Model model = models_.back();
    std::string mutations;
    for (const KeyRange& range : damage->ranges) {
      append_mutation(mutations, {MutationType::clear_range, range.begin, range.end});
      model.erase(model.lower_bound(range.begin), model.lower_bound(range.end));
    }
    repair_version_ = models_.size();
    const VersionedMutations entry{repair_version_, mutations, /*has_unconditional_clears=*/true};
    require_success(store_->write_mutations({&entry, 1}, std::to_string(repair_version_)));
    models_.push_back(std::move(model));
    require_success(store_->flush_writes());
    require_success(store_->remove_damage(*damage));
    may_have_damaged_history_ |= std::ranges::count(store_->list_files(kAllKeys), name, &RowFile::name) == 0;
    reopen_store();
    return !damage->ranges.empty();
  }

  void expect_rows(Version version, const KeyRange& range) {
    const Model& model = models_[version];
    Rows expected(model.lower_bound(range.begin), model.lower_bound(range.end));
    EXPECT_TRUE(scan_range(*store_, range, version).rows == expected) << quote_range(range) << " at " << version;
    std::ranges::reverse(expected);
    EXPECT_TRUE(scan_range(*store_, range, version, /*is_reverse=*/true).rows == expected)
        << "reverse " << quote_range(range) << " at " << version;
  }

  // If a compaction has replaced a damaged table, the first read that finds it in the history discards the history.
  bool is_version_retained(Version version) {
    proto::ReadRequest request;
    for (int index = 0; index < kKeyCount; ++index) append_string(*request.mutable_keys(), format_key(index));
    for (const bool is_reverse : {false, true}) {
      proto::RangeRequest& range = *request.add_ranges();
      range.set_end(kAllKeys.end);
      range.set_is_reverse(is_reverse);
    }
    proto::ReadReply reply;
    const Result<void> result = read_all_keys(*store_, request, version, reply);
    return result || result.error().code != ErrorCode::transaction_too_old;
  }

  void expect_versions_since_repair() {
    for (Version version = repair_version_; version < models_.size(); ++version) {
      if (version + 1 < models_.size() && !is_version_retained(version)) continue;
      expect_rows(version, kAllKeys);
      for (std::size_t index = random_() % 7; index < kKeyCount; index += 7) {
        const auto row = models_[version].find(format_key(index));
        ASSERT_EQ(read_value(*store_, format_key(index), version),
                  row == models_[version].end() ? std::nullopt : std::optional(row->second));
      }
    }
  }

  std::mt19937_64 random_{1};
  std::vector<Model> models_{1};  // By version.
  Version repair_version_ = 0;
  bool may_have_damaged_history_ = false;  // A compaction has replaced a damaged table.
};

TEST_P(BlockRepairTest, AllTiersMatchModel) {
  random_.seed(GetParam());
  flush_model(create_unique_rows());
  for (int count = 1 + GetParam(); count > 0; --count) flush_model(change_rows(models_.back()));
  // The scan leaves the intact blocks and the empty ranges in the caches.
  expect_rows(models_.size() - 1, kAllKeys);
  // A compaction may replace the selected table.
  ASSERT_TRUE(wait_until([&] {
    std::vector<RowFile> files = store_->list_files(kAllKeys);
    std::erase_if(files, [](const RowFile& file) { return file.bytes < 8000; });
    const RowFile& file = files.at(random_() % files.size());
    overwrite_bytes(get_table_path(file.name), random_() % (file.bytes / 4), "damage");
    return erase_damaged_ranges(file.name);
  }));
  expect_versions_since_repair();
  // The copy omits the rows that were deleted meanwhile.
  flush_model(change_rows(models_[repair_version_ - 1]));
  flush_model(change_rows(models_.back()));
  reopen_store();
  expect_versions_since_repair();

  store_.reset();
  for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory + "/newest")) {
    if (entry.path().filename().string().starts_with("M")) fs::resize_file(entry.path(), 0);
  }
  Result<std::unique_ptr<RowStore>> store = make_rocks_row_store_factory(options_)(/*should_erase=*/false);
  if (!store && may_have_damaged_history_ && store.error().code == ErrorCode::corruption) return;
  ASSERT_TRUE(store) << store.error().message;
  store_ = std::move(*store);
  ASSERT_EQ(store_->get_durable_metadata(), std::to_string(models_.size() - 1));
  expect_versions_since_repair();
}

INSTANTIATE_TEST_SUITE_P(Seeds, BlockRepairTest, testing::Range(0, 12));

TEST_F(BlockRepairTest, EmptiedBlockOfTombstonesRevivesNoRow) {
  Model model = create_unique_rows();
  // Beside this row, the deletions are too small to start a compaction.
  model["a"] = make_random_value(900'000);
  flush_model(model);
  model.erase(model.lower_bound(format_key(10)), model.lower_bound(format_key(kKeyCount - 10)));
  // It keeps the tombstones out of the tail, which a copy would restore.
  model["y"] = make_random_value(20'000);
  flush_model(model);
  expect_rows(2, kAllKeys);
  const std::string name = std::ranges::min(store_->list_files(kAllKeys), {}, &RowFile::bytes).name;
  overwrite_bytes(get_table_path(name), 100, "damage");
  ASSERT_TRUE(erase_damaged_ranges(name));
  expect_versions_since_repair();
}

// The parameter selects the last row of the first file, or the first row of the last.
class IngestedBlockRepairTest : public BlockRepairTest {};

TEST_P(IngestedBlockRepairTest, HistoryScanContinuesInNextFile) {
  flush_model({{"key/a", "the history starts here"}});
  const Model model = create_unique_rows();
  ingest_model(model, /*file_count=*/3);
  const std::string key = format_key(GetParam());
  const auto [name, offset] = find_value(model.at(key));
  overwrite_bytes(get_table_path(name), offset, "damage");
  ASSERT_TRUE(erase_damaged_ranges(name));
  flush_model(model);
  flush_model(change_rows(model));
  reopen_store();
  expect_rows(repair_version_ + 1, {key, "z"});
  expect_rows(repair_version_ + 1, {"", get_successor_key(key)});
}

INSTANTIATE_TEST_SUITE_P(Rows, IngestedBlockRepairTest, testing::Values(kKeyCount / 3 - 1, 2 * kKeyCount / 3));

TEST_F(BlockRepairTest, StagedFileThatSharesTableStaysDamaged) {
  const Model model = create_unique_rows();
  ingest_model(model, /*file_count=*/1);
  const auto [name, offset] = find_value(model.at(format_key(500)));
  overwrite_bytes(get_table_path(name), offset, "damage");
  ASSERT_TRUE(erase_damaged_ranges(name));
  const Result<std::string> rows = store_->get_staged_files().open_file("0").value()->read_rows(std::size_t{1} << 20);
  EXPECT_TRUE(!rows && rows.error().code == ErrorCode::corruption);
}

TEST_F(BlockRepairTest, BulkReadReturnsStoredRowInsteadOfCachedOne) {
  Model model = create_unique_rows();
  const std::string key = format_key(0);
  flush_model(model);
  // A flushed buffer serves reads until the next flush starts.
  model["z"] = "later";
  flush_model(model);
  const auto [name, offset] = find_value(model.at(key));
  std::string content = read_file(get_table_path(name));
  std::size_t block_size = offset;
  while (!content.substr(block_size, 5).starts_with(compute_trailer({content.data(), block_size}))) ++block_size;
  content[offset] ^= 1;
  std::string changed_value = model.at(key);
  changed_value[changed_value.find(get_literal_part(changed_value))] ^= 1;
  content.resize(block_size);
  overwrite_bytes(get_table_path(name), 0, content + compute_trailer(content));
  ASSERT_EQ(read_value(*store_, key, 2), model.at(key));

  proto::ReadRequest request;
  request.add_ranges()->set_end(format_key(1));
  proto::ReadReply reply;
  require_success(store_->read_bulk_rows(request, 2, reply));
  EXPECT_TRUE(reply.ranges(0).rows().contains(changed_value));
}

}  // namespace
}  // namespace tillerkv

#include "table/rows/compaction/step_runner.h"

#include <rocksdb/sst_partitioner.h>

#include <algorithm>

#include "table/rows/compaction/tombstone_filter.h"
#include "table/rows/rocksdb/flush_files.h"

namespace tillerkv {
namespace {

// Searches one run below the output of a step, at ascending keys. Other steps may rewrite the run meanwhile, but they
// add no row to the older runs as a whole.
class OlderRun {
 public:
  explicit OlderRun(const rocksdb::LevelMetaData& level) : files_(level.files) {}

  // See TombstoneFilter::OlderRowSearch.
  const std::string& find_row(const rocksdb::DB& database, std::string_view key) {
    if (key <= next_key_) return next_key_;
    for (; !files_.empty() && files_.front().largestkey < key; files_ = files_.subspan(1)) {
      cursor_.reset();
      layer_.reset();
    }
    if (files_.empty()) return next_key_ = kRowKeyLimit;
    const rocksdb::SstFileMetaData& file = files_.front();
    if (key < file.smallestkey) return next_key_ = file.smallestkey;
    if (!layer_) {
      auto layer = open_rows_file(database.GetOptions(), file.db_path + file.name);
      if (!layer) return next_key_ = key;
      layer_ = std::move(*layer);
      cursor_ = layer_->create_cursor({.begin = "", .end = kRowKeyLimit});
    }
    return next_key_ = std::min(find_next_row(*cursor_, key), file.largestkey);
  }

 private:
  std::span<const rocksdb::SstFileMetaData> files_;
  std::unique_ptr<RowLayer> layer_;  // The first of files_, if it is open.
  std::unique_ptr<LayerCursor> cursor_;
  std::string next_key_;
};

struct StepContext {
  std::span<const std::string> boundary_keys;
  std::span<const std::string> first_keys;
  std::uint64_t file_bytes = 0;
  TombstoneFilter tombstones;
  // Whether the next output entry is a tombstone that the filter has seen.
  bool has_kept_tombstone = false;
};

// CompactFiles works in the calling thread.
thread_local StepContext* running_step = nullptr;

// RocksDB calls it for each output entry. Only it ends files, because RocksDB's own size limit can end one between two
// entries of a key; see list_split_keys.
class BoundaryPartitioner final : public rocksdb::SstPartitioner {
 public:
  const char* Name() const override { return "tillerkv.BoundaryPartitioner"; }
  bool CanDoTrivialMove(const rocksdb::Slice& /*first_key*/, const rocksdb::Slice& /*last_key*/) override {
    return false;
  }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    if (step_ == nullptr) return rocksdb::kNotRequired;
    if (!std::exchange(step_->has_kept_tombstone, false)) step_->tombstones.count_row();
    std::span<const std::string>& keys = step_->boundary_keys;
    bool should_partition = false;
    for (; !keys.empty() && keys.front() < request.current_user_key->ToStringView(); keys = keys.subspan(1)) {
      should_partition = keys.front() >= request.prev_user_key->ToStringView();
    }
    for (auto& first_keys = step_->first_keys;
         !first_keys.empty() && first_keys.front() <= request.current_user_key->ToStringView();
         first_keys = first_keys.subspan(1)) {
      should_partition |= first_keys.front() > request.prev_user_key->ToStringView();
    }
    should_partition |=
        request.current_output_file_size >= step_->file_bytes && *request.prev_user_key != *request.current_user_key;
    return should_partition ? rocksdb::kRequired : rocksdb::kNotRequired;
  }

 private:
  StepContext* const step_ = running_step;
};

class BoundaryPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  const char* Name() const override { return "tillerkv.BoundaryPartitionerFactory"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<BoundaryPartitioner>();
  }
};

}  // namespace

void configure_compaction_steps(rocksdb::Options& options) {
  options.sst_partitioner_factory = std::make_shared<BoundaryPartitionerFactory>();
}

rocksdb::Status run_compaction_step(rocksdb::DB& database, const CompactionStep& step, const Levels& levels,
                                    std::uint64_t file_bytes) {
  pthread_setname_np(pthread_self(), "row-compact");
  std::vector<OlderRun> older_runs(levels.begin() + step.output_level + 1, levels.end());
  const auto find_older_row = [&](std::string_view key) {
    std::string_view first_key = kRowKeyLimit;
    for (OlderRun& run : older_runs) first_key = std::min<std::string_view>(first_key, run.find_row(database, key));
    return std::string(first_key);
  };
  StepContext context{step.boundary_keys, step.first_keys, file_bytes, TombstoneFilter(find_older_row)};
  rocksdb::CompactionOptions options;
  options.compression = database.GetOptions().compression;
  options.max_subcompactions = 1;
  running_step = &context;
  rocksdb::Status status = database.CompactFiles(options, step.input_files, step.output_level);
  running_step = nullptr;
  return status;
}

// RocksDB drops a tombstone if Compaction::KeyNotExistsBeyondOutputLevel returns true, which without the level style
// it does only in the last level. The linker routes that call through the following function; see CMakeLists.txt.
// NOLINTBEGIN(misc-use-internal-linkage)
bool is_key_absent_below(const void* compaction, const rocksdb::Slice& key,
                         void* level_positions) asm("__real_" ROCKSDB_KEY_ABSENT_BELOW);
bool intercept_is_key_absent_below(const void* compaction, const rocksdb::Slice& key,
                                   void* level_positions) asm("__wrap_" ROCKSDB_KEY_ABSENT_BELOW);
// NOLINTEND(misc-use-internal-linkage)

bool intercept_is_key_absent_below(const void* compaction, const rocksdb::Slice& key, void* level_positions) {
  if (is_key_absent_below(compaction, key, level_positions)) return true;
  if (running_step == nullptr) return false;
  running_step->has_kept_tombstone = !running_step->tombstones.can_drop_tombstone(key.ToStringView());
  return !running_step->has_kept_tombstone;
}

}  // namespace tillerkv

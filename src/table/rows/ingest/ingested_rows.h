#pragma once

#include <deque>
#include <mutex>
#include <span>

#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

// One Ingestion as a layer: below the write buffer that will flush it, or in the history. A read opens the files that
// it needs. Const methods are thread-safe.
class IngestedRows final : public RowLayer {
 public:
  struct File {
    std::filesystem::path path;
    KeyRange range;  // From the first row to the successor of the last.
    mutable std::mutex mutex;
    mutable std::unique_ptr<RowLayer> layer;
  };

  // `ranges` are a result of join_ingested_ranges. With `owns_files`, the destructor deletes the paths of the files.
  // `rows_options` must outlive all reads.
  IngestedRows(const rocksdb::Options& rows_options, Version version, std::vector<KeyRange> ranges, bool owns_files)
      : rows_options_(rows_options), version_(version), ranges_(std::move(ranges)), owns_files_(owns_files) {}
  ~IngestedRows() override;

  // Files are added in key order.
  void add_file(std::filesystem::path path, KeyRange range) { files_.emplace_back(std::move(path), std::move(range)); }

  Version get_version() const { return version_; }
  const std::vector<KeyRange>& get_ranges() const { return ranges_; }
  const std::deque<File>& get_files() const { return files_; }
  bool overlaps_range(std::string_view begin, std::string_view end) const;
  bool contains_key(std::string_view key) const { return find_range(key) != nullptr; }
  // The gaps are the parts of the ranges that lie outside all files.
  std::vector<KeyRange> list_gaps() const;
  bool is_in_gap(std::string_view key) const;

  std::unique_ptr<LayerCursor> create_cursor(const Scan& scan) const override;
  Result<void> visit_writes(const WriteScan& scan, WriteVisitor visit) const override;
  void visit_cleared_ranges(const WriteScan& scan, ClearVisitor visit) const override;
  std::optional<KeyRange> find_cleared_range(std::string_view key, Version version) const override;

 private:
  class Cursor;

  const KeyRange* find_range(std::string_view key) const;
  // Returns the first file with a key at or above `bound`, or with `is_reverse` the last with a key below it; or null.
  const File* find_next_file(std::string_view bound, bool is_reverse) const;
  Result<const RowLayer*> open_file(const File& file) const;

  const rocksdb::Options& rows_options_;
  const Version version_;
  const std::vector<KeyRange> ranges_;
  const bool owns_files_;
  std::deque<File> files_;
};

// The ingestions of one flush. They are disjoint, and precede all writes of its buffer to their ranges.
using Ingestions = std::vector<std::shared_ptr<const IngestedRows>>;

// Appends those of `ingestions` that affect `scan`.
void append_ingested_layers(std::span<const Ingestions::value_type> ingestions, const Scan& scan, RowLayers& layers);

// Links the files into the existing `directory`, and syncs a list of them there.
Result<void> save_ingestions(const Ingestions& ingestions, const std::filesystem::path& directory);
Result<Ingestions> load_ingestions(const rocksdb::Options& rows_options, const std::filesystem::path& directory);

}  // namespace tillerkv

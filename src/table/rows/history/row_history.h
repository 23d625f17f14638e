#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "table/rows/history/backdated_ranges.h"
#include "table/rows/ingest/ingested_rows.h"
#include "table/rows/row_store.h"

namespace tillerkv {

struct FileSize {
  std::uint64_t inode = 0;
  std::uint64_t bytes = 0;
};

// Returns the file at `path`, or the files in that directory. Omits what cannot be examined.
std::vector<FileSize> list_file_sizes(const std::filesystem::path& path);

// A file or directory of the history, opened by the first read that needs it. Thread-safe.
class HistoryFile {
 public:
  // `ingested` is a directory with the versions file and the ingestions of a flush that has any.
  enum class Type { checkpoint, rows, versions, ingested };

  // `generation` counts flushes. `version` is the highest in a checkpoint, or the lowest in a flushed buffer.
  HistoryFile(const std::filesystem::path& directory, Type type, std::uint64_t generation, Version version,
              BackdatedRanges backdated_ranges = {});

  // Appends the layers that may affect `scan`, newest first.
  Result<void> append_layers(const rocksdb::Options& rows_options, const Scan& scan, RowLayers& layers);
  std::filesystem::path get_versions_path() const { return type == Type::ingested ? path / "versions" : path; }
  bool is_checkpoint() const { return type == Type::checkpoint; }
  // Measures the complete file once. Only the thread that flushes may call it.
  std::span<const FileSize> get_sizes();

  const Type type;
  const std::uint64_t generation;
  const Version version;
  const std::filesystem::path path;
  // Excludes no read for a checkpoint, or for a file that was recovered.
  const BackdatedRanges backdated_ranges;

 private:
  std::mutex mutex_;
  std::unique_ptr<RowLayer> layer_;
  Ingestions ingestions_;
  std::vector<FileSize> sizes_;
};

// The files that serve reads below the newest flushed version: checkpoints of the database, and the files of each flush
// since the oldest checkpoint. They are never compacted. A copy shares the files; const methods are thread-safe.
class RowHistory {
 public:
  using Files = std::vector<std::shared_ptr<HistoryFile>>;

  // Loads the history that leads to `generation`, and deletes all other content of `directory`.
  static Result<RowHistory> recover_files(const std::filesystem::path& directory, std::uint64_t generation);
  static Result<void> delete_files(const Files& files);

  // Appends the layers for `scan`, newest first. Requires: its version is at least get_oldest_version().
  Result<void> append_layers(const rocksdb::Options& rows_options, const Scan& scan, RowLayers& layers) const;
  // Appends the layers of the flushes that may hold writes of `scan` above `version`, newest first.
  Result<void> append_flush_layers(const rocksdb::Options& rows_options, const Scan& scan, Version version,
                                   RowLayers& layers) const;
  // The version of the oldest checkpoint, or nullopt for an empty history.
  std::optional<Version> get_oldest_version() const;
  const Files& get_files() const { return files_; }
  // The index of the oldest file that a read at or above `version` needs, or the file count. `flushed_version` is the
  // database's highest.
  std::size_t find_first_needed_index(Version version, Version flushed_version) const;

  // Whether the next flush must be preceded by a checkpoint.
  bool needs_checkpoint(Version retention_version) const;
  // Files are added in order of age, oldest first; the versions file of a flush precedes its rows file.
  void add_file(std::shared_ptr<HistoryFile> file);
  // Removes and returns the files that no read at or above `gc_watermark` needs, and the checkpoints that shorten few
  // reads at `retained`, whose retention_version is at least `gc_watermark`.
  Files extract_obsolete_files(Version gc_watermark, const RetainedVersions& retained, Version flushed_version);
  // The lowest GC watermark at which a file becomes obsolete.
  Version get_next_collection_gc_watermark(Version flushed_version) const;

 private:
  std::vector<std::size_t> list_checkpoint_indexes() const;
  void extract_redundant_checkpoints(const RetainedVersions& retained, Version flushed_version, Files& obsolete);

  // Oldest first. The first is a checkpoint.
  Files files_;
  // Until then the pins of the recovered checkpoints may be unknown.
  bool has_new_checkpoint_ = false;
};

}  // namespace tillerkv

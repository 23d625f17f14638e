#pragma once

#include <map>
#include <mutex>
#include <set>

#include "table/log/storage/manifest.h"
#include "table/log/storage/segment_summary.h"

namespace tillerkv {

// The files that hold the summaries of one log directory. Each is named after its segment's first_generation. Every
// failure is ignored, since a lost summary only costs a scan. Thread-safe.
class SummaryFiles {
 public:
  SummaryFiles(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Returns the summary of `segment` if it is valid and matches the last block in `segment_file`.
  std::optional<SegmentSummary> read_summary(const SegmentInfo& segment, File& segment_file) const;
  // Removes all files but those of `retained_generations`.
  void remove_other_files(const std::set<std::uint64_t>& retained_generations) const;

  // These two do no I/O, and take effect in apply_changes.
  void schedule_write(std::uint64_t generation, SummaryBuilder builder);
  void schedule_removal(std::uint64_t generation);
  void apply_changes();

 private:
  std::string get_path(std::uint64_t generation) const;

  FileSystem& file_system_;
  const std::string directory_;
  std::mutex mutex_;
  std::map<std::uint64_t, std::optional<SummaryBuilder>> changes_;  // By generation.
};

}  // namespace tillerkv

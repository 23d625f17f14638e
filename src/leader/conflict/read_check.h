#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "leader/conflict/cleared_ranges.h"
#include "leader/conflict/unsorted_run.h"
#include "leader/conflict/work.h"

namespace tillerkv::conflict {

struct Conflict {
  ReadRange range;  // Points into the checked reads.
  Version version;  // A write to `range` that is newer than the snapshot.
};

// Immutable runs that together hold every write after some version.
struct RunList {
  std::vector<std::shared_ptr<const UnsortedRun>> unsorted;
  std::vector<RunPointer> sorted;
};

// The conflict check of many reads, in steps between which the index changes. It searches the history as it was at one
// moment, and looks up each later write among the reads, so a complete check stays exact.
//
// Call parse_read until it returns false, then set_history. From then on, call check_write for each new write, and
// search_history until is_complete.
class ReadCheck {
 public:
  // `reads` are packed, ascending by `begin`, and outlive the check.
  ReadCheck(std::string_view reads, Version snapshot_version)
      : reads_(reads), snapshot_version_(snapshot_version), reader_(reads) {}

  // These two do a small part of the check, and add its cost to `work`.
  bool parse_read(Work& work);
  void search_history(const ClearedRanges& cleared_ranges, Work& work);
  void set_history(RunList history) { history_ = std::move(history); }
  // `written` is a key or a nonempty range.
  void check_write(const ReadRange& written, Version version, Work& work);

  bool has_history() const { return history_.has_value(); }
  bool is_complete() const { return is_complete_; }
  std::string_view get_reads() const { return reads_; }
  Version get_snapshot_version() const { return snapshot_version_; }
  const std::optional<Conflict>& get_conflict() const { return conflict_; }

 private:
  struct Read {
    ReadRange range;
    // Of the read that ends last, among this one and those before it.
    std::size_t last_ending_index;
  };

  // Each returns false once it has finished with its source.
  template <typename Search>
  bool search_next_read(Search search, Work& work);
  bool scan_next_write(const UnsortedRun& run, Work& work);
  bool scan_next_write(const SortedRun& run, Work& work);
  bool advance_in_run(const SortedRun& run, Work& work);
  void report_conflict(const Conflict& conflict);

  std::string_view reads_;
  Version snapshot_version_;
  ByteReader reader_;
  std::deque<Read> parsed_reads_;
  // Runs are removed from the back when they have been searched.
  std::optional<RunList> history_;
  bool are_cleared_ranges_searched_ = false;
  // The position in the current source.
  std::size_t next_index_ = 0;
  std::optional<SortedRun::Cursor> cursor_;
  std::string cursor_key_;
  bool is_complete_ = false;
  std::optional<Conflict> conflict_;
};

}  // namespace tillerkv::conflict

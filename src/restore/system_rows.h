// How the system rows of a backup become those of another cluster.
#pragma once

#include <atomic>
#include <map>

#include "protocol/operations.h"
#include "protocol/sequences.h"
#include "restore/row_import.h"

namespace tillerkv {

// Finds the highest sequence that a session of the backup can have assigned. Thread-safe.
class SessionEndTracker {
 public:
  explicit SessionEndTracker(std::uint64_t session_end = 0)
      : max_session_end_(std::max(session_end, kSessionSequenceBase)) {}

  void add_row(std::string_view key, std::string_view value);
  // Returns a reader that also passes each row to this tracker, which must outlive it.
  RangeReader observe_rows(RangeReader read_range);
  std::uint64_t get_max_session_end() const { return max_session_end_; }
  // Skips the sequences that the backup's cluster can have assigned since. The count is random, so that two restores of
  // one backup differ too.
  std::uint64_t draw_sequence_floor() const;

 private:
  std::atomic<std::uint64_t> max_session_end_;
};

// Returns a reader in which every owner lease has ended, and lease IDs continue `skipped_count` later. It yields
// `cursor` as the standby cursor, and never that of the backup.
RangeReader convert_system_rows(RangeReader read_range, std::uint64_t skipped_count,
                                const std::optional<proto::StandbyCursor>& cursor = std::nullopt);
// Appends `mutation` after the same conversion, unless that drops it.
void append_converted_mutation(std::string& mutations, const Mutation& mutation, std::uint64_t skipped_count);

}  // namespace tillerkv

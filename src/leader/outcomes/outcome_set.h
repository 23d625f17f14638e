#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/keys.h"
#include "common/result.h"
#include "protocol/operations.h"
#include "protocol/sequences.h"

namespace tillerkv {

// The version of the client rows and overflow rows that are written. Version 1 is still read. See client_record.h.
inline constexpr std::uint64_t kClientRowFormatVersion = 2;
// Of a session's automatic sequences. A pipelined commit also keeps those of the last kMaxPipelineDepth sequences.
inline constexpr std::size_t kMaxInlineOutcomes = 16;

struct StoredOutcome {
  std::uint64_t sequence = 0;
  std::optional<ErrorCode> error_code;  // Absent if the commit took effect.
  Version version = 0;                  // Of the commit, or of the winner of a conflict.
  std::uint64_t mutation_hash = 0;
  std::uint64_t generation = 0;           // Of the client ID, when the sequence was decided.
  std::uint32_t conflict_range_hash = 0;  // Identifies the read range of a conflict.

  // An aborted commit may never have reached the leader.
  bool has_mutation_hash() const {
    return error_code != ErrorCode::aborted && error_code != ErrorCode::outcome_discarded;
  }
  bool operator==(const StoredOutcome&) const = default;
};

// The outcomes and the discarded sequences of one range of a client ID's sequences. The newest are inline, in the
// client row; older ones overflow into rows of their own. A modifying method appends the mutations of those rows to
// `mutations`.
class OutcomeSet {
 public:
  // The range starts after `base`, which is 0 or kSessionSequenceBase.
  explicit OutcomeSet(std::uint64_t base)
      : base_(base),
        watermark_(base),
        last_committed_sequence_(base),
        last_overflow_sequence_(base),
        last_overflow_run_end_(base) {}

  // `generation` is that of the client row. Malformed input invalidates `reader`.
  void read_fields(ByteReader& reader, std::uint64_t generation);
  // Reads a row of format version 1, from its watermark on.
  void read_version_1_fields(ByteReader& reader);
  // Writes at most compute_max_size() bytes, and returns their end.
  char* write_fields(char* target, std::uint64_t generation) const;
  std::size_t compute_max_size() const;
  bool is_unused() const;

  // True if the outcome of `sequence`, if it has one, is in an overflow row.
  bool needs_overflow_row(std::uint64_t sequence) const;
  // The first row in this range is the only overflow row that can cover `sequence`.
  static KeyRange get_overflow_range(std::string_view client_id, std::uint64_t sequence);
  // Returns nothing if `sequence` is undecided. A discarded outcome has the code outcome_discarded.
  // `overflow_row` is the value of that first row, or empty; it is used only if needs_overflow_row(sequence).
  Result<std::optional<StoredOutcome>> find_outcome(std::uint64_t sequence, std::string_view overflow_row) const;
  const StoredOutcome* find_inline_outcome(std::uint64_t sequence) const;
  // Whether discarding the outcomes from `first` on leaves no gap, and so writes no overflow row.
  bool extends_watermark(std::uint64_t first) const { return first <= watermark_ + 1; }
  // 0 if none has committed.
  std::uint64_t get_last_committed_sequence() const {
    return last_committed_sequence_ == base_ ? 0 : last_committed_sequence_;
  }

  // Requires: the sequence is undecided.
  void add_outcome(std::string_view client_id, const StoredOutcome& outcome, std::string& mutations, bool is_pipelined);
  // Discards the outcomes from `first` through `last`; those sequences are never executed. Unless the range extends the
  // watermark, a part of it that lies below an overflowed run is kept.
  void discard_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last, std::string& mutations);
  void overflow_all_outcomes(std::string_view client_id, std::string& mutations);
  // Erases all outcomes and overflow rows. The sequences through `watermark` are then discarded, and the others are
  // undecided. Requires that none of the latter has committed.
  void erase_outcomes(std::string_view client_id, std::uint64_t watermark, std::string& mutations);
  // No higher sequence is decided or discarded.
  std::uint64_t get_last_decided_sequence() const;

 private:
  // Consecutive discarded sequences.
  struct Run {
    std::uint64_t first;
    std::uint64_t last;
  };
  static constexpr std::size_t kMaxInlineRuns = 4;
  // A caller may never acknowledge, and every commit rewrites the inline outcomes.
  static constexpr std::size_t kMaxInlineCallerOutcomes = 4;

  void validate_fields(ByteReader& reader) const;
  bool is_discarded(std::uint64_t sequence) const;
  void write_overflow_row(std::string_view client_id, const StoredOutcome& outcome, std::uint64_t last_sequence,
                          std::string& mutations);
  void clear_overflow_rows(std::string_view client_id, Run range, std::string& mutations) const;

  std::uint64_t base_;
  std::uint64_t watermark_;  // The sequences through it are discarded.
  std::uint64_t last_committed_sequence_;
  std::uint64_t last_overflow_sequence_;
  std::uint64_t last_overflow_run_end_;
  // Above watermark_, ascending and not adjacent. Between them lie unacknowledged outcomes, and the unused sequences of
  // sessions that were not closed.
  absl::InlinedVector<Run, kMaxInlineRuns + 1> runs_;
  absl::InlinedVector<StoredOutcome, kMaxInlineOutcomes + 1> outcomes_;  // Ascending by sequence.
};

}  // namespace tillerkv

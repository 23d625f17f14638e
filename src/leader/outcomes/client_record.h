// The system rows of one client ID: its session, and the outcomes that it has not acknowledged.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv {

inline constexpr std::string_view kClientRecordPrefix = "\xff/c/";

struct Outcome {
  std::uint64_t sequence = 0;
  std::optional<ErrorCode> error_code;  // Absent if the commit took effect.
  Version version = 0;                  // Of the commit, or of the winner of a conflict.
  std::uint64_t mutation_hash = 0;
};

// One row holds the session and the newest few outcomes, so that a commit writes one system row in the common case.
// Older outcomes overflow into rows of their own. A modifying method appends the mutations for those rows to
// `mutations`; the caller then stores encode_row().
class ClientRecord {
 public:
  // An empty `row` is the record of an unused client ID.
  static Result<ClientRecord> decode_row(std::string_view row);
  // Returns the row, in `buffer`.
  std::string_view encode_row(std::string& buffer) const;

  // True if the outcome of `sequence`, if it has one, is in an overflow row.
  bool needs_overflow_row(std::uint64_t sequence) const;
  // The first row in this range is the only overflow row that can cover `sequence`.
  static KeyRange get_overflow_range(std::string_view client_id, std::uint64_t sequence);
  // Returns nothing if `sequence` is undecided. A discarded outcome has the code outcome_discarded.
  // `overflow_row` is the value of that first row, or empty; it is used only if needs_overflow_row(sequence).
  Result<std::optional<Outcome>> find_outcome(std::uint64_t sequence, std::string_view overflow_row) const;

  // Requires: the sequence is undecided.
  void add_outcome(std::string_view client_id, const Outcome& outcome, std::string& mutations);
  // Discards the outcomes from `first` through `last`; those sequences are never executed.
  void discard_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last, std::string& mutations);
  void open_session(std::string_view client_id, std::uint64_t session_token, std::string& mutations);

  std::uint64_t get_generation() const { return generation_; }
  std::uint64_t get_session_token() const { return session_token_; }
  std::uint64_t get_first_sequence() const { return first_sequence_; }
  std::uint64_t get_last_committed_sequence() const { return last_committed_sequence_; }

 private:
  static constexpr std::size_t kMaxInlineOutcomes = 4;

  bool is_discarded(std::uint64_t sequence) const;
  void write_overflow_row(std::string_view client_id, const Outcome& outcome, std::uint64_t last_sequence,
                          std::string& mutations);
  void erase_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last, std::string& mutations);

  std::uint64_t generation_ = 0;
  std::uint64_t session_token_ = 0;
  std::uint64_t first_sequence_ = 0;
  // The sequences through watermark_ are discarded, and so is one later run: the one that a session extends while
  // an outcome before it stays stored.
  std::uint64_t watermark_ = 0;
  std::uint64_t discarded_first_ = 0;
  std::uint64_t discarded_last_ = 0;
  std::uint64_t last_decided_sequence_ = 0;
  std::uint64_t last_committed_sequence_ = 0;
  std::uint64_t last_overflow_sequence_ = 0;
  absl::InlinedVector<Outcome, kMaxInlineOutcomes + 1> outcomes_;
};

}  // namespace tillerkv

// The system rows of one client ID: its session, and the outcomes that it has not acknowledged.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "leader/outcomes/outcome_set.h"
#include "protocol/sequences.h"

namespace tillerkv {

// One row holds the session and the newest few outcomes, so that a commit writes one system row in the common case.
// A modifying method appends the mutations of the overflow rows to `mutations`; the caller then stores encode_row().
class ClientRecord {
 public:
  // An empty `row` is the record of an unused client ID.
  static Result<ClientRecord> decode_row(std::string_view row);
  // Returns the row, in `buffer`.
  std::string_view encode_row(std::string& buffer) const;

  // Returns the outcomes of the range that contains `sequence`.
  const OutcomeSet& get_outcomes(std::uint64_t sequence) const {
    return is_session_sequence(sequence) ? session_outcomes_ : caller_outcomes_;
  }
  // Requires: the sequence is undecided, and is_assignable.
  void add_outcome(std::string_view client_id, const StoredOutcome& outcome, std::string& mutations,
                   bool is_pipelined = false);
  // Discards the outcomes from `first` through `last`, within the range that contains `last`. Those sequences are never
  // executed. The sequences of future sessions are left out.
  void discard_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last, std::string& mutations);
  // The session starts above `sequence_floor`, which is below kMaxSessionSequence, and above `generation_floor`.
  void open_session(std::string_view client_id, std::uint64_t session_token, std::string& mutations,
                    std::uint64_t sequence_floor = 0, std::uint64_t generation_floor = 0);
  // Call after open_session. `lease_id` is 0 for a session without an owner lease, and `version` is in the open batch.
  void set_owner(std::uint64_t lease_id, Version version);
  // Removes the owner, and fences the newest session.
  void release_session(Version version);
  // A deletion is erase_outcomes, which keeps only what prevents a second execution, open_session and mark_deleted.
  void erase_outcomes(std::string_view client_id, std::string& mutations);
  void mark_deleted(Version version);
  // Keeps later sessions more than kSessionSequenceGap above `sequence`. Requires is_assignable(sequence).
  void record_sequence(std::uint64_t sequence) { recorded_sequence_ = std::max(recorded_sequence_, sequence); }

  // False for a sequence that only a future session can assign.
  bool is_assignable(std::uint64_t sequence) const { return sequence <= get_session_end(); }
  std::uint64_t get_generation() const { return generation_; }
  std::uint64_t get_session_token() const { return session_token_; }
  // The owner lease of the newest session, which may have ended; 0 if there is none.
  std::uint64_t get_lease_id() const { return lease_id_; }
  // In the batch that last claimed the client ID or removed its owner; 0 if it has never had one.
  Version get_owner_version() const { return owner_version_; }
  bool is_released() const { return is_released_; }
  // The record is stored as a tombstone, and has no outcomes, until the next session opens.
  bool is_deleted() const { return is_deleted_; }
  // Of the newest session.
  std::uint64_t get_first_sequence() const { return first_sequence_; }
  // The highest of both ranges; 0 if none has committed.
  std::uint64_t get_last_committed_sequence() const {
    return std::max(caller_outcomes_.get_last_committed_sequence(), session_outcomes_.get_last_committed_sequence());
  }
  // The last sequence that the newest session can have assigned.
  std::uint64_t get_session_end() const;

 private:
  std::uint64_t generation_ = 0;
  std::uint64_t session_token_ = 0;
  std::uint64_t lease_id_ = 0;
  Version owner_version_ = 0;
  bool is_released_ = false;
  bool is_deleted_ = false;
  // Both are kSessionSequenceBase until a session is opened.
  std::uint64_t first_sequence_ = kSessionSequenceBase;
  std::uint64_t recorded_sequence_ = kSessionSequenceBase;
  OutcomeSet caller_outcomes_{0};
  OutcomeSet session_outcomes_{kSessionSequenceBase};
};

}  // namespace tillerkv

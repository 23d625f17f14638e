// The system rows of one client ID: its session, and the outcomes that it has not acknowledged.
//
// The client rows have format version 2. The leader writes them through the log, and backups include them. A client ID
// has two ranges of sequences. Their base is 0 for the caller's and 2^63 for those that sessions assign. Numbers are
// varints unless stated.
//
//   Key                                         Value
//   ---                                         -----
//   \xff/c/, then the client ID                 Format version; flags; with flag 1, the session fields and an outcome
//                                               set; with flag 2, the caller's outcome set; with flag 4, the ID of the
//                                               owner lease or 0, and the version of the last change of owner. Flag 8
//                                               marks a released session, and 16 a deleted client
//   \xff/c/\xff\xffdeleted/                     A client row whose session token is the 8-byte key of the tombstones
//   The same, then the first 16 bytes of a      The tombstone: the row of that deleted client. It counts only while the
//   client ID's HMAC-SHA256                     ID has no row of its own
//   \xff/o/, the client ID as a string, then a  Format version and one outcome, relative to the base, generation 0 and
//   sequence as 8 big-endian bytes              version 0. The row covers the sequences from the outcome's through the
//                                               key's; it covers several only with the code outcome_discarded
//   \xff/g/, then the client ID                 Format version 1, the newest generation, and the ID of its owner lease
//                                               if it has one
//   \xff/l/tl, then a lease ID as 8 big-endian  An OwnerLeaseRow message. It is removed once the lease has ended and
//   bytes                                       owns no client ID
//   \xff/l/tc, then a lease ID                  The number of client IDs that the lease owns, as 8 little-endian bytes;
//                                               absent for 0
//   \xff/l/th                                   The OwnerLeaseHead message
//   \xff/l/e, then an event number as 8         The OwnerLeaseRow after an opening or an end. The newest 65,536 are
//   big-endian bytes                            kept
//   \xff/l/s, a lease ID, the low 16 bits of    The generation of the session that the lease owns
//   the client ID's XXH3 (big-endian), then
//   the client ID
//
// Any client may read and watch the rows under `\xff/g/` and `\xff/l/`. With an unknown format version, the client's
// requests get `corruption`.
//
//   Part         Fields
//   ----         ------
//   Session      Generation; token, 8 bytes; first sequence minus the base; highest recorded sequence minus the first
//   Outcome set  Twice the outcome count, plus 1 if the extension follows the watermark; the watermark, through which
//                all sequences are discarded, minus the base; the extension; the highest committed sequence or the
//                base, as a zigzag difference from the end of the last run or the watermark; the outcomes, ascending
//   Extension    The highest key of an \xff/o/ row, and of one that holds a run, each minus the base; the count of
//                discarded runs, up to 4; for each, its distance from the previous run or the watermark, and its length
//                minus 1
//   Outcome      Its sequence minus the previous one or the watermark; the error code of include/tillerkv/error.h or 0,
//                plus 64 if a generation follows, which otherwise is that of the previous outcome or the row; for a
//                commit or a conflict, the version as a zigzag difference from the previous one; for a conflict, a
//                32-bit hash of the read range; unless aborted or discarded, the XXH3-64 of the packed mutations, 8
//                bytes
//
// A row of version 1 is read into the caller's range, and is rewritten as version 2 at its next change. Its fields are:
// format version, generation, token, first sequence, watermark, first and last of one discarded run, last decided
// sequence, last committed sequence, highest `\xff/o/` key, and up to 4 outcomes. Each outcome, also in an `\xff/o/`
// row, is its sequence, error code, version and 8-byte hash.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "leader/outcomes/outcome_set.h"
#include "protocol/sequences.h"

namespace tillerkv {

namespace client_row {
// The sections that a row contains.
inline constexpr std::uint64_t kSessionFlag = 1;
inline constexpr std::uint64_t kCallerOutcomesFlag = 2;
inline constexpr std::uint64_t kOwnerFlag = 4;
// These have no section.
inline constexpr std::uint64_t kReleasedFlag = 8;
inline constexpr std::uint64_t kDeletedFlag = 16;
}  // namespace client_row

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

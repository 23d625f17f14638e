#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client.pb.h"
#include "common/result.h"

namespace tillerkv::client {

// Numbers the commits of a session, and tracks which of their outcomes the leader may discard.
class SequenceTracker {
 public:
  explicit SequenceTracker(std::uint64_t first_sequence)
      : next_sequence_(first_sequence),
        delivered_first_(first_sequence),
        oldest_pending_(first_sequence),
        recorded_sequence_(first_sequence),
        acknowledged_last_(first_sequence - 1) {}

  // Sets the sequence and the delivered range of `request`. Fails while the leader has recorded none of the last
  // kSessionSequenceGap sequences, until an acknowledgement has succeeded.
  Result<void> assign_sequence(proto::CommitRequest& request);
  // Call once for each assigned sequence. `is_delivered` is false if the caller was told that the outcome is unknown.
  // `is_recorded`: the leader stored its outcome while the session was the newest.
  void finish_sequence(std::uint64_t sequence, bool is_delivered, bool is_recorded);
  // True if assign_sequence would fail.
  bool is_exhausted() const;
  bool has_pending_sequences() const { return oldest_pending_ != next_sequence_; }
  // False for a sequence of this or a later session that the caller cannot have learned from an unknown outcome.
  bool may_be_unknown(std::uint64_t sequence) const;

  // Sets the sequence and the delivered range of an ACKNOWLEDGE request, or returns false if none is needed.
  // `is_final`: no sequence is pending or will be assigned, so the unused ones are discarded too.
  bool prepare_acknowledgement(proto::CommitRequest& request, bool is_final) const;
  // `is_newest`: the session was not fenced when the leader applied `request`.
  void confirm_acknowledgement(const proto::CommitRequest& request, bool is_newest);

 private:
  struct Run {
    std::uint64_t first;
    std::uint64_t last;
  };

  std::uint64_t next_sequence_;
  // Every sequence in [delivered_first_, oldest_pending_) has been delivered.
  std::uint64_t delivered_first_;
  std::uint64_t oldest_pending_;
  std::uint64_t recorded_sequence_;
  std::uint64_t acknowledged_last_;  // Of the confirmed ACKNOWLEDGE requests.
  // is_delivered of the finished sequences above oldest_pending_. Allocated on demand, to keep sessions small.
  std::unique_ptr<std::map<std::uint64_t, bool>> finished_early_;
  // Delivered sequences below delivered_first_, which commits no longer acknowledge. Ascending.
  std::vector<Run> earlier_runs_;
};

}  // namespace tillerkv::client

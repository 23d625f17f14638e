#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "client.pb.h"
#include "common/result.h"

namespace tillerkv::client {

class ClientCore;

// Numbers the commits of a session, and tracks which of their outcomes the server may discard.
class SequenceTracker {
 public:
  explicit SequenceTracker(std::uint64_t first_sequence)
      : next_sequence_(first_sequence),
        delivered_first_(first_sequence),
        oldest_pending_(first_sequence),
        last_decided_(first_sequence - 1) {}

  // Sets the sequence and the delivered range of `request`. Fails if too many consecutive sequences are undecided.
  Result<void> assign_sequence(proto::CommitRequest& request);
  // Call once for each assigned sequence. `is_delivered` is false if the caller was told that the outcome is unknown.
  void finish_sequence(std::uint64_t sequence, bool is_delivered, bool is_decided);

 private:
  std::uint64_t next_sequence_;
  // Every sequence in [delivered_first_, oldest_pending_) has been delivered.
  std::uint64_t delivered_first_;
  std::uint64_t oldest_pending_;
  std::uint64_t last_decided_;
  // is_delivered of the finished sequences above oldest_pending_. Allocated on demand, to keep sessions small.
  std::unique_ptr<std::map<std::uint64_t, bool>> finished_early_;
};

struct SessionState {
  const std::shared_ptr<ClientCore> core;
  const std::string client_id;
  const std::uint64_t generation;
  std::atomic<std::uint64_t> last_committed_sequence;
  SequenceTracker sequences;  // Used only on the loop.
};

}  // namespace tillerkv::client

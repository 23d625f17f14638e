#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <set>

namespace tillerkv::client {

struct SessionState;

// Keeps the commits of a session in order although the leader orders only the sequences that the session assigns.
// A commit with a caller-owned sequence is sent only when all earlier ones are decided, and any other commit only when
// the earlier caller-owned ones are. An earlier commit whose outcome is unknown is decided by GET_OUTCOME.
// Use it only on the loop.
class CommitOrder {
 public:
  enum class Ending : std::uint8_t { committed, rejected, unknown, refused };

  // Returns true if a commit may be sent. `sequence` is caller-owned, or 0 if the session will assign one. Otherwise
  // the session's waiting commits are checked again after the next decision. `position` is from allocate_position.
  static bool check_predecessors(const std::shared_ptr<SessionState>& session, std::uint64_t sequence,
                                 std::uint64_t position);
  bool is_undecided(std::uint64_t caller_sequence) const;

  // Numbers the first calls of `commit`. Those that time out while they wait are submitted in any order.
  std::uint64_t allocate_position() { return ++last_position_; }
  // Each call with a caller-owned sequence is followed by one of record_ending. `position` is from allocate_position.
  void record_submission(std::uint64_t caller_sequence, std::uint64_t position);
  void record_ending(std::uint64_t sequence, Ending ending);

 private:
  struct CallerCommit {
    std::uint64_t sequence;
    std::uint64_t position;
    std::size_t pending_count = 0;  // Of the calls that submit it.
    bool is_unknown = false;
  };

  static void request_outcome(const std::shared_ptr<SessionState>& session, std::uint64_t sequence);
  void record_decision(std::uint64_t sequence);

  std::set<std::uint64_t> unknown_session_sequences_;  // They precede all of `caller_commits_`.
  std::list<CallerCommit> caller_commits_;             // The undecided ones, by position.
  std::uint64_t last_position_ = 0;
  bool is_requesting_ = false;
};

}  // namespace tillerkv::client

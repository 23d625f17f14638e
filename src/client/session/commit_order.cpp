#include "client/session/commit_order.h"

#include <algorithm>

#include "client/client_core.h"
#include "client/session/session_state.h"
#include "protocol/sequences.h"

namespace tillerkv::client {
namespace {

// The request is repeated while a commit waits for it.
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

bool CommitOrder::check_predecessors(const std::shared_ptr<SessionState>& session, std::uint64_t sequence,
                                     std::uint64_t position) {
  CommitOrder& order = session->commit_order;
  // The leader refuses the commit.
  if (session->entry->is_fenced) return true;
  if (sequence != 0 && session->entry->sequences.has_pending_sequences()) return false;
  if (sequence != 0 && !order.unknown_session_sequences_.empty()) {
    request_outcome(session, *order.unknown_session_sequences_.begin());
    return false;
  }
  if (order.caller_commits_.empty()) return true;
  const CallerCommit& oldest = order.caller_commits_.front();
  // A later commit is listed already if it has timed out while it waited behind this one.
  if (oldest.sequence == sequence || oldest.position > position) return true;
  if (oldest.pending_count == 0) request_outcome(session, oldest.sequence);
  return false;
}

bool CommitOrder::is_undecided(std::uint64_t caller_sequence) const {
  return std::ranges::find(caller_commits_, caller_sequence, &CallerCommit::sequence) != caller_commits_.end();
}

void CommitOrder::record_submission(std::uint64_t caller_sequence, std::uint64_t position) {
  auto commit = std::ranges::find(caller_commits_, caller_sequence, &CallerCommit::sequence);
  if (commit == caller_commits_.end()) {
    const auto successor = std::ranges::upper_bound(caller_commits_, position, {}, &CallerCommit::position);
    commit = caller_commits_.emplace(successor, caller_sequence, position);
  }
  ++commit->pending_count;
}

void CommitOrder::record_ending(std::uint64_t sequence, Ending ending) {
  if (is_session_sequence(sequence)) {
    if (ending == Ending::unknown) unknown_session_sequences_.insert(sequence);
    // The leader aborts the lower sequences.
    if (ending == Ending::committed) {
      unknown_session_sequences_.erase(unknown_session_sequences_.begin(),
                                       unknown_session_sequences_.lower_bound(sequence));
    }
  } else {
    const auto commit = std::ranges::find(caller_commits_, sequence, &CallerCommit::sequence);
    commit->is_unknown |= ending == Ending::unknown;
    if (--commit->pending_count == 0 && !commit->is_unknown) return static_cast<void>(caller_commits_.erase(commit));
  }
  if (ending == Ending::committed || ending == Ending::rejected) record_decision(sequence);
}

void CommitOrder::record_decision(std::uint64_t sequence) {
  if (is_session_sequence(sequence)) return static_cast<void>(unknown_session_sequences_.erase(sequence));
  const auto commit = std::ranges::find(caller_commits_, sequence, &CallerCommit::sequence);
  if (commit == caller_commits_.end()) return;
  commit->is_unknown = false;
  if (commit->pending_count == 0) caller_commits_.erase(commit);
}

void CommitOrder::request_outcome(const std::shared_ptr<SessionState>& session, std::uint64_t sequence) {
  ClientCore& core = *session->core;
  if (core.is_closed() || std::exchange(session->commit_order.is_requesting_, true)) return;
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_kind(proto::CommitRequest::GET_OUTCOME);
  request.set_client_id(session->entry->client_id);
  request.set_sequence(sequence);
  // A fenced session must not abort a sequence that its successor may repeat.
  request.set_generation(session->entry->generation);
  auto callback = [&core, weak_session = std::weak_ptr(session), sequence](const Response& response) {
    if (core.is_closed()) return;
    const bool is_decided = !response.error || is_decided_rejection(response.error->code) ||
                            is_identity_error(response.error->code) || is_invalid_request(response.error->code);
    core.get_delays().schedule_task(core.compute_deadline(is_decided ? Duration::zero() : kRetryDelay),
                                    [&core, weak_session, sequence, is_decided] {
                                      const std::shared_ptr<SessionState> waiting = weak_session.lock();
                                      if (!waiting) return;
                                      waiting->commit_order.is_requesting_ = false;
                                      if (is_decided) waiting->commit_order.record_decision(sequence);
                                      waiting->waiting_commits.send_ready_commits(core.get_delays());
                                    });
  };
  core.get_dispatcher().submit_request(std::move(message), core.compute_deadline(kRequestTimeout), std::move(callback));
}

}  // namespace tillerkv::client

#pragma once

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <stop_token>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/connection/request_dispatcher.h"
#include "client/session/commit_queue.h"
#include "client/session/sequence_tracker.h"

namespace tillerkv::client {

class SessionPipeline;
struct SessionState;

// The sessions of a client. It acknowledges the delivered outcomes that no later commit does: those of idle sessions,
// and of sessions that have ended. An ended session also gives up its unused sequences, and then leaves nothing stored.
// Use it only on the loop.
class SessionRegistry {
 public:
  using CloseCallback = std::move_only_function<void(Result<void>)>;

  struct Entry {
    const std::string client_id;
    const std::uint64_t generation;
    SequenceTracker sequences;
    Instant activity_time{};
    bool is_fenced = false;
    bool is_deferred = false;  // Only a scan or `close` starts its final acknowledgement.
    bool is_closing = false;
    bool is_closed = false;  // A cached session is closing until its calls have returned.
    bool has_handle = true;
    bool is_queued = false;  // It is in queued_entries_.
    bool is_acknowledging = false;
    std::vector<Task> close_tasks;                      // Run when it has ended, and its outcomes are acknowledged.
    std::shared_ptr<SessionPipeline> pipeline;          // Only in a cached session.
    std::stop_source closing_source{std::nostopstate};  // Created by the first wait for a fence.
    std::weak_ptr<SessionState> state;
    std::uint64_t lease_id = 0;       // Of the owner lease that has claimed it.
    Version open_version = 0;         // Includes its opening.
    bool is_delivered = false;        // The application has it.
    std::array<bool, 2> has_event{};  // An unread one, by SessionEvent::Kind.
  };
  using Handle = std::list<Entry>::iterator;

  // `owner` owns this object and its other arguments, and is kept alive while callbacks run.
  SessionRegistry(EventLoop& loop, std::weak_ptr<void> owner, RequestDispatcher& dispatcher, DelayQueue& delays);

  // The handle is valid until remove_session. An older session of `client_id` is marked as fenced.
  Handle add_session(std::string client_id, std::uint64_t generation, std::uint64_t first_sequence);
  void remove_session(Handle session);

  // Fails if the session has been closed, or is known to be fenced.
  static Result<void> check_session(Handle session);
  // See SequenceTracker.
  Result<void> assign_sequence(Handle session, proto::CommitRequest& request);
  void finish_sequence(Handle session, std::uint64_t sequence, bool is_delivered, bool is_recorded);
  void mark_fenced(Handle session);
  // The same for a fence that none of the session's commits has reported. Also fails its waiting calls.
  void fence_session(Handle session);
  // `handler` must not call the registry.
  void set_fence_handler(std::function<void(Entry&)> handler) { fence_handler_ = std::move(handler); }
  // These two consider only the newest session of each client ID, and only if it has a handle.
  std::shared_ptr<SessionState> find_session(std::string_view client_id) const;
  std::vector<std::shared_ptr<SessionState>> list_sessions() const;

  // Refuses further commits, waits for the pending ones, and acknowledges their outcomes. If `deadline` passes first,
  // `callback` gets `timeout`, and the rest continues.
  void close_session(Handle session, CommitQueue& waiting_commits, Instant deadline, CloseCallback callback);
  // Continues the closing of a session that has no call left.
  void end_session(Handle session);
  // Closes the sessions, and runs `task` when their numbered commits have ended and are acknowledged, or at `deadline`.
  void close_all_sessions(Instant deadline, Task task);
  // Call before the dispatcher is closed. Sends nothing further.
  void stop_acknowledgements();

 private:
  static bool has_ended(const Entry& entry) {
    return (entry.is_fenced || entry.is_closed) && !entry.sequences.has_pending_sequences();
  }
  // Returns false if it was fenced already.
  bool set_fenced(Handle session);
  // Like mark_fenced, for one of possibly many sessions.
  void mark_replaced(Handle session);
  void queue_session(Handle session);
  void acknowledge_queued_sessions();
  // Sends the session's next acknowledgement. Without one, finishes an ended session, and may erase it.
  void acknowledge_outcomes(Handle session);
  void handle_acknowledgement(Handle session, Response& response);
  void finish_session(Handle session);
  bool has_pending_requests() const { return pending_sequence_count_ > 0 || acknowledging_count_ > 0; }
  void finish_close_if_idle();

  EventLoop& loop_;
  std::weak_ptr<void> owner_;
  RequestDispatcher& dispatcher_;
  DelayQueue& delays_;
  // The sessions that may have something to acknowledge, ascending by activity_time, and all others.
  std::list<Entry> queued_entries_;
  std::list<Entry> other_entries_;
  std::unordered_map<std::string_view, Handle> newest_sessions_;  // By client ID.
  std::size_t pending_sequence_count_ = 0;
  std::size_t acknowledging_count_ = 0;
  bool has_recent_commit_ = false;
  bool is_releasing_sessions_ = true;  // O5: closing the client releases no session.
  bool is_stopped_ = false;
  std::unique_ptr<Timer> idle_timer_;
  Task all_closed_task_;
  std::function<void(Entry&)> fence_handler_;
};

}  // namespace tillerkv::client

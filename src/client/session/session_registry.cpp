#include "client/session/session_registry.h"

#include "client/error_classes.h"
#include "client/session/session_pipeline.h"
#include "common/keys.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr Duration kIdleDelay = 1s;
constexpr Duration kScanInterval = 250ms;
// Requests per scan. Most idle sessions of a busy client soon commit again, which acknowledges at no cost.
constexpr std::size_t kMaxBusyAcknowledgements = 8;
// The same for a client without commits. A scan also stops while this many are in flight.
constexpr std::size_t kMaxAcknowledgements = 1024;
// Beyond this many in flight, a session that its client replaces waits for a scan, so as not to delay further openings.
constexpr std::size_t kMaxReopeningAcknowledgements = 64;
// More requests would not finish while a client closes.
constexpr std::size_t kMaxFinalAcknowledgements = 65'536;
constexpr Duration kAcknowledgementTimeout = 10s;

}  // namespace

SessionRegistry::SessionRegistry(EventLoop& loop, std::weak_ptr<void> owner, RequestDispatcher& dispatcher,
                                 DelayQueue& delays)
    : loop_(loop),
      owner_(std::move(owner)),
      dispatcher_(dispatcher),
      delays_(delays),
      idle_timer_(loop.create_timer([this] { acknowledge_queued_sessions(); })) {}

SessionRegistry::Handle SessionRegistry::add_session(std::string client_id, std::uint64_t generation,
                                                     std::uint64_t first_sequence) {
  const auto session =
      other_entries_.emplace(other_entries_.end(), std::move(client_id), generation, SequenceTracker(first_sequence));
  const auto previous = newest_sessions_.extract(session->client_id);
  // The replies to two openings may arrive in either order.
  const bool is_newest = !previous || previous.mapped()->generation <= generation;
  const Handle newest = is_newest ? session : previous.mapped();
  newest_sessions_.emplace(newest->client_id, newest);
  if (previous && previous.mapped()->generation != generation) mark_replaced(is_newest ? previous.mapped() : session);
  return session;
}

void SessionRegistry::mark_replaced(Handle session) {
  if (acknowledging_count_ < kMaxReopeningAcknowledgements) {
    mark_fenced(session);
  } else if (set_fenced(session)) {
    session->is_deferred = true;
    queue_session(session);
  }
}

void SessionRegistry::fence_session(Handle session) {
  const std::shared_ptr<SessionPipeline> pipeline = session->pipeline;
  mark_replaced(session);
  if (pipeline) pipeline->advance();
}

std::shared_ptr<SessionState> SessionRegistry::find_session(std::string_view client_id) const {
  const auto newest = newest_sessions_.find(client_id);
  return newest == newest_sessions_.end() ? nullptr : newest->second->state.lock();
}

std::vector<std::shared_ptr<SessionState>> SessionRegistry::list_sessions() const {
  std::vector<std::shared_ptr<SessionState>> sessions;
  for (const auto& [client_id, entry] : newest_sessions_) {
    if (auto session = entry->state.lock()) sessions.push_back(std::move(session));
  }
  return sessions;
}

void SessionRegistry::remove_session(Handle session) {
  // A call keeps its session's handle, so a pipeline stops at once.
  if (session->pipeline) session->pipeline->close();
  session->closing_source.request_stop();
  session->has_handle = false;
  if (const auto newest = newest_sessions_.find(session->client_id);
      newest != newest_sessions_.end() && &*newest->second == &*session) {
    newest_sessions_.erase(newest);
  }
  end_session(session);
}

Result<void> SessionRegistry::check_session(Handle session) {
  if (session->is_fenced) {
    return make_error(ErrorCode::session_fenced, "client {} has a newer session than generation {}{}",
                      quote_key(session->client_id), session->generation,
                      session->lease_id != 0 ? ", or the lease of that session has ended" : "");
  }
  if (session->is_closed) return make_error(ErrorCode::closed, "the session is closed");
  return {};
}

Result<void> SessionRegistry::assign_sequence(Handle session, proto::CommitRequest& request) {
  RETURN_IF_ERROR(check_session(session));
  has_recent_commit_ = true;
  RETURN_IF_ERROR(session->sequences.assign_sequence(request));
  ++pending_sequence_count_;
  return {};
}

void SessionRegistry::finish_sequence(Handle session, std::uint64_t sequence, bool is_delivered, bool is_recorded) {
  session->sequences.finish_sequence(sequence, is_delivered, is_recorded);
  has_ended(*session) ? acknowledge_outcomes(session) : queue_session(session);
  // The caller must deliver the commit's result before the client closes.
  if (--pending_sequence_count_ == 0 && all_closed_task_ && !is_stopped_) {
    delays_.schedule_task(loop_.get_time(), [this] { finish_close_if_idle(); });
  }
}

bool SessionRegistry::set_fenced(Handle session) {
  if (session->pipeline) session->pipeline->free_cache();
  if (std::exchange(session->is_fenced, true)) return false;
  session->closing_source.request_stop();
  if (fence_handler_) fence_handler_(*session);
  return true;
}

void SessionRegistry::mark_fenced(Handle session) {
  if (set_fenced(session) && has_ended(*session)) acknowledge_outcomes(session);
}

void SessionRegistry::queue_session(Handle session) {
  if (is_stopped_) return;
  session->activity_time = loop_.get_time();
  queued_entries_.splice(queued_entries_.end(),
                         std::exchange(session->is_queued, true) ? queued_entries_ : other_entries_, session);
  if (!idle_timer_->is_pending()) idle_timer_->start(kScanInterval);
}

void SessionRegistry::acknowledge_queued_sessions() {
  const std::shared_ptr<void> owner = owner_.lock();
  const Instant latest_activity_time = loop_.get_time() - kIdleDelay;
  std::size_t idle_budget = std::exchange(has_recent_commit_, false) ? kMaxBusyAcknowledgements : kMaxAcknowledgements;
  while (!is_stopped_ && !queued_entries_.empty() && idle_budget > 0 && acknowledging_count_ < kMaxAcknowledgements &&
         queued_entries_.front().activity_time <= latest_activity_time) {
    if (!has_ended(queued_entries_.front())) --idle_budget;
    acknowledge_outcomes(queued_entries_.begin());
  }
  if (!is_stopped_ && !queued_entries_.empty()) idle_timer_->start(kScanInterval);
}

void SessionRegistry::acknowledge_outcomes(Handle session) {
  if (is_stopped_) return;
  if (std::exchange(session->is_queued, false)) other_entries_.splice(other_entries_.end(), queued_entries_, session);
  if (session->is_acknowledging) return;
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  if (!session->sequences.prepare_acknowledgement(request, has_ended(*session))) {
    if (has_ended(*session)) finish_session(session);
    return;
  }
  request.set_kind(proto::CommitRequest::ACKNOWLEDGE);
  request.set_client_id(session->client_id);
  request.set_generation(session->generation);
  // O5. An engine that fails with an exception destroys its sessions, and their actors must stay listed for a takeover.
  const bool is_release = is_releasing_sessions_ && (session->is_closing || !session->is_delivered);
  if (is_release && session->lease_id != 0 && has_ended(*session) && !session->is_fenced) {
    request.mutable_ownership()->set_lease_id(session->lease_id);
  }
  count_probe("session_acknowledges_outcomes");
  session->is_acknowledging = true;
  ++acknowledging_count_;
  dispatcher_.submit_request(std::move(message), loop_.get_time() + kAcknowledgementTimeout,
                             [this, session](Response& response) { handle_acknowledgement(session, response); });
}

void SessionRegistry::handle_acknowledgement(Handle session, Response& response) {
  session->is_acknowledging = false;
  --acknowledging_count_;
  if (!response.error) {
    const bool is_newest = response.reply->commit_reply().generation() == session->generation;
    session->sequences.confirm_acknowledgement(response.request.commit_request(), is_newest);
    if (!is_newest) set_fenced(session);
  }
  if (!response.error && has_ended(*session)) {
    acknowledge_outcomes(session);
  } else if (!response.error || may_succeed_later(response.error->code) || !has_ended(*session)) {
    queue_session(session);
  } else if (!is_stopped_) {
    // A repetition would fail too. The outcomes stay stored.
    finish_session(session);
  }
  finish_close_if_idle();
}

void SessionRegistry::finish_close_if_idle() {
  if (!has_pending_requests() && all_closed_task_) std::exchange(all_closed_task_, nullptr)();
}

void SessionRegistry::finish_session(Handle session) {
  std::vector<Task> tasks = std::exchange(session->close_tasks, {});
  if (!session->has_handle) (session->is_queued ? queued_entries_ : other_entries_).erase(session);
  for (Task& task : tasks) task();
}

void SessionRegistry::close_session(Handle session, CommitQueue& waiting_commits, Instant deadline,
                                    CloseCallback callback) {
  const auto shared_callback = std::make_shared<CloseCallback>(std::move(callback));
  const DelayQueue::Handle timeout = delays_.schedule_task(deadline, [this, shared_callback] {
    std::exchange(*shared_callback, nullptr)(std::unexpected(
        is_stopped_
            ? make_closed_error()
            : format_error(ErrorCode::timeout, "the session is closed, but has not acknowledged its outcomes")));
  });
  session->close_tasks.emplace_back([this, shared_callback, timeout] {
    delays_.cancel_task(timeout);
    if (*shared_callback) std::exchange(*shared_callback, nullptr)({});
  });
  session->is_closing = true;
  session->closing_source.request_stop();
  if (session->pipeline && !session->is_closed) return session->pipeline->close();
  waiting_commits.add_task([this, session] { end_session(session); }, delays_);
}

void SessionRegistry::end_session(Handle session) {
  session->is_closed = true;
  if (!session->is_deferred || !session->is_queued || !session->close_tasks.empty()) acknowledge_outcomes(session);
}

void SessionRegistry::close_all_sessions(Instant deadline, Task task) {
  if (is_stopped_ || all_closed_task_) return task();
  is_releasing_sessions_ = false;
  // A disconnected client would wait for the whole timeout.
  if (dispatcher_.get_connections().get_active_id() != 0) {
    std::vector<Handle> sessions;
    for (std::list<Entry>* entries : {&queued_entries_, &other_entries_}) {
      for (auto session = entries->begin(); session != entries->end(); ++session) {
        // The others are already closing.
        if (session->close_tasks.empty() && sessions.size() < kMaxFinalAcknowledgements) sessions.push_back(session);
      }
    }
    for (const Handle session : sessions) {
      session->is_closed = true;
      if (has_ended(*session)) acknowledge_outcomes(session);
    }
    if (has_pending_requests()) {
      all_closed_task_ = std::move(task);
      delays_.schedule_task(deadline, [this] {
        if (all_closed_task_) std::exchange(all_closed_task_, nullptr)();
      });
      return;
    }
  }
  task();
}

void SessionRegistry::stop_acknowledgements() {
  is_stopped_ = true;
  idle_timer_.reset();
}

}  // namespace tillerkv::client

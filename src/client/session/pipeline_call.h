#pragma once

#include <list>
#include <memory>
#include <optional>

#include "client/session/session_state.h"
#include "client/transaction/run_progress.h"

namespace tillerkv::client {

struct ActorRequest;
struct PrefetchedRows;

// One call of `run` in a cached session, or the commit of a transaction from `begin`, which has one attempt (C7).
// Only its creator and the loop use it.
struct PipelineCall {
  using List = std::list<std::shared_ptr<PipelineCall>>;
  using StepPromise = Promise<std::optional<Transaction>>;
  enum class Stage : std::uint8_t { waiting, submitted, returned };

  // Keeps the session open until the call has returned.
  std::shared_ptr<SessionState> session;
  // Set by add_call. The reads of an attempt may use its cache after the call has returned.
  std::shared_ptr<SessionPipeline> pipeline;
  // Only in an actor host. Null unless the call has a request ID, or prefetches rows for an attempt that has not ended.
  std::shared_ptr<ActorRequest> request;
  std::shared_ptr<PrefetchedRows> prefetched_rows;
  RunProgress run;
  AcceptedCall acceptance;  // Only of a run.
  bool is_run = true;
  Stage stage = Stage::waiting;
  List::iterator position;  // In the pipeline's list for `stage`.
  DelayQueue::Handle timeout;
  Instant backoff_end{};
  bool is_in_hot_key_queue = false;   // It has a ticket that is not yet the first.
  bool is_awaiting_session = false;   // Its attempt has ended, and acquire_session has returned false.
  bool needs_empty_pipeline = false;  // The next attempt waits for the pending commits.

  // The newest attempt. Its caller owns it while the function runs, so that destroying it abandons the call.
  std::weak_ptr<TransactionState> attempt;
  std::shared_ptr<TransactionState> sealed_attempt;
  bool has_function_failed = false;
  // The next attempt reads only from the servers: at this version (C5), or at one that a leader will confirm.
  Version confirmed_version = 0;
  bool needs_confirmation = false;
  bool needs_validation = false;  // Without writes, it sends VALIDATE instead of a commit (C9).

  // The steps that the caller awaits; see Transaction.
  std::optional<Future<void>> turn_future;
  std::optional<Promise<void>> turn_promise;
  std::optional<StepPromise> step_promise;
  std::optional<Promise<void>> end_promise;
  // Once it has returned, its error. While it is submitted, the error to return if its commit lands.
  std::unique_ptr<Error> error;
  Version version = 0;  // Of its success.
};

}  // namespace tillerkv::client

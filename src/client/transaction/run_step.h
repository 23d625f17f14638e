#pragma once

#include <memory>
#include <optional>

#include "client/transaction/transaction_state.h"

namespace tillerkv::client {

// Ends one attempt of `run`, and decides whether and when the next one begins. Runs on the loop.
class RunStep {
 public:
  using StepPromise = RunCall::StepPromise;

  // Callable from any thread. Returns the first attempt of a new run. `session` may be null.
  // `is_cleanup`: see CallTracker::add_call.
  static std::shared_ptr<TransactionState> begin_run(std::shared_ptr<ClientCore> core,
                                                     std::shared_ptr<SessionState> session, Timeout timeout,
                                                     bool is_cleanup = false);
  // These implement the methods of Transaction. finish_attempt requires a sealed attempt.
  static void finish_attempt(std::shared_ptr<TransactionState> attempt, bool has_function_failed, StepPromise promise);
  static void wait_for_run_end(const TransactionState& attempt, Promise<void> promise);
  static void abandon_run(RunCall& call);
  // The result of wait_for_run_end, for ClientCore::complete_after_close.
  static Result<void> get_result_after_close(const RunCall& call);

 private:
  explicit RunStep(std::shared_ptr<TransactionState> attempt) : attempt_(std::move(attempt)) {}

  // `cause` is a timeout, a cancellation or the client's closing.
  static void interrupt_run(RunCall& call, Error cause);
  // Makes `result` final unless `call` has one, and completes the steps that the caller awaits.
  static void deliver_result(RunCall& call, Result<void> result);

  void submit_attempt(bool has_function_failed);
  void handle_invalid_attempt(Error error);
  void finish_validated_run();
  void validate_attempt();
  void handle_validation(Response& response, bool has_reads);
  void handle_failure(const Error& error);
  void schedule_attempt(const Error& error, Duration delay, const std::optional<std::string>& hot_key);
  void begin_attempt(Version confirmed_version);
  void finish_run(Result<void> result);

  std::shared_ptr<TransactionState> attempt_;
  bool is_attempt_invalid_ = false;  // The commit result of `attempt_` is the error to report after the validation.
};

}  // namespace tillerkv::client

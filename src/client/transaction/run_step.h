#pragma once

#include <memory>
#include <optional>

#include "client/transaction/transaction_state.h"

namespace tillerkv::client {

// Ends one attempt of `run`, and decides whether and when the next one begins. Runs on the loop.
class RunStep {
 public:
  using StepPromise = Promise<std::optional<Transaction>>;

  // Requires a sealed attempt. Completes `promise` as Transaction::finish_attempt describes.
  static void finish_attempt(std::shared_ptr<TransactionState> attempt, bool has_function_failed, StepPromise promise);
  // Implements Transaction::abandon_run.
  static void abandon_run(std::shared_ptr<TransactionState> attempt);

 private:
  RunStep(std::shared_ptr<TransactionState> attempt, StepPromise promise)
      : attempt_(std::move(attempt)), promise_(std::move(promise)) {}

  void submit_attempt(bool has_function_failed);
  void validate_attempt();
  void handle_validation(Response& response, bool has_reads);
  void handle_failure(const Error& error);
  void schedule_attempt(const Error& error, Duration delay, const std::optional<std::string>& hot_key);
  void begin_attempt(Version confirmed_version);
  void finish_run(Result<std::optional<Transaction>>&& result);

  std::shared_ptr<TransactionState> attempt_;
  StepPromise promise_;
};

}  // namespace tillerkv::client

#include "client/session/pipeline_call.h"
#include "client/transaction/transaction_state.h"

namespace tillerkv {

struct RunRecord::State {
  RunOutcome get_outcome() const { return call ? call->get_outcome() : RunOutcome{}; }

  std::mutex mutex;
  std::shared_ptr<const client::AcceptedCall> call;
};

RunRecord::RunRecord() : state_(std::make_shared<State>()) {}

RunOutcome RunRecord::get_outcome() const {
  const std::lock_guard lock(state_->mutex);
  return state_->get_outcome();
}

Result<void> RunRecord::attach_run(const Transaction& attempt) const {
  const client::TransactionState& state = attempt.get_state();
  if (!state.is_run_attempt()) {
    return make_error(ErrorCode::invalid_argument, "attach_run requires a transaction from begin_run");
  }
  const std::lock_guard lock(state_->mutex);
  if (state_->get_outcome().is_committed != false) {
    attempt.abandon_run();
    return make_error(ErrorCode::invalid_argument,
                      "record belongs to an earlier run that has committed or may commit: pass a new RunRecord");
  }
  if (const auto& call = state.get_call()) {
    state_->call = {call, &call->acceptance};
  } else {
    state_->call = {state.get_run_call(), &state.get_run_call()->acceptance};
  }
  return {};
}

}  // namespace tillerkv

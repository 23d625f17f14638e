#pragma once

#include <memory>
#include <optional>

#include "client/delay_queue.h"
#include "client/transaction/accepted_call.h"
#include "tillerkv/transaction.h"

namespace tillerkv::client {

// What the attempts of one `run` without a cache share. Only its creator and the loop use it.
struct RunCall {
  using StepPromise = Promise<std::optional<Transaction>>;

  std::weak_ptr<TransactionState> attempt;  // The newest one, which the caller may not have received.
  AcceptedCall acceptance;
  bool has_function_failed = false;
  // The steps that the caller awaits; see Transaction.
  std::optional<StepPromise> step_promise;
  std::optional<Promise<void>> end_promise;
  DelayQueue::Handle end_timeout;
  std::optional<Result<void>> result;  // Final.
};

}  // namespace tillerkv::client

// Lets the simulator supply the time and the random numbers that a queue uses.
#pragma once

#include <functional>

#include "tillerkv/queue.h"

namespace tillerkv::client {

// Replaces the system clock of `consumer`. Call it before any other method.
void set_queue_clock(const QueueConsumer& consumer, std::function<std::uint64_t()> get_unix_time_ms);

// Transaction::enqueue, with `token` instead of a random number.
Result<void> enqueue_with_token(const Transaction& transaction, std::string_view queue, std::string_view value,
                                const EnqueueOptions& options, std::uint64_t token);

}  // namespace tillerkv::client

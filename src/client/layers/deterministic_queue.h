// Lets the simulator supply the time that a queue uses.
#pragma once

#include <functional>

#include "tillerkv/queue.h"

namespace tillerkv::client {

// Replaces the system clock of `consumer`. Call it before any other method.
void set_queue_clock(const QueueConsumer& consumer, std::function<std::uint64_t()> get_unix_time_ms);

}  // namespace tillerkv::client

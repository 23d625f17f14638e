#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "tillerkv/tillerkv.h"

namespace tillerkv::bench {

using IndexedTask = std::function<Future<void>(std::size_t client_index, std::size_t task_index)>;

// Calls `task` once for each task index below `task_count`, on the threads of `clients`, and prints the progress of
// `activity` to standard error. Blocks until all calls have ended; none starts after an error.
Result<void> run_in_parallel(std::span<const Database> clients, std::size_t task_count, std::string_view activity,
                             const IndexedTask& task);

}  // namespace tillerkv::bench

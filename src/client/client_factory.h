#pragma once

#include <string_view>

#include "runtime/event_loop.h"
#include "tillerkv/tillerkv.h"

namespace tillerkv {

// Creates a client that takes its time, randomness and connections from `loop`, and has no thread of its own.
// Use it and its objects only on `loop` (or while the loop is not running), and never call Future::wait on a pending
// future. Close it, or destroy its last handle, before `loop` is destroyed. Closing runs the callbacks of all pending
// operations before it returns, so that waiting coroutines end. It cannot wait, so an orderly end first awaits
// Database::finish_calls. Owner leases are renewed on `renewal_loop`, a loop of the same host, or by default on `loop`.
Result<Database> create_database(EventLoop& loop, std::string_view addresses, const ConnectOptions& options = {},
                                 EventLoop* renewal_loop = nullptr);

}  // namespace tillerkv

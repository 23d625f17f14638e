// Process-wide resources of the long-running commands.
#pragma once

#include <memory>
#include <string>

#include "common/time.h"
#include "runtime/descriptor.h"
#include "runtime/posix_host.h"

namespace tillerkv::cli {

// Occupies each closed standard descriptor with one on which transfers fail, so that no output reaches a file or socket
// that is opened later.
void reserve_standard_descriptors();

// Raises the descriptor limit, ignores SIGPIPE and SIGXFSZ, and blocks SIGINT and SIGTERM. Call it before any thread
// starts.
void prepare_process();
// Returns whether SIGINT or SIGTERM arrived within `timeout`.
bool wait_for_termination_signal(Duration timeout);
void wait_for_termination_signal();
// Lets SIGINT and SIGTERM end the process again, for a calling thread that has nothing left to stop.
void unblock_termination_signals();

// Both wait briefly for a killed predecessor to release the resource.
// Creates `path` and locks it against other processes until the result is destroyed.
Result<Descriptor> lock_directory(const std::string& path);
Result<std::unique_ptr<PosixHost>> create_listening_host(const HostOptions& options);

}  // namespace tillerkv::cli

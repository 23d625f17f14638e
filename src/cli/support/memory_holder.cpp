#include "cli/support/memory_holder.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "runtime/descriptor.h"

namespace tillerkv::cli {
namespace {

// The sanitizers treat clone as fork, and would reset the state that both processes share.
constexpr bool kIsSanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

int server_descriptor = -1;
alignas(16) std::array<char, std::size_t{64} << 10> holder_stack;

// Shares the thread-local storage of the server's main thread, so it makes only system calls.
int hold_memory(void* /*argument*/) {
  ::prctl(PR_SET_NAME, "memory-holder");
  if (::dup2(server_descriptor, 0) != 0 || ::close_range(1, ~0U, 0) != 0) return 1;
  // A process descriptor becomes readable when all threads have exited and released their descriptors.
  pollfd server{.fd = 0, .events = POLLIN};
  return static_cast<int>(::syscall(SYS_ppoll, &server, 1, nullptr, nullptr, 0));
}

}  // namespace

Result<void> start_memory_holder() {
  if (kIsSanitized) return {};
  const Descriptor server(static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0)));
  server_descriptor = server.get_number();
  if (server.is_open() && ::clone(hold_memory, holder_stack.end(), CLONE_VM | SIGCHLD, nullptr) > 0) return {};
  return make_error(ErrorCode::io_error, "cannot start the memory-holder process: {}", describe_errno());
}

}  // namespace tillerkv::cli

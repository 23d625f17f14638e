#include "cli/support/process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>

#include <csignal>

namespace tillerkv::cli {
namespace {

constexpr Duration kReleaseTimeout = 3s;

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

template <typename Acquire>
auto acquire_with_retries(Acquire acquire) {
  const Instant deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  while (true) {
    auto result = acquire();
    if (result || result.error().code != ErrorCode::io_error || std::chrono::steady_clock::now() >= deadline)
      return result;
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace

void reserve_standard_descriptors() {
  // `open` returns the lowest closed descriptor.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

void prepare_process() {
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const sigset_t signals = get_termination_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool wait_for_termination_signal(Duration timeout) {
  const sigset_t signals = get_termination_signals();
  const timespec duration{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  return ::sigtimedwait(&signals, nullptr, &duration) > 0;
}

void wait_for_termination_signal() {
  const sigset_t signals = get_termination_signals();
  int signal = 0;
  ::sigwait(&signals, &signal);
}

void unblock_termination_signals() {
  const sigset_t signals = get_termination_signals();
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

Result<Descriptor> lock_directory(const std::string& path) {
  RETURN_IF_ERROR(PosixFileSystem().create_directories(path));
  Descriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_error(ErrorCode::io_error, "cannot open {}: {}", path, describe_errno());
  RETURN_IF_ERROR(acquire_with_retries([&]() -> Result<void> {
    if (::flock(directory.get_number(), LOCK_EX | LOCK_NB) == 0) return {};
    return make_error(ErrorCode::io_error, "cannot lock directory {}: {}", path,
                      errno == EWOULDBLOCK ? "another process uses it" : describe_errno());
  }));
  return directory;
}

Result<std::unique_ptr<PosixHost>> create_listening_host(const HostOptions& options) {
  return acquire_with_retries([&] { return PosixHost::create(options); });
}

}  // namespace tillerkv::cli

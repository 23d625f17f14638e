#include "cli/launcher/child_processes.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "common/time.h"
#include "runtime/descriptor.h"

namespace tillerkv::cli {
namespace {

constexpr Duration kStopTimeout = 4s;

// Runs between fork and exec, so it makes only async-signal-safe calls.
[[noreturn]] void execute_child(pid_t parent_pid, int log_descriptor, char* const* arguments) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  // In a process group of its own, the child does not get the terminal's SIGINT before its turn to stop.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_pid && ::setpgid(0, 0) == 0 &&
      ::dup2(log_descriptor, STDOUT_FILENO) >= 0 && ::dup2(log_descriptor, STDERR_FILENO) >= 0 &&
      ::sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    ::execv(arguments[0], arguments);
  }
  ::_exit(127);
}

std::string read_last_line(const std::string& path) {
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - std::streamoff{2000}));
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

std::string describe_exit(const ChildProcess& child, int status) {
  const std::string subject = fmt::format("{} (pid {})", child.name, child.pid);
  if (WIFSIGNALED(status))
    return fmt::format("{} was ended by signal {}; see {}", subject, WTERMSIG(status), child.log_path);
  return fmt::format("{} exited with code {}; {} ends with: {}", subject, WEXITSTATUS(status), child.log_path,
                     read_last_line(child.log_path));
}

}  // namespace

ChildProcesses::~ChildProcesses() {
  for (const std::string_view role : {"node", "table"}) {
    signal_children(role, SIGTERM);
    // A node's shutdown may wait for a paused table server.
    for (const std::string_view paused_role : {"node", "table"}) signal_children(paused_role, SIGCONT);
    const Instant deadline = std::chrono::steady_clock::now() + kStopTimeout;
    while (count_running(role) > 0) {
      if (std::chrono::steady_clock::now() >= deadline) signal_children(role, SIGKILL);
      std::this_thread::sleep_for(5ms);
      reap_children();
    }
  }
}

Result<void> ChildProcesses::start_child(ChildProcess child) {
  const Descriptor log(::open(child.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log.is_open()) return make_error(ErrorCode::io_error, "cannot open {}: {}", child.log_path, describe_errno());
  std::vector<char*> arguments(child.arguments.size() + 1);
  std::ranges::transform(child.arguments, arguments.begin(), [](std::string& argument) { return argument.data(); });
  // An inherited SIG_IGN would discard the exit statuses.
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t parent_pid = ::getpid();
  child.pid = ::fork();
  if (child.pid < 0) return make_error(ErrorCode::io_error, "cannot start {}: {}", child.name, describe_errno());
  if (child.pid == 0) execute_child(parent_pid, log.get_number(), arguments.data());
  child.is_running = true;
  children_.push_back(std::move(child));
  return {};
}

Result<void> ChildProcesses::restart_child(std::size_t index, const std::vector<std::string>& added_arguments) {
  ChildProcess child = children_.at(index);
  std::ranges::copy(added_arguments, std::back_inserter(child.arguments));
  RETURN_IF_ERROR(start_child(std::move(child)));
  std::swap(children_[index], children_.back());
  children_.pop_back();
  return {};
}

std::vector<std::string> ChildProcesses::reap_children() {
  std::vector<std::string> descriptions;
  for (ChildProcess& child : children_) {
    int status = 0;
    if (!child.is_running || ::waitpid(child.pid, &status, WNOHANG) == 0) continue;
    child.is_running = false;
    descriptions.push_back(describe_exit(child, status));
  }
  return descriptions;
}

int ChildProcesses::count_running(std::string_view role) const {
  return static_cast<int>(
      std::ranges::count_if(children_, [&](auto& child) { return child.is_running && child.role == role; }));
}

void ChildProcesses::signal_children(std::string_view role, int signal) const {
  for (const ChildProcess& child : children_) {
    if (child.is_running && child.role == role) ::kill(child.pid, signal);
  }
}

}  // namespace tillerkv::cli

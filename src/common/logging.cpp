#include "common/logging.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "common/detached_thread.h"
#include "common/keys.h"
#include "common/time.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{256} << 10;
// The default of /proc/sys/fs/pipe-max-size. It holds a full pipe of the default size and the queue.
constexpr int kEnlargedPipeBytes = 1 << 20;
constexpr Duration kFlushTimeout = 1s;

LogLevel minimum_level = LogLevel::off;
std::function<void(LogLevel, std::string_view)> custom_sink;

std::string format_line(LogLevel level, std::string_view message) {
  constexpr std::array kLevelNames{"debug", "info", "warning", "error"};
  const auto now = std::chrono::system_clock::now();
  return fmt::format("{:%FT%T}.{:06}Z {} {} {}\n", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     now.time_since_epoch() % 1s / 1us, ::getpid(), kLevelNames.at(static_cast<std::size_t>(level)),
                     escape_bytes(message));
}

// One line for each write, so that the lines of processes that share a pipe do not interleave.
void write_lines(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_bytes = ::write(STDERR_FILENO, text.data(), text.find('\n') + 1);
    if (written_bytes >= 0) {
      text.remove_prefix(written_bytes);
    } else if (errno == EAGAIN) {
      pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
      ::poll(&output, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// A bounded queue of lines, and the only thread that waits for standard error.
class LogWriter {
 public:
  // Unless `is_fatal`, drops the line if the queue is full.
  void add_line(std::string_view line, bool is_fatal) {
    const std::lock_guard lock(mutex_);
    if (!has_thread_) start_thread();
    // Dropping continues until the queue is taken, so that the count is printed where the lines are missing.
    if (!is_fatal && (dropped_line_count_ > 0 || queue_.size() >= kMaxQueuedBytes)) {
      ++dropped_line_count_;
      return;
    }
    add_drop_report();
    queue_ += line;
    if (!has_thread_) write_lines(std::exchange(queue_, {}));
    condition_.notify_all();
  }

  void flush_lines() {
    std::unique_lock lock(mutex_);
    if (!has_thread_) return;
    // This makes room in a pipe that nobody reads, and fails for any other kind of file.
    if (::fcntl(STDERR_FILENO, F_GETPIPE_SZ) < kEnlargedPipeBytes) {
      ::fcntl(STDERR_FILENO, F_SETPIPE_SZ, kEnlargedPipeBytes);
    }
    condition_.wait_for(lock, kFlushTimeout, [this] { return queue_.empty() && !is_writing_; });
  }

 private:
  void add_drop_report() {
    if (dropped_line_count_ == 0) return;
    queue_ += format_line(LogLevel::warning, fmt::format("dropped {} log lines because standard error was too slow",
                                                         std::exchange(dropped_line_count_, 0)));
  }

  void start_thread() {
    // The thread inherits the mask, and must not receive the signals that another thread waits for.
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    ::pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
    try {
      start_detached_thread([this] { write_queued_lines(); });
      has_thread_ = true;
      std::atexit(flush_log);
    } catch (const std::system_error&) {
      has_thread_ = false;
    }
    ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  }

  std::string take_lines() {
    std::unique_lock lock(mutex_);
    is_writing_ = false;
    condition_.notify_all();
    condition_.wait(lock, [this] { return !queue_.empty(); });
    is_writing_ = true;
    add_drop_report();
    return std::exchange(queue_, {});
  }

  void write_queued_lines() {
    ::pthread_setname_np(::pthread_self(), "stderr");
    while (true) write_lines(take_lines());
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::string queue_;
  std::uint64_t dropped_line_count_ = 0;
  bool has_thread_ = false;
  bool is_writing_ = false;
};

LogWriter& get_log_writer() {
  // Never destroyed: other threads may log while the process exits.
  static auto* const writer = new LogWriter();
  return *writer;
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }
void set_log_sink(std::function<void(LogLevel, std::string_view)> sink) { custom_sink = std::move(sink); }
bool is_log_enabled(LogLevel level) { return level >= minimum_level; }

void write_log(LogLevel level, std::string_view message) {
  if (custom_sink) return custom_sink(level, message);
  get_log_writer().add_line(format_line(level, message), /*is_fatal=*/false);
}

void write_fatal_log(std::string_view message) {
  if (custom_sink) return custom_sink(LogLevel::error, message);
  get_log_writer().add_line(format_line(LogLevel::error, message), /*is_fatal=*/true);
  flush_log();
}

void flush_log() { get_log_writer().flush_lines(); }

void fail_check(const char* file, int line, std::string_view message) {
  write_fatal_log(fmt::format("{}:{}: check failed: {}", file, line, message));
  std::abort();
}

}  // namespace tillerkv

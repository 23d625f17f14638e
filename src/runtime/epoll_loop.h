#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <span>
#include <vector>

#include "runtime/connector.h"
#include "runtime/descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/frame_budget.h"
#include "runtime/host.h"

namespace tillerkv {

class SocketConnection;

// The production event loop. Each iteration waits once, reads once from each ready socket, runs posted tasks, runs
// expired and then zero-delay timers, and writes once to each socket that has output, in the order of first use.
// A timer runs at most once per iteration, so one that restarts itself cannot starve input or output.
// It calls epoll directly because Asio spends a second system call on every read; see journal/event-loop.md.
class EpollLoop final : public EventLoop {
 public:
  // Throws std::system_error if the process has no free descriptor.
  EpollLoop(Connector& connector, Duration busy_poll_duration);

  Instant get_time() const override { return std::chrono::steady_clock::now(); }
  std::uint64_t get_unix_time_ms() const override {
    return to_milliseconds(std::chrono::system_clock::now().time_since_epoch());
  }
  Duration get_cpu_time() const override;
  std::uint64_t draw_random() override { return random_generator_(); }
  void post(Task task) override;
  std::unique_ptr<Timer> create_timer(Task task) override;
  std::unique_ptr<Connection> connect(const std::string& address, Service service) override;
  bool try_acquire() override;
  void run_posted_tasks() override;
  void release() override;

  // Blocks until `request_stop`, which is thread-safe.
  void run();
  void request_stop();
  // Destroys the posted tasks, and returns whether there were any. Requires that the loop is not running.
  bool discard_tasks();
  // Adds this loop's totals to `traffic`. Thread-safe.
  void add_traffic(Traffic& traffic) const;

  // For SocketConnection. `operation` is EPOLL_CTL_ADD or EPOLL_CTL_MOD; events are level-triggered.
  Result<void> watch_socket(int operation, const Descriptor& socket, std::uint32_t events, SocketConnection& owner);
  void unwatch_socket(const Descriptor& socket, const SocketConnection& owner);
  void schedule_flush(SocketConnection& connection) { flush_queue_.push_back(&connection); }
  void cancel_flush(SocketConnection& connection) { std::erase(flush_queue_, &connection); }
  void record_socket_operation(std::size_t sent_bytes, std::size_t received_bytes);
  // Shared by all connections. Its size bounds the input that one connection contributes to an iteration.
  std::span<char> get_read_buffer() { return *read_buffer_; }
  // Shared likewise, and large enough for the plaintext of a full read buffer.
  std::span<char> get_plaintext_buffer() { return *plaintext_buffer_; }
  FrameBudget& get_frame_budget() { return frame_budget_; }

 private:
  class LoopTimer;
  using TimerQueue = std::multimap<Instant, LoopTimer*>;
  using ReadBuffer = std::array<char, std::size_t{512} << 10>;
  using PlaintextBuffer = std::array<char, sizeof(ReadBuffer) + TlsSession::kMaxRecordBytes>;

  void wait_for_events();
  void discard_events(const SocketConnection* connection);
  bool prepare_to_block();
  void set_alarm(Instant deadline);
  bool needs_alarm(Instant deadline) const { return alarm_time_ <= iteration_time_ || deadline < alarm_time_; }
  void run_timers();

  Connector& connector_;
  Duration busy_poll_duration_;
  Instant busy_poll_end_;
  Descriptor epoll_;
  Descriptor wake_event_;
  Descriptor alarm_;
  std::mt19937_64 random_generator_;
  std::unique_ptr<ReadBuffer> read_buffer_ = std::make_unique_for_overwrite<ReadBuffer>();
  std::unique_ptr<PlaintextBuffer> plaintext_buffer_ = std::make_unique_for_overwrite<PlaintextBuffer>();
  FrameBudget frame_budget_;
  std::array<epoll_event, 256> event_storage_{};
  std::span<epoll_event> ready_events_;
  std::vector<SocketConnection*> flush_queue_;
  std::vector<Task> running_tasks_;
  TimerQueue timers_;
  // Strictly increasing. Timers with a deadline up to this time run in the current iteration.
  Instant iteration_time_;
  Instant alarm_time_;
  Instant release_time_;  // Of the last `release` that left work for the loop's thread.
  bool is_stopping_ = false;
  // The loop's thread is in a blocking wait, whose events may name the connections that another thread has closed
  // since.
  bool is_waiting_ = false;
  std::vector<const SocketConnection*> closed_connections_;
  // Guards the members above. The loop's thread holds it except while is_waiting_.
  std::mutex owner_mutex_;

  std::atomic<std::uint64_t> sent_bytes_ = 0;
  std::atomic<std::uint64_t> received_bytes_ = 0;
  std::atomic<std::uint64_t> operation_count_ = 0;

  std::mutex mutex_;  // Guards the members below.
  std::vector<Task> posted_tasks_;
  bool needs_wake_ = false;
};

}  // namespace tillerkv

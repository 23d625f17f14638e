#include "runtime/epoll_loop.h"

#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include "common/logging.h"
#include "runtime/socket_connection.h"

namespace tillerkv {
namespace {

// A wake-up costs the acquiring thread more than its task, and contends with its next one. So output that follows other
// output within this interval waits for at most as long; see journal/cached-bindings.md.
constexpr Duration kOutputBatchInterval = 300us;

Descriptor require_descriptor(int number) {
  if (number < 0) throw std::system_error(errno, std::system_category(), "cannot create an event loop");
  return Descriptor(number);
}

std::mt19937_64 create_random_generator() {
  std::array<std::uint32_t, 8> seed{};
  CHECK(::getentropy(seed.data(), sizeof(seed)) == 0);
  std::seed_seq sequence(seed.begin(), seed.end());
  return std::mt19937_64(sequence);
}

}  // namespace

class EpollLoop::LoopTimer final : public Timer {
 public:
  LoopTimer(EpollLoop& loop, Task task) : loop_(loop), task_(std::make_shared<Task>(std::move(task))) {
    idle_node_ = loop_.timers_.extract(loop_.timers_.emplace(Instant::max(), this));
  }
  ~LoopTimer() override { cancel(); }

  void start(Duration delay) override {
    Instant deadline = loop_.iteration_time_;
    if (delay > Duration::zero()) {
      const Instant now = loop_.get_time();
      deadline = now + std::min(delay, Instant::max() - now);
    } else if (last_run_time_ == loop_.iteration_time_) {
      deadline += 1ns;
    }
    cancel();
    idle_node_.key() = deadline;
    position_ = loop_.timers_.insert(std::exchange(idle_node_, {}));
  }

  void cancel() override {
    if (is_pending()) idle_node_ = loop_.timers_.extract(position_);
  }

  bool is_pending() const override { return idle_node_.empty(); }

  void run_task() {
    cancel();
    last_run_time_ = loop_.iteration_time_;
    const std::shared_ptr<Task> task = task_;  // The task may destroy the timer.
    (*task)();
  }

 private:
  EpollLoop& loop_;
  std::shared_ptr<Task> task_;
  // The timer's queue entry, which is reused so that a restart does not allocate.
  TimerQueue::node_type idle_node_;
  TimerQueue::iterator position_;
  Instant last_run_time_ = Instant::min();
};

EpollLoop::EpollLoop(Connector& connector, Duration busy_poll_duration)
    : connector_(connector),
      busy_poll_duration_(busy_poll_duration),
      epoll_(require_descriptor(::epoll_create1(EPOLL_CLOEXEC))),
      wake_event_(require_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      alarm_(require_descriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC))),
      random_generator_(create_random_generator()) {
  // Edge-triggered: every write and every expiry is an event, so neither descriptor is ever read.
  for (const int number : {wake_event_.get_number(), alarm_.get_number()}) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
    CHECK(::epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, number, &event) == 0);
  }
}

Duration EpollLoop::get_cpu_time() const {
  timespec time{};
  CHECK(::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void EpollLoop::record_socket_operation(std::size_t sent_bytes, std::size_t received_bytes) {
  sent_bytes_.fetch_add(sent_bytes, std::memory_order_relaxed);
  received_bytes_.fetch_add(received_bytes, std::memory_order_relaxed);
  operation_count_.fetch_add(1, std::memory_order_relaxed);
}

void EpollLoop::add_traffic(Traffic& traffic) const {
  traffic.sent_bytes += sent_bytes_.load(std::memory_order_relaxed);
  traffic.received_bytes += received_bytes_.load(std::memory_order_relaxed);
  traffic.operation_count += operation_count_.load(std::memory_order_relaxed);
}

void EpollLoop::post(Task task) {
  bool needs_wake = false;
  {
    const std::scoped_lock lock(mutex_);
    posted_tasks_.push_back(std::move(task));
    needs_wake = std::exchange(needs_wake_, false);
  }
  if (needs_wake) CHECK(::eventfd_write(wake_event_.get_number(), 1) == 0);
}

std::unique_ptr<Timer> EpollLoop::create_timer(Task task) {
  return std::make_unique<LoopTimer>(*this, std::move(task));
}

std::unique_ptr<Connection> EpollLoop::connect(const std::string& address, Service service) {
  auto connection = std::make_unique<SocketConnection>(*this);
  connection->start_connecting(connector_, address, service);
  return connection;
}

bool EpollLoop::try_acquire() {
  if (!owner_mutex_.try_lock()) return false;
  if (is_waiting_) return true;
  owner_mutex_.unlock();
  return false;
}

void EpollLoop::release() {
  const std::scoped_lock owner_lock(std::adopt_lock, owner_mutex_);
  if (flush_queue_.empty() && (timers_.empty() || !needs_alarm(timers_.begin()->first))) return;
  const Instant now = get_time();
  const bool is_frequent = now < std::exchange(release_time_, now) + kOutputBatchInterval;
  if (is_frequent) return set_alarm(now + kOutputBatchInterval);
  CHECK(::eventfd_write(wake_event_.get_number(), 1) == 0);
}

// An alarm that is too early stays: one spurious iteration costs less than a system call for every restart.
void EpollLoop::set_alarm(Instant deadline) {
  if (!needs_alarm(deadline)) return;
  const Duration time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  CHECK(::timerfd_settime(alarm_.get_number(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  alarm_time_ = deadline;
}

void EpollLoop::run() {
  const std::scoped_lock owner_lock(owner_mutex_);
  while (!is_stopping_) {
    wait_for_events();
    iteration_time_ = std::max(get_time(), iteration_time_ + 1ns);
    for (const epoll_event& event : ready_events_) {
      if (event.data.ptr != nullptr) static_cast<SocketConnection*>(event.data.ptr)->handle_events(event.events);
    }
    if (!ready_events_.empty()) busy_poll_end_ = iteration_time_ + busy_poll_duration_;
    ready_events_ = {};
    run_posted_tasks();
    run_timers();
    for (SocketConnection* connection : flush_queue_) connection->flush_output();
    flush_queue_.clear();
  }
}

void EpollLoop::request_stop() {
  post([this] { is_stopping_ = true; });
}

bool EpollLoop::discard_tasks() {
  std::vector<Task> tasks;  // Destroyed without the lock, because a destructor may post.
  const std::scoped_lock lock(mutex_);
  tasks.swap(posted_tasks_);
  return !tasks.empty();
}

Result<void> EpollLoop::watch_socket(int operation, const Descriptor& socket, std::uint32_t events,
                                     SocketConnection& owner) {
  epoll_event event{.events = events, .data = {.ptr = &owner}};
  if (::epoll_ctl(epoll_.get_number(), operation, socket.get_number(), &event) == 0) return {};
  return make_error(ErrorCode::unavailable, "cannot poll a socket: {}", describe_errno());
}

void EpollLoop::unwatch_socket(const Descriptor& socket, const SocketConnection& owner) {
  // Closing the descriptor is not enough while a forked child holds a copy of it.
  ::epoll_ctl(epoll_.get_number(), EPOLL_CTL_DEL, socket.get_number(), nullptr);
  is_waiting_ ? closed_connections_.push_back(&owner) : discard_events(&owner);
}

void EpollLoop::discard_events(const SocketConnection* connection) {
  for (epoll_event& event : ready_events_) {
    if (event.data.ptr == connection) event.data.ptr = nullptr;
  }
}

void EpollLoop::wait_for_events() {
  const int timeout_ms = iteration_time_ >= busy_poll_end_ && prepare_to_block() ? -1 : 0;
  if (timeout_ms != 0) {
    is_waiting_ = true;
    owner_mutex_.unlock();
  }
  // SIGCONT interrupts the call. Repeating it delivers the input of the pause before the timeouts that it prevents.
  const int event_count = retry_interrupted([&] {
    return ::epoll_wait(epoll_.get_number(), event_storage_.data(), static_cast<int>(event_storage_.size()),
                        timeout_ms);
  });
  CHECK_LE(0, event_count);
  if (timeout_ms != 0) {
    owner_mutex_.lock();
    is_waiting_ = false;
    const std::scoped_lock lock(mutex_);
    needs_wake_ = false;
  }
  ready_events_ = std::span(event_storage_).first(event_count);
  for (const SocketConnection* connection : closed_connections_) discard_events(connection);
  closed_connections_.clear();
}

bool EpollLoop::prepare_to_block() {
  if (!timers_.empty()) {
    const Instant deadline = timers_.begin()->first;
    if (deadline <= get_time()) return false;
    set_alarm(deadline);
  }
  const std::scoped_lock lock(mutex_);
  needs_wake_ = posted_tasks_.empty() && flush_queue_.empty();
  return needs_wake_;
}

void EpollLoop::run_posted_tasks() {
  {
    const std::scoped_lock lock(mutex_);
    running_tasks_.swap(posted_tasks_);
  }
  if (!running_tasks_.empty()) busy_poll_end_ = iteration_time_ + busy_poll_duration_;
  for (Task& task : running_tasks_) std::exchange(task, nullptr)();
  running_tasks_.clear();
}

void EpollLoop::run_timers() {
  while (!timers_.empty() && timers_.begin()->first <= iteration_time_) timers_.begin()->second->run_task();
}

}  // namespace tillerkv

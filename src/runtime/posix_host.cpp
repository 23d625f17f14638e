#include "runtime/posix_host.h"

#include <pthread.h>
#include <unistd.h>

#include <csignal>

#include "common/logging.h"
#include "runtime/connector.h"
#include "runtime/epoll_loop.h"
#include "runtime/socket_connection.h"

namespace tillerkv {
namespace {

std::thread start_thread(const std::string& name, Task task) {
  // A new thread inherits the mask. Faults and the profiling signal stay deliverable.
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGSYS, SIGPROF}) {
    sigdelset(&blocked_signals, signal);
  }
  ::pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_signals);
  std::thread thread(std::move(task));
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  constexpr std::size_t kMaxThreadNameBytes = 15;
  ::pthread_setname_np(thread.native_handle(), name.substr(0, kMaxThreadNameBytes).c_str());
  return thread;
}

// On Linux the nice value belongs to the calling thread. See journal/leader-machine.md.
void raise_thread_priority(std::string_view name) {
  constexpr int kNiceIncrement = -10;
  errno = 0;
  if (::nice(kNiceIncrement) == -1 && errno != 0) {
    LOG_INFO("thread {} keeps its priority, because nice({}) failed: {}", name, kNiceIncrement, describe_errno());
  }
}

}  // namespace

Result<std::unique_ptr<PosixHost>> PosixHost::create(const HostOptions& options) {
  auto connector = Connector::create(options);
  if (!connector) return std::unexpected(connector.error());
  return std::unique_ptr<PosixHost>(new PosixHost(std::move(*connector), options));
}

PosixHost::PosixHost(std::unique_ptr<Connector> connector, const HostOptions& options)
    : connector_(std::move(connector)),
      busy_poll_duration_(options.busy_poll_duration),
      prioritized_loop_name_(options.prioritized_loop_name) {}

PosixHost::~PosixHost() { stop(); }

EventLoop& PosixHost::create_loop(std::string_view name) {
  CHECK(threads_.empty());
  return *loops_.emplace_back(std::string(name), std::make_unique<EpollLoop>(*connector_, busy_poll_duration_)).loop;
}

void PosixHost::add_acceptor(Service service, EventLoop& loop, Acceptor acceptor) {
  CHECK(threads_.empty());
  connector_->add_accept_handler(service, [&loop = dynamic_cast<EpollLoop&>(loop),
                                           acceptor = std::make_shared<Acceptor>(std::move(acceptor))](Stream stream) {
    loop.post([&loop, acceptor, stream = std::move(stream)]() mutable {
      auto connection = std::make_unique<SocketConnection>(loop);
      if (connection->attach_stream(std::move(stream))) (*acceptor)(std::move(connection));
    });
  });
}

Traffic PosixHost::get_traffic() const {
  Traffic traffic;
  for (const NamedLoop& entry : loops_) entry.loop->add_traffic(traffic);
  return traffic;
}

std::uint16_t PosixHost::get_listen_port() const { return connector_->get_listen_port(); }

void PosixHost::start() {
  CHECK(threads_.empty());
  threads_.push_back(start_thread("connector", [this] { connector_->run(); }));
  for (const NamedLoop& entry : loops_) {
    threads_.push_back(start_thread(entry.name, [this, &entry] {
      if (entry.name == prioritized_loop_name_) raise_thread_priority(entry.name);
      entry.loop->run();
    }));
  }
}

void PosixHost::stop() {
  connector_->request_stop();
  for (const NamedLoop& entry : loops_) entry.loop->request_stop();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  // The destruction of a task may post another one, to any loop.
  for (bool has_discarded = true; std::exchange(has_discarded, false);) {
    for (const NamedLoop& entry : loops_) has_discarded |= entry.loop->discard_tasks();
  }
}

}  // namespace tillerkv

// Runs a client on its own thread, and on a new one after fork.
#include <pthread.h>

#include <filesystem>
#include <system_error>
#include <thread>

#include "client/client_core.h"
#include "client/session/session_services.h"
#include "common/detached_thread.h"
#include "common/logging.h"
#include "runtime/memory_limit.h"
#include "runtime/posix_host.h"

namespace tillerkv {
namespace client {
namespace {

using detail::fork_count;

constexpr Timeout kSessionCloseTimeout = 1s;

thread_local const ClientThread* current_thread = nullptr;

class HostThread : public ClientThread {
 public:
  explicit HostThread(EventLoop& loop) {
    [[maybe_unused]] static const bool is_registered = [] {
      CHECK(::pthread_atfork(nullptr, nullptr, [] { ++fork_count; }) == 0);
      return true;
    }();
    loop.post([this] { current_thread = this; });
  }

  bool is_current() const override { return current_thread == this && !is_lost_by_fork(); }
  void set_current(bool is_current) const override { current_thread = is_current ? this : nullptr; }
  bool is_lost_by_fork() const override { return fork_count.load(std::memory_order_relaxed) != initial_fork_count_; }
  Instant get_time() const override { return std::chrono::steady_clock::now(); }

 private:
  std::uint32_t initial_fork_count_ = fork_count;
};

// The cores whose calls std::exit waits for.
class ExitList {
 public:
  static void add_core(const std::shared_ptr<ClientCore>& core) {
    ExitList& list = get_instance();
    const std::lock_guard lock(list.mutex_);
    std::erase_if(list.cores_, [](const auto& entry) { return entry.expired(); });
    list.cores_.push_back(core);
  }

 private:
  ExitList() {
    const auto unlock = [] { get_instance().mutex_.unlock(); };
    CHECK(::pthread_atfork([] { get_instance().mutex_.lock(); }, unlock, unlock) == 0);
    CHECK(std::atexit(finish_calls) == 0);
  }

  static ExitList& get_instance() {
    static ExitList& list = *new ExitList;
    return list;
  }

  static void finish_calls() {
    std::unique_lock lock(get_instance().mutex_);
    const std::vector<std::weak_ptr<ClientCore>> cores = get_instance().cores_;
    lock.unlock();
    for (const auto& entry : cores) {
      if (const auto core = entry.lock(); core && !core->finish_calls(Timeout::max()).wait()) {
        write_fatal_log("tillerkv: exit was called on the client's thread, and left calls of run or commit unfinished");
      }
    }
    flush_log();
  }

  std::mutex mutex_;
  std::vector<std::weak_ptr<ClientCore>> cores_;
};

// A core and the host that runs it.
class HostedCore {
 public:
  // Throws std::system_error if the process cannot get a thread or a descriptor.
  HostedCore(std::unique_ptr<PosixHost> host, const std::vector<std::string>& addresses, const ConnectOptions& options,
             const ClientCore* parent) {
    EventLoop& loop = host->create_loop("tillerkv-client");
    core_ = ClientCore::create_core(loop, host->create_loop("tillerkv-renew"), std::make_unique<HostThread>(loop),
                                    addresses, options, parent);
    try {
      host->start();
    } catch (const std::system_error&) {
      host->stop();
      core_->close();
      throw;
    }
    shutdown_->host = std::move(host);
    if (options.finishes_calls_at_exit) ExitList::add_core(core_);
  }

  ~HostedCore() { close(Timeout::max()); }

  const std::shared_ptr<ClientCore>& get_core() const { return core_; }

  void close(Timeout timeout) {
    const bool is_on_loop = core_->is_on_loop();
    Future<void> calls = core_->finish_calls(timeout);
    const bool is_immediate = is_on_loop && calls.await_ready();
    calls.then([core = core_, shutdown = shutdown_, is_immediate](const Result<void>&) {
      // The core closes in a task of its own, because the caller may be a callback of an operation that is half done.
      core->post_final_task([core, shutdown, is_immediate] {
        const auto close_core = [core, shutdown] {
          core->close();
          shutdown->is_core_closed = true;
          shutdown->is_core_closed.notify_all();
        };
        if (is_immediate) return close_core();
        core->get_sessions().close_all_sessions(core->compute_deadline(kSessionCloseTimeout), [core, close_core] {
          core->get_session_services().leases.end_all_leases(close_core);
        });
      });
    });
    if (!is_on_loop) return shutdown_->destroy_host();
    if (is_immediate) core_->refuse_operations();
    // A thread cannot join itself.
    try {
      if (!std::exchange(has_shutdown_thread_, true))
        start_detached_thread([shutdown = shutdown_] { shutdown->destroy_host(); });
    } catch (const std::system_error&) {
      has_shutdown_thread_ = false;  // The destructor tries again.
    }
  }

 private:
  // Shared with the threads that close the core.
  struct Shutdown {
    // Not on the core's thread.
    void destroy_host() {
      is_core_closed.wait(false);
      const std::lock_guard lock(mutex);
      host.reset();
    }

    std::atomic<bool> is_core_closed = false;
    std::mutex mutex;  // Guards `host`.
    std::unique_ptr<PosixHost> host;
  };

  const std::shared_ptr<Shutdown> shutdown_ = std::make_shared<Shutdown>();
  std::shared_ptr<ClientCore> core_;
  bool has_shutdown_thread_ = false;  // Used only on the loop.
};

Result<std::unique_ptr<HostedCore>> start_core(const std::vector<std::string>& addresses, const ConnectOptions& options,
                                               const ClientCore* parent) {
  try {
    Result<std::unique_ptr<PosixHost>> host = PosixHost::create({.tls_directory = options.tls_directory});
    RETURN_IF_ERROR(host);
    return std::make_unique<HostedCore>(std::move(*host), addresses, options, parent);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::io_error, "cannot start the client's thread: {}", error.what());
  }
}

// A core that was inherited through fork is never destroyed: its threads are gone and its sockets are the parent's.
class ThreadedOwner : public ClientOwner {
 public:
  ThreadedOwner(std::unique_ptr<HostedCore> core, std::vector<std::string> addresses, ConnectOptions options)
      : current_(core.release()), addresses_(std::move(addresses)), options_(std::move(options)) {}

  ~ThreadedOwner() override {
    if (!current_.load()->get_core()->is_lost_by_fork()) delete current_.load();
  }

  const std::shared_ptr<ClientCore>& get_core() override {
    HostedCore* hosted = current_.load(std::memory_order_acquire);
    if (!hosted->get_core()->is_lost_by_fork() || is_closed_) return hosted->get_core();
    // No mutex, which another thread could hold at the next fork. If this fails, calls fail on the inherited core.
    Result<std::unique_ptr<HostedCore>> replacement = start_core(addresses_, options_, hosted->get_core().get());
    if (replacement && current_.compare_exchange_strong(hosted, replacement->get())) hosted = replacement->release();
    return hosted->get_core();
  }

  void close(Timeout timeout) override {
    is_closed_ = true;
    if (HostedCore* hosted = current_; !hosted->get_core()->is_lost_by_fork()) hosted->close(timeout);
  }

 private:
  std::atomic<HostedCore*> current_;
  std::atomic<bool> is_closed_ = false;
  std::vector<std::string> addresses_;
  ConnectOptions options_;
};

}  // namespace
}  // namespace client

std::atomic<std::uint32_t> detail::fork_count = 0;

Error detail::make_fork_error() {
  return format_error(ErrorCode::closed, "this object was created before fork: create a new one from the database");
}

bool detail::is_client_thread() { return client::current_thread != nullptr; }

std::size_t get_default_cache_memory_bytes() {
  static const std::size_t default_bytes = std::min(std::size_t{1} << 30, read_memory_limit_bytes() / 4);
  return default_bytes;
}

Result<Database> connect(std::string_view addresses, const ConnectOptions& given_options) {
  ConnectOptions options = given_options;
  if (options.tls_directory.empty()) options.tls_directory = get_default_tls_directory();
  // A forked child reads the files again, possibly from another working directory.
  std::error_code error;
  if (const auto path = std::filesystem::absolute(options.tls_directory, error); !error) options.tls_directory = path;
  Result<std::vector<std::string>> parsed_addresses = client::validate_connect_arguments(addresses, options);
  RETURN_IF_ERROR(parsed_addresses);
  Result<std::unique_ptr<client::HostedCore>> core = client::start_core(*parsed_addresses, options, nullptr);
  RETURN_IF_ERROR(core);
  return Database(std::make_shared<client::ThreadedOwner>(std::move(*core), std::move(*parsed_addresses), options));
}

}  // namespace tillerkv

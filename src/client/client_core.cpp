#include "client/client_core.h"

#include <algorithm>

#include "client/client_factory.h"
#include "client/session/session_services.h"

namespace tillerkv {
namespace client {
namespace {

// Keeps the arithmetic on deadlines from overflowing.
constexpr Timeout kMaxTimeout = 24h * 365;
constexpr Timeout kMinIdleTimeout = 10ms;
constexpr Timeout kMaxIdleTimeout = 1h;

class EmbeddedOwner : public ClientOwner {
 public:
  explicit EmbeddedOwner(std::shared_ptr<ClientCore> core) : core_(std::move(core)) {}
  ~EmbeddedOwner() override { core_->close(); }

  const std::shared_ptr<ClientCore>& get_core() override { return core_; }
  void close(Timeout /*timeout*/) override { core_->close(); }

 private:
  std::shared_ptr<ClientCore> core_;
};

}  // namespace

std::shared_ptr<ClientCore> ClientCore::create_core(EventLoop& loop, EventLoop& renewal_loop,
                                                    std::unique_ptr<ClientThread> thread,
                                                    std::vector<std::string> addresses, const ConnectOptions& options,
                                                    const ClientCore* parent) {
  auto core = std::make_shared<ClientCore>(loop, std::move(thread));
  core->allows_inline_calls_ = options.allows_inline_calls && core->thread_;
  core->delays_.emplace(loop, core);
  core->watches_.emplace(core);
  core->range_cache_.emplace(core, options.cache_memory_bytes);
  core->dispatcher_.emplace(loop, core, *core->delays_, core->counters_, *core->watches_, *core->range_cache_,
                            std::move(addresses), options, parent ? &*parent->dispatcher_ : nullptr);
  core->client_ids_.emplace(loop);
  core->sessions_.emplace(loop, core, *core->dispatcher_, *core->delays_);
  core->hot_keys_.emplace(loop, *core->delays_);
  core->session_services_ = std::make_shared<SessionServices>(core, renewal_loop);
  return core;
}

Error ClientCore::get_closed_error() const {
  return is_lost_by_fork() ? detail::make_fork_error() : make_closed_error();
}

Instant ClientCore::compute_deadline(Timeout timeout) const {
  if (!thread_ && is_closed_) return {};
  return (thread_ ? thread_->get_time() : loop_.get_time()) + std::clamp(timeout, Timeout::zero(), kMaxTimeout);
}

Future<void> ClientCore::finish_calls(Timeout timeout) {
  if (!is_lost_by_fork()) calls_.refuse_calls();
  const auto complete = [](const Promise<void>& promise) { promise.set_result({}); };
  return start_operation<void>(
      [this, complete, limit = compute_deadline(timeout)](Promise<void> promise) {
        closing_source_.request_stop();
        session_services_->leases.set_finishing_calls(true);
        wait_for_calls(*this, calls_, limit, [this, complete, promise = std::move(promise)] {
          session_services_->leases.set_finishing_calls(false);
          complete(promise);
        });
      },
      complete);
}

bool ClientCore::post_task(Task task) {
  if (is_lost_by_fork()) return false;
  const std::lock_guard lock(post_mutex_);
  if (is_accepting_tasks_) loop_.post(std::move(task));
  return is_accepting_tasks_;
}

void ClientCore::post_final_task(Task task) {
  const std::lock_guard lock(post_mutex_);
  if (std::exchange(is_accepting_tasks_, false)) loop_.post(std::move(task));
}

ClientCore::LoopLock ClientCore::try_lock_loop() {
  if (!allows_inline_calls_ || detail::is_client_thread() || is_lost_by_fork()) return nullptr;
  {
    // The loop exists while the core accepts tasks, and cannot end while it is acquired.
    const std::lock_guard lock(post_mutex_);
    if (!is_accepting_tasks_ || !loop_.try_acquire()) return nullptr;
  }
  thread_->set_current(true);
  LoopLock lock(this);
  loop_.run_posted_tasks();
  return lock;
}

void LoopUnlocker::operator()(ClientCore* core) const {
  core->thread_->set_current(false);
  core->loop_.release();
}

void ClientCore::close() {
  if (std::exchange(is_closed_, true)) return;
  calls_.refuse_calls();
  refuse_operations();
  {
    const std::lock_guard lock(post_mutex_);
    is_accepting_tasks_ = false;
  }
  sessions_->stop_acknowledgements();
  session_services_->close();
  hot_keys_->close();
  range_cache_->close();
  watches_->close();
  dispatcher_->close();
  delays_->close();
  std::unique_lock lock(post_mutex_);
  has_ended_operations_ = true;
  std::vector<Task> tasks = std::exchange(after_close_tasks_, {});
  lock.unlock();
  for (Task& task : tasks) task();
}

void ClientCore::finish_after_close(std::shared_ptr<AcceptedCall> call) {
  if (!is_lost_by_fork()) run_after_close([call = std::move(call)] { call->finish_call({}, ErrorCode::closed); });
}

void ClientCore::run_after_close(Task task) {
  std::unique_lock lock(post_mutex_);
  if (!has_ended_operations_) return after_close_tasks_.push_back(std::move(task));
  lock.unlock();
  task();
}

Future<void> sleep_for(ClientCore& core, Timeout delay) {
  return core.start_operation<void>([&core, time = core.compute_deadline(delay)](Promise<void> promise) {
    core.get_delays().schedule_task(time, [&core, promise = std::move(promise)] {
      promise.set_result(core.is_closed() ? std::unexpected(make_closed_error()) : Result<void>());
    });
  });
}

Result<std::vector<std::string>> validate_connect_arguments(std::string_view addresses, const ConnectOptions& options) {
  if (options.idle_timeout < kMinIdleTimeout || options.idle_timeout > kMaxIdleTimeout) {
    return make_error(ErrorCode::invalid_argument, "idle_timeout {} ms is outside {} to {} ms",
                      to_milliseconds(options.idle_timeout), to_milliseconds(kMinIdleTimeout),
                      to_milliseconds(kMaxIdleTimeout));
  }
  return parse_addresses(addresses);
}

}  // namespace client

Result<Database> create_database(EventLoop& loop, std::string_view addresses, const ConnectOptions& options,
                                 EventLoop* renewal_loop) {
  Result<std::vector<std::string>> parsed_addresses = client::validate_connect_arguments(addresses, options);
  RETURN_IF_ERROR(parsed_addresses);
  return Database(std::make_shared<client::EmbeddedOwner>(client::ClientCore::create_core(
      loop, renewal_loop ? *renewal_loop : loop, nullptr, std::move(*parsed_addresses), options)));
}

}  // namespace tillerkv

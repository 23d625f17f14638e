#include "runtime/blocking.h"

#include <condition_variable>
#include <mutex>
#include <random>
#include <thread>

namespace tillerkv::blocking {
namespace {

class SystemThread final : public Thread {
 public:
  explicit SystemThread(Task task) : thread_(std::move(task)) {}

 private:
  std::jthread thread_;
};

class SystemRuntime final : public Runtime {
 public:
  Instant get_time() override { return std::chrono::steady_clock::now(); }

  std::uint64_t get_unix_time_ms() override {
    return to_milliseconds(std::chrono::system_clock::now().time_since_epoch());
  }

  std::uint64_t draw_random() override {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>()(device);
  }

  void sleep_until(Instant time, const std::stop_token& stop_token) override {
    if (!stop_token.stop_possible()) return std::this_thread::sleep_until(time);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, stop_token, time, [] { return false; });
  }

  std::unique_ptr<Thread> start_thread(Task task) override { return std::make_unique<SystemThread>(std::move(task)); }

  void prepare_wait(absl::FunctionRef<bool()> /*is_ready*/) override {}
};

Runtime* replaced_runtime = nullptr;

}  // namespace

Runtime& get_runtime() {
  static SystemRuntime system_runtime;
  return replaced_runtime != nullptr ? *replaced_runtime : system_runtime;
}

void set_runtime(Runtime* runtime) { replaced_runtime = runtime; }

}  // namespace tillerkv::blocking

#include "tests/simulation/harness/simulated_process.h"

#include "client/client_factory.h"
#include "common/logging.h"

namespace tillerkv::simulation {
namespace {

constexpr Duration kMinPollInterval = 200us;
constexpr Duration kMaxPollInterval = 50ms;

void block_until(absl::FunctionRef<bool()> is_ready) {
  for (Duration delay = kMinPollInterval; !is_ready(); delay = std::min(delay * 3 / 2, kMaxPollInterval)) {
    block_running_loop(delay);
  }
}

class FiberThread final : public blocking::Thread {
 public:
  FiberThread(SimulatedHost& host, Task task) : loop_(host.create_loop("thread")) {
    loop_.post([this, task = std::move(task)] mutable {
      std::exchange(task, nullptr)();
      has_ended_ = true;
    });
  }

  ~FiberThread() override {
    block_until([this] { return has_ended_; });
    loop_.stop_thread();
  }

 private:
  SimulatedLoop& loop_;
  bool has_ended_ = false;
};

// Serves the host whose loop is running.
class FiberRuntime final : public blocking::Runtime {
 public:
  Instant get_time() override { return get_loop().get_time(); }
  std::uint64_t get_unix_time_ms() override { return get_loop().get_unix_time_ms(); }
  std::uint64_t draw_random() override { return get_loop().draw_random(); }

  void sleep_until(Instant time, const std::stop_token& stop_token) override {
    while (get_time() < time && !stop_token.stop_requested()) {
      block_running_loop(std::min<Duration>(time - get_time(), 4 * kMaxPollInterval));
    }
  }

  std::unique_ptr<blocking::Thread> start_thread(Task task) override {
    return std::make_unique<FiberThread>(get_loop().get_host(), std::move(task));
  }

  void prepare_wait(absl::FunctionRef<bool()> is_ready) override { block_until(is_ready); }

 private:
  static SimulatedLoop& get_loop() {
    CHECK(SimulatedLoop::get_running_loop() != nullptr);
    return *SimulatedLoop::get_running_loop();
  }
};

FiberRuntime fiber_runtime;
int process_count = 0;

class ProcessTarget final : public Target {
 public:
  ProcessTarget(const SimulatedProcess& process, SimulatedRandom& random, std::shared_ptr<MemoryTarget> storage,
                const TargetFaults& faults)
      : process_(process), random_(random), storage_(std::move(storage)), faults_(faults) {}

  const std::string& get_location() const override { return storage_->get_location(); }

  Result<std::string> read_object(const std::string& name, std::uint64_t offset, std::uint64_t max_bytes) override {
    RETURN_IF_ERROR(delay_access(/*error_probability=*/0));
    return storage_->read_object(name, offset, max_bytes);
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory, const std::string& after_name) override {
    RETURN_IF_ERROR(delay_access(/*error_probability=*/0));
    return storage_->list_objects(directory, after_name);
  }

  Result<void> create_object(const std::string& name, std::string_view bytes) override {
    RETURN_IF_ERROR(delay_access(faults_.refuses_row_files && name.ends_with(".rows") ? 1 : faults_.error_probability));
    RETURN_IF_ERROR(storage_->create_object(name, bytes));
    return delay_access(faults_.error_probability);
  }

  Result<void> remove_object(const std::string& name) override {
    RETURN_IF_ERROR(delay_access(faults_.error_probability));
    return storage_->remove_object(name);
  }

 private:
  Result<void> delay_access(double error_probability) {
    block_running_loop(random_.draw_logarithmic(Duration(20us), Duration(2ms)));
    if (process_.is_killed()) return make_error(ErrorCode::closed, "the process was killed");
    if (random_.draw_bool(error_probability)) return make_error(ErrorCode::unavailable, "injected error of the target");
    return {};
  }

  const SimulatedProcess& process_;
  SimulatedRandom& random_;
  std::shared_ptr<MemoryTarget> storage_;
  TargetFaults faults_;
};

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedNetwork& network, const SimulatedCluster& cluster, const std::string& name,
                                   Main main)
    : cluster_(cluster), host_(network, name + ":1"), client_loop_(host_.create_loop("client")) {
  if (process_count++ == 0) blocking::set_runtime(&fiber_runtime);
  SimulatedLoop& main_loop = host_.create_loop("main");
  main_loop.post([this, main = std::move(main)] {
    Result<void> result = main(*this);
    LOG_INFO("the process ends: {}", result ? "success" : result.error().message);
    for (const Database& database : databases_) database.close();
    result_ = std::move(result);
  });
}

SimulatedProcess::~SimulatedProcess() {
  CHECK(has_ended());
  databases_.clear();
  if (--process_count == 0) blocking::set_runtime(nullptr);
}

void SimulatedProcess::kill_process() {
  if (!has_ended() && !is_killed_) LOG_INFO("killing {}", host_.get_address());
  is_killed_ = true;
  for (const Database& database : databases_) database.close();
}

Database SimulatedProcess::connect_client() {
  std::vector<std::string> addresses;
  for (const Machine* machine : cluster_.get_machines()) {
    if (!machine->is_table) addresses.push_back(machine->address);
  }
  std::swap(addresses.front(), host_.get_scheduler().get_random().draw_element(addresses));
  const Database database = create_database(client_loop_, fmt::format("{}", fmt::join(addresses, ","))).value();
  if (is_killed_) database.close();
  return databases_.emplace_back(database);
}

std::shared_ptr<Target> SimulatedProcess::open_target(std::shared_ptr<MemoryTarget> storage,
                                                      const TargetFaults& faults) {
  return std::make_shared<ProcessTarget>(*this, host_.get_scheduler().get_random(), std::move(storage), faults);
}

}  // namespace tillerkv::simulation

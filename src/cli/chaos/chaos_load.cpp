#include "cli/chaos/chaos_load.h"

#include <fmt/ranges.h>

#include <cmath>
#include <fstream>
#include <future>

#include "checker/history/history_file.h"
#include "client/client_factory.h"
#include "runtime/descriptor.h"

namespace tillerkv::cli {
namespace {

constexpr double kActionsPerSecondPerThread = 10'000;
constexpr std::size_t kMaxDatabasesPerThread = 5;
// One database of each thread has this limit, so that ranges are evicted.
constexpr std::size_t kSmallCacheBytes = 16 << 10;
// The checker compares each feed with the commits of all threads.
constexpr std::size_t kFeedCount = 2;
constexpr Duration kFinishTimeout = 60s;
// An action that is in progress for this long still does not reduce the rate.
constexpr Duration kActionDurationAllowance = 200ms;

}  // namespace

checker::Time get_history_time() {
  const auto get_monotonic_time = [] { return Duration(std::chrono::steady_clock::now().time_since_epoch()); };
  static const Duration offset = std::chrono::system_clock::now().time_since_epoch() - get_monotonic_time();
  return (get_monotonic_time() + offset).count();
}

Result<void> save_history(const checker::History& history, const std::string& path) {
  std::ofstream file(path, std::ios::binary);
  checker::write_history(history, file);
  file.close();
  if (!file) return make_error(ErrorCode::io_error, "cannot write {}: {}", path, describe_errno());
  return {};
}

Result<std::unique_ptr<RecordedLoad>> RecordedLoad::start_load(const LoadArguments& arguments,
                                                               const std::vector<std::string>& node_addresses,
                                                               const std::vector<std::string>& table_addresses) {
  auto host = PosixHost::create({});
  RETURN_IF_ERROR(host);
  std::unique_ptr<RecordedLoad> load(new RecordedLoad);
  load->host_ = std::move(*host);
  const int thread_count =
      arguments.thread_count != 0
          ? arguments.thread_count
          : static_cast<int>(std::ceil(arguments.workload.actions_per_second / kActionsPerSecondPerThread));
  std::vector<std::string> addresses = node_addresses;
  for (int index = 0; index < thread_count; ++index) {
    Worker& worker = load->workers_.emplace_back();
    worker.loop = &load->host_->create_loop("load");
    while (worker.databases.size() < std::min(addresses.size(), kMaxDatabasesPerThread)) {
      ConnectOptions options;
      if (worker.databases.size() == 1) options.cache_memory_bytes = kSmallCacheBytes;
      Result<Database> database = create_database(*worker.loop, fmt::format("{}", fmt::join(addresses, ",")), options);
      RETURN_IF_ERROR(database);
      worker.databases.push_back(std::move(*database));
      std::ranges::rotate(addresses, addresses.begin() + 1);
    }
    checker::WorkloadOptions options = arguments.workload;
    options.name += fmt::format("-{}", index);
    const double concurrency = arguments.workload.actions_per_second * to_seconds(kActionDurationAllowance);
    options.max_concurrency = static_cast<std::size_t>(std::clamp(concurrency, 64.0, 2000.0));
    options.actions_per_second /= thread_count;
    options.leaderless_snapshots_per_second /= thread_count;
    options.feed_count = index == 0 ? kFeedCount : 0;
    options.deletion_percent = options.queue_percent = 1;
    options.get_time = get_history_time;
    worker.workload = std::make_unique<checker::Workload>(*worker.loop, worker.databases, options, worker.history);
    worker.loop->post([&worker] { worker.workload->start_actions(); });
  }
  EventLoop& log_loop = load->host_->create_loop("log-observer");
  for (const std::string& address : table_addresses) {
    load->log_observers_.emplace_back(log_loop, address, load->log_history_);
  }
  load->host_->start();
  return load;
}

RecordedLoad::~RecordedLoad() { stop_workers(); }

void RecordedLoad::stop_workers() {
  host_->stop();
  for (const Worker& worker : workers_) {
    for (const Database& database : worker.databases) database.close();
  }
}

std::uint64_t RecordedLoad::get_commit_count() {
  std::uint64_t commit_count = 0;
  for (Worker& worker : workers_) {
    std::packaged_task<std::uint64_t()> task([&worker] { return worker.workload->get_commit_count(); });
    std::future<std::uint64_t> count = task.get_future();
    worker.loop->post(std::move(task));
    commit_count += count.get();
  }
  return commit_count;
}

Result<void> RecordedLoad::finish_load(checker::History& history) {
  const auto start_step = [](Worker& worker, auto step) {
    std::promise<Result<void>> completion;
    std::future<Result<void>> future = completion.get_future();
    worker.loop->post([&worker, step, completion = std::move(completion)]() mutable {
      std::invoke(step, *worker.workload, kFinishTimeout)
          .then([completion = std::move(completion)](Result<void> result) mutable {
            completion.set_value(std::move(result));
          });
    });
    return future;
  };
  std::vector<std::future<Result<void>>> stops;
  stops.reserve(workers_.size());
  for (Worker& worker : workers_) stops.push_back(start_step(worker, &checker::Workload::stop_actions));
  Result<void> first_failure;
  for (auto& stop : stops) {
    if (Result<void> result = stop.get(); first_failure) first_failure = std::move(result);
  }
  if (first_failure) first_failure = start_step(workers_.front(), &checker::Workload::finish_actions).get();
  stop_workers();
  for (Worker& worker : workers_) {
    std::ranges::move(worker.history.feed_batches, std::back_inserter(history.feed_batches));
    std::ranges::move(worker.history.lease_facts, std::back_inserter(history.lease_facts));
    for (auto& events = worker.history.events; !events.empty(); events.pop_front()) {
      history.events.push_back(std::move(events.front()));
    }
  }
  history.records = std::move(log_history_.records);
  return first_failure;
}

}  // namespace tillerkv::cli

#include "bench/arcade/parallel.h"

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace tillerkv::bench {
namespace {

constexpr std::size_t kTasksPerClient = 8;

struct Progress {
  std::size_t task_count;
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> completed_count = 0;
};

Future<void> run_tasks(Database client, std::size_t client_index, const IndexedTask& task, Progress& progress) {
  // Continues on the client's thread.
  Result<void> result = co_await client.sleep_for(1ms);
  for (std::size_t index = 0; result && (index = progress.next_index++) < progress.task_count;) {
    result = co_await task(client_index, index);
    ++progress.completed_count;
  }
  progress.next_index = progress.task_count;
  co_return result;
}

}  // namespace

Result<void> run_in_parallel(std::span<const Database> clients, std::size_t task_count, std::string_view activity,
                             const IndexedTask& task) {
  Progress progress{task_count};
  std::vector<Future<void>> runners;
  runners.reserve(clients.size() * kTasksPerClient);
  for (std::size_t index = 0; index < clients.size() * kTasksPerClient; ++index) {
    runners.push_back(run_tasks(clients[index % clients.size()], index % clients.size(), task, progress));
  }
  for (int poll_count = 1; !std::ranges::all_of(runners, &Future<void>::await_ready); ++poll_count) {
    std::this_thread::sleep_for(10ms);
    if (poll_count % 200 == 0) fmt::print(stderr, "{}: {}%\n", activity, 100 * progress.completed_count / task_count);
  }
  for (Future<void>& runner : runners) {
    if (Result<void> result = runner.wait(); !result) {
      return make_error(result.error().code, "{}: {}", activity, result.error().message);
    }
  }
  return {};
}

}  // namespace tillerkv::bench

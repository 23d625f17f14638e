// Runs the recording workload against a real cluster.
#pragma once

#include <list>

#include "checker/workload/workload.h"
#include "cli/chaos/chaos_log_observer.h"
#include "runtime/posix_host.h"

namespace tillerkv::cli {

// Returns the wall-clock time of the first call plus the monotonic time since, so that a clock step changes nothing.
checker::Time get_history_time();

Result<void> save_history(const checker::History& history, const std::string& path);

struct LoadArguments {
  // Its rates are totals over all threads. Its max_concurrency is derived from them.
  checker::WorkloadOptions workload;
  int thread_count = 0;  // 0: as many as the rate needs.
};

class RecordedLoad {
 public:
  // Starts the load, and follows the committed log of each table server.
  static Result<std::unique_ptr<RecordedLoad>> start_load(const LoadArguments& arguments,
                                                          const std::vector<std::string>& node_addresses,
                                                          const std::vector<std::string>& table_addresses);
  ~RecordedLoad();

  // The number of write commits that were acknowledged so far.
  std::uint64_t get_commit_count();
  // Ends the load and moves its history into `history`, also after an error. See Workload::finish_actions.
  Result<void> finish_load(checker::History& history);

 private:
  struct Worker {
    EventLoop* loop = nullptr;
    checker::History history;
    std::vector<Database> databases;
    std::unique_ptr<checker::Workload> workload;
  };

  RecordedLoad() = default;
  void stop_workers();

  std::unique_ptr<PosixHost> host_;
  std::list<Worker> workers_;
  checker::History log_history_;
  std::list<LogObserver> log_observers_;
};

}  // namespace tillerkv::cli

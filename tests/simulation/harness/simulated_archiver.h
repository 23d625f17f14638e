#pragma once

#include <map>

#include "archive/writer/log_receiver.h"
#include "checker/history/history.h"
#include "runtime/event_loop.h"
#include "tests/support/memory_target.h"

namespace tillerkv::simulation {

// Archives the simulated cluster. It drives the production ArchiveWriter from one coroutine instead of threads, and
// reopens it at random, as after a crash.
class SimulatedArchiver {
 public:
  SimulatedArchiver(EventLoop& loop, Database database) : loop_(loop), client_(std::move(database), 500ms) {}

  // Call it on the loop. Steps follow until the archive holds a version that was confirmed after request_stop.
  void start_step();
  void request_stop() { is_stopping_ = true; }
  bool has_stopped() const { return has_stopped_; }
  // Adds restores of random versions to `history`, as reads at those versions. Fails if the newest version or a sampled
  // one, with its queues and system rows, differs from the cluster.
  Result<void> record_restores(checker::History& history);

 private:
  Future<void> run_step();
  Future<void> archive_log();
  Future<std::string> read_rows(KeyRange range, Version version);
  Future<void> copy_ranges(std::vector<KeyRange> ranges, std::optional<Version> version);
  Future<void> close_gap(proto::ArchiveGap gap);
  Version get_last_version() const;

  EventLoop& loop_;
  client::RawClient client_;
  std::shared_ptr<MemoryTarget> target_ = std::make_shared<MemoryTarget>();
  const ArchivePolicy policy_{.merge_file_count = 4, .unmerged_file_count = 1, .min_refresh_log_bytes = 30'000};
  std::unique_ptr<ArchiveWriter> writer_;
  bool is_stopping_ = false;
  bool has_stopped_ = false;
  std::map<Version, std::string> cluster_rows_;  // All rows at some versions. The last is the final one.
  checker::Time stop_time_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv::simulation

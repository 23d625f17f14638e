#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "table/shard/range_index.h"
#include "table/shard/write_history.h"

namespace tillerkv {

// Finds out which ranges were written between two recent versions. One pass over the history answers all the checks
// that were waiting when it began, and runs in short steps.
class ResumeChecker {
 public:
  struct Check : IndexedRange {
    Version version;  // The writes in (version, last_version] count. The history has them when the check is added.
    Version last_version;
    // For the handler.
    std::uint64_t channel_id;
    std::uint64_t stream_id;
    std::uint64_t subscription_id;
    // The result. Also true if the history has discarded those writes meanwhile.
    bool may_have_changed = false;
  };

  // `handle_result` is called once for each check.
  ResumeChecker(EventLoop& loop, const WriteHistory& history, std::function<void(const Check&)> handle_result);

  // Returns false if too many checks are waiting.
  bool add_check(Check check);

 private:
  struct Pass {
    std::deque<Check> checks;
    std::unique_ptr<RangeIndex> index = std::make_unique<RangeIndex>();  // Null once the scan has ended.
    std::size_t indexed_count = 0;
    Version min_version = std::numeric_limits<Version>::max();
    Version missed_version = 0;  // The history discarded writes through this version before the scan reached them.
    std::uint64_t next_block_number = 0;
    std::uint64_t end_block_number = 0;
  };

  void run_step();
  void index_checks(Pass& pass);
  void scan_block(Pass& pass);
  void report_results(Pass& pass);

  const WriteHistory& history_;
  std::function<void(const Check&)> handle_result_;
  std::deque<Check> waiting_checks_;
  std::size_t waiting_bytes_ = 0;
  std::optional<Pass> pass_;
  std::unique_ptr<Timer> step_timer_;
};

}  // namespace tillerkv

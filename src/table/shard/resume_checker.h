#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "common/range_index.h"
#include "runtime/event_loop.h"
#include "table/shard/write_history.h"

namespace tillerkv {

// Finds out which ranges were written between two recent versions. One pass over the history answers all the checks
// that were waiting when it began, and runs in short steps. A check is in the index only from its version to the first
// later write to its range, so a pass costs the sum of the checks and the writes, and not their product.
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
  using Checks = std::multimap<Version, Check>;  // By Check::version.

  struct Pass {
    Checks checks;
    std::unique_ptr<RangeIndex> index = std::make_unique<RangeIndex>();  // Null once the scan has ended.
    Checks::iterator next_check;                                         // The first that was never in the index.
    std::size_t indexed_count = 0;
    Version missed_version = 0;  // The history discarded writes through this version before the scan reached them.
    std::uint64_t next_block_number = 0;
    std::size_t next_write_index = 0;  // In that block.
    std::uint64_t end_block_number = 0;
  };

  void start_pass();
  void run_step();
  // Adds the checks below `version` to the index. Returns false if indexed_count reaches `max_indexed_count` first.
  static bool index_checks(Pass& pass, Version version, std::size_t max_indexed_count);
  // Returns false if the step must end.
  bool scan_block(Pass& pass, std::size_t max_indexed_count);
  void report_results(Pass& pass);

  const WriteHistory& history_;
  std::function<void(const Check&)> handle_result_;
  Checks waiting_checks_;
  std::size_t waiting_bytes_ = 0;
  std::optional<Pass> pass_;
  std::unique_ptr<Timer> step_timer_;
};

}  // namespace tillerkv

#pragma once

#include <string>

#include "client/layers/queue_rows.h"
#include "common/time.h"

namespace tillerkv::client {

// Removes the "t" rows of replaced and cancelled timers before their time. `enqueue` and `cancel_message` cannot,
// because they do not read. The sweeper scans the rows that are not due, one page at a time, and ever more rarely while
// it finds nothing to remove.
class QueueSweeper {
 public:
  explicit QueueSweeper(Instant now);

  Instant get_due_time() const { return due_time_; }
  // Commits `transaction` if the page has outdated rows. An error only delays the next page.
  Future<void> sweep_page(const QueueRows& rows, Transaction transaction, std::uint64_t unix_time, Instant now);

 private:
  std::string cursor_;  // The beginning of the next page. Empty between passes.
  std::uint32_t row_limit_;
  Duration pass_delay_;
  Instant due_time_;
};

}  // namespace tillerkv::client

#pragma once

#include <functional>
#include <memory>

#include "leader/leader_options.h"
#include "leader/outcomes/client_cache.h"
#include "leader/outcomes/scoped_reader.h"
#include "leader/ownership/lease_loader.h"
#include "leader/pipeline/resolver.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Scans the stored client rows into a new cache, in the background. A leader with a preloaded cache reads the store for
// neither an idle client ID nor a new one. See journal/client-cache.md.
class ClientPreloader {
 public:
  // `resolver` receives every client row that is written after `base`. The scan waits while `is_replay_behind`,
  // since both use one thread and one link.
  ClientPreloader(EventLoop& loop, RowReader& rows, const LeaderOptions& options, Resolver& resolver,
                  const CommitPoint& base, std::function<bool()> is_replay_behind);

 private:
  void read_rows();
  void handle_reply(const Result<RowSet>& reply);

  ScopedReader reader_;
  const Resolver& resolver_;
  ClientCache& cache_;
  CommitPoint base_;
  std::function<bool()> is_replay_behind_;
  std::size_t remaining_row_count_;
  KeyRange remaining_range_;
  std::unique_ptr<Timer> read_timer_;
  LeaseLoader lease_loader_;  // The lease table is small, and is read without the delay.
};

}  // namespace tillerkv

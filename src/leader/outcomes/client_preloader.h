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
  enum class Priority : std::uint8_t {
    paused,  // The replay is behind, and uses the same thread and link.
    low,     // On a standby.
    high,    // On the leader, where each row that is missing costs several times as much as its scan.
  };

  // `resolver` receives every client row that is written after `base`.
  ClientPreloader(EventLoop& loop, RowReader& rows, const LeaderOptions& options, Resolver& resolver,
                  const CommitPoint& base, std::function<Priority()> get_priority);

 private:
  void read_rows();
  void handle_reply(Result<RowSet>& reply, std::uint32_t row_limit);
  void cache_rows();

  ScopedReader reader_;
  const Resolver& resolver_;
  ClientCache& cache_;
  CommitPoint base_;
  std::function<Priority()> get_priority_;
  std::size_t remaining_row_count_;
  KeyRange remaining_range_;
  ScannedRows page_;
  std::string_view uncached_rows_;  // Of page_.
  bool is_last_page_ = false;
  std::unique_ptr<Timer> read_timer_;
  std::unique_ptr<Timer> cache_timer_;
  LeaseLoader lease_loader_;  // The lease table is small, and is read without the delay.
};

}  // namespace tillerkv

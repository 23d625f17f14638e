#pragma once

#include <list>
#include <memory>
#include <set>

#include "client/client_core.h"
#include "client/session/opening_window.h"

namespace tillerkv::client {

// Runs the calls of Database::open_sessions, oldest first. It starts few openings at a time and limits those in
// progress, so that neither a commit nor an open_session waits behind many of them. Use it only on the loop.
class BulkOpener {
 public:
  class Call;

  explicit BulkOpener(const std::shared_ptr<ClientCore>& core) : core_(*core) {}

  void add_call(std::shared_ptr<Call> call);
  void close() { calls_.clear(); }

 private:
  std::size_t get_node_count() const { return core_.get_dispatcher().get_connections().get_address_count(); }
  // `is_successful` excludes the refusals, which load no cache, from the measured latency.
  void finish_opening(Instant start_time, bool is_successful);
  std::size_t get_window_size() const;
  void schedule_step();
  void start_openings();

  ClientCore& core_;
  std::list<std::shared_ptr<Call>> calls_;  // They have requests that have not started.
  std::multiset<Instant> start_times_;      // Of the openings in progress, until their caches are loaded.
  OpeningWindow window_;
  Instant step_time_{};
  DelayQueue::Handle overdue_task_;
  bool is_step_scheduled_ = false;
};

}  // namespace tillerkv::client

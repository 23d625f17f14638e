#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "leader/pipeline/resolver.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Holds the requests whose reads cannot be checked in one short step, and checks them between the other work of the
// loop. Later requests of the same client ID wait behind such a request. See journal/large-requests.md.
class ReadCheckQueue {
 public:
  // Receives requests of one client ID, in their order. The first can now be checked at once.
  using ReleaseHandler = std::function<void(std::vector<PendingRequest>&)>;

  ReadCheckQueue(EventLoop& loop, Resolver& resolver, const LeaderOptions& options, ReleaseHandler handle_release);

  bool holds_client(std::string_view client_id) const {
    return !groups_by_client_.empty() && groups_by_client_.contains(client_id);
  }
  bool should_hold_request(const PendingRequest& pending) const {
    const RequestView& request = *pending.request;
    return holds_client(request.client_id) || (index_.has_backlog() && !request.reads.empty()) ||
           (has_many_reads(request) && needs_check(pending));
  }
  void hold_request(PendingRequest&& pending);

 private:
  using Group = std::vector<PendingRequest>;

  bool has_many_reads(const RequestView& request) const { return request.sorted_read_count >= min_read_count_; }
  bool needs_check(const PendingRequest& pending) const;
  // Does one step of the first incomplete check, and returns whether all are complete.
  bool advance_checks(const PendingRequest::ReadChecks& checks);
  void run_step();

  const Resolver& resolver_;
  ConflictIndex& index_;
  std::size_t min_read_count_;
  conflict::Work step_work_;
  ReleaseHandler handle_release_;
  // The first request of each has checks. Only the first few are in progress.
  std::list<Group> checking_groups_;
  // These wait only for the backlog of the index.
  std::list<Group> blocked_groups_;
  std::map<std::string_view, Group*> groups_by_client_;
  std::size_t step_count_ = 0;
  std::unique_ptr<Timer> step_timer_;
};

}  // namespace tillerkv

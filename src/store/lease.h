#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/time.h"
#include "store/commit_log.h"

namespace tillerkv {

// What a node knows of the lease. It may be stale, and is used only to decide when to act.
struct LeaseView {
  bool is_reachable = false;                  // The store answers this node, which could therefore acquire the lease.
  bool is_vacant = false;                     // The lease was never acquired, was released, or its holder seems dead.
  std::vector<std::string> holder_addresses;  // Nodes that may hold the lease.
  std::vector<std::string> standbys;          // In order of succession. They outlast the lease that named them.

  // The standbys that a new leader at `address` takes over.
  std::vector<std::string> list_inherited_standbys(const std::string& address) const {
    std::vector<std::string> addresses = standbys;
    std::erase(addresses, address);
    return addresses;
  }
  bool operator==(const LeaseView&) const = default;
};

// The quality of one node's access to the store. Nodes compare it to choose a leader; safety never depends on it.
struct StoreAccess {
  bool can_write = false;             // An append by this node would become durable.
  bool may_other_node_write = false;  // That is not ruled out for every node.
  // One bit for each of the store's write endpoints that this node reaches. All nodes number them alike.
  std::uint32_t endpoint_mask = 0;
  // The round trip to the store over the last seconds, without the time that requests wait for this loop or behind this
  // node's own appends. It is measured while the node follows the log or holds the lease, and is zero until then.
  Duration latency{};
  // The last few round trips, including the time behind those appends.
  Duration queued_latency{};
  std::uint64_t tested_bytes_per_second = 0;  // The rate of a recent successful Lease::test_link, or 0.

  bool operator==(const StoreAccess&) const = default;
};

// The exclusive right to append to the log. Each acquisition has an epoch, which exceeds that of every earlier record
// and which no other process gets. Once a record of an epoch is durable, no append or confirmation of a lower epoch
// succeeds. That fence must hold whatever the clocks do; timeouts decide only when the lease counts as vacant.
class Lease {
 public:
  // Receives the events of one attempt and of the lease that results. It may call the store.
  class Holder {
   public:
    virtual ~Holder() = default;
    // The epoch is won. `log` is valid until release_lease or handle_lease_end. The lease exists, and the records of
    // earlier epochs are committed, only from the first handle_commit on.
    virtual void handle_lease_acquired(FencedLog& log) = 0;
    // Every record through `point` is durable. Points may repeat, and one call may cover several batches.
    virtual void handle_commit(const CommitPoint& point) = 0;
    // No newer lease existed when `round`, or any lower one, started. See FencedLog::confirm_lease.
    virtual void handle_confirmation(std::uint64_t round) = 0;
    // The attempt failed, or the lease was lost. Batches that were not reported as committed may still commit.
    virtual void handle_lease_end() = 0;
  };

  virtual ~Lease() = default;

  virtual const LeaseView& get_view() const = 0;
  // Calls `handle_change` after each change of the view, and possibly without one. Replaces the previous function.
  virtual void watch_view(std::function<void()> handle_change) = 0;
  virtual StoreAccess measure_access() const = 0;
  // Tests whether this node can send to the store at this rate. Call it periodically while the result is needed; the
  // store limits the frequency of its tests. Optional for a store that measures no latency.
  virtual void test_link(std::uint64_t /*bytes_per_second*/) {}

  // Starts one attempt, which should fail unless the lease is vacant. The store renews an acquired lease while the loop
  // runs. With `is_successor`, the attempt may rely on the view instead of asking again. Returns the requested epoch if
  // that is known already, and otherwise 0. Requires: this store has neither an attempt nor the lease.
  virtual std::uint64_t acquire_lease(Holder& holder, bool is_successor) = 0;
  // Ends the attempt or the lease, if there is one, without a further event. Unless it is empty, `successor` becomes
  // the first standby.
  virtual void release_lease(const std::string& successor) = 0;
  // Optional: reports that a process has released `epoch` to this node, in case its own release is delayed.
  virtual void forward_release(std::uint64_t /*epoch*/, const std::string& /*address*/, std::uint64_t /*incarnation*/) {
  }
};

}  // namespace tillerkv

#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client.pb.h"
#include "node.pb.h"
#include "protocol/log_record.h"
#include "runtime/event_loop.h"
#include "store/subscription_source.h"
#include "watch.pb.h"
#include "wire.pb.h"

namespace tillerkv {

// What a node knows of the lease and of the other nodes. It may be stale, and is used only to decide when to act.
struct LeaseView {
  bool is_reachable = false;                  // This node could win an election and append.
  bool is_vacant = false;                     // An election could succeed now.
  bool has_writable_quorum = false;           // This node reaches a quorum of log replicas whose disks work.
  bool may_have_writable_quorum = false;      // The same if the unreachable log replicas count too.
  std::uint32_t reached_log_member_mask = 0;  // By index in Topology.log_members.
  std::vector<std::string> holder_addresses;  // Nodes that may hold the lease.
  std::vector<std::string> standbys;          // In order of succession.

  // The standbys that a new leader at `address` takes over.
  std::vector<std::string> list_inherited_standbys(const std::string& address) const {
    std::vector<std::string> addresses = standbys;
    std::erase(addresses, address);
    return addresses;
  }
  bool operator==(const LeaseView&) const = default;
};

// All that a node needs from the table service. Single-threaded. No method calls the listener from inside itself.
class Store {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_view_change() = 0;

    // The remaining events follow only from acquire_lease and follow_log.

    // The epoch is won, and batches may be appended after `epoch_start`. The lease exists, and the earlier records
    // are committed, only from the first handle_commit on.
    virtual void handle_lease_acquired(const RecordHeader& /*epoch_start*/) {}
    // The attempt failed, or the lease was lost. Batches that were not reported as committed may still commit.
    virtual void handle_lease_end() {}
    // Every batch through point.version is durable.
    virtual void handle_commit(const CommitPoint& /*point*/) {}
    // No newer lease existed when `round` started.
    virtual void handle_confirmation(std::uint64_t /*round*/) {}
    // The followed log continues after `base`, and not after the previous record.
    virtual void handle_log_gap(const RecordHeader& /*base*/) {}
    // Uncommitted records follow handle_lease_acquired, end with `epoch_start`, and end the following.
    virtual void handle_log_records(std::span<const LogRecordPtr> /*records*/, bool /*is_committed*/) {}
  };
  using WatchCallback = std::move_only_function<void(proto::WatchReply&)>;
  using ReadCallback = std::move_only_function<void(proto::ReadReply&)>;

  virtual ~Store() = default;

  virtual const LeaseView& get_lease_view() const = 0;
  virtual std::vector<std::string> get_node_addresses() const = 0;
  virtual CommitPoint get_commit_point() const = 0;
  // Reports a committed point that a client has received, as evidence against an older or a forked history.
  virtual void add_known_point(const CommitPoint& /*point*/) {}
  // Starts one attempt, unless one is running or the lease is held. The store renews an acquired lease.
  // A successor's attempt may rely on the lease view. Returns the requested epoch if that is known already, or 0.
  virtual std::uint64_t acquire_lease(bool is_successor) = 0;
  // Ends the attempt or the lease without handle_lease_end. `successor` may be empty.
  virtual void release_lease(const std::string& successor) = 0;
  // Reports that the process `holder` has released `epoch` to this node.
  virtual void forward_release(std::uint64_t /*epoch*/, const proto::Hello& /*holder*/) {}

  // These require handle_lease_acquired.
  virtual void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) = 0;
  // Returns the number of a round that starts after this call.
  virtual std::uint64_t confirm_lease() = 0;
  virtual void set_standbys(std::vector<std::string> addresses) = 0;
  // Empty unless new batches must wait.
  virtual const std::string& get_throttle_reason() const = 0;
  // Whether that reason would hold for any leader.
  virtual bool is_throttled_by_tables() const { return !get_throttle_reason().empty(); }
  // Whether the lease holder reaches no replica of some shard that can apply new records. Linear in the shards.
  virtual bool has_unserved_shard() const { return false; }
  // Whether batches wait for a shard that has a further replica, which runs but which the lease holder does not reach.
  virtual bool is_throttled_without_replica() const { return false; }
  // True while the store needs a batch now and then, even an empty one, to advance the history time.
  virtual bool needs_history_time() const { return false; }
  // Why commits must be refused, if that is known.
  virtual std::optional<Error> find_write_error() const = 0;
  // True if there is a write error that deletions can end: batches become durable, but the rows lack space.
  virtual bool needs_deletions() const { return false; }
  // The change is durable once a later batch is.
  virtual Result<void> execute_admin(const proto::AdminRequest& request) = 0;

  // With the lease, the newest state in the log. Otherwise a committed one, which may be stale.
  virtual const proto::RestoreState& get_restore_state() const = 0;

  // Delivers the records from `next_index` on, until stop_following. If that is 0 or trimmed, they start about
  // `tail_bytes` before the end.
  virtual void follow_log(std::uint64_t next_index, std::size_t tail_bytes) = 0;
  virtual void stop_following() = 0;
  // The recent round trip to the store, including this process's own delays. It is measured while the node follows
  // the log or holds the lease, and is zero until then.
  virtual Duration get_latency() const = 0;
  // The same for the last few round trips, including the time behind this process's own traffic.
  virtual Duration get_queued_latency() const { return get_latency(); }

  // Calls `callback` once, within about request.timeout_ms.
  virtual void read_rows(proto::ReadRequest request, ReadCallback callback) = 0;
  virtual void pin_version(Version version, std::uint64_t holder_id) = 0;
  virtual void release_pin(Version version, std::uint64_t holder_id) = 0;
  // The number of shards that `range` overlaps. A watch registers with each of them.
  virtual std::size_t count_shards(const KeyRange& /*range*/) const { return 1; }
  // Passes the replies that proto::WatchReply describes to `callback`, which must not call the store. Returns the ID
  // for cancel_watch, after which no reply follows.
  virtual Result<std::uint64_t> add_watch(const KeyRange& range, WatchCallback callback) = 0;
  virtual void cancel_watch(std::uint64_t id) = 0;
  virtual std::unique_ptr<SubscriptionSource> create_subscription_source(SubscriptionSource::ReplySender sender) = 0;

  // Sets the fields that describe the table service.
  virtual void describe_store(proto::NodeStatus& status) const = 0;
};

}  // namespace tillerkv

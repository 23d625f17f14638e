// An actor commits on one host at a time, in call order (I22):
//
//   H1    A group's row names its owner's lease. Each commit validates a read of that row, so any write to the row
//         fences the old owner. The sessions belong to the lease, whose end fences too.
//   H2    Only the new owner writes the row. A host serves exactly the groups whose rows name it.
//   H3    An actor borrows a session while it has a pending commit, or an attempt that may have read one. While actors
//         wait for a session, in arrival order, the borrowers start no attempt.
//   H4    The first call starts the load of the actor's cache, and reads from the servers meanwhile. An actor is
//         deactivated when it is unused, under memory pressure or with its group, but never with a call or a session.
//   H5    A call with a request ID stores its result in its commit, and takes effect at most once.
//   H6    A call fails with not_owner only without a pending commit, and after the actor's earlier calls. It waits
//         while the group has no live owner, or is assigned to this host.
//   H7    Rendezvous hashing assigns the groups to the live hosts that are not draining. A host claims those without
//         an owner at once, and others at most once a second.
//   H8    A host is unconfirmed one TTL after it has sent its last confirmed renewal. A fenced session ends it.
//   H9    The owner of group 0 releases the pooled client IDs of ended leases. Their outcomes stay stored.
#pragma once

#include <atomic>
#include <unordered_map>

#include "client/host/group_claimer.h"
#include "client/host/host_events.h"
#include "client/host/hosted_actor.h"
#include "client/ownership/lease_holder.h"

namespace tillerkv::client {

// The valid ActorHostOptions that a host needs after its opening.
struct HostConfiguration {
  std::vector<KeyTemplate> cache_prefixes;
  std::optional<KeyTemplate> request_prefix;
  std::size_t request_history = 0;
  std::size_t pipeline_depth = 0;
  Duration idle_timeout{};
};

Error make_inactive_error(std::string_view actor_id);

// What the copies of an ActorHost share: its actors, and which groups it serves.
class HostState final : public std::enable_shared_from_this<HostState> {
 public:
  // `record` is that of `lease`, with the host's name.
  HostState(HostConfiguration configuration, const OwnerLease& lease, LeaseRecord record,
            std::shared_ptr<ActorDirectory> directory, std::shared_ptr<SessionPool> pool,
            std::shared_ptr<GroupClaimer> claimer);

  // Callable from any thread.

  static HostState& get_state(const ActorHost& host) { return *host.state_; }
  const std::shared_ptr<ClientCore>& get_core() const { return core_; }
  const HostConfiguration& get_configuration() const { return configuration_; }
  const LeaseRecord& get_record() const { return record_; }
  HostEvents& get_events() const { return *events_; }
  ActorHostStatistics get_statistics() const;

  // Callable only on the loop.

  void start_host();
  // These implement the methods of ActorHost. Their arguments are valid.
  void add_call(std::string_view actor_id, const SessionPipeline::CallPointer& call, std::vector<std::string> prefetch);
  void create_snapshot(const std::string& actor_id, Instant deadline, Promise<CachedSnapshot> promise);
  void deactivate_actor(std::string_view actor_id);
  Future<void> drain_host(Instant deadline);
  Future<void> close_host(Timeout timeout);
  // Frees everything at once. Calls that remain fail.
  void stop_host();

  // For the actors.
  bool has_ended() const { return has_ended_; }
  ActorDirectory& get_directory() const { return *directory_; }
  SessionPool& get_pool() const { return *pool_; }
  HostedActor::UsageOrder& get_usage_order() { return usage_order_; }
  // Both are false while the directory has no rows.
  bool owns_group(GroupIndex group) const {
    return !has_ended_ && directory_->has_rows() && directory_->get_owner_id(group) == record_.id;
  }
  bool has_lost_group(GroupIndex group) const { return has_ended_ || (directory_->has_rows() && !owns_group(group)); }
  // For a group that it does not own. Succeeds if a call must wait.
  Result<void> check_foreign_group(GroupIndex group, std::string_view actor_id) const;
  // Calls resume_calls after the directory's next notification.
  void add_waiting_actor(std::shared_ptr<HostedActor> actor) { waiting_actors_.push_back(std::move(actor)); }
  // Deactivates some actors if the caches are nearly full.
  void relieve_memory_pressure();
  void remove_actor(const HostedActor& actor);
  void add_event(ActorHostEvent::Kind kind, std::string actor_id = {});
  void count_call(bool is_cached);
  void update_statistics();
  // The host owns nothing from now on. Its actors continue in a later task.
  void end_host();

 private:
  struct Group {
    std::unordered_map<std::string_view, std::shared_ptr<HostedActor>> actors;  // By ID.
    bool was_owned = false;                                                     // At the last notification.
  };

  HostedActor* find_actor(GroupIndex index, std::string_view actor_id) const;
  std::vector<std::shared_ptr<HostedActor>> list_actors(GroupIndex group) const;
  void handle_directory_change();
  void update_groups();
  void watch_lease();
  bool is_drained() const;
  bool has_actor_before(Instant time) const { return !usage_order_.empty() && usage_order_.begin()->first < time; }
  bool has_busy_actor() const;
  // Deactivates at most `max_count` idle actors that were last used before `time`, least recently used first.
  void deactivate_unused_actors(Instant time, std::size_t max_count);
  // These two repeat themselves.
  void check_usage();
  void check_confirmation();

  const std::shared_ptr<ClientCore> core_;
  const HostConfiguration configuration_;
  const OwnerLease lease_;
  const LeaseRecord record_;
  const std::shared_ptr<ActorDirectory> directory_;
  const std::shared_ptr<SessionPool> pool_;
  const std::shared_ptr<GroupClaimer> claimer_;
  const std::shared_ptr<HostEvents> events_ = std::make_shared<HostEvents>();

  std::vector<std::unique_ptr<Group>> groups_;  // Null for one without actors.
  HostedActor::UsageOrder usage_order_;
  std::vector<std::shared_ptr<HostedActor>> waiting_actors_;
  std::uint64_t change_count_ = 0;  // Of the directory, at the last update of the groups.
  WaiterQueue<void> drain_waiters_;
  WaiterQueue<void> close_waiters_;
  DelayQueue::Handle usage_check_;
  DelayQueue::Handle confirmation_check_;
  bool is_confirmed_ = true;
  bool has_ended_ = false;
  bool is_closing_ = false;
  bool is_refusing_calls_ = false;
  bool is_stopped_ = false;

  // Only the loop writes these.
  std::atomic<std::uint64_t> group_count_ = 0;
  std::atomic<std::uint64_t> active_actor_count_ = 0;
  std::atomic<std::uint64_t> pool_size_ = 0;
  std::atomic<std::uint64_t> call_count_ = 0;
  std::atomic<std::uint64_t> cached_call_count_ = 0;
};

}  // namespace tillerkv::client

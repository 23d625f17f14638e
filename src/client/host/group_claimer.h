#pragma once

#include "client/host/actor_directory.h"
#include "client/host/session_pool.h"

namespace tillerkv::client {

// Writes to the directory for one host: its claims of the groups that are assigned to it (H2, H7), and its mark as
// draining. As the owner of group 0 it also removes what ended hosts have left (H9). Use it only on the loop.
class GroupClaimer final : public std::enable_shared_from_this<GroupClaimer> {
 public:
  // `session` belongs to the host's lease, and commits nothing else.
  GroupClaimer(ClientCore& core, std::shared_ptr<ActorDirectory> directory, std::shared_ptr<SessionPool> pool,
               std::shared_ptr<SessionState> session, std::string request_prefix)
      : core_(core),
        directory_(std::move(directory)),
        pool_(std::move(pool)),
        session_(std::move(session)),
        lease_id_(session_->entry->lease_id),
        request_prefix_(std::move(request_prefix)) {}

  // Call after each notification of the directory. The claimer requests one whenever it has more to do.
  void update_claims();
  void start_draining();
  bool is_fenced() const { return session_ && session_->entry->is_fenced; }
  // Returns the session.
  std::shared_ptr<SessionState> stop_claims() { return std::exchange(session_, nullptr); }

 private:
  // By ascending key. A row without a value is cleared.
  using Writes = std::map<std::string, std::optional<std::string>>;

  // Returns true if the writes take a group from a live host.
  bool plan_claims(Writes& writes);
  void commit_writes(const Writes& writes, bool takes_groups);
  void release_ended_lease();
  // Replaces the earlier time. The update then schedules whatever else is still due.
  void schedule_update(Instant time);

  ClientCore& core_;
  const std::shared_ptr<ActorDirectory> directory_;
  const std::shared_ptr<SessionPool> pool_;
  std::shared_ptr<SessionState> session_;  // Null once it is stopped.
  const std::uint64_t lease_id_;
  const std::string request_prefix_;
  bool is_draining_ = false;
  bool is_committing_ = false;
  bool is_releasing_ = false;
  DelayQueue::Handle update_task_;
  Version min_version_ = 0;                 // The rows of this version show the result of the last commit.
  std::uint64_t planned_change_count_ = 0;  // The view with this count needs no write.
  Instant next_transfer_time_{};            // From then on it may take groups from live hosts.
};

}  // namespace tillerkv::client

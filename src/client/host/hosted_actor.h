#pragma once

#include <list>
#include <map>

#include "client/host/actor_names.h"
#include "client/session/session_pipeline.h"

namespace tillerkv::client {

class HostState;

// The pipeline of an actor that is active or has calls. It adds H1, H3, H4 and H6 of host_state.h to the rules of a
// cached session. Use it only on the loop; its host and its calls own it.
class HostedActor final : public SessionPipeline {
 public:
  // The active actors of a host, by a time at or before their last use.
  using UsageOrder = std::multimap<Instant, HostedActor*>;

  HostedActor(std::shared_ptr<HostState> host, std::string id, GroupIndex group);

  const std::string& get_id() const { return id_; }
  GroupIndex get_group() const { return group_; }
  bool is_active() const { return usage_position_.has_value(); }
  // It has no call and no session.
  bool is_idle() const { return !session_ && !has_unfinished_calls() && !has_calls(PipelineCall::Stage::returned); }
  bool is_loading() { return get_cache().is_loading(); }
  Instant get_use_time() const { return use_time_; }
  void record_use(Instant time);
  // Moves the active actor to `time` in its host's UsageOrder.
  void update_usage_position(Instant time);

  // Reads `keys` for the first attempt of `call`, which add_call has not yet received.
  void prefetch_rows(PipelineCall& call, std::vector<std::string> keys);
  // The host has the group again, whose rows another host may have written meanwhile.
  void handle_group_return(Version version);
  // Continues after prepare_attempt has made it wait for the host's directory.
  void resume_calls();
  // Leaves the host as soon as it is idle, unless it is used again.
  void request_deactivation();
  // Frees the cache, and leaves the host, which may destroy it.
  void deactivate_actor();

 private:
  struct Prefetch {
    std::weak_ptr<PrefetchedRows> rows;
    Version min_version;
  };

  Result<void> check_waiting_calls() const override;
  bool prepare_attempt(PipelineCall& call) override;
  bool acquire_session() override;
  bool can_commit() const override;
  std::optional<FenceRead> get_fence_read() const override;
  bool release_session() override;
  bool handle_rejection(const Error& error, Version version) override;
  void finish_advance() override;
  void report_foreign_write() override;

  void activate_actor();
  // Ends the host if `session` is fenced.
  void use_session(std::shared_ptr<SessionState> session);
  bool receive_session(const std::shared_ptr<SessionState>& session);
  void update_overlay_retention();

  const std::shared_ptr<HostState> host_;
  const GroupIndex group_;
  bool is_in_host_ = true;
  bool is_waiting_for_session_ = false;
  bool is_waiting_for_directory_ = false;
  bool is_deactivation_requested_ = false;
  std::shared_ptr<SessionState> session_;  // Borrowed.
  Instant use_time_{};
  std::optional<UsageOrder::iterator> usage_position_;
  // A rejection at this version may have concerned the group's row, so the directory must have reached it (R4).
  Version min_directory_version_ = 0;
  Version rejection_version_ = 0;  // Of the last rejection. Older prefetched rows are not used (R4).
  const std::string id_;
  const std::string group_key_;
  std::list<Prefetch> prefetches_;  // In call order.
};

}  // namespace tillerkv::client

#include "client/host/host_state.h"

#include "client/session/session_services.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

using Kind = ActorHostEvent::Kind;

constexpr Duration kUsageCheckInterval = 100ms;
// Bounds the time for which a check delays the calls. A further one follows at once.
constexpr std::size_t kMaxDeactivationsPerCheck = 256;
// More than one, because the new actor may be larger than an old one.
constexpr std::size_t kMaxDeactivationsPerActivation = 8;
constexpr Duration kPollInterval = 1ms;
// The calls that follow the opening then need no further round trip.
constexpr std::size_t kInitialPoolSize = 8;

Error make_closed_host_error() { return format_error(ErrorCode::closed, "the actor host is closed"); }

void increment_counter(std::atomic<std::uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace

Error make_inactive_error(std::string_view actor_id) {
  return classify_unapplied_error(
      format_error(ErrorCode::unavailable, "actor {} is not active on this host", quote_key(actor_id)));
}

HostState::HostState(HostConfiguration configuration, const OwnerLease& lease, LeaseRecord record,
                     std::shared_ptr<ActorDirectory> directory, std::shared_ptr<SessionPool> pool,
                     std::shared_ptr<GroupClaimer> claimer)
    : core_(LeaseState::get_state(lease)->core),
      configuration_(std::move(configuration)),
      lease_(lease),
      record_(std::move(record)),
      directory_(std::move(directory)),
      pool_(std::move(pool)),
      claimer_(std::move(claimer)),
      groups_(get_group_count()) {}

void HostState::start_host() {
  const std::shared_ptr<HostState> self = shared_from_this();
  core_->get_session_services().hosts.add_host(record_.id, self);
  directory_->add_observer([self] {
    if (!self->is_stopped_) self->handle_directory_change();
    return !self->is_stopped_;
  });
  directory_->schedule_notification();
  pool_->grow_pool(kInitialPoolSize);
  check_usage();
  check_confirmation();
  watch_lease();
}

void HostState::watch_lease() {
  lease_.wait_until_ended({.timeout = Timeout::max()}).then([self = shared_from_this()](const Result<void>& result) {
    if (result) self->end_host();
    if (!result && result.error().code == ErrorCode::timeout) self->watch_lease();
  });
}

HostedActor* HostState::find_actor(GroupIndex index, std::string_view actor_id) const {
  const std::unique_ptr<Group>& group = groups_[index];
  if (!group) return nullptr;
  const auto actor = group->actors.find(actor_id);
  return actor == group->actors.end() ? nullptr : actor->second.get();
}

std::vector<std::shared_ptr<HostedActor>> HostState::list_actors(GroupIndex group) const {
  std::vector<std::shared_ptr<HostedActor>> actors;
  if (!groups_[group]) return actors;
  for (const auto& [actor_id, actor] : groups_[group]->actors) actors.push_back(actor);
  return actors;
}

void HostState::add_call(std::string_view actor_id, const SessionPipeline::CallPointer& call,
                         std::vector<std::string> prefetch) {
  if (is_refusing_calls_) return SessionPipeline::refuse_call(*call, make_closed_host_error());
  const GroupIndex index = compute_group(actor_id);
  directory_->prefetch_owner_id(index);
  HostedActor* actor = find_actor(index, actor_id);
  std::shared_ptr<HostedActor> new_actor;
  if (actor == nullptr) {
    std::unique_ptr<Group>& group = groups_[index];
    if (!group) group = std::make_unique<Group>(Group{.was_owned = owns_group(index)});
    new_actor = std::make_shared<HostedActor>(shared_from_this(), std::string(actor_id), index);
    actor = group->actors.emplace(new_actor->get_id(), new_actor).first->second.get();
  }
  prefetch_bytes(actor, sizeof(HostedActor));
  actor->record_use(call->run.start_time);
  if (!prefetch.empty()) actor->prefetch_rows(*call, std::move(prefetch));
  actor->add_call(call);
}

void HostState::remove_actor(const HostedActor& actor) {
  std::unique_ptr<Group>& group = groups_[actor.get_group()];
  group->actors.erase(actor.get_id());
  if (group->actors.empty()) group.reset();
}

void HostState::deactivate_actor(std::string_view actor_id) {
  if (HostedActor* actor = find_actor(compute_group(actor_id), actor_id)) actor->request_deactivation();
}

void HostState::create_snapshot(const std::string& actor_id, Instant deadline, Promise<CachedSnapshot> promise) {
  if (is_stopped_) return promise.set_result(std::unexpected(make_closed_host_error()));
  HostedActor* actor = find_actor(compute_group(actor_id), actor_id);
  if (actor == nullptr || !actor->is_active() || !owns_group(actor->get_group())) {
    return promise.set_result(std::unexpected(make_inactive_error(actor_id)));
  }
  if (Result<void> confirmed = LeaseState::get_state(lease_)->check_confirmation(); !confirmed) {
    return promise.set_result(std::unexpected(std::move(confirmed.error())));
  }
  const Instant now = core_->get_loop().get_time();
  actor->record_use(now);
  if (!actor->is_loading() || now >= deadline) return actor->create_snapshot(deadline, std::move(promise));
  core_->get_delays().schedule_task(
      now + kPollInterval,
      std::bind_front(&HostState::create_snapshot, shared_from_this(), actor_id, deadline, std::move(promise)));
}

Result<void> HostState::check_foreign_group(GroupIndex group, std::string_view actor_id) const {
  if (is_stopped_) return std::unexpected(make_closed_host_error());
  const LeaseRecord* owner = directory_->is_complete() ? directory_->find_owner(group) : nullptr;
  if (owner != nullptr && owner->id == record_.id) owner = nullptr;
  if (!has_ended_) {
    if (owner == nullptr) return {};
    const std::vector<std::uint64_t>& assignment = directory_->get_assignment();
    if (!assignment.empty() && assignment[group] == record_.id) return {};
  }
  count_probe("call_not_owner");
  Error error =
      format_error(ErrorCode::not_owner, "{}, and actor {} {}",
                   has_ended_ ? "this host has ended" : "this host does not own the group", quote_key(actor_id),
                   owner ? "is probably on host " + quote_key(owner->name) : "has no known host");
  if (owner != nullptr) error.owner = std::make_shared<LeaseRecord>(*owner);
  return std::unexpected(std::move(error));
}

void HostState::handle_directory_change() {
  if (claimer_->is_fenced()) end_host();
  if (!has_ended_) claimer_->update_claims();
  if (has_ended_ || directory_->has_rows()) update_groups();
  for (const std::shared_ptr<HostedActor>& actor : std::exchange(waiting_actors_, {})) actor->resume_calls();
  while (!drain_waiters_.is_empty() && is_drained()) drain_waiters_.complete_oldest(*core_, {});
}

void HostState::update_groups() {
  if (std::exchange(change_count_, directory_->get_change_count()) == directory_->get_change_count()) return;
  std::uint64_t group_count = 0;
  std::vector<std::shared_ptr<HostedActor>> lost_actors;
  for (GroupIndex index = 0; index < groups_.size(); ++index) {
    const bool is_owned = owns_group(index);
    group_count += is_owned;
    if (!groups_[index] || (std::exchange(groups_[index]->was_owned, is_owned) && is_owned)) continue;
    for (const std::shared_ptr<HostedActor>& actor : list_actors(index)) {
      if (!is_owned) lost_actors.push_back(actor);
      if (is_owned && actor->is_active()) actor->handle_group_return(directory_->get_version());
    }
  }
  group_count_ = group_count;
  for (const std::shared_ptr<HostedActor>& actor : lost_actors) actor->advance();
}

void HostState::end_host() {
  if (std::exchange(has_ended_, true)) return;
  count_probe("actor_host_ended");
  add_event(Kind::ended);
  change_count_ = 0;
  directory_->schedule_notification();
  // After a fenced session the lease may be live, and would keep its groups from the other hosts.
  if (!is_closing_) std::ignore = lease_.close();
}

bool HostState::is_drained() const {
  if (has_ended_) return true;
  return directory_->is_complete() && directory_->get_draining_ids().contains(record_.id) &&
         (group_count_ == 0 || directory_->get_assignment().empty());
}

Future<void> HostState::drain_host(Instant deadline) {
  const Promise<void> promise;
  if (has_ended_) {
    promise.set_result({});
  } else {
    claimer_->start_draining();
    drain_waiters_.add_waiter(*core_, {.timeout = deadline - core_->get_loop().get_time()}, promise,
                              "the other hosts had taken all groups");
  }
  return promise.get_future();
}

bool HostState::has_busy_actor() const {
  return std::ranges::any_of(groups_, [](const std::unique_ptr<Group>& group) {
    return group && std::ranges::any_of(group->actors, [](const auto& entry) { return !entry.second->is_idle(); });
  });
}

Future<void> HostState::close_host(Timeout timeout) {
  const std::shared_ptr<HostState> self = shared_from_this();
  if (is_stopped_) co_return {};
  if (std::exchange(is_closing_, true)) {
    const Promise<void> promise;
    close_waiters_.add_waiter(*core_, {.timeout = timeout}, promise, "the host had closed");
    co_return co_await promise.get_future();
  }
  Result<void> result = co_await drain_host(core_->compute_deadline(timeout));
  const auto record_result = [&result](Result<void> step) {
    if (result) result = std::move(step);
  };
  is_refusing_calls_ = true;
  for (const Instant deadline = core_->compute_deadline(timeout); !core_->is_closed() && has_busy_actor();) {
    if (core_->compute_deadline({}) >= deadline) {
      record_result(make_error(ErrorCode::timeout, "the timeout expired before the host's calls had ended"));
      break;
    }
    std::ignore = co_await sleep_for(*core_, kPollInterval);
  }
  if (core_->is_closed()) co_return std::unexpected(make_closed_error());

  // The release of the sessions lets the cluster remove the lease. The next owner of group 0 would do that too.
  std::vector<std::shared_ptr<SessionState>> sessions = pool_->stop_pool();
  sessions.push_back(claimer_->stop_claims());
  const bool releases_sessions = result && !has_ended_;
  end_host();
  stop_host();
  std::vector<Future<void>> closings;
  for (const std::shared_ptr<SessionState>& session : sessions) {
    if (releases_sessions) closings.push_back(Session(session).close(timeout));
  }
  for (Future<void>& closing : closings) record_result(co_await closing);
  record_result(co_await lease_.close(timeout));
  if (!core_->is_closed()) core_->get_session_services().hosts.remove_host(record_.id);
  while (!close_waiters_.is_empty()) close_waiters_.complete_oldest(*core_, result);
  co_return result;
}

void HostState::stop_host() {
  if (std::exchange(is_stopped_, true)) return;
  has_ended_ = is_refusing_calls_ = true;
  group_count_ = 0;
  pool_->stop_pool();
  claimer_->stop_claims();
  waiting_actors_.clear();
  core_->get_delays().cancel_task(usage_check_);
  core_->get_delays().cancel_task(confirmation_check_);
  std::vector<std::shared_ptr<HostedActor>> actors;
  for (GroupIndex index = 0; index < groups_.size(); ++index) {
    std::ranges::move(list_actors(index), std::back_inserter(actors));
  }
  for (const std::shared_ptr<HostedActor>& actor : actors) actor->deactivate_actor();
  events_->end_streams();
  directory_->schedule_notification();
  // The closing of the client ends the calls and waits by itself.
  if (core_->is_closed()) return;
  for (const std::shared_ptr<HostedActor>& actor : actors) actor->advance();
  while (!drain_waiters_.is_empty()) drain_waiters_.complete_oldest(*core_, {});
}

void HostState::relieve_memory_pressure() {
  for (std::size_t count = 0; count < kMaxDeactivationsPerActivation && core_->get_range_cache().is_nearly_full();
       ++count) {
    deactivate_unused_actors(core_->get_loop().get_time(), 1);
  }
}

// A use does not move an actor in the order, which would cost each call several cache misses. This does.
void HostState::deactivate_unused_actors(Instant time, std::size_t max_count) {
  const Instant now = core_->get_loop().get_time();
  for (std::size_t step_count = 0; max_count > 0 && step_count < kMaxDeactivationsPerCheck && has_actor_before(time);
       ++step_count) {
    const auto [position_time, actor] = *usage_order_.begin();
    if (!actor->is_idle()) {
      actor->update_usage_position(now);
    } else if (actor->get_use_time() > position_time) {
      actor->update_usage_position(actor->get_use_time());
    } else {
      --max_count;
      actor->deactivate_actor();
    }
  }
}

void HostState::check_usage() {
  const Instant now = core_->get_loop().get_time();
  deactivate_unused_actors(now - configuration_.idle_timeout, kMaxDeactivationsPerCheck);
  relieve_memory_pressure();
  update_statistics();
  const Duration delay = has_actor_before(now - configuration_.idle_timeout)
                             ? kPollInterval
                             : std::clamp(configuration_.idle_timeout / 4, kPollInterval, kUsageCheckInterval);
  usage_check_ =
      core_->get_delays().schedule_task(now + delay, std::bind_front(&HostState::check_usage, shared_from_this()));
}

// H8.
void HostState::check_confirmation() {
  if (has_ended_) return;
  const LeaseState& lease = *LeaseState::get_state(lease_);
  const Instant now = core_->get_loop().get_time();
  const Instant unconfirmed_time = lease.get_unconfirmed_time();
  if (std::exchange(is_confirmed_, now < unconfirmed_time) != (now < unconfirmed_time)) {
    add_event(is_confirmed_ ? Kind::confirmed : Kind::unconfirmed);
  }
  confirmation_check_ = core_->get_delays().schedule_task(
      is_confirmed_ ? unconfirmed_time : now + std::min(lease.ttl / 10, kUsageCheckInterval),
      std::bind_front(&HostState::check_confirmation, shared_from_this()));
}

void HostState::add_event(Kind kind, std::string actor_id) {
  if (!core_->is_closed()) events_->add_event({kind, std::move(actor_id)});
}

void HostState::count_call(bool is_cached) {
  increment_counter(call_count_);
  if (is_cached) increment_counter(cached_call_count_);
}

void HostState::update_statistics() {
  active_actor_count_.store(usage_order_.size(), std::memory_order_relaxed);
  pool_size_.store(pool_->get_size(), std::memory_order_relaxed);
}

ActorHostStatistics HostState::get_statistics() const {
  return {.group_count = group_count_,
          .active_actor_count = active_actor_count_,
          .pool_size = pool_size_,
          .call_count = call_count_,
          .cached_call_count = cached_call_count_};
}

}  // namespace tillerkv::client

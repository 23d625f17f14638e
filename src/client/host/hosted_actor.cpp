#include "client/host/hosted_actor.h"

#include "client/host/host_state.h"
#include "common/test_hooks.h"

namespace tillerkv::client {

HostedActor::HostedActor(std::shared_ptr<HostState> host, std::string id, GroupIndex group)
    : SessionPipeline(*host->get_core(), host->get_configuration().pipeline_depth),
      host_(std::move(host)),
      group_(group),
      id_(std::move(id)),
      group_key_(host_->get_directory().get_names().make_group_key(group)) {}

void HostedActor::record_use(Instant time) {
  use_time_ = std::max(use_time_, time);
  is_deactivation_requested_ = false;
}

void HostedActor::update_usage_position(Instant time) {
  UsageOrder& order = host_->get_usage_order();
  auto node = order.extract(*usage_position_);
  node.key() = time;
  usage_position_ = order.insert(order.end(), std::move(node));
}

// H4.
void HostedActor::activate_actor() {
  host_->relieve_memory_pressure();
  std::vector<CacheRange> ranges;
  for (const KeyTemplate& prefix : host_->get_configuration().cache_prefixes) {
    KeyRange range = get_prefix_range(prefix.make_prefix(id_));
    ranges.push_back({std::move(range.begin), std::move(range.end)});
  }
  load_cache(std::move(ranges));
  get_cache().raise_min_snapshot_version(get_cache().get_min_server_version());
  UsageOrder& order = host_->get_usage_order();
  usage_position_ = order.emplace_hint(order.end(), use_time_, this);
  host_->update_statistics();
}

void HostedActor::request_deactivation() {
  is_deactivation_requested_ = true;
  advance();
}

void HostedActor::deactivate_actor() {
  if (!std::exchange(is_in_host_, false)) return;
  if (is_active()) {
    unload_cache(make_inactive_error(id_));
    host_->get_usage_order().erase(*std::exchange(usage_position_, std::nullopt));
    host_->add_event(ActorHostEvent::Kind::deactivated, id_);
    host_->update_statistics();
  }
  // This actor's reference to the host must outlast the call.
  const std::shared_ptr<SessionPipeline> self = shared_from_this();
  host_->remove_actor(*this);
}

void HostedActor::handle_group_return(Version version) {
  get_cache().raise_min_version(version);
  get_cache().raise_min_snapshot_version(version);
}

void HostedActor::resume_calls() {
  is_waiting_for_directory_ = false;
  advance();
}

void HostedActor::prefetch_rows(PipelineCall& call, std::vector<std::string> keys) {
  std::erase_if(keys, [this](const std::string& key) { return get_cache().find_range(key) != nullptr; });
  if (keys.empty() || !host_->owns_group(group_)) return;
  ReadSet reads;
  for (const std::string& key : keys) reads.add_key(key);
  const auto rows = call.prefetched_rows = std::make_shared<PrefetchedRows>();
  prefetches_.push_back({rows, get_core().get_dispatcher().get_known_version()});
  update_overlay_retention();
  const auto reader = std::make_shared<TransactionState>(host_->get_core(), nullptr, BeginOptions{.allow_stale = true});
  reader->start_read(std::move(reads), /*mutation_offset=*/0, call.run.deadline,
                     [self = shared_from_this(), rows, &reader = *reader,
                      keys = std::move(keys)](Result<ReadResult>&& result) mutable {
                       // After an error, the attempt reads the keys itself.
                       for (std::size_t index = 0; result && index < keys.size(); ++index) {
                         rows->values.emplace(std::move(keys[index]), std::move(result->values[index]));
                       }
                       rows->version = reader.get_snapshot_version();
                       rows->is_loading = false;
                       if (std::exchange(rows->is_awaited, false)) self->advance();
                     });
}

void HostedActor::update_overlay_retention() {
  while (!prefetches_.empty() && prefetches_.front().rows.expired()) prefetches_.pop_front();
  get_cache().retain_overlay(prefetches_.empty() ? 0 : prefetches_.front().min_version);
}

// H6.
Result<void> HostedActor::check_waiting_calls() const {
  if (host_->owns_group(group_) || has_calls(PipelineCall::Stage::submitted)) return {};
  return host_->check_foreign_group(group_, id_);
}

bool HostedActor::prepare_attempt(PipelineCall& call) {
  if (!can_commit()) {
    if (!std::exchange(is_waiting_for_directory_, true)) {
      host_->add_waiting_actor(std::static_pointer_cast<HostedActor>(shared_from_this()));
    }
    return false;
  }
  // H3. The replies to its pending commits let it continue.
  if (session_ && host_->get_pool().has_waiters()) return false;
  if (!is_active()) activate_actor();
  if (call.prefetched_rows && call.prefetched_rows->is_loading) {
    call.prefetched_rows->is_awaited = true;
    return false;
  }
  if (call.prefetched_rows && call.prefetched_rows->version < rejection_version_) call.prefetched_rows = nullptr;
  if (call.turn_promise) host_->count_call(/*is_cached=*/get_cache().is_readable());
  return true;
}

bool HostedActor::can_commit() const {
  return host_->owns_group(group_) && host_->get_directory().get_version() >= min_directory_version_;
}

// H1. The row is the same at every version from its write through that of the directory.
std::optional<SessionPipeline::FenceRead> HostedActor::get_fence_read() const {
  if (!is_safeguard_enabled("group_row_read")) return std::nullopt;
  return FenceRead{group_key_, host_->get_directory().get_version()};
}

bool HostedActor::acquire_session() {
  // An attempt that cannot commit needs none.
  if (session_ || !can_commit()) return true;
  if (std::shared_ptr<SessionState> session = host_->get_pool().borrow_session()) {
    use_session(std::move(session));
    return true;
  }
  if (!std::exchange(is_waiting_for_session_, true)) {
    host_->get_pool().add_waiter(
        std::bind_front(&HostedActor::receive_session, std::static_pointer_cast<HostedActor>(shared_from_this())));
  }
  return false;
}

void HostedActor::use_session(std::shared_ptr<SessionState> session) {
  session_ = std::move(session);
  set_entry(session_->entry);
  if (session_->entry->is_fenced) host_->end_host();
}

bool HostedActor::receive_session(const std::shared_ptr<SessionState>& session) {
  is_waiting_for_session_ = false;
  if (!get_running_call() || !get_running_call()->is_awaiting_session) return false;
  use_session(session);
  submit_running_attempt();
  return true;
}

// H3. A running attempt may have read a pending write, which it names by a sequence of this session.
bool HostedActor::release_session() {
  if (!session_ || get_running_call() || has_pending_commits()) return false;
  get_cache().get_overlay().clear_sequences();
  host_->get_pool().return_session(std::exchange(session_, nullptr));
  return true;
}

bool HostedActor::handle_rejection(const Error& error, Version version) {
  rejection_version_ = std::max(rejection_version_, version);
  if (error.code == ErrorCode::session_fenced) {
    host_->end_host();
    return true;
  }
  if (error.code == ErrorCode::transaction_too_old ||
      (error.code == ErrorCode::conflict && (error.conflict_begin == group_key_ || error.conflict_end.empty()))) {
    count_probe("hosted_commit_awaits_directory");
    host_->get_directory().await_version(min_directory_version_ = std::max(min_directory_version_, version));
  }
  return false;
}

void HostedActor::finish_advance() {
  if (!prefetches_.empty()) update_overlay_retention();
  if (is_idle() && (is_deactivation_requested_ || !is_active() || host_->has_lost_group(group_))) deactivate_actor();
}

void HostedActor::report_foreign_write() {
  if (is_active()) host_->add_event(ActorHostEvent::Kind::written, id_);
}

}  // namespace tillerkv::client

#include "client/host/group_claimer.h"

#include "client/transaction/transaction_state.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

// Bounds the moves while hosts disagree about who is live, or join one after another.
constexpr Duration kTransferInterval = 1s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

void GroupClaimer::start_draining() {
  is_draining_ = true;
  planned_change_count_ = 0;
  directory_->schedule_notification();
}

void GroupClaimer::update_claims() {
  if (!session_ || is_committing_ || !directory_->is_complete() || directory_->get_version() < min_version_ ||
      std::exchange(planned_change_count_, directory_->get_change_count()) == directory_->get_change_count()) {
    return;
  }
  const ActorSetNames& names = directory_->get_names();
  Writes writes;
  const bool takes_groups = !is_draining_ && plan_claims(writes);
  const std::set<std::uint64_t>& draining_ids = directory_->get_draining_ids();
  if (is_draining_ != draining_ids.contains(lease_id_)) {
    writes[names.make_drain_key(lease_id_)] = is_draining_ ? std::optional("") : std::nullopt;
  }
  if (!request_prefix_.empty() && !directory_->has_configuration()) {
    writes[names.make_configuration_key()] = request_prefix_;
  }
  if (directory_->get_owner_id(0) == lease_id_) {
    for (const std::uint64_t lease_id : draining_ids) {
      if (!directory_->get_live_hosts().contains(lease_id)) writes[names.make_drain_key(lease_id)] = std::nullopt;
    }
    release_ended_lease();
  }
  if (!writes.empty()) commit_writes(writes, takes_groups);
}

bool GroupClaimer::plan_claims(Writes& writes) {
  const bool may_transfer = core_.get_loop().get_time() >= next_transfer_time_;
  const std::vector<std::uint64_t>& assignment = directory_->get_assignment();
  const std::string row = encode_group_row(lease_id_);
  bool needs_transfer = false;
  for (GroupIndex group = 0; group < assignment.size(); ++group) {
    if (assignment[group] != lease_id_ || directory_->get_owner_id(group) == lease_id_) continue;
    const bool is_owned = directory_->find_owner(group) != nullptr;
    needs_transfer |= is_owned;
    if (!is_owned || may_transfer)
      writes.emplace_hint(writes.end(), directory_->get_names().make_group_key(group), row);
  }
  if (needs_transfer && !may_transfer) schedule_update(next_transfer_time_);
  return needs_transfer && may_transfer;
}

// The host serves the groups whose rows name it, so the result matters only for the time of the next attempt.
void GroupClaimer::commit_writes(const Writes& writes, bool takes_groups) {
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  if (!core_.get_sessions().assign_sequence(session_->entry, request)) {
    return schedule_update(core_.compute_deadline(kRetryDelay));
  }
  request.set_client_id(session_->entry->client_id);
  request.set_generation(session_->entry->generation);
  request.set_snapshot_version(directory_->get_version());
  // The reservation of a slow call includes its group's row, and must not hold a claim.
  request.set_call_timeout_ms(1);
  for (const auto& [key, value] : writes) {
    append_read_range(*request.mutable_reads(), {key});
    append_mutation(*request.mutable_mutations(),
                    {value ? MutationType::set : MutationType::clear, key, value ? *value : std::string_view()});
  }
  is_committing_ = true;
  auto callback = [this, self = shared_from_this(), session = session_, takes_groups](Response& response) {
    const bool is_decided = !response.error || is_decided_rejection(response.error->code);
    if (response.error && response.error->code == ErrorCode::session_fenced) {
      core_.get_sessions().mark_fenced(session->entry);
    }
    core_.get_sessions().finish_sequence(session->entry, response.request.commit_request().sequence(),
                                         /*is_delivered=*/true, is_decided);
    is_committing_ = false;
    if (core_.is_closed()) return;
    if (response.error && !is_retryable_rejection(response.error->code)) {
      return schedule_update(core_.compute_deadline(kRetryDelay));
    }
    count_probe(response.error ? "group_claim_rejected" : takes_groups ? "groups_transferred" : "groups_claimed");
    if (!response.error && takes_groups) next_transfer_time_ = core_.compute_deadline(kTransferInterval);
    planned_change_count_ = 0;
    directory_->await_version(min_version_ = response.reply->commit_reply().known_point().version());
    directory_->schedule_notification();
  };
  core_.get_dispatcher().submit_request(std::move(message), core_.compute_deadline(kDefaultTimeout),
                                        std::move(callback));
}

void GroupClaimer::release_ended_lease() {
  if (directory_->get_ended_ids().empty() || std::exchange(is_releasing_, true)) return;
  const std::uint64_t lease_id = *directory_->get_ended_ids().begin();
  pool_->release_ids(lease_id).then([this, self = shared_from_this(), lease_id](const Result<bool>& is_empty) {
    is_releasing_ = false;
    if (is_empty == true) directory_->remove_ended_id(lease_id);
    schedule_update(core_.compute_deadline(is_empty == true ? Duration::zero() : kRetryDelay));
  });
}

void GroupClaimer::schedule_update(Instant time) {
  if (!session_ || core_.is_closed()) return;
  core_.get_delays().cancel_task(update_task_);
  update_task_ = core_.get_delays().schedule_task(time, [this, self = shared_from_this()] {
    planned_change_count_ = 0;
    directory_->schedule_notification();
  });
}

}  // namespace tillerkv::client

#include "table/client/lease/election.h"

#include <fmt/ranges.h>

#include "common/test_hooks.h"
#include "protocol/fork_detection.h"
#include "protocol/lease_extension.h"
#include "protocol/log_quorum.h"
#include "protocol/log_record.h"
#include "table/client/lease/recovery_check.h"

namespace tillerkv {
namespace {

using Request = proto::VoteRequest;

// A grant waits for a sync, which a slow disk delays far beyond the lease duration.
constexpr Duration kMinDiskTimeout = 5s;
constexpr std::uint32_t kMaxTimeoutDoublings = 8;
constexpr int kRenewalsPerLease = 4;
// After a refusal, another candidate is probably ahead; the remaining replies get this part of a lease duration.
constexpr int kContestedTimeoutDivisor = 10;

std::string describe_member(const proto::LogStatus* status, bool is_bindable) {
  if (!status) return "is unreachable";
  if (!status->divergence_reason().empty()) return "has stopped, because the history may have forked";
  if (status->has_disk_error()) return fmt::format("cannot write: {}", status->disk_error().message());
  if (!status->is_granted() && status->is_disk_stalled()) return "has a stalled disk";
  // A replica without a promise refuses only because it has not yet joined the cluster.
  if (!status->is_granted() && status->promised_epoch() != 0) return "has granted the lease to another node";
  if (!is_bindable && !status->has_lost_state()) return "runs on an old or replaced disk";
  if (status->is_verified()) return "is verified";
  return status->has_lost_state() ? "has an empty, old or damaged disk" : "is unverified after a restart";
}

// The epoch of the last record that the replica knows to be committed, or 0.
std::uint64_t get_committed_epoch(const proto::LogStatus& status) {
  std::uint64_t epoch = 0;
  for (const proto::EpochSpan& span : status.epochs()) {
    if (span.first_index() <= status.commit_index()) epoch = span.epoch();
  }
  return epoch;
}

// An election whose log lacks a committed record of an earlier epoch commits nothing.
bool is_binding_decided(const proto::DiskBinding& binding, const proto::LogStatus& adopted) {
  return binding.epoch() <= get_log_position(adopted).first ||
         (binding.max_adopted_epoch() != 0 && binding.max_adopted_epoch() < get_committed_epoch(adopted));
}

// A recovery commits without its unverified voters. Returns their bindings for `name` whose result the log of
// `adopted` lacks. Each may have excluded the disk that this log binds.
std::vector<proto::DiskBinding> list_undecided_bindings(const auto& statuses, const proto::LogStatus& adopted,
                                                        const std::string& name) {
  std::vector<proto::DiskBinding> bindings;
  for (const auto& [voter, status] : statuses) {
    // A server without a log keeps the bindings of a candidate that has lost.
    if (!contains_name(adopted.topology().log_members(), voter)) continue;
    for (const proto::DiskBinding& binding : status.bindings()) {
      if (binding.name() == name && !is_binding_decided(binding, adopted)) bindings.push_back(binding);
    }
  }
  return bindings;
}

// Considers the members according to the log with the highest position.
bool has_member_with_lost_state(const auto& statuses) {
  const auto highest =
      std::ranges::max_element(statuses, {}, [](const auto& entry) { return get_log_position(entry.second); });
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    const auto& members = highest->second.topology().log_members();
    return entry.second.has_lost_state() && contains_name(members, entry.first);
  });
}

}  // namespace

Election::Election(EventLoop& loop, ReplicaDiscovery& discovery, proto::Holder holder, const StoreOptions& options,
                   bool is_successor, Duration reply_timeout, Callback handle_done)
    : loop_(loop),
      discovery_(discovery),
      holder_(std::move(holder)),
      options_(options),
      lease_duration_(options.lease_duration),
      reply_timeout_(reply_timeout),
      handle_done_(std::move(handle_done)),
      first_request_id_(loop.draw_random() >> 1),
      deadline_(loop.get_time() + reply_timeout),
      timer_(loop.create_timer([this] { handle_tick(); })) {
  timer_->start(lease_duration_ / kRenewalsPerLease);
  if (is_successor && adopt_notices()) {
    count_probe("pre_vote_skipped");
    start_grants(/*epoch_gap=*/0);
    return;
  }
  for (const auto& [address, replica] : discovery_.get_replicas()) send_request(replica.name, Request::PRE_VOTE);
}

bool Election::adopt_notices() {
  const TopologyPtr& topology = discovery_.get_topology();
  if (!topology) return false;
  Statuses statuses;
  std::map<std::uint64_t, std::vector<std::string_view>> vacant_names;  // By epoch.
  for (const std::string& name : topology->log_members()) {
    const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
    const proto::Server* server = find_server(*topology, name);
    if (!replica || !replica->has_notice || !server) continue;
    const proto::LogNotice& notice = replica->notice;
    if (notice.newest_topology_index() > topology->index()) return false;
    const bool can_vote = notice.can_vote() && is_disk_bound(*server, replica->link->get_peer());
    auto& names = vacant_names[notice.promised_epoch()];
    if (can_vote && notice.is_vacant()) names.push_back(name);
    // A member that has not yet suspected the holder is asked too, since it may be the faster voter.
    statuses[name].set_is_granted(can_vote);
    statuses[name].set_promised_epoch(notice.promised_epoch());
  }
  if (vacant_names.empty() || !LogQuorum(*topology).is_reached_by(vacant_names.rbegin()->second)) return false;
  pre_votes_ = std::move(statuses);
  return true;
}

void Election::start_grants(std::uint64_t epoch_gap) {
  // The lowest count: every epoch that commits resets those of a quorum, but not that of a lagging member.
  std::optional<std::uint32_t> failure_count;
  for (const auto& [address, replica] : discovery_.get_replicas()) {
    const auto pre_vote = pre_votes_.find(replica.name);
    if (discovery_.is_log_member(replica) && pre_vote != pre_votes_.end() && pre_vote->second.is_granted()) {
      failure_count = std::min(failure_count.value_or(kMaxTimeoutDoublings), replica.notice.failed_epoch_count());
    }
    // A replica that answers after the quorum, such as a learner, may keep the promise of a candidate that has lost.
    if (replica.has_notice && replica.notice.is_vacant())
      epoch_ = std::max(epoch_, replica.notice.promised_epoch() + 1);
  }
  disk_timeout_ = kMinDiskTimeout * (1 << failure_count.value_or(0));
  phase_ = Request::GRANT;
  phase_start_time_ = loop_.get_time();
  deadline_ = loop_.get_time() + disk_timeout_;
  for (const auto& [voter, status] : pre_votes_) epoch_ = std::max(epoch_, status.promised_epoch() + 1);
  epoch_ += epoch_gap;
  for (proto::DiskBinding& binding : bindings_) binding.set_epoch(epoch_);
  request_grants();
}

Result<ElectionResult> Election::count_votes(const Statuses& statuses) const {
  const auto highest = std::ranges::max_element(statuses, {}, [](const auto& entry) {
    return std::pair(entry.second.is_granted(), get_log_position(entry.second));
  });
  if (highest == statuses.end()) return make_error(ErrorCode::no_leader, "no log replica is reachable");
  const proto::Topology& topology = highest->second.topology();
  if (topology.log_members().empty()) {
    return make_error(ErrorCode::no_leader, "no available log replica holds a log; `tillerkv init` creates a cluster");
  }

  ElectionResult result{.adopted_name = highest->first};
  int granted_count = 0;
  std::vector<std::string_view> verified_names;
  std::vector<std::string_view> intact_names;
  std::vector<std::string> trusted_names;
  std::vector<std::string> bindable_names;
  std::vector<std::string> descriptions;
  // The trusted voters, and the verified ones that no undecided binding can have replaced.
  std::vector<std::string_view> reliable_names;
  bool has_unannounced_binding = false;
  for (const std::string& name : topology.log_members()) {
    const auto entry = statuses.find(name);
    const proto::LogStatus* status = entry == statuses.end() ? nullptr : &entry->second;
    const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
    // Without the safeguard `voter_recheck`, a status outlives its link.
    const bool is_bindable = status && (!replica || is_disk_bindable(topology, replica->link->get_peer(), *status));
    descriptions.push_back(fmt::format("{} {}", name, describe_member(status, is_bindable)));
    if (!status || !status->is_granted()) continue;
    ++granted_count;
    result.voters.insert(*entry);
    // A trust that does not apply leaves the disk as good as an unverified one.
    const bool is_trusted_descendant =
        status->is_trusted() && replica &&
        descends_from_bound_disk(*find_server(topology, name), replica->link->get_peer(), *status);
    if (!is_bindable && !is_trusted_descendant) {
      count_probe("election_heard_unbound_disk");
      continue;
    }
    bindable_names.push_back(name);
    if (is_bindable && status->is_verified() && status->is_trusted()) {
      trusted_names.push_back(name);
      reliable_names.push_back(name);
    }
    const auto is_own_binding = [&](const proto::DiskBinding& binding) {
      return !replica || descends_from_disk(binding.disk_id(), replica->link->get_peer(), *status);
    };
    // The binding of an ancestor would not exclude that ancestor's other descendants.
    const auto binds_newest_id = [&](const proto::DiskBinding& binding) {
      return !replica || binding.disk_id() == get_newest_disk_id(replica->link->get_peer());
    };
    const std::vector<proto::DiskBinding> undecided_bindings = list_undecided_bindings(statuses, highest->second, name);
    bool may_be_replaced = !std::ranges::all_of(undecided_bindings, is_own_binding);
    if (!may_be_replaced && (status->is_verified() || !status->has_lost_state())) intact_names.push_back(name);
    if (status->is_verified() && !status->is_trusted()) {
      verified_names.push_back(name);
      may_be_replaced = !undecided_bindings.empty();
      if (!may_be_replaced) reliable_names.push_back(name);
    } else if (phase_ != Request::PRE_VOTE && std::ranges::none_of(bindings_, binds_newest_id)) {
      has_unannounced_binding = true;
    }
    if (may_be_replaced) {
      descriptions.back() = fmt::format("{} may have been replaced by a copy of its disk, which has voted", name);
    }
  }
  result.voters.insert(*highest);

  const LogQuorum quorum(topology);
  if (quorum.is_reached_by(verified_names)) return result;
  const bool can_recover = phase_ == Request::PRE_VOTE ||
                           (is_recovery_expected_ && get_log_position(highest->second).first <= max_adopted_epoch_);
  if (can_recover && quorum.is_reached_by(reliable_names)) {
    result.bound_names = std::move(trusted_names);
    return result;
  }
  // Any committed record is on a quorum, so with a reply from every member, one that holds it is among the intact ones.
  result.bound_names = std::move(bindable_names);
  if (can_recover && !has_unannounced_binding && granted_count == topology.log_members_size() &&
      quorum.is_reached_by(intact_names)) {
    RETURN_IF_ERROR(check_recovery(discovery_, options_, highest->second, pre_votes_, loop_.get_time()));
    return result;
  }
  if (granted_count >= quorum.get_majority_size() && !is_safeguard_enabled("verify_all_replicas")) return result;
  return make_error(ErrorCode::no_leader,
                    "an election needs {0} verified log replicas, or all {1} with at least {0} intact disks{3}: {2}",
                    quorum.get_majority_size(), topology.log_members_size(), fmt::join(descriptions, "; "),
                    topology.is_log_joint() ? ", among both the old and the new members" : "");
}

void Election::handle_status(const std::string& name, proto::LogStatus& status) {
  if (is_finished_) return;
  const std::uint64_t phase = status.request_id() - first_request_id_;
  if (phase == Request::PRE_VOTE && needs_pre_vote(name)) {
    discovery_.connect_members(status.topology());
    pre_votes_[name] = std::move(status);
    handle_pre_vote(name);
  } else if (phase == Request::GRANT && phase_ == Request::GRANT) {
    if (grants_.empty()) {
      grant_duration_ = loop_.get_time() - phase_start_time_;
      reply_timeout_ = std::max(reply_timeout_, compute_lease_for_round_trip(grant_duration_));
    }
    grants_[name] = std::move(status);
    handle_grant(name);
  } else if (phase == Request::RECHECK && phase_ == Request::RECHECK) {
    handle_recheck(name, status);
  }
}

// While the grants wait for a hung disk, a member that returns or recovers can complete the quorum.
bool Election::needs_pre_vote(const std::string& name) const {
  const auto entry = pre_votes_.find(name);
  return entry == pre_votes_.end() ||
         (phase_ == Request::GRANT && !is_recovery_expected_ && !entry->second.is_granted());
}

void Election::handle_pre_vote(const std::string& name) {
  if (phase_ != Request::PRE_VOTE) {
    if (pre_votes_[name].is_granted()) send_request(name, Request::GRANT);
    return;
  }
  const proto::LogStatus& status = pre_votes_[name];
  // A recovery hears from hundreds of witnesses, and each count visits all of them, so the next tick counts these.
  if (const auto* replica = discovery_.find_replica(name);
      status.last_index() == 0 && replica && !discovery_.is_log_member(*replica)) {
    has_uncounted_pre_vote_ = true;
    return;
  }
  if (!end_pre_vote() && !status.is_granted() && !status.has_disk_error() && !status.is_disk_stalled())
    shorten_deadline();
}

bool Election::end_pre_vote() {
  has_uncounted_pre_vote_ = false;
  const Result<ElectionResult> votes = count_votes(pre_votes_);
  if (!votes) return false;
  is_recovery_expected_ = votes->is_recovery();
  for (const std::string& bound_name : votes->bound_names) {
    const proto::LogStatus& status = votes->voters.at(bound_name);
    const ReplicaDiscovery::Replica* replica = discovery_.find_replica(bound_name);
    if (!replica || (status.is_verified() && !status.is_trusted())) continue;
    bindings_.emplace_back().set_name(bound_name);
    bindings_.back().set_disk_id(get_newest_disk_id(replica->link->get_peer()));
  }
  const proto::LogStatus& adopted = votes->voters.at(votes->adopted_name);
  max_adopted_epoch_ = get_log_position(adopted).first;
  for (proto::DiskBinding& binding : bindings_) binding.set_max_adopted_epoch(max_adopted_epoch_);
  std::uint64_t epoch_gap = 0;
  if (is_recovery_expected_ && adopted.last_index() > kGenesisPoint.index) {
    epoch_gap = kMinRecoveryEpochGap + loop_.draw_random() % (64 * kMinRecoveryEpochGap);
    if (std::ssize(votes->voters) < adopted.topology().log_members_size()) epoch_gap += kAbsentMemberEpochGap;
  }
  start_grants(epoch_gap);
  return true;
}

void Election::handle_grant(const std::string& name) {
  result_ = count_votes(grants_);
  if (!result_) {
    if (!grants_[name].is_granted()) {
      count_probe("grant_refused");
      shorten_deadline();
    }
    // A voter may have changed since its pre-vote, as by `trust`. Only a pending grant justifies the disk timeout.
    const auto is_grant_pending = [this](const auto& entry) {
      return entry.second.is_granted() && !grants_.contains(entry.first);
    };
    if (std::ranges::none_of(pre_votes_, is_grant_pending)) shorten_deadline();
    return;
  }
  result_->epoch = epoch_;
  result_->disk_timeout = disk_timeout_;
  if (result_->is_recovery()) count_probe("election_heard_all_replicas");
  if (!is_safeguard_enabled("voter_recheck")) return finish_election(std::move(result_));
  // A voter that restarts from an old disk loses its grant. If it still holds the grant after all grants were
  // made, then the whole quorum was fenced at one instant.
  phase_ = Request::RECHECK;
  phase_start_time_ = loop_.get_time();
  deadline_ = phase_start_time_ + reply_timeout_;
  for (const auto& [voter, status] : result_->voters) {
    unchecked_names_.push_back(voter);
    send_request(voter, Request::RECHECK);
  }
}

void Election::handle_recheck(const std::string& name, const proto::LogStatus& status) {
  if (!status.is_granted()) {
    count_probe("recheck_failed");
    return finish_election(make_error(ErrorCode::no_leader, "{} no longer holds epoch {}", name, epoch_));
  }
  std::erase(unchecked_names_, name);
  result_->round_trip = loop_.get_time() - phase_start_time_;
  if (unchecked_names_.empty()) finish_election(std::move(result_));
}

// A channel ends with its process, so replies on one channel come from one incarnation.
void Election::handle_link_reset(const std::string& name) {
  if (is_finished_ && !result_) return;
  if (phase_ == Request::PRE_VOTE) {
    pre_votes_.erase(name);
    return send_request(name, Request::PRE_VOTE);
  }
  if (!is_safeguard_enabled("voter_recheck")) return;
  if (phase_ == Request::RECHECK && result_->voters.contains(name)) {
    count_probe("recheck_lost_voter");
    return finish_election(make_error(ErrorCode::no_leader, "the connection to {} closed during the election", name));
  }
  grants_.erase(name);
  if (phase_ == Request::GRANT && pre_votes_.erase(name) > 0) shorten_deadline();
}

void Election::shorten_deadline() {
  const Duration timeout =
      std::max(reply_timeout_ / kContestedTimeoutDivisor, std::min(grant_duration_, reply_timeout_) / 2);
  if (deadline_ <= loop_.get_time() + timeout) return;
  deadline_ = loop_.get_time() + timeout;
  timer_->start(timeout);
}

bool Election::are_replies_missing() const {
  if (phase_ != Request::PRE_VOTE) return phase_ == Request::RECHECK;
  const TopologyPtr& topology = discovery_.get_topology();
  if (!topology) return false;
  std::vector<std::string_view> possible_names;
  std::vector<std::string_view> granting_names;
  for (const std::string& name : topology->log_members()) {
    const auto pre_vote = pre_votes_.find(name);
    const bool is_granted = pre_vote != pre_votes_.end() && pre_vote->second.is_granted();
    if (is_granted) granting_names.push_back(name);
    if (is_granted || (pre_vote == pre_votes_.end() && discovery_.find_replica(name))) possible_names.push_back(name);
  }
  const LogQuorum quorum(*topology);
  return quorum.is_reached_by(possible_names) && !quorum.is_reached_by(granting_names);
}

void Election::handle_tick() {
  if (!is_finished_ && has_uncounted_pre_vote_) end_pre_vote();
  if (!is_finished_ && loop_.get_time() >= deadline_) {
    const auto votes = count_votes(phase_ == Request::PRE_VOTE ? pre_votes_ : grants_);
    result_ = votes ? make_error(ErrorCode::no_leader, "a voter did not answer the recheck") : votes;
    is_finished_ = true;
    has_timed_out_ = are_replies_missing();
    // The logs that named the newer members may be the lost ones.
    if (!votes && phase_ == Request::PRE_VOTE && has_member_with_lost_state(pre_votes_)) {
      count_probe("election_searched_for_members");
      discovery_.connect_all_servers(proto::Topology::default_instance());
    }
  }
  if (is_finished_) {
    const Callback handle_done = std::move(handle_done_);
    return handle_done(std::move(result_));
  }
  timer_->start(std::min(lease_duration_ / kRenewalsPerLease, deadline_ - loop_.get_time()));
  if (phase_ == Request::PRE_VOTE) return;
  // A repeated request renews the grant.
  if (phase_ == Request::RECHECK) {
    for (const auto& [voter, status] : result_->voters) send_request(voter, Request::RECHECK);
    return;
  }
  request_grants();
  for (const auto& [address, replica] : discovery_.get_replicas()) {
    if (discovery_.is_log_member(replica) && needs_pre_vote(replica.name))
      send_request(replica.name, Request::PRE_VOTE);
  }
}

void Election::request_grants() {
  for (const auto& [voter, status] : pre_votes_) {
    if (status.is_granted()) send_request(voter, Request::GRANT);
  }
}

void Election::send_request(const std::string& name, Phase phase) {
  proto::Message message;
  Request& request = *message.mutable_vote_request();
  request.set_request_id(first_request_id_ + phase);
  request.set_phase(phase);
  request.set_epoch(epoch_);
  // The replica adds its own extension.
  request.set_lease_ms(to_milliseconds(std::max(lease_duration_, reply_timeout_ - discovery_.get_lease_extension())));
  if (phase == Request::GRANT) {
    request.set_observed_epoch(pre_votes_.at(name).promised_epoch());
    request.mutable_bindings()->Assign(bindings_.begin(), bindings_.end());
  }
  *request.mutable_holder() = holder_;
  discovery_.send_message(name, message);
}

void Election::finish_election(Result<ElectionResult> result) {
  result_ = std::move(result);
  is_finished_ = true;
  timer_->start(Duration::zero());
}

}  // namespace tillerkv

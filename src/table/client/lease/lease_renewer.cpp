#include "table/client/lease/lease_renewer.h"

#include "common/logging.h"
#include "protocol/cluster_version.h"
#include "protocol/lease_extension.h"

namespace tillerkv {
namespace {

constexpr int kHeartbeatsPerLease = 8;
// Replicas that run let the lease expire after one duration. If they were all paused, no other node can win either.
constexpr int kMaxTimeoutsWithoutQuorum = 2;
constexpr Duration kIdleDelay = 10s;

}  // namespace

Duration LeaseRenewer::get_tick_interval() const { return options_.lease_duration / kHeartbeatsPerLease; }

Duration LeaseRenewer::get_reply_timeout() const {
  return std::max(options_.lease_duration + discovery_.get_lease_extension(),
                  2 * std::max(election_round_trip_, round_trip_));
}

Duration LeaseRenewer::get_max_silence() const { return kMaxTimeoutsWithoutQuorum * get_reply_timeout(); }

Duration LeaseRenewer::get_unloaded_max_silence() const {
  return kMaxTimeoutsWithoutQuorum *
         std::max(options_.lease_duration + discovery_.get_lease_extension(), 2 * election_round_trip_);
}

bool LeaseRenewer::count_tick() {
  const auto silent_tick_count = static_cast<std::int64_t>(++tick_count_ - contact_tick_);
  return silent_tick_count * get_tick_interval() <= get_max_silence();
}

bool LeaseRenewer::has_run_for_lease_duration() const { return tick_count_ >= kHeartbeatsPerLease; }

std::uint64_t LeaseRenewer::request_round() {
  record_use();
  requested_round_ = started_round_ + 1;
  return requested_round_;
}

void LeaseRenewer::start_requested_round() {
  if (requested_round_ > started_round_ && answered_round_ == started_round_) start_round();
}

void LeaseRenewer::start_periodic_round() {
  start_round();
  if (log_.get_last().cluster_version >= kClusterVersion5) send_separate_renewals();
  if (answered_round_ < timed_round_) return;
  // The round was answered before this tick.
  if (timed_round_ != 0) round_trip_ = static_cast<int>(tick_count_ - 1 - timed_round_tick_) * get_tick_interval();
  timed_round_tick_ = tick_count_;
  timed_round_ = started_round_;
  renewal_time_ = std::exchange(timed_round_start_, loop_.get_time());
}

void LeaseRenewer::send_separate_renewals() {
  renewal_links_.update_links([this](const std::string& name) { return membership_.get_replicas().contains(name); });
  for (const auto& [name, progress] : membership_.get_replicas()) {
    // The periodic one tells the replica which connection this is.
    const bool is_due = progress.reply_tick + 1 < tick_count_ || tick_count_ % kHeartbeatsPerLease == 0;
    if (is_due) renewal_links_.send_renewal(name, log_.get_epoch(), get_silence_ms());
  }
}

void LeaseRenewer::handle_renewal_reply(const std::string& name) {
  const auto entry = membership_.get_replicas().find(name);
  if (entry == membership_.get_replicas().end()) return;
  entry->second.renewal_tick = tick_count_;
  update_contact();
}

void LeaseRenewer::start_round() {
  ++started_round_;
  for (const auto& [name, progress] : membership_.get_replicas()) send_heartbeat(name, progress);
}

proto::AppendRequest& LeaseRenewer::start_request(const ReplicaProgress& progress, proto::Message& message) const {
  proto::AppendRequest& request = *message.mutable_append_request();
  request.set_epoch(log_.get_epoch());
  request.set_previous_index(progress.sent_index);
  request.set_previous_epoch(progress.sent_epoch);
  request.set_commit_index(log_.get_commit_index());
  request.set_follows_relayed_records(progress.awaits_relayed_records());
  request.set_silence_ms(get_silence_ms());
  return request;
}

std::uint32_t LeaseRenewer::get_silence_ms() const {
  const int missed_round_count = std::max(0, static_cast<int>(tick_count_ - contact_tick_) - 1);
  return to_milliseconds(missed_round_count * get_tick_interval());
}

void LeaseRenewer::send_heartbeat(const std::string& name, const ReplicaProgress& progress) const {
  const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
  if (!replica) return;
  proto::Message message;
  proto::AppendRequest& request = start_request(progress, message);
  *request.mutable_holder() = holder_;
  request.set_round(started_round_);
  request.set_lease_ms(to_milliseconds(std::max(options_.lease_duration, compute_lease_for_round_trip(round_trip_))));
  request.set_is_idle(loop_.get_time() - use_time_ > kIdleDelay);
  request.set_scheduling_delay_us(scheduling_delay_ / 1us);
  request.set_trim_index(log_.get_trim_index());
  request.set_needs_status(!progress.is_matched);
  for (const std::string& address : standbys_) request.add_standbys(address);
  for (const std::string& address : relay_addresses_) {
    if (address != replica->link->get_address()) request.add_relay_addresses(address);
  }
  if (progress.verify_index != 0) {
    request.set_verify_incarnation(replica->link->get_peer().incarnation());
    request.set_verify_index(progress.verify_index);
  }
  replica->link->send_message(message);
}

// Any reply counts: a heartbeat can wait behind a whole window of appends.
void LeaseRenewer::update_contact() {
  contact_tick_ = std::max(contact_tick_, membership_.find_quorum_value([](const ReplicaProgress& progress) {
    return progress.is_voter() ? std::max(progress.reply_tick, progress.renewal_tick) : 0;
  }));
}

bool LeaseRenewer::update_confirmation() {
  const std::uint64_t answered_round = membership_.find_quorum_value(
      [](const ReplicaProgress& progress) { return progress.is_voter() ? progress.acknowledged_round : 0; });
  answered_round_ = std::max(answered_round_, answered_round);
  update_contact();
  const std::uint64_t confirmed_round = membership_.find_quorum_value(
      [](const ReplicaProgress& progress) { return progress.is_counted() ? progress.acknowledged_round : 0; });
  CHECK_LE(confirmed_round, started_round_);
  if (confirmed_round <= confirmed_round_) return false;
  confirmed_round_ = confirmed_round;
  return true;
}

}  // namespace tillerkv

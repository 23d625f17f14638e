#pragma once

#include <string>
#include <vector>

#include "table/client/lease/log_membership.h"
#include "table/client/lease/renewal_links.h"

namespace tillerkv {

// Renews the lease with numbered rounds of heartbeats. A round that a quorum answers also confirms that no later epoch
// existed when it started (I11). Heartbeats share a connection with the appends, so a replica whose replies are overdue
// also gets renewals on a second one.
class LeaseRenewer {
 public:
  LeaseRenewer(EventLoop& loop, const ReplicaDiscovery& discovery, const StoreOptions& options, const EpochLog& log,
               LogMembership& membership, proto::Holder holder, Duration election_round_trip)
      : loop_(loop),
        discovery_(discovery),
        options_(options),
        log_(log),
        membership_(membership),
        holder_(std::move(holder)),
        election_round_trip_(election_round_trip) {}

  void set_standbys(std::vector<std::string> addresses) { standbys_ = std::move(addresses); }
  // The replicas at these addresses connect to each other.
  void set_relay_addresses(std::vector<std::string> addresses) { relay_addresses_ = std::move(addresses); }
  void set_scheduling_delay(Duration delay) { scheduling_delay_ = delay; }
  // The replicas suspect the holder of an unused lease later.
  void record_use() { use_time_ = loop_.get_time(); }
  // Returns the number of a round that starts after this call.
  std::uint64_t request_round();
  // Does nothing while the previous round is unanswered.
  void start_requested_round();
  // Call it after each reply. Returns whether the confirmed round has advanced.
  bool update_confirmation();
  // Call it after a change of a reply_tick.
  void update_contact();
  std::uint64_t get_confirmed_round() const { return confirmed_round_; }

  Duration get_tick_interval() const;
  // For how long a reply may take: the lease duration, unless the links to the replicas have proved to be slower.
  Duration get_reply_timeout() const;
  // After this long without a reply from a quorum, the writer must give up.
  Duration get_max_silence() const;
  // The same without the current round trip, which includes the wait behind appends.
  Duration get_unloaded_max_silence() const;
  // Counts one tick. Returns false if no quorum has replied for get_max_silence().
  bool count_tick();
  // Call it once per tick.
  void start_periodic_round();
  std::uint64_t get_tick_count() const { return tick_count_; }
  bool has_run_for_lease_duration() const;
  // Whether no replica can have let the lease expire yet.
  bool is_recently_renewed() const { return loop_.get_time() - renewal_time_ < options_.lease_duration; }

  // Makes `message` an append without records after the replica's sent position. Every append renews the lease.
  proto::AppendRequest& start_request(const ReplicaProgress& progress, proto::Message& message) const;
  void send_heartbeat(const std::string& name, const ReplicaProgress& progress) const;

 private:
  void start_round();
  void send_separate_renewals();
  void handle_renewal_reply(const std::string& name);
  std::uint32_t get_silence_ms() const;

  EventLoop& loop_;
  const ReplicaDiscovery& discovery_;
  const StoreOptions& options_;
  const EpochLog& log_;
  LogMembership& membership_;
  proto::Holder holder_;
  Duration election_round_trip_;
  std::vector<std::string> standbys_;
  std::vector<std::string> relay_addresses_;
  Duration scheduling_delay_{};
  RenewalLinks renewal_links_{loop_, discovery_, std::bind_front(&LeaseRenewer::handle_renewal_reply, this)};
  Instant use_time_;  // Of the last batch or requested round.

  std::uint64_t started_round_ = 0;
  std::uint64_t requested_round_ = 0;
  std::uint64_t answered_round_ = 0;  // Also counts voters whose verification is pending.
  std::uint64_t confirmed_round_ = 0;
  // Ticks and not the clock, so that a pause of this process is not attributed to the replicas.
  std::uint64_t tick_count_ = 0;
  std::uint64_t contact_tick_ = 0;  // Since this tick, a quorum has replied.
  std::uint64_t timed_round_ = 0;
  std::uint64_t timed_round_tick_ = 0;
  Duration round_trip_ = election_round_trip_;  // Of the last timed round, in whole ticks.
  Instant timed_round_start_ = loop_.get_time();
  Instant renewal_time_ = loop_.get_time();  // The start of a recent round that a quorum has answered.
};

}  // namespace tillerkv

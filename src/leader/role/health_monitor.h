#pragma once

#include <deque>

#include "leader/role/candidacy.h"
#include "leader/role/commit_history.h"
#include "leader/role/handover_rule.h"
#include "leader/role/peer_service.h"
#include "leader/role/scheduling_delay_meter.h"

namespace tillerkv {

// Measures how well this node leads, or would lead. It decides nothing.
class HealthMonitor {
 public:
  HealthMonitor(const Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options, Store& store,
                const Candidacy& candidacy, const PeerService& peers);

  // Call once in each kReportInterval. `leader` is the announcement of another node that leads, or empty.
  void take_samples(const proto::Announcement& leader);
  // Starts the test that `leader` asks for, if this node could succeed it.
  void test_link(const proto::Announcement& leader);
  void handle_leadership_change();
  void record_handover(const proto::Handover& handover);

  proto::PeerReport create_report() const;
  // Requires the lease, and a take_samples during it.
  LeaderHealth measure_leader_health() const;
  // Over the last whole second of this node's lease.
  std::uint64_t get_log_bytes_per_second() const { return log_bytes_per_second_; }
  Duration get_scheduling_delay() const { return scheduling_delay_.get_delay(); }
  const CommitHistory& get_commit_history() const { return history_; }

 private:
  struct Progress {
    Instant time;
    std::uint64_t reply_count = 0;
    std::uint64_t committed_bytes = 0;
    Traffic traffic;
  };

  static double compute_link_load(const Progress& start, const Progress& end);
  void sample_progress(const CommitPipeline& pipeline);
  // Tests whether this node can read a key that the leader cannot.
  void probe_key(const std::string& key);
  void measure_reach(LeaderHealth& health) const;

  const Host& host_;
  EventLoop& loop_;
  const Identity& identity_;
  const LeaderOptions& options_;
  Store& store_;
  const Candidacy& candidacy_;
  const PeerService& peers_;
  SchedulingDelayMeter scheduling_delay_;
  CommitHistory history_;
  Instant sample_time_ = loop_.get_time();
  Duration tick_lateness_{};       // Smoothed.
  std::deque<Progress> progress_;  // Of the last ticks of this lease.
  Progress second_start_;
  std::uint64_t log_bytes_per_second_ = 0;
  double link_load_ = 0;  // Over the same second.
  ScopedReader reader_{store_.get_row_reader()};
  bool is_probing_ = false;
  std::string readable_key_;
  proto::Handover handover_;
  Instant handover_time_;
};

}  // namespace tillerkv

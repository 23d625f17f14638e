#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/channel_server.h"
#include "protocol/log_record.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {

// A single log replica in which the test commits records directly. It serves notices and followers.
class ScriptedLog {
 public:
  static constexpr const char* kName = "log";
  static constexpr const char* kAddress = "log:1";

  explicit ScriptedLog(SimulatedNetwork& network);

  // Commits one record, with a new version unless `mutations` is empty. The first record needs a `topology`.
  CommitPoint append_record(std::string_view mutations, std::optional<proto::Topology> topology = std::nullopt);
  CommitPoint get_point() const { return records_.empty() ? CommitPoint{} : records_.back()->get_header().get_point(); }
  const proto::Topology& get_topology() const { return topology_; }
  void trim_through(std::uint64_t index) { base_index_ = std::max(base_index_, index); }
  void set_gc_state(const GcState& state) { gc_state_ = state; }
  const GcState& get_gc_state() const { return gc_state_; }
  // While set, a new record is neither announced nor delivered unless a follower's commit hint names it.
  void set_needs_hints(bool needs_hints) { needs_hints_ = needs_hints; }

 private:
  struct Follower {
    std::uint64_t next_index = 0;
    bool starts_at_base = false;  // After a gap. Otherwise it starts at the end.
    std::optional<std::vector<KeyRange>> filter;
  };

  Result<void> handle_message(ChannelId id, const Channel& channel, const proto::Message& message);
  proto::LogBase describe_base(std::uint64_t index) const;
  void send_records();
  void send_notices();

  SimulatedHost host_;
  EventLoop& loop_;
  ChannelServer server_;
  std::vector<LogRecordPtr> records_;  // From index 1, trimmed ones included.
  proto::Topology topology_;
  std::uint64_t base_index_ = 0;
  std::uint64_t commit_index_ = 0;
  GcState gc_state_;
  bool needs_hints_ = false;
  std::map<ChannelId, Follower> followers_;
  std::set<ChannelId> subscribers_;
  std::set<std::string> node_addresses_;
  std::unique_ptr<Timer> notice_timer_;
};

}  // namespace tillerkv

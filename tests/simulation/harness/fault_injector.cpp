// When and where faults happen. fault_kinds.cpp holds the faults themselves.
#include "tests/simulation/harness/fault_injector.h"

#include <array>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "table/log/record_expansion.h"

namespace tillerkv::simulation {
namespace {

using proto::Message;
using Trigger = bool (*)(const SimulatedFrame&);

constexpr Duration kOperatorInterval = 1s;

template <Message::BodyCase type>
bool has_type(const SimulatedFrame& frame) {
  return frame.get_type() == type;
}

template <proto::VoteRequest::Phase phase>
bool is_vote_request(const SimulatedFrame& frame) {
  return has_type<Message::kVoteRequest>(frame) && frame.decode_message().vote_request().phase() == phase;
}

bool is_granted_vote(const SimulatedFrame& frame) {
  if (!has_type<Message::kLogStatus>(frame)) return false;
  const Message message = frame.decode_message();
  return message.log_status().is_granted() && message.log_status().holder().address() == frame.target_address;
}

// Accepts an append of an epoch_start record, or of a topology.
template <bool is_topology>
bool is_special_append(const SimulatedFrame& frame) {
  if (!has_type<Message::kAppendRequest>(frame)) return false;
  Message message = frame.decode_message();
  proto::AppendRequest& request = *message.mutable_append_request();
  if (request.records().empty() || !expand_records(request)) return false;
  if (!is_topology) return request.previous_epoch() < request.epoch();
  return (*LogRecord::parse(request.records(0)))->changes_topology();
}

bool is_verification(const SimulatedFrame& frame) {
  return has_type<Message::kAppendRequest>(frame) && frame.decode_message().append_request().verify_index() != 0;
}

bool is_shard_copy(const SimulatedFrame& frame) {
  return has_type<Message::kCopyRequest>(frame) || has_type<Message::kCopyReply>(frame);
}

constexpr std::array<Trigger, 6> kElectionTriggers{is_vote_request<proto::VoteRequest::GRANT>,
                                                   is_vote_request<proto::VoteRequest::RECHECK>,
                                                   is_granted_vote,
                                                   is_special_append<false>,
                                                   is_verification,
                                                   has_type<Message::kFetchRequest>};
constexpr std::array<Trigger, 7> kServiceTriggers{has_type<Message::kAppendRequest>,
                                                  has_type<Message::kAppendReply>,
                                                  has_type<Message::kAppendReply>,
                                                  has_type<Message::kCommitRequest>,
                                                  has_type<Message::kCommitReply>,
                                                  is_special_append<true>,
                                                  is_shard_copy};

}  // namespace

FaultInjector::FaultInjector(SimulatedNetwork& network, SimulatedCluster& cluster, ClusterMonitor& monitor)
    : network_(network),
      scheduler_(network.get_scheduler()),
      random_(scheduler_.get_random()),
      cluster_(cluster),
      monitor_(monitor),
      targets_elections_(random_.draw_bool(cluster.get_options().table_count == 3 ? 0.6 : 0.25)),
      mean_gap_(random_.draw_logarithmic(Duration(20ms), Duration(targets_elections_ ? 120ms : 400ms))),
      maximum_duration_(mean_gap_ * random_.draw_integer(1, 8)),
      trigger_probability_(random_.draw_fraction()),
      election_trigger_probability_(random_.draw_fraction() * 0.8),
      burst_probability_(random_.draw_fraction() * 0.6) {
  // A small subset reaches states that the mixture of all faults makes unlikely.
  const double enable_probability = (targets_elections_ ? 0.3 : 0.1) + 0.7 * random_.draw_fraction();
  while (enabled_kinds_.empty()) {
    for (const FaultKind& kind : list_fault_kinds()) {
      if ((kind.affects_elections || !targets_elections_) && random_.draw_bool(enable_probability)) {
        enabled_kinds_.insert(enabled_kinds_.end(), random_.draw_logarithmic(1, 8), &kind);
      }
    }
  }
}

void FaultInjector::start_faults() {
  is_active_ = true;
  schedule_next_fault();
}

void FaultInjector::remove_faults() {
  LOG_INFO("removing all faults");
  is_active_ = false;
  trigger_ = nullptr;
  for (auto& [id, remove_fault] : std::exchange(removal_tasks_, {})) remove_fault();
  watch_elections();
}

// The operator's part in a recovery with an empty member, and after the return of a disk whose copy has voted in one.
// A report without such an injected fault gets no response, so that the run fails for a lack of progress.
void FaultInjector::watch_elections() {
  scheduler_.schedule_task(kOperatorInterval, [this] {
    for (Machine& table : cluster_.get_tables()) {
      if (monitor_.get_log_status(table).divergence_reason().empty() || !copied_names_.contains(table.name)) continue;
      count_probe("operator_erased_diverged_log");
      cluster_.kill_process(table);
      table.disk.erase_disk();
      monitor_.reconnect_table(table);
      cluster_.start_process(table);
    }
    Message request;
    request.mutable_node_status_request();
    monitor_.send_request(cluster_.get_nodes().front(), std::move(request), [this](const Result<Message>& reply) {
      const auto is_reported_as_empty = [&](const std::string& name) {
        return reply->node_status().election_failure_reason().contains(
            fmt::format("log member {} has an empty or replaced disk", name));
      };
      if (reply && reply->node_status().leader_address().empty() &&
          std::ranges::any_of(lost_log_names_, is_reported_as_empty)) {
        trust_intact_members();
      }
      watch_elections();
    });
  });
}

void FaultInjector::trust_intact_members() {
  count_probe("operator_trusted_intact_members");
  erase_recovered_losses();
  const Machine& longest = *std::ranges::max_element(cluster_.get_tables(), {}, [this](const Machine& table) {
    return get_log_position(monitor_.get_log_status(table));
  });
  for (const std::string& name : monitor_.get_log_status(longest).topology().log_members()) {
    if (log_losses_.contains(name)) continue;
    Message request;
    request.mutable_trust_request();
    monitor_.send_request(*cluster_.find_machine(name), std::move(request), [](const Result<Message>&) {});
  }
}

void FaultInjector::schedule_next_fault() {
  scheduler_.schedule_task(random_.draw_duration(0ms, 2 * mean_gap_), [this] {
    if (!is_active_) return;
    schedule_next_fault();
    if (random_.draw_bool(0.3)) {
      const Machine& table = draw_machine(Target::table);
      auto& copies = disk_copies_[table.name];
      if (copies.size() < 2) copies.push_back(SimulatedCluster::copy_disk(table));
    }
    if (!trigger_ && random_.draw_bool(trigger_probability_)) return arm_trigger(/*is_election_only=*/false);
    if (random_.draw_bool(0.5)) trigger_ = nullptr;
    inject_fault(nullptr);
  });
}

void FaultInjector::arm_trigger(bool is_election_only) {
  trigger_ = is_election_only || random_.draw_bool(0.2) ? random_.draw_element(kElectionTriggers)
                                                        : random_.draw_element(kServiceTriggers);
}

FrameAction FaultInjector::filter_frame(const SimulatedFrame& frame) {
  if (trigger_ && trigger_(frame) && random_.draw_bool(0.6)) {
    trigger_ = nullptr;
    Machine* machine = cluster_.find_machine(random_.draw_bool(0.5) ? frame.source_address : frame.target_address);
    scheduler_.schedule_task(random_.draw_logarithmic(Duration(5us), Duration(2ms)) - 10us, [this, machine] {
      count_probe("fault_triggered_by_message");
      if (is_active_) inject_fault(machine);
    });
  }
  for (const auto& [id, rule] : frame_rules_) {
    const std::string& address = rule.is_outgoing ? frame.source_address : frame.target_address;
    const std::string& peer_address = rule.is_outgoing ? frame.target_address : frame.source_address;
    if (frame.get_type() == rule.type && address == rule.machine->address &&
        (!rule.peer || peer_address == rule.peer->address) &&
        (!rule.needs_records || !frame.decode_message().append_request().records().empty())) {
      return rule.action;
    }
  }
  return FrameAction::deliver;
}

void FaultInjector::inject_fault(Machine* preferred_machine) {
  const FaultKind& kind = *random_.draw_element(enabled_kinds_);
  const bool is_suitable = preferred_machine && (kind.target == Target::any ||
                                                 preferred_machine->is_table == (kind.target == Target::table));
  Machine& machine = is_suitable ? *preferred_machine : draw_machine(kind.target);
  ++fault_count_;
  Task remove_fault = (this->*kind.inject)(machine);
  if (!remove_fault) return;
  count_probe(kind.probe_name);
  const Duration duration = random_.draw_bool(0.5) ? random_.draw_logarithmic(Duration(1ms), maximum_duration_)
                                                   : random_.draw_duration(0ms, maximum_duration_);
  LOG_INFO("{} #{} on {} for {} ms", kind.probe_name, fault_count_, machine.name, to_milliseconds(duration));
  removal_tasks_[fault_count_] = std::move(remove_fault);
  scheduler_.schedule_task(duration, [this, id = fault_count_] {
    if (auto entry = removal_tasks_.extract(id)) {
      LOG_INFO("end of fault #{}", id);
      entry.mapped()();
    }
  });
  if (random_.draw_bool(burst_probability_)) {
    scheduler_.schedule_task(random_.draw_logarithmic(Duration(50us), Duration(50ms)), [this] {
      if (is_active_) inject_fault(nullptr);
    });
  }
  if (random_.draw_bool(election_trigger_probability_)) arm_trigger(/*is_election_only=*/true);
}

Machine& FaultInjector::draw_machine(Target target) {
  if (target == Target::any) target = random_.draw_bool(0.5) ? Target::node : Target::table;
  if (target == Target::node) {
    return monitor_.get_leader() && random_.draw_bool(0.7) ? *monitor_.get_leader()
                                                           : random_.draw_element(cluster_.get_nodes());
  }
  const proto::Topology& topology = monitor_.get_topology();
  return *cluster_.find_machine(random_.draw_bool(0.5) ? random_.draw_element(topology.log_members())
                                                       : random_.draw_element(topology.servers()).name());
}

void FaultInjector::erase_recovered_losses() {
  std::erase_if(log_losses_, [&](const auto& loss) {
    return damage_counts_[loss.first] == 0 &&
           monitor_.has_log_caught_up(*cluster_.find_machine(loss.first), loss.second);
  });
  std::erase_if(row_losses_, [&](const auto& loss) {
    const Machine& lost_table = *cluster_.find_machine(loss.first);
    return damage_counts_[loss.first] == 0 && !lost_table.row_faults.is_corrupt &&
           lost_table.rows.damaged_ranges.empty() && monitor_.have_rows_caught_up(lost_table, loss.second);
  });
}

bool FaultInjector::reserve_loss(Machine& table, bool loses_log, bool loses_rows) {
  erase_recovered_losses();
  if (loses_log && pending_trust_names_.contains(table.name)) return false;
  const auto count_others = [&](const Losses& losses) {
    return static_cast<int>(losses.size() - losses.count(table.name));
  };
  if ((loses_log && count_others(log_losses_) >= max_log_loss_count_) ||
      (loses_rows && count_others(row_losses_) >= 1)) {
    return false;
  }
  if (loses_log) {
    log_losses_[table.name] = monitor_.get_commit_index();
    lost_log_names_.insert(table.name);
  }
  if (loses_rows) row_losses_[table.name] = monitor_.get_commit_index() + 1;
  monitor_.reconnect_table(table);
  return true;
}

}  // namespace tillerkv::simulation

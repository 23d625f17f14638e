#include "table/placement/log_placement.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <optional>
#include <tuple>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/failure_domains.h"
#include "protocol/log_quorum.h"
#include "table/placement/name_list.h"

namespace tillerkv {
namespace {

bool is_log_dead(const ClusterView& view, const std::string& name) {
  const ServerView& server = view.get_server(name);
  return server.is_log_dead || (view.is_dead(name) && !server.is_log_current);
}

bool is_log_leaving(const ClusterView& view, const std::string& name) {
  return view.is_draining(name) || is_log_dead(view, name);
}

bool has_current_majority(const ClusterView& view, const NameList& members) {
  const auto is_current = [&](const std::string& name) { return view.get_server(name).is_log_current; };
  return std::ranges::count_if(members, is_current) > members.size() / 2;
}

NameList list_other_names(NameList names, const std::string& name) {
  remove_name(names, name);
  return names;
}

// Returns the members after the change in progress.
NameList list_final_members(const proto::Topology& topology) {
  NameList members = topology.log_members();
  members.MergeFrom(topology.log_learners());
  for (const std::string& name : topology.log_outgoing()) remove_name(members, name);
  return members;
}

// Selects the next log members of a topology without a change in progress.
class MemberSelector {
 public:
  explicit MemberSelector(const ClusterView& view)
      : view_(view), domains_(*view.topology), members_(view.topology->log_members()) {}

  // Returns by how many of `members` the fullest failure domain exceeds a minority. 0 satisfies I17.
  int count_excess_members(const NameList& members) const {
    int max_count = 0;
    for (const std::string& name : members) max_count = std::max(max_count, count_in_domain(members, name));
    return std::max(0, max_count - (members.size() - 1) / 2);
  }

  // Absent if too few servers are eligible, or if the log would no longer tolerate the loss of a zone.
  std::optional<NameList> select_resized_members(int member_count) const {
    NameList members = members_;
    while (members.size() < member_count) {
      if (!add_best_candidate(members)) return std::nullopt;
    }
    while (members.size() > member_count) {
      const auto get_removal_rank = [&](const std::string& name) {
        return std::tuple(count_in_domain(members, name), !view_.get_server(name).is_log_current,
                          view_.is_draining(name));
      };
      members = list_other_names(members, *std::ranges::max_element(members, {}, get_removal_rank));
    }
    if (loses_zone_tolerance(members)) return std::nullopt;
    if (member_count < members_.size() && !has_current_majority(view_, members)) return std::nullopt;
    return members;
  }

  // Replaces a dead member before a draining one.
  std::optional<NameList> select_replacement() const {
    for (const bool is_dead : {true, false}) {
      for (const std::string& name : members_) {
        if (!(is_dead ? is_log_dead(view_, name) : view_.is_draining(name))) continue;
        NameList members = list_other_names(members_, name);
        if (!add_best_candidate(members) || (loses_zone_tolerance(members) && !may_leave_zone(name))) continue;
        count_probe(is_dead ? "log_member_replaced_when_dead" : "log_member_replaced_for_drain");
        return members;
      }
    }
    return std::nullopt;
  }

  // A member that falls behind is no redundancy: after another failure, commits would wait for its whole backlog.
  std::optional<NameList> select_slow_member_replacement() const {
    for (const std::string& name : members_) {
      NameList members = list_other_names(members_, name);
      if (!view_.get_server(name).is_log_slow || !add_best_candidate(members) ||
          view_.get_server(*members.rbegin()).was_log_slow ||
          count_excess_members(members) > count_excess_members(members_)) {
        continue;
      }
      count_probe("log_member_replaced_when_slow");
      return members;
    }
    return std::nullopt;
  }

  // Moves one member out of a failure domain whose loss would leave no quorum.
  std::optional<NameList> select_zone_repair() const {
    const int excess_count = count_excess_members(members_);
    if (excess_count == 0) return std::nullopt;
    for (const std::string& name : members_) {
      NameList members = list_other_names(members_, name);
      if (!add_best_candidate(members) || count_excess_members(members) >= excess_count) continue;
      count_probe("log_member_replaced_for_zone");
      return members;
    }
    return std::nullopt;
  }

  // Replaces one member that holds rows by a log-only server.
  std::optional<NameList> select_log_only_replacement() const {
    if (std::ranges::none_of(view_.topology->servers(), &proto::Server::is_log_only)) return std::nullopt;
    for (const std::string& name : members_) {
      NameList members = list_other_names(members_, name);
      if (find_server(*view_.topology, name)->is_log_only() || !add_best_candidate(members)) continue;
      const proto::Server& candidate = *find_server(*view_.topology, *members.rbegin());
      if (!candidate.is_log_only() || candidate.log_outage_ms() != 0 ||
          view_.get_server(candidate.name()).was_log_slow ||
          count_excess_members(members) > count_excess_members(members_)) {
        continue;
      }
      count_probe("log_member_replaced_by_log_only_server");
      return members;
    }
    return std::nullopt;
  }

 private:
  // Counts the `members` in the failure domain of server `name`.
  int count_in_domain(const NameList& members, const std::string& name) const {
    return domains_.list_domains(members).count_servers(domains_.get_domain(name));
  }

  bool loses_zone_tolerance(const NameList& members) const {
    return count_excess_members(members_) == 0 && count_excess_members(members) > 0;
  }

  // Only a drain may cost the tolerance of a zone's loss, once every server that could keep it is dead or draining.
  bool may_leave_zone(const std::string& name) const {
    const auto can_keep_tolerance = [&](const proto::Server& server) {
      if (contains_name(members_, server.name()) || view_.is_leaving(server.name())) return false;
      NameList members = list_other_names(members_, name);
      *members.Add() = server.name();
      return !loses_zone_tolerance(members);
    };
    return view_.is_draining(name) && std::ranges::none_of(view_.topology->servers(), can_keep_tolerance);
  }

  // Adds an eligible server that is no log member: from the failure domain with the fewest `members`, then a log-only
  // one, and then with the fewest shards. Servers whose log has failed earlier come last in their domain, in a varying
  // order, since any of them may have been repaired. Returns false if there is none.
  bool add_best_candidate(NameList& members) const {
    const DomainList member_domains = domains_.list_domains(members);
    const std::string* best_name = nullptr;
    std::tuple<int, bool, bool, std::uint64_t> best_rank;
    for (const proto::Server& server : view_.topology->servers()) {
      const std::string& name = server.name();
      if (!view_.is_eligible(name) || contains_name(members_, name) || contains_name(members, name)) continue;
      const auto& status = view_.get_server(name).status;
      const bool has_failed = server.log_outage_ms() != 0 || view_.get_server(name).was_log_slow;
      std::uint64_t order = status ? status->shards_size() : 0;
      if (has_failed) order = XXH3_64bits_withSeed(name.data(), name.size(), view_.topology->index());
      const std::tuple rank(member_domains.count_servers(domains_.get_domain(name)), has_failed, !server.is_log_only(),
                            order);
      if (!best_name || rank < best_rank) {
        best_name = &name;
        best_rank = rank;
      }
    }
    if (best_name) *members.Add() = *best_name;
    return best_name != nullptr;
  }

  const ClusterView& view_;
  FailureDomains domains_;
  const NameList& members_;
};

// Replaces any change that is not yet joint.
void start_change(const NameList& members, proto::Topology& next) {
  LOG_INFO("changing the log members from {} to {}", fmt::join(next.log_members(), ", "), fmt::join(members, ", "));
  *next.mutable_log_learners() = members;
  *next.mutable_log_outgoing() = next.log_members();
  for (const std::string& name : next.log_members()) remove_name(*next.mutable_log_learners(), name);
  for (const std::string& name : members) remove_name(*next.mutable_log_outgoing(), name);
}

void cancel_change(proto::Topology& next) {
  next.clear_log_learners();
  next.clear_log_outgoing();
}

void start_automatic_change(const ClusterView& view, proto::Topology& next) {
  const MemberSelector selector(view);
  std::optional<NameList> members;
  if (const int count = get_target_log_size(next); count != next.log_members_size())
    members = selector.select_resized_members(count);
  if (members) count_probe("log_resize_started");
  if (!members) members = selector.select_replacement();
  if (!members) members = selector.select_slow_member_replacement();
  if (!members) members = selector.select_zone_repair();
  if (!members) members = selector.select_log_only_replacement();
  if (members) start_change(*members, next);
}

void enter_joint_topology(const ClusterView& view, proto::Topology& next) {
  const NameList& learners = view.topology->log_learners();
  const NameList final_members = list_final_members(next);
  const auto dead_count = std::ranges::count_if(final_members, std::bind_front(is_log_dead, std::cref(view)));
  if (std::ranges::any_of(learners, std::bind_front(is_log_leaving, std::cref(view))) ||
      2 * dead_count >= final_members.size()) {
    count_probe("log_replacement_canceled");
    LOG_WARNING("canceling the change of the log members to {}: servers are dead or draining",
                fmt::join(final_members, ", "));
    return cancel_change(next);
  }
  // A learner also seems slow while it copies a part of the log with large records, so it stays until it is in the way.
  const auto is_slow = [&](const std::string& name) { return view.get_server(name).is_log_slow; };
  if (dead_count > 0 && std::ranges::any_of(learners, is_slow) && std::ranges::any_of(next.log_outgoing(), is_slow)) {
    LOG_WARNING("canceling the change of the log members to {}: a dead member must be replaced first",
                fmt::join(final_members, ", "));
    return cancel_change(next);
  }
  const auto is_current = [&](const std::string& name) { return view.get_server(name).is_log_current; };
  if (!std::ranges::all_of(learners, is_current) || !has_current_majority(view, next.log_members()) ||
      !has_current_majority(view, final_members)) {
    return;
  }
  count_probe("log_member_added");
  next.set_is_log_joint(true);
  next.set_log_generation(next.log_generation() + 1);
  next.mutable_log_members()->MergeFrom(learners);
  next.mutable_log_incoming()->Swap(next.mutable_log_learners());
}

void leave_joint_topology(const ClusterView& view, proto::Topology& next) {
  NameList members = list_final_members(next);
  if (!has_current_majority(view, members)) return;
  count_probe("log_member_removed");
  LOG_INFO("the log members are now {}", fmt::join(members, ", "));
  next.mutable_log_members()->Swap(&members);
  next.clear_is_log_joint();
  next.clear_log_incoming();
  next.clear_log_outgoing();
}

}  // namespace

void plan_log_members(const ClusterView& view, proto::Topology& next) {
  // Releases before 0.3.0 counted no changes. This lets the witnesses expose the former members of that time too.
  if (next.log_generation() == 0) next.set_log_generation(1);
  if (next.is_log_joint()) return leave_joint_topology(view, next);
  is_log_changing(next) ? enter_joint_topology(view, next) : start_automatic_change(view, next);
}

Result<void> plan_log_replacement(const ClusterView& view, const std::string& old_name, const std::string& new_name,
                                  proto::Topology& next) {
  const bool is_old_member = contains_name(next.log_members(), old_name);
  const bool is_outgoing = contains_name(next.log_outgoing(), old_name);
  if (is_outgoing && (contains_name(next.log_learners(), new_name) || contains_name(next.log_incoming(), new_name)))
    return {};
  if (contains_name(next.log_members(), new_name)) {
    if (!is_old_member) return {};
    return make_error(ErrorCode::invalid_argument, "{} is already a log member", quote_key(new_name));
  }
  if (!is_old_member) return make_error(ErrorCode::invalid_argument, "{} is not a log member", quote_key(old_name));
  // Until the topology is joint, another learner can be named for the same outgoing member.
  if (is_log_changing(next) && (!is_outgoing || next.log_learners().empty())) {
    return make_error(ErrorCode::unavailable, "the change of the log members to {} must finish first",
                      fmt::join(list_final_members(next), ", "));
  }
  if (view.is_draining(new_name)) return make_error(ErrorCode::invalid_argument, "{} is draining", quote_key(new_name));
  if (view.is_down(new_name)) {
    return make_error(ErrorCode::unavailable, "table server {} is disconnected or failing", quote_key(new_name));
  }
  // The leader would undo it.
  if (find_server(next, old_name)->is_log_only() && !find_server(next, new_name)->is_log_only() &&
      view.is_eligible(old_name)) {
    return make_error(ErrorCode::invalid_argument, "{} has --log-only and {} has not; drain {} instead",
                      quote_key(old_name), quote_key(new_name), quote_key(old_name));
  }
  NameList members = list_other_names(next.log_members(), old_name);
  *members.Add() = new_name;
  if (const MemberSelector selector(view);
      selector.count_excess_members(members) > selector.count_excess_members(next.log_members())) {
    return make_error(ErrorCode::invalid_argument,
                      "with {}, the log would not survive the loss of zone {}; choose a server in the zone of {}",
                      quote_key(new_name), quote_key(find_server(next, new_name)->zone()), quote_key(old_name));
  }
  start_change(members, next);
  return {};
}

Result<void> plan_log_resize(const ClusterView& view, std::uint32_t member_count, proto::Topology& next) {
  if (member_count != kMinLogReplicaCount && member_count != kMaxLogReplicaCount) {
    return make_error(ErrorCode::invalid_argument, "the log can have {} or {} members, not {}", kMinLogReplicaCount,
                      kMaxLogReplicaCount, member_count);
  }
  const int count = static_cast<int>(member_count);
  if (list_final_members(next).size() != count && !MemberSelector(view).select_resized_members(count)) {
    return make_error(
        ErrorCode::unavailable,
        "too few table servers work for {} log members in the present number of zones; add or start a server first",
        count);
  }
  next.set_target_log_size(member_count);
  return {};
}

void cancel_log_removal(const std::string& name, proto::Topology& next) {
  if (contains_name(next.log_outgoing(), name) && !next.log_learners().empty()) cancel_change(next);
}

}  // namespace tillerkv

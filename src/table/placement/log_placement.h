// Which table servers are log members. A change takes three topologies: one names the learners and the outgoing
// members, a joint one lets the learners vote once they are current, and the last one removes the outgoing members.
#pragma once

#include "table/placement/cluster_view.h"

namespace tillerkv {

// Takes the next step of the change in progress, if the current replicas are a quorum after it. Otherwise starts a
// change that resizes the log, replaces a dead, draining or slow member, or lets the log tolerate the loss of a zone
// (I17).
void plan_log_members(const ClusterView& view, proto::Topology& next);

// These two record an operator's request in `next`, which stays unchanged if the request has already taken effect.
// Requires that `new_name` is a server of the topology.
Result<void> plan_log_replacement(const ClusterView& view, const std::string& old_name, const std::string& new_name,
                                  proto::Topology& next);
Result<void> plan_log_resize(const ClusterView& view, std::uint32_t member_count, proto::Topology& next);
// Ends a change that would remove member `name`, unless it is already joint.
void cancel_log_removal(const std::string& name, proto::Topology& next);

}  // namespace tillerkv

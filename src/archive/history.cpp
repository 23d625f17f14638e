#include "archive/history.h"

#include "client/client_core.h"
#include "protocol/fork_detection.h"
#include "protocol/instance_id.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

Future<ClusterHistory> identify_cluster(const std::shared_ptr<client::ClientCore>& core) {
  return core->start_operation<ClusterHistory>([core](const Promise<ClusterHistory>& promise) {
    const auto& connections = core->get_dispatcher().get_connections();
    promise.set_result(
        ClusterHistory{connections.get_cluster_id(), connections.get_identity().context->get_instance_id()});
  });
}

// Whether the log that the election `recovery` adopted held `point`, which is of the preceding history.
bool has_adopted_point(const proto::CommitPoint& recovery, const HistoryPoint& point) {
  // A log that ends in an earlier epoch can have other, uncommitted records at the same versions.
  const std::uint64_t adopted_epoch = recovery.previous_epoch() != 0 ? recovery.previous_epoch() : recovery.epoch() - 1;
  return recovery.version() >= point.version && adopted_epoch >= point.epoch;
}

}  // namespace

HistoryPoint ClusterHistory::get_point() const {
  const auto& recoveries = description.recovery_points();
  return {version, description.epoch(), recoveries.empty() ? 0 : recoveries.rbegin()->tag()};
}

std::uint64_t ClusterHistory::get_clock_time_ms() const {
  return description.clock_time_ms() != 0 ? description.clock_time_ms() : blocking::get_unix_time_ms();
}

Future<ClusterHistory> confirm_history(client::RawClient client) {
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::VALIDATE);
  request.set_needs_history(true);
  Result<proto::CommitReply> reply = co_await client.send_commit(std::move(request));
  if (!reply) co_return std::unexpected(std::move(reply.error()));
  if (reply->history().epoch() == 0) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the leader runs release 0.3.0; use the commands of that release");
  }
  Result<ClusterHistory> history = co_await identify_cluster(client.get_core());
  if (history) {
    history->version = reply->version();
    history->description = reply->history();
  }
  co_return history;
}

HistoryRelation compare_history(std::uint64_t instance_id, const HistoryPoint& point, const ClusterHistory& history) {
  using enum HistoryRelation;
  if (instance_id == 0) return unknown;
  if (!are_instances_compatible(instance_id, history.instance_id)) return other_cluster;
  const std::uint64_t epoch = history.description.epoch();
  if (point.epoch == 0 || epoch == 0) return point.version <= history.version ? own : abandoned;

  const auto& recoveries = history.description.recovery_points();
  auto next = std::ranges::find(recoveries, point.recovery_tag, &proto::CommitPoint::tag);
  if (next != recoveries.end()) {
    ++next;
  } else if (recoveries.size() >= kMaxRecoveryPointCount && recoveries[0].epoch() > point.epoch) {
    return unknown;
  } else if (point.recovery_tag != 0) {
    return abandoned;
  } else {
    next = recoveries.begin();
  }
  if (next != recoveries.end()) return has_adopted_point(*next, point) ? own : abandoned;
  // A page of the log can be ahead of its leader's replies.
  return epoch == point.epoch || (epoch > point.epoch && history.version >= point.version) ? own : abandoned;
}

std::string_view describe_relation(HistoryRelation relation) {
  switch (relation) {
    case HistoryRelation::own:
      return "of this cluster";
    case HistoryRelation::other_cluster:
      return "of another cluster";
    case HistoryRelation::abandoned:
      return "of a history that this cluster has abandoned, as by `tillerkv trust` on older disks";
    case HistoryRelation::unknown:
      return "of an earlier release, or older than the recovery elections that this cluster lists";
  }
  std::unreachable();
}

}  // namespace tillerkv

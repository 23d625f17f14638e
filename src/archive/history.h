// Whether a backup or an archive holds a past state of a cluster. The writer and all restores use this one check.
#pragma once

#include "archive/history_point.h"
#include "client/raw_client.h"
#include "common/result.h"

namespace tillerkv {

// What a leader has confirmed.
struct ClusterHistory {
  std::string cluster_id;
  std::uint64_t instance_id = 0;
  Version version = 0;  // As RawClient::confirm_version.
  proto::HistoryDescription description;

  HistoryPoint get_point() const;
  // The cluster's Unix time, or this machine's if the leader has reported none.
  std::uint64_t get_clock_time_ms() const;
};

// All fields come from the connections of `client`, which reach only one cluster. Fails if the leader runs release
// 0.3.0, which describes no history.
Future<ClusterHistory> confirm_history(client::RawClient client);

enum class HistoryRelation : std::uint8_t {
  own,  // The cluster's history contains the point. If either has no epoch, only the versions were compared.
  other_cluster,
  abandoned,  // The cluster has returned to an earlier state since.
  unknown,    // The backup names no cluster, or the cluster no longer lists its recovery election.
};

// `history` must have been confirmed after `point` was read.
HistoryRelation compare_history(std::uint64_t instance_id, const HistoryPoint& point, const ClusterHistory& history);
// Returns a phrase that follows "the backup is".
std::string_view describe_relation(HistoryRelation relation);

}  // namespace tillerkv

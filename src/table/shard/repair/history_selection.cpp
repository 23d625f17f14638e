#include "table/shard/repair/history_selection.h"

#include "protocol/topology.h"

namespace tillerkv {
namespace {

struct ReplicaCounts {
  int pending_count = 0;
  int silent_count = 0;
  int source_count = 0;  // Those that have offered rows.
  int holder_count = 0;  // Those that hold the history of the whole shard, and that no move replaces.
};

CopiedHistory decide_history(const ReplicaCounts& counts) {
  // The copy adds no redundancy, and the leader ends its move only once it has the history.
  if (counts.source_count >= kShardReplicaCount) return CopiedHistory::all;
  if (counts.holder_count >= 2) return CopiedHistory::none;
  // The newest rows may have one copy, and a silent replica may still hold the history.
  return counts.source_count == 1 && counts.silent_count > 0 ? CopiedHistory::pinned : CopiedHistory::all;
}

}  // namespace

void select_copied_history(PeerClient& peers, const proto::Topology& topology, std::string_view key,
                           std::string_view server_name, const std::function<void(CopiedHistory)>& callback) {
  const int index = find_shard_index(topology, key);
  const proto::Shard& shard = topology.shards(index);
  proto::CopyRequest request;
  request.set_kind(proto::CopyRequest::VERSION);
  request.set_begin(shard.begin());
  request.set_end(std::string(get_shard_end(topology, index)));
  const auto counts = std::make_shared<ReplicaCounts>();
  for (const std::string& name : shard.replicas()) {
    if (name == server_name) continue;
    if (peers.is_avoided(name)) {
      ++counts->silent_count;
      continue;
    }
    ++counts->pending_count;
    const bool is_outgoing = contains_name(shard.outgoing(), name);
    peers.send_request(name, request, [=, &peers, end = request.end()](const Result<proto::CopyReply>& reply) {
      if (peers.is_avoided(name)) ++counts->silent_count;
      if (reply) ++counts->source_count;
      if (reply && !is_outgoing && !reply->lacks_history() && reply->end() == end) ++counts->holder_count;
      if (--counts->pending_count == 0) callback(decide_history(*counts));
    });
  }
  if (counts->pending_count == 0) callback(decide_history(*counts));
}

}  // namespace tillerkv

#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/channel_server.h"
#include "protocol/frame_pacer.h"

namespace tillerkv {

// Passes the batches of other nodes to a leader in shared frames, and its replies back, so that the leader's packet
// rate does not grow with the node count. It keeps each node's order, and creates no message of its own.
//
// A node's connection, its stream, loses nothing without closing: the proxy closes it when it loses the leader's.
class CommitProxy {
 public:
  // A leader gets a frame at most once in `frame_interval`. The proxy has a loop of its own.
  CommitProxy(Host& host, const Identity& identity, Duration frame_interval);

 private:
  struct Upstream {
    Upstream(CommitProxy& proxy, const std::string& leader_address);

    Channel channel;
    proto::Message frame;
    FramePacer pacer;
    std::size_t stream_count = 0;
  };
  using UpstreamMap = std::map<std::string, Upstream>;  // By the leader's address.

  Result<void> handle_node_message(ChannelId id, proto::Message& message);
  Result<void> handle_leader_message(proto::Message& message);
  void close_stream(ChannelId id);
  void close_upstream(const std::string& leader_address, const Error& error);

  EventLoop& loop_;
  Identity identity_;
  Duration frame_interval_;
  ChannelServer nodes_;
  UpstreamMap upstreams_;
  std::map<ChannelId, UpstreamMap::iterator> streams_;
};

}  // namespace tillerkv

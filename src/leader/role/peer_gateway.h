#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <variant>

#include "leader/pipeline/request_decoder.h"
#include "protocol/channel_server.h"
#include "protocol/frame_pacer.h"
#include "runtime/batch_queue.h"

namespace tillerkv {

// The connection on which a node's requests have arrived, and on which its replies leave.
struct PeerPath {
  enum class Kind : std::uint8_t {
    messages,  // The node's own connection, with one frame for each request and reply.
    batches,   // The node's own connection.
    proxy,
  };

  Kind kind = Kind::messages;
  std::uint32_t gateway_index = 0;
  ChannelId channel_id = 0;     // Within the gateway.
  std::uint64_t stream_id = 0;  // Within the proxy.
};

// One I/O thread of the PeerService. It decodes and validates requests, answers invalid ones and probes itself, and
// collects replies into batches. The owner's loop then spends no time on system calls, parsing or serialization.
class PeerGateway {
 public:
  struct Opened {
    ChannelId channel_id;
    std::unique_ptr<proto::Hello> hello;
  };
  struct Closed {
    ChannelId channel_id;  // May come without Opened.
  };
  // Names the sender of the following inputs. The fields are those of RequestBatch.
  struct Sender {
    PeerPath path;
    std::uint64_t path_number = 0;
    std::uint64_t peer_id = 0;
    std::uint64_t incarnation = 0;
  };
  struct Heartbeat {
    std::string address;
  };
  // The origin of a request is unset.
  using Input = std::variant<PendingRequest, Sender, Heartbeat, std::unique_ptr<proto::PeerReport>, proto::CreditDemand,
                             Opened, Closed>;
  // A point tells the node of a committed version.
  using Output = std::variant<PendingReply, CommitPoint, std::unique_ptr<proto::Announcement>>;

  // `handle_input` runs on `owner_loop`. A proxy gets a frame at most once in `proxy_interval`.
  PeerGateway(Host& host, EventLoop& owner_loop, std::uint32_t index, const Identity& identity, Duration idle_timeout,
              Duration proxy_interval, std::function<void(Input&)> handle_input);

  // On the owner's loop. Drops `output` unless the connection is still open. An announcement cannot pass a proxy.
  void send_output(const PeerPath& path, Output&& output) { outbound_.push_item(path, std::move(output)); }

 private:
  struct AddressedOutput {
    PeerPath path;
    Output output;
  };
  // The next frame of one connection.
  struct ReplyFrame {
    ReplyFrame(EventLoop& loop, Duration interval, Channel& channel);

    proto::ReplyBatch& get_batch(std::uint64_t stream_id);

    proto::Message message;
    absl::flat_hash_map<std::uint64_t, proto::ReplyBatch*> batches;  // By stream ID.
    FramePacer pacer;
  };
  using FrameKey = std::pair<PeerPath::Kind, ChannelId>;

  Result<void> handle_node_message(ChannelId id, proto::Message& message);
  Result<void> handle_batches(PeerPath::Kind kind, ChannelId id, proto::Message& message);
  void handle_request(const PeerPath& path, std::string_view encoded, std::uint32_t connection_id);
  ReplyFrame* find_frame(const PeerPath& path);
  void write_output(const PeerPath& path, Output& output);
  void write_reply(const PeerPath& path, PendingReply& pending);
  void write_point(const PeerPath& path, const CommitPoint& point);

  EventLoop& loop_;
  std::uint32_t index_;
  Duration proxy_interval_;
  RequestDecoder decoder_;
  BatchQueue<Input> inbound_;
  BatchQueue<AddressedOutput> outbound_;
  ChannelServer nodes_;
  ChannelServer proxies_;
  absl::flat_hash_map<FrameKey, std::unique_ptr<ReplyFrame>> frames_;
};

}  // namespace tillerkv

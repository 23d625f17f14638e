#pragma once

#include <variant>

#include "common/result.h"
#include "leader/pipeline/request_decoder.h"
#include "wire.pb.h"

namespace tillerkv {

// The codec of the ChannelHub that serves the nodes. It validates each request, and answers an invalid one itself.
class PeerCodec {
 public:
  static constexpr std::string_view kLoopName = "peer-io";
  // The origin of a request is unset.
  using Input = std::variant<PendingRequest, proto::PeerReport, proto::CreditDemand, proto::NodeHeartbeat>;
  using Output = std::variant<PendingReply, proto::Message>;

  Result<std::optional<Input>> decode_message(proto::Message& message);
  const proto::Message& encode_message(Output& output);

 private:
  RequestDecoder decoder_;
  // Reused for the replies without other fields, which then allocate nothing.
  proto::Message plain_reply_;
  proto::Message detailed_reply_;
};

}  // namespace tillerkv

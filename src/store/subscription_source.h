#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/commit_point.h"

namespace tillerkv {

// protocol/subscriptions.h defines the packed lists of subscriptions, IDs and writes. The node does not decode them.

// The answer to add_subscriptions. It names each subscription once, and precedes every update that names it.
struct SubscriptionRoutes {
  struct Route {
    std::uint64_t stream_id = 0;  // 0: these subscriptions are refused.
    std::string ids;
  };
  // No stream can carry the whole range. The client subscribes to the parts between the ascending `keys` instead.
  struct Split {
    std::uint64_t id = 0;
    std::vector<std::string> keys;
  };

  std::vector<Route> routes;
  std::vector<Split> splits;
};

// The lists take effect in this order. Afterwards, each confirmed subscription of the stream has all its writes through
// `point`.
struct StreamUpdate {
  std::uint64_t stream_id = 0;
  std::string ended_ids;    // Their writes in this update are incomplete.
  std::string writes;       // Committed, and in log order for each subscription.
  std::string resumed_ids;  // Confirmed: they receive every write after the version that they named.
  std::string started_ids;  // Confirmed: they receive every write after `point`.
  CommitPoint point;
};

// Delivers the writes to the ranges that a node's clients cache. A stream is an ordered sequence of updates for some
// subscriptions of one client; one stream for each client is enough. While anything commits, each stream gets an update
// about every 100 ms. The source may end a subscription or a stream at any time, and the client then subscribes again.
class SubscriptionSource {
 public:
  // It may be called from inside the source's methods, and must not call the source. It may move from its arguments.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_routes(std::uint64_t client_id, SubscriptionRoutes& routes) = 0;
    // Returns false if it has dropped `update`. The source then ends the stream.
    virtual bool handle_update(std::uint64_t client_id, StreamUpdate& update) = 0;
    virtual void handle_stream_end(std::uint64_t client_id, std::uint64_t stream_id) = 0;
  };

  virtual ~SubscriptionSource() = default;

  // `subscriptions` is valid and not empty.
  virtual void add_subscriptions(std::uint64_t client_id, std::string_view subscriptions) = 0;
  // `stream_id` and `ids` come from the client unchecked. These three ignore a stream that is not the client's.
  virtual void cancel_subscriptions(std::uint64_t client_id, std::uint64_t stream_id, std::string_view ids) = 0;
  // The stream should get an update as soon as it can reach `version`. The source may ignore this.
  virtual void request_update(std::uint64_t client_id, std::uint64_t stream_id, Version version) = 0;
  // Without handle_stream_end. `stream_id` 0 ends all the client's streams.
  virtual void end_stream(std::uint64_t client_id, std::uint64_t stream_id) = 0;
  // The client's connection has closed.
  virtual void remove_client(std::uint64_t client_id) = 0;
};

}  // namespace tillerkv

#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>

#include "protocol/channel_server.h"
#include "protocol/link.h"

namespace tillerkv {

// Passes the lease holder's appends on to the log replicas that it names. It drops what a link cannot take, because the
// holder notices a replica that lags and then sends to it directly.
class RelaySender {
 public:
  RelaySender(EventLoop& loop, const Identity& identity) : loop_(loop), identity_(identity) {}

  // Leaves the append in `message` unchanged, except that it clears relay_addresses.
  void relay_append(proto::Message& message);
  // Call periodically.
  void close_unused_links();

 private:
  struct Target {
    std::unique_ptr<Link> link;
    Instant use_time;
  };

  EventLoop& loop_;
  const Identity& identity_;
  std::map<std::string, Target> targets_;  // By address.
};

// The streams of appends that other replicas relay in one epoch. A stream may start ahead of the holder's own appends,
// so it is buffered until the log has reached it.
class RelayReceiver {
 public:
  // Returns false if the request does not extend the log, and may otherwise move from it.
  using StoreFunction = absl::FunctionRef<bool(proto::AppendRequest&)>;

  void add_append(ChannelId id, proto::AppendRequest request);
  void store_appends(StoreFunction store_append);
  void remove_stream(ChannelId id) { streams_.erase(id); }

  // The highest index that two streams have delivered; 0 if there is none.
  std::uint64_t get_relayed_index() const;

 private:
  struct Append {
    proto::AppendRequest request;
    std::size_t bytes;
  };
  struct Stream {
    std::deque<Append> appends;
    std::size_t bytes = 0;
    std::uint64_t stored_index = 0;
  };

  std::map<ChannelId, Stream> streams_;
};

}  // namespace tillerkv

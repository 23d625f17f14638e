#pragma once

#include <cstdint>
#include <functional>

#include "subscription.pb.h"

namespace tillerkv {

// Serves the subscriptions of a node's clients, as proto/subscription.proto describes them. Destroy it before its
// store.
class SubscriptionSource {
 public:
  // May move from `reply`. Returns false if it has dropped the reply's updates, which ends their streams. It must not
  // call the source.
  using ReplySender = std::function<bool(std::uint64_t client_id, proto::SubscriptionReply& reply)>;

  virtual ~SubscriptionSource() = default;

  // `request` is valid.
  virtual void handle_request(std::uint64_t client_id, const proto::SubscriptionRequest& request) = 0;
  // Ends the client's streams without a reply.
  virtual void remove_client(std::uint64_t client_id) = 0;
};

}  // namespace tillerkv

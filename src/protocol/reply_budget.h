#pragma once

#include <list>
#include <memory>

#include "runtime/event_loop.h"

namespace tillerkv {

// Limits the total unsent bytes of a node's client connections, by closing those that have the most. Rows do not count,
// because the node has other limits for them, which close no connection.
class ReplyBudget : public std::enable_shared_from_this<ReplyBudget> {
 public:
  static constexpr std::size_t kMaxUnsentBytes = std::size_t{96} << 20;

  explicit ReplyBudget(EventLoop& loop, std::size_t max_unsent_bytes = kMaxUnsentBytes)
      : loop_(loop), max_unsent_bytes_(max_unsent_bytes) {}

  // Returns a connection that counts against this budget, and shares its ownership. It must send only proto::Message.
  std::unique_ptr<Connection> wrap_connection(std::unique_ptr<Connection> connection);

 private:
  class CountedConnection;

  void evict_connections();

  EventLoop& loop_;
  std::size_t max_unsent_bytes_;
  std::list<CountedConnection*> connections_;
  std::size_t unsent_bytes_ = 0;  // An upper bound, because connections do not report their writes.
};

}  // namespace tillerkv

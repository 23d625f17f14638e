#pragma once

#include <list>
#include <map>
#include <memory>

#include "client/loop_stream.h"
#include "tillerkv/actor_host.h"

namespace tillerkv::client {

// The events of an actor host that no stream has taken. Use it only on the loop, unless stated.
class HostEvents final : public std::enable_shared_from_this<HostEvents> {
 public:
  // Callable from any thread.
  Stream<ActorHostEvent> create_stream(const std::shared_ptr<ClientCore>& core);
  // An equal unread event is removed, so that the order of the last ones is true.
  void add_event(ActorHostEvent event);
  // The streams end after the remaining events.
  void end_streams();

 private:
  class Reader;
  using Events = std::list<ActorHostEvent>;

  void notify_readers();

  Events events_;
  std::map<ActorHostEvent, Events::iterator> positions_;
  std::vector<std::weak_ptr<Reader>> readers_;  // The open ones.
  bool has_ended_ = false;
};

}  // namespace tillerkv::client

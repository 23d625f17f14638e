#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/loop_stream.h"
#include "client/session/session_state.h"

namespace tillerkv::client {

class OwnershipMonitor;

// The events of a client's sessions that no reader of Database::read_session_events has taken. Use it only on the loop.
class SessionEvents {
 public:
  explicit SessionEvents(const std::shared_ptr<ClientCore>& core);

  // Call when the application gets `session`. A session has no event before that.
  void add_session(const std::shared_ptr<SessionState>& session);
  // Does nothing if the session has such an event already.
  void add_event(SessionRegistry::Entry& entry, SessionEvent::Kind kind);
  std::vector<SessionEvent> take_events();
  // Undoes take_events, for any reader.
  void restore_events(const std::vector<SessionEvent>& events);
  // The first reader starts the detection of fences, which costs the servers a subscription or a watch.
  void add_reader(const std::shared_ptr<LoopStream<SessionEvent>>& reader);
  void handle_lease_end(std::uint64_t lease_id);
  void close();

 private:
  struct Event {
    std::weak_ptr<SessionState> session;
    SessionEvent::Kind kind;
  };

  void notify_readers();
  void detect_fence(const std::shared_ptr<SessionState>& session);

  ClientCore& core_;
  std::deque<Event> events_;
  std::size_t pruned_event_count_ = 0;  // When the events of destroyed sessions were last removed.
  std::vector<std::weak_ptr<LoopStream<SessionEvent>>> readers_;
  bool is_detecting_fences_ = false;
  std::map<std::uint64_t, std::shared_ptr<OwnershipMonitor>> monitors_;  // By lease ID.
};

}  // namespace tillerkv::client

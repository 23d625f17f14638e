#include "client/session/session_events.h"

#include <ranges>

#include "client/ownership/ownership_monitor.h"
#include "client/session/fence_watch.h"
#include "client/session/session_pipeline.h"
#include "client/session/session_services.h"

namespace tillerkv::client {
namespace {

constexpr Duration kWatchRetryDelay = 1s;

class SessionEventStream final : public LoopStream<SessionEvent> {
 public:
  using LoopStream::LoopStream;

 private:
  std::optional<Result<Batch>> take_batch() override {
    Batch events = get_core()->get_session_services().events.take_events();
    if (events.empty()) return std::nullopt;
    return events;
  }

  void restore_batch(Batch batch) override { get_core()->get_session_services().events.restore_events(batch); }
};

}  // namespace

SessionEvents::SessionEvents(const std::shared_ptr<ClientCore>& core) : core_(*core) {
  core_.get_sessions().set_fence_handler(
      [this](SessionRegistry::Entry& entry) { add_event(entry, SessionEvent::Kind::fenced); });
}

void SessionEvents::add_session(const std::shared_ptr<SessionState>& session) {
  session->entry->is_delivered = true;
  if (session->entry->is_fenced) add_event(*session->entry, SessionEvent::Kind::fenced);
  if (is_detecting_fences_) detect_fence(session);
}

void SessionEvents::add_event(SessionRegistry::Entry& entry, SessionEvent::Kind kind) {
  if (!entry.is_delivered || std::exchange(entry.has_event[std::to_underlying(kind)], true)) return;
  if (events_.size() > 2 * pruned_event_count_) {
    std::erase_if(events_, [](const Event& event) { return event.session.expired(); });
    pruned_event_count_ = events_.size();
  }
  events_.push_back({entry.state, kind});
  notify_readers();
}

void SessionEvents::restore_events(const std::vector<SessionEvent>& events) {
  for (const SessionEvent& event : std::views::reverse(events)) {
    SessionRegistry::Entry& entry = *SessionState::get_state(event.session)->entry;
    if (!std::exchange(entry.has_event[std::to_underlying(event.kind)], true))
      events_.push_front({entry.state, event.kind});
  }
  notify_readers();
}

void SessionEvents::notify_readers() {
  for (const auto& weak_reader : readers_) {
    if (const auto reader = weak_reader.lock()) reader->notify_readers();
  }
}

std::vector<SessionEvent> SessionEvents::take_events() {
  std::vector<SessionEvent> batch;
  for (; !events_.empty() && batch.size() < SessionEventStream::kMaxBatchSize; events_.pop_front()) {
    const Event& event = events_.front();
    std::shared_ptr<SessionState> session = event.session.lock();
    if (!session || session->entry->is_closing) continue;
    session->entry->has_event[std::to_underlying(event.kind)] = false;
    if (session->entry->pipeline) session->entry->pipeline->resume_notifications();
    batch.push_back({Session(std::move(session)), event.kind});
  }
  return batch;
}

void SessionEvents::add_reader(const std::shared_ptr<LoopStream<SessionEvent>>& reader) {
  std::erase_if(readers_, [](const auto& other) { return other.expired(); });
  readers_.push_back(reader);
  if (std::exchange(is_detecting_fences_, true)) return;
  for (const std::shared_ptr<SessionState>& session : core_.get_sessions().list_sessions()) {
    if (session->entry->is_delivered) detect_fence(session);
  }
}

void SessionEvents::detect_fence(const std::shared_ptr<SessionState>& session) {
  if (core_.is_closed() || session->entry->is_fenced || session->entry->is_closing) return;
  if (const std::uint64_t lease_id = session->entry->lease_id; lease_id != 0) {
    std::shared_ptr<OwnershipMonitor>& monitor = monitors_[lease_id];
    if (!monitor) monitor = std::make_shared<OwnershipMonitor>(core_, lease_id);
    return monitor->check_session(session->entry->client_id);
  }
  // The watch marks the session as fenced.
  const Promise<void> promise;
  promise.get_future().then([this, weak_session = std::weak_ptr(session)](const Result<void>& result) {
    if (result || result.error().code == ErrorCode::closed || core_.is_closed()) return;
    core_.get_delays().schedule_task(core_.compute_deadline(kWatchRetryDelay), [this, weak_session] {
      if (const auto watched = weak_session.lock()) detect_fence(watched);
    });
  });
  watch_for_fence(session, {.timeout = Timeout::max()}, promise);
}

void SessionEvents::handle_lease_end(std::uint64_t lease_id) { monitors_.erase(lease_id); }

void SessionEvents::close() {
  monitors_.clear();
  events_.clear();
}

}  // namespace tillerkv::client

namespace tillerkv {

Stream<SessionEvent> Database::read_session_events() const {
  const std::shared_ptr<client::ClientCore>& core = owner_->get_core();
  const auto reader = std::make_shared<client::SessionEventStream>(core);
  // If the client is closed, so is every read of the stream.
  (void)core->start_operation<void>([core, reader](const Promise<void>& promise) {
    core->get_session_services().events.add_reader(reader);
    promise.set_result({});
  });
  return Stream<SessionEvent>(reader);
}

}  // namespace tillerkv

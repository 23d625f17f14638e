#include "client/host/host_events.h"

#include <ranges>

namespace tillerkv::client {
namespace {

// An application that reads no events must not pay for each actor that it has ever activated.
constexpr std::size_t kMaxEventsWithoutReader = 1024;

}  // namespace

class HostEvents::Reader final : public LoopStream<ActorHostEvent> {
 public:
  Reader(std::shared_ptr<ClientCore> core, std::shared_ptr<HostEvents> source)
      : LoopStream(std::move(core)), source_(std::move(source)) {}

 private:
  std::optional<Result<Batch>> take_batch() override {
    Batch batch;
    for (Events& events = source_->events_; !events.empty() && batch.size() < kMaxBatchSize; events.pop_front()) {
      source_->positions_.erase(events.front());
      batch.push_back(std::move(events.front()));
    }
    if (batch.empty() && !source_->has_ended_) return std::nullopt;
    return batch;
  }

  void restore_batch(Batch batch) override {
    for (const ActorHostEvent& event : std::views::reverse(batch)) {
      const auto [position, is_new] = source_->positions_.try_emplace(event);
      if (is_new) position->second = source_->events_.insert(source_->events_.begin(), event);
    }
    source_->notify_readers();
  }

  void handle_close() override {
    std::erase_if(source_->readers_,
                  [this](const auto& reader) { return reader.expired() || reader.lock().get() == this; });
  }

  const std::shared_ptr<HostEvents> source_;
};

Stream<ActorHostEvent> HostEvents::create_stream(const std::shared_ptr<ClientCore>& core) {
  const auto reader = std::make_shared<Reader>(core, shared_from_this());
  // If the client is closed, so is every read of the stream.
  std::ignore = core->start_operation<void>([self = shared_from_this(), reader](const Promise<void>& promise) {
    self->readers_.push_back(reader);
    promise.set_result({});
  });
  return Stream<ActorHostEvent>(reader);
}

void HostEvents::add_event(ActorHostEvent event) {
  const auto [position, is_new] = positions_.try_emplace(event);
  if (!is_new) events_.erase(position->second);
  position->second = events_.insert(events_.end(), std::move(event));
  while (readers_.empty() && events_.size() > kMaxEventsWithoutReader) {
    const auto oldest = std::ranges::find_if(events_, [](const ActorHostEvent& old) { return !old.actor_id.empty(); });
    positions_.erase(*oldest);
    events_.erase(oldest);
  }
  notify_readers();
}

void HostEvents::end_streams() {
  has_ended_ = true;
  notify_readers();
}

void HostEvents::notify_readers() {
  for (const std::weak_ptr<Reader>& weak_reader : readers_) {
    if (const auto reader = weak_reader.lock()) reader->notify_readers();
  }
}

}  // namespace tillerkv::client

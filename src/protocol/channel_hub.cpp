#include "protocol/channel_hub.h"

namespace tillerkv {
namespace {

struct Envelope {
  ChannelId id;
  proto::Message message;
};

// Passes envelopes from one loop to another, with one task for each iteration of the sender.
class EnvelopeQueue {
 public:
  EnvelopeQueue(EventLoop& sender, EventLoop& receiver, std::function<void(Envelope&)> deliver)
      : receiver_(receiver), deliver_(std::move(deliver)), timer_(sender.create_timer([this] { post_batch(); })) {}

  void push_message(ChannelId id, proto::Message&& message) {
    if (batch_.empty()) timer_->start(Duration::zero());
    batch_.emplace_back(id, std::move(message));
  }

 private:
  void post_batch() {
    const std::size_t size = batch_.size();
    receiver_.post([this, batch = std::exchange(batch_, {})]() mutable {
      for (Envelope& envelope : batch) deliver_(envelope);
    });
    batch_.reserve(size);
  }

  EventLoop& receiver_;
  std::function<void(Envelope&)> deliver_;
  std::vector<Envelope> batch_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace

// One I/O loop. Toward the owner, a Hello stands for an opened channel and an empty message for a closed one.
class ChannelHub::Gateway {
 public:
  Gateway(Host& host, EventLoop& owner_loop, std::size_t index, std::size_t count, Service service,
          const Identity& identity, Duration idle_timeout, Role required_role, const Handlers& handlers)
      : loop_(host.create_loop(fmt::format("peer-io-{}", index))),
        handlers_(handlers),
        inbound_(
            loop_, owner_loop,
            [this, index, count](Envelope& envelope) { deliver_event(envelope.id * count + index, envelope.message); }),
        outbound_(owner_loop, loop_,
                  [this, count](Envelope& envelope) { channels_.send_message(envelope.id / count, envelope.message); }),
        channels_(host, loop_, service, identity, idle_timeout, required_role,
                  {.handle_open = std::bind_front(&Gateway::handle_open, this),
                   .handle_message = std::bind_front(&Gateway::handle_message, this),
                   .handle_close = [this](ChannelId id) { inbound_.push_message(id, {}); }}) {}

  void send_message(ChannelId hub_id, proto::Message&& message) { outbound_.push_message(hub_id, std::move(message)); }

 private:
  void handle_open(ChannelId id, Channel& channel) {
    proto::Message message;
    *message.mutable_hello() = channel.get_peer();
    inbound_.push_message(id, std::move(message));
  }

  Result<void> handle_message(ChannelId id, Channel& /*channel*/, proto::Message& message) {
    if (message.has_hello() || message.body_case() == proto::Message::BODY_NOT_SET) return reject_message(message);
    RETURN_IF_ERROR(handlers_.validate_message(message));
    inbound_.push_message(id, std::move(message));
    return {};
  }

  void deliver_event(ChannelId hub_id, proto::Message& message) const {
    if (message.has_hello()) return handlers_.handle_open(hub_id, message.hello());
    if (message.body_case() == proto::Message::BODY_NOT_SET) return handlers_.handle_close(hub_id);
    handlers_.handle_message(hub_id, message);
  }

  EventLoop& loop_;
  const Handlers& handlers_;
  EnvelopeQueue inbound_;
  EnvelopeQueue outbound_;
  ChannelServer channels_;
};

ChannelHub::ChannelHub(Host& host, EventLoop& owner_loop, int io_loop_count, Service service, const Identity& identity,
                       Duration idle_timeout, Role required_role, Handlers handlers)
    : handlers_(std::move(handlers)) {
  for (int index = 0; index < io_loop_count; ++index) {
    gateways_.push_back(std::make_unique<Gateway>(host, owner_loop, index, io_loop_count, service, identity,
                                                  idle_timeout, required_role, handlers_));
  }
}

ChannelHub::~ChannelHub() = default;

void ChannelHub::send_message(ChannelId id, proto::Message message) {
  gateways_[id % gateways_.size()]->send_message(id, std::move(message));
}

}  // namespace tillerkv

#include "tests/support/simulated_network.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/logging.h"
#include "protocol/commit_encoding.h"
#include "tests/support/batch_parts.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {
namespace {

// Unread bytes beyond this count as queued at the sender.
constexpr std::size_t kSocketBufferBytes = std::size_t{64} << 10;

}  // namespace

struct SimulatedNetwork::Machine {
  std::string address;
  SimulatedHost* host = nullptr;
  bool is_powered_off = false;
  bool is_isolated = false;
  std::vector<const Machine*> blocked_targets;
  std::vector<SocketPtr> open_sockets;
  struct LimitedLink {
    double bytes_per_second = 0;
    Duration idle_time{};
  };
  std::map<std::string, LimitedLink> limited_links;  // By target address.

  struct Transfer {
    Duration delay{};     // Until the frame has left the link.
    Duration duration{};  // From its first byte to its last.
  };

  Transfer enqueue_frame(const Machine& target, std::size_t frame_bytes, Duration now) {
    auto entry = limited_links.find(target.address);
    if (entry == limited_links.end() && &target != this) entry = limited_links.find("");
    if (entry == limited_links.end() || entry->second.bytes_per_second == 0) return {};
    LimitedLink& link = entry->second;
    const std::chrono::duration<double> transfer(static_cast<double>(frame_bytes) / link.bytes_per_second);
    const auto duration = std::chrono::duration_cast<Duration>(transfer);
    link.idle_time = std::max(link.idle_time, now) + duration;
    return {link.idle_time - now, duration};
  }

  bool can_reach(const Machine& target) const {
    if (&target == this) return !is_powered_off;
    return !is_isolated && !target.is_isolated && !target.is_powered_off &&
           std::ranges::find(blocked_targets, &target) == blocked_targets.end();
  }
};

struct SimulatedNetwork::Segment {
  enum class Kind { connect, frame, close };

  Kind kind;
  std::string payload;  // With `close`: the reason.
  Duration transfer_duration{};
  Duration arrival_time{};
};

// One end of a connection, and the segments that travel to it.
struct SimulatedNetwork::Socket {
  Machine& machine;
  Machine& peer_machine;
  Service service;
  std::weak_ptr<Socket> peer;
  SimulatedLoop* loop = nullptr;  // Null before it is accepted and after it is closed.
  ConnectionHandler* handler = nullptr;
  std::vector<std::string> output;
  std::size_t output_bytes = 0;
  std::vector<Segment> in_flight;
  std::vector<Segment> postponed;
  std::vector<Segment> input;
  std::size_t unread_bytes = 0;
  std::uint64_t received_bytes = 0;
  bool is_arrival_scheduled = false;
  bool is_read_scheduled = false;
  bool is_held = false;
  bool is_reset = false;  // It neither sends nor receives any more.
};

class SimulatedNetwork::SimulatedConnection : public Connection {
 public:
  // Keeps the peer's socket, which answers with a reset after it has closed.
  SimulatedConnection(SimulatedNetwork& network, SocketPtr socket, SocketPtr peer)
      : network_(network), socket_(std::move(socket)), peer_(std::move(peer)) {}

  ~SimulatedConnection() override {
    socket_->handler = nullptr;
    if (!socket_->loop) return;
    network_.write_output(socket_);
    network_.close_socket(socket_, /*should_notify_peer=*/!socket_->is_reset);
  }

  void set_handler(ConnectionHandler& handler) override { socket_->handler = &handler; }

  void send_frame(const google::protobuf::MessageLite& message) override {
    if (!socket_->loop) return;
    if (socket_->output.empty() && !is_output_held_) schedule_output();
    socket_->output_bytes += socket_->output.emplace_back(message.SerializeAsString()).size();
  }

  void hold_output(bool is_held) override {
    if (std::exchange(is_output_held_, is_held) && !is_held && socket_->loop && !socket_->output.empty())
      schedule_output();
  }

  std::size_t get_queued_bytes() const override {
    return socket_->output_bytes + (peer_ ? std::max(peer_->unread_bytes, kSocketBufferBytes) - kSocketBufferBytes : 0);
  }
  std::uint64_t get_received_bytes() const override {
    const Socket& socket = *socket_;
    if (socket.in_flight.empty() || !socket.input.empty() || !socket.peer_machine.can_reach(socket.machine)) {
      return socket.received_bytes;
    }
    const Segment& next = socket.in_flight.front();
    const Duration remaining = next.arrival_time - network_.scheduler_.get_time();
    if (remaining <= Duration::zero() || remaining >= next.transfer_duration) return socket.received_bytes;
    return socket.received_bytes + next.payload.size() * (next.transfer_duration - remaining) / next.transfer_duration;
  }
  Role get_peer_role() const override { return Role::server; }

 private:
  void schedule_output() {
    socket_->loop->schedule_output([&network = network_, socket = socket_] { network.write_output(socket); });
  }

  SimulatedNetwork& network_;
  SocketPtr socket_;
  SocketPtr peer_;
  bool is_output_held_ = false;
};

proto::Message::BodyCase SimulatedFrame::get_type() const {
  const auto type = static_cast<proto::Message::BodyCase>(ByteReader(payload).read_varint() >> 3);
  return type == proto::Message::kEncodedCommit ? proto::Message::kCommitRequest : type;
}

void restore_commit_request(proto::Message& message) {
  if (!message.has_encoded_commit()) return;
  CommitDecoder decoder;
  if (decoder.decode_request(message.encoded_commit())) message.mutable_commit_request()->Swap(&decoder.get_request());
}

proto::Message SimulatedFrame::decode_message() const {
  proto::Message message;
  CHECK(message.ParseFromArray(payload.data(), static_cast<int>(payload.size())));
  restore_commit_request(message);
  return message;
}

SimulatedNetwork::SimulatedNetwork(SimulatedScheduler& scheduler, NetworkOptions options)
    : scheduler_(scheduler), options_(std::move(options)) {}

SimulatedNetwork::~SimulatedNetwork() = default;

SimulatedNetwork::Machine& SimulatedNetwork::get_machine(const std::string& address) {
  std::unique_ptr<Machine>& machine = machines_[address];
  if (!machine) machine = std::make_unique<Machine>(address);
  return *machine;
}

void SimulatedNetwork::set_blocked(const std::string& source_address, const std::string& target_address,
                                   bool is_blocked) {
  auto& targets = get_machine(source_address).blocked_targets;
  std::erase(targets, &get_machine(target_address));
  if (is_blocked) return targets.push_back(&get_machine(target_address));
  retry_held_frames();
}

void SimulatedNetwork::set_bandwidth(const std::string& source_address, const std::string& target_address,
                                     double bytes_per_second) {
  get_machine(source_address).limited_links[target_address].bytes_per_second = bytes_per_second;
}

void SimulatedNetwork::set_partitioned(const std::string& first_address, const std::string& second_address,
                                       bool is_partitioned) {
  set_blocked(first_address, second_address, is_partitioned);
  set_blocked(second_address, first_address, is_partitioned);  // NOLINT(readability-suspicious-call-argument)
}

void SimulatedNetwork::set_isolated(const std::string& address, bool is_isolated) {
  get_machine(address).is_isolated = is_isolated;
  retry_held_frames();
}

void SimulatedNetwork::heal_partitions() {
  for (const auto& [address, machine] : machines_) {
    machine->is_isolated = false;
    machine->blocked_targets.clear();
  }
  retry_held_frames();
}

void SimulatedNetwork::reset_connections(const std::string& first_address, const std::string& second_address,
                                         double probability, bool is_half_open) {
  for (const SocketPtr& socket : std::vector(get_machine(first_address).open_sockets)) {
    if (!second_address.empty() && socket->peer_machine.address != second_address) continue;
    if (scheduler_.get_random().draw_bool(probability)) abort_socket(socket, !is_half_open);
  }
}

void SimulatedNetwork::set_filter(Filter filter) {
  filter_ = std::move(filter);
  retry_held_frames();
}

void SimulatedNetwork::retry_held_frames() {
  for (const SocketPtr& socket : std::exchange(held_sockets_, {})) {
    socket->is_held = false;
    std::ranges::move(socket->postponed, std::inserter(socket->in_flight, socket->in_flight.begin()));
    socket->postponed.clear();
    schedule_arrival(socket, options_.latency.draw_delay(scheduler_.get_random()));
  }
}

void SimulatedNetwork::attach_host(SimulatedHost& host) {
  Machine& machine = get_machine(host.get_address());
  CHECK(machine.host == nullptr);
  machine.host = &host;
  if (std::exchange(machine.is_powered_off, false)) retry_held_frames();
}

void SimulatedNetwork::detach_host(SimulatedHost& host, bool is_silent) {
  Machine& machine = get_machine(host.get_address());
  machine.host = nullptr;
  machine.is_powered_off = is_silent;
  for (const SocketPtr& socket : std::vector(machine.open_sockets)) {
    const SocketPtr peer = socket->peer.lock();
    if (peer && (is_silent || scheduler_.get_random().draw_bool(0.5))) discard_suffix(*peer);
    close_socket(socket, /*should_notify_peer=*/!is_silent);
  }
}

std::unique_ptr<Connection> SimulatedNetwork::open_connection(SimulatedLoop& loop, const std::string& address,
                                                              Service service) {
  Machine& source = get_machine(loop.get_host().get_address());
  Machine& target = get_machine(resolver_ ? resolver_(loop.get_host().get_address(), address) : address);
  auto socket = std::make_shared<Socket>(source, target, service);
  auto peer = std::make_shared<Socket>(target, source, service, socket);
  socket->peer = peer;
  if (source.host == &loop.get_host()) {
    socket->loop = &loop;
    source.open_sockets.push_back(socket);
    send_segment(peer, {Segment::Kind::connect}, 3 * options_.latency.draw_delay(scheduler_.get_random()));
  }
  return std::make_unique<SimulatedConnection>(*this, std::move(socket), std::move(peer));
}

void SimulatedNetwork::write_output(const SocketPtr& socket) {
  const SocketPtr peer = socket->peer.lock();
  if (peer && socket->loop && !socket->is_reset && !socket->output.empty()) {
    const Duration latency = options_.latency.draw_delay(scheduler_.get_random());
    socket->loop->get_host().record_socket_operation(socket->output_bytes, /*received_bytes=*/0);
    for (std::string& payload : socket->output) {
      // A status holds maps, whose entries Protocol Buffers encodes in a random order.
      const bool is_status =
          SimulatedFrame{socket->machine.address, peer->machine.address, socket->service, payload}.get_type() ==
          proto::Message::kNodeStatus;
      scheduler_.extend_trace(is_status ? payload.size() : XXH3_64bits(payload.data(), payload.size()));
      peer->unread_bytes += payload.size();
      if (payload.size() > kMaxFrameBytes) abort_socket(socket, /*should_notify_peer=*/true);
      const auto transfer = socket->machine.enqueue_frame(peer->machine, payload.size(), scheduler_.get_time());
      send_segment(peer, {Segment::Kind::frame, std::move(payload), transfer.duration}, latency + transfer.delay);
    }
    if (scheduler_.get_random().draw_bool(options_.reset_probability))
      abort_socket(socket, /*should_notify_peer=*/true);
  }
  socket->output.clear();
  socket->output_bytes = 0;
}

void SimulatedNetwork::send_segment(const SocketPtr& target, Segment segment, Duration latency) {
  segment.arrival_time = scheduler_.get_time() + latency;
  target->in_flight.push_back(std::move(segment));
  if (target->in_flight.size() == 1) schedule_arrival(target, latency);
}

void SimulatedNetwork::close_socket(const SocketPtr& socket, bool should_notify_peer) {
  socket->loop = nullptr;
  std::erase(socket->machine.open_sockets, socket);
  if (const SocketPtr peer = socket->peer.lock(); peer && should_notify_peer) {
    send_segment(peer, {Segment::Kind::close, "closed by the peer"},
                 options_.latency.draw_delay(scheduler_.get_random()));
  }
}

void SimulatedNetwork::abort_socket(const SocketPtr& socket, bool should_notify_peer) {
  if (std::exchange(socket->is_reset, true)) return;
  if (const SocketPtr peer = socket->peer.lock()) {
    discard_suffix(*peer);
    if (should_notify_peer) {
      send_segment(peer, {Segment::Kind::close, "reset"}, options_.latency.draw_delay(scheduler_.get_random()));
    }
  }
  socket->input.push_back({Segment::Kind::close, "reset"});
  scheduler_.schedule_task(Duration::zero(), [this, target = SocketPtr(socket)] { notify_reader(target); });
}

void SimulatedNetwork::discard_suffix(Socket& target) {
  target.in_flight.resize(scheduler_.get_random().draw_index(target.in_flight.size() + 1));
}

void SimulatedNetwork::schedule_arrival(const SocketPtr& socket, Duration delay) {
  if (std::exchange(socket->is_arrival_scheduled, true)) return;
  scheduler_.schedule_task(delay, [this, target = SocketPtr(socket)] { receive_segments(target); });
}

void SimulatedNetwork::receive_segments(const SocketPtr& socket) {
  socket->is_arrival_scheduled = false;
  std::vector<Segment>& in_flight = socket->in_flight;
  std::size_t count = 0;
  for (; count < in_flight.size(); ++count) {
    if (in_flight[count].arrival_time > scheduler_.get_time()) {
      schedule_arrival(socket, in_flight[count].arrival_time - scheduler_.get_time());
      break;
    }
    if (!receive_segment(socket, in_flight[count])) {
      hold_socket(socket);
      break;
    }
  }
  in_flight.erase(in_flight.begin(), in_flight.begin() + static_cast<std::ptrdiff_t>(count));
  notify_reader(socket);
}

bool SimulatedNetwork::receive_segment(const SocketPtr& socket, Segment& segment) {
  if (!socket->peer_machine.can_reach(socket->machine)) return false;
  if (segment.kind == Segment::Kind::connect) {
    if (!socket->machine.can_reach(socket->peer_machine)) return false;
    accept_socket(socket);
  } else if (!socket->loop || socket->is_reset) {
    const SocketPtr peer = socket->peer.lock();
    if (peer && peer->loop && peer->in_flight.empty()) {
      send_segment(peer, {Segment::Kind::close, "reset"}, options_.latency.draw_delay(scheduler_.get_random()));
    }
  } else if (segment.kind == Segment::Kind::frame) {
    return receive_frame(socket, segment.payload);
  } else {
    socket->input.push_back(std::move(segment));
  }
  return true;
}

bool SimulatedNetwork::receive_frame(const SocketPtr& socket, std::string& payload) {
  if (std::vector<BatchPart> parts = split_batches(payload); !parts.empty())
    return receive_parts(socket, payload, parts);
  const SimulatedFrame frame{socket->peer_machine.address, socket->machine.address, socket->service, payload};
  const FrameAction action = filter_ ? filter_(frame) : FrameAction::deliver;
  if (action == FrameAction::hold) return false;
  const bool is_duplicated = action == FrameAction::deliver && draw_duplication(frame);
  apply_action(socket, action, is_duplicated, std::move(payload));
  return true;
}

// The frame arrives unchanged if each of its parts is delivered once.
bool SimulatedNetwork::receive_parts(const SocketPtr& socket, std::string& payload, std::vector<BatchPart>& parts) {
  std::vector<std::pair<FrameAction, bool>> decisions;
  bool is_unchanged = true;
  for (const BatchPart& part : parts) {
    const SimulatedFrame frame{socket->peer_machine.address, socket->machine.address, socket->service, part.message};
    const FrameAction action = filter_ ? filter_(frame) : FrameAction::deliver;
    const bool is_duplicated = action == FrameAction::deliver && draw_duplication(frame);
    is_unchanged &= action == FrameAction::deliver && !is_duplicated;
    if (action == FrameAction::hold) break;
    decisions.emplace_back(action, is_duplicated);
    if (action == FrameAction::reset) break;
  }
  if (is_unchanged) {
    apply_action(socket, FrameAction::deliver, /*is_duplicated=*/false, std::move(payload));
    return true;
  }
  socket->unread_bytes -= payload.size();
  payload.clear();
  for (std::size_t index = 0; index < parts.size(); ++index) {
    socket->unread_bytes += parts[index].frame.size();
    if (index >= decisions.size()) {
      payload += parts[index].frame;
      continue;
    }
    apply_action(socket, decisions[index].first, decisions[index].second, std::move(parts[index].frame));
    if (decisions[index].first == FrameAction::reset) return true;
  }
  return payload.empty();
}

bool SimulatedNetwork::draw_duplication(const SimulatedFrame& frame) {
  return scheduler_.get_random().draw_bool(options_.duplicate_probability) && options_.may_duplicate(frame);
}

void SimulatedNetwork::apply_action(const SocketPtr& socket, FrameAction action, bool is_duplicated,
                                    std::string payload) {
  if (action == FrameAction::reset) {
    abort_socket(socket, /*should_notify_peer=*/true);
  } else if (action == FrameAction::drop) {
    socket->unread_bytes -= payload.size();
  } else if (action == FrameAction::postpone) {
    socket->postponed.push_back({Segment::Kind::frame, std::move(payload)});
    hold_socket(socket);
  } else {
    if (is_duplicated) {
      socket->unread_bytes += payload.size();
      socket->input.push_back({Segment::Kind::frame, payload});
    }
    socket->input.push_back({Segment::Kind::frame, std::move(payload)});
  }
}

void SimulatedNetwork::accept_socket(const SocketPtr& socket) {
  SocketPtr peer = socket->peer.lock();
  if (!peer || !peer->loop) return;
  auto listener = socket->machine.host ? socket->machine.host->select_listener(socket->service) : nullptr;
  if (!listener) {
    return send_segment(peer, {Segment::Kind::close, "refused"}, options_.latency.draw_delay(scheduler_.get_random()));
  }
  socket->loop = listener->loop;
  socket->machine.open_sockets.push_back(socket);
  socket->loop->post(
      [listener, connection = std::make_unique<SimulatedConnection>(*this, socket, std::move(peer))]() mutable {
        listener->acceptor(std::move(connection));
      });
}

void SimulatedNetwork::hold_socket(const SocketPtr& socket) {
  if (!std::exchange(socket->is_held, true)) held_sockets_.push_back(socket);
}

void SimulatedNetwork::notify_reader(const SocketPtr& socket) {
  if (!socket->loop || socket->input.empty() || std::exchange(socket->is_read_scheduled, true)) return;
  socket->loop->deliver_input([target = SocketPtr(socket)] { read_input(*target); });
}

void SimulatedNetwork::read_input(Socket& socket) {
  SimulatedHost& host = SimulatedLoop::get_running_loop()->get_host();
  const std::uint64_t earlier_bytes = socket.received_bytes;
  // A handler may block, and more input may arrive meanwhile.
  for (std::size_t index = 0; index < socket.input.size() && socket.handler; ++index) {
    const Segment segment = std::move(socket.input[index]);
    if (segment.kind == Segment::Kind::close) {
      std::exchange(socket.handler, nullptr)
          ->handle_close(
              format_error(ErrorCode::closed, "connection to {}: {}", socket.peer_machine.address, segment.payload));
    } else {
      socket.unread_bytes -= segment.payload.size();
      socket.received_bytes += sizeof(std::uint32_t) + segment.payload.size();
      socket.handler->handle_frame(segment.payload);
    }
  }
  host.record_socket_operation(/*sent_bytes=*/0, socket.received_bytes - earlier_bytes);
  socket.input.clear();
  socket.is_read_scheduled = false;
}

}  // namespace tillerkv

#include "node/leader_sender.h"

#include "common/logging.h"
#include "leader/role/request_list.h"

namespace tillerkv {

LeaderSender::LeaderSender(EventLoop& loop, const Identity& identity, Handlers handlers)
    : loop_(loop),
      identity_(identity),
      handlers_(std::move(handlers)),
      pacer_(loop, Duration::zero(), [this] { send_batch(); }) {
  frame_.mutable_request_batches()->add_batches();
}

void LeaderSender::set_link(Link* link) {
  link_ = link;
  peer_id_.reset();
  proxy_.reset();
  start_path();
}

void LeaderSender::set_rules(const proto::BatchRules& rules) {
  peer_id_ = rules.peer_id();
  // Only many nodes can fill the leader's link, and they have CPU time to spare.
  should_compress_ = rules.direct_interval_us() != 0 || !rules.proxy_address().empty();
  if (rules.proxy_address() == (proxy_ ? proxy_->get_address() : "")) return;
  const bool was_proxied = is_proxied();
  proxy_.reset();
  if (!rules.proxy_address().empty()) {
    proxy_ = std::make_unique<ProxyPath>(
        loop_, identity_, rules.proxy_address(), link_->get_address(),
        ProxyPath::Handlers{.handle_selection_change = [this] { change_path(); },
                            .handle_replies = handlers_.handle_proxied_replies,
                            .send_direct_ping = [this](std::uint64_t id) { link_->send_message(create_ping(id)); },
                            .get_direct_round_trip = handlers_.get_direct_round_trip,
                            .is_reply_expected = handlers_.is_reply_expected,
                            .has_bulk_traffic = handlers_.has_bulk_traffic});
  }
  if (was_proxied) change_path();
}

void LeaderSender::start_path() {
  ++path_number_;
  get_batch().Clear();
  request_list_.clear();
  pacer_.discard_frame();
}

void LeaderSender::change_path() {
  ++path_change_count_;
  start_path();
  // Even an empty batch moves the leader's broadcasts to the new path.
  pacer_.record_addition(0);
  handlers_.handle_path_change();
}

void LeaderSender::send_message(const proto::Message& message, std::uint32_t connection_id) {
  if (!peer_id_) return link_->send_message(message);
  proto::RequestBatch& batch = get_batch();
  if (message.has_encoded_commit()) {
    append_listed_request(request_list_, {connection_id, message.encoded_commit()});
  } else if (message.has_node_heartbeat()) {
    batch.add_heartbeat_addresses(message.node_heartbeat().address());
  } else if (message.has_peer_report()) {
    *batch.mutable_report() = message.peer_report();
  } else {
    CHECK(message.has_credit_demand());
    *batch.mutable_demand() = message.credit_demand();
  }
  pacer_.record_addition(message.encoded_commit().size());
}

void LeaderSender::send_batch() {
  constexpr std::size_t kMaxRetainedBytes = std::size_t{1} << 20;
  proto::RequestBatch& batch = get_batch();
  batch.set_path_number(path_number_);
  encode_request_list(request_list_, should_compress_, *batch.mutable_requests());
  if (is_proxied()) {
    batch.set_peer_id(*peer_id_);
    batch.set_incarnation(identity_.incarnation);
    proxy_->send_batch(frame_);
  } else {
    link_->send_message(frame_);
  }
  batch.Clear();
  request_list_.clear();
  for (std::string* buffer : {batch.mutable_requests(), &request_list_}) {
    if (buffer->capacity() > kMaxRetainedBytes) buffer->shrink_to_fit();
  }
}

bool LeaderSender::handle_ping_reply(std::uint64_t id) {
  if (id < ProxyPath::kMinPingId || id >= 2 * ProxyPath::kMinPingId) return false;
  if (proxy_) proxy_->handle_ping_reply(id);
  return true;
}

}  // namespace tillerkv

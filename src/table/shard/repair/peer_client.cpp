#include "table/shard/repair/peer_client.h"

namespace tillerkv {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kAvoidanceDuration = 30s;
constexpr Duration kUnusedLinkDuration = 2s;
constexpr Duration kCheckInterval = 250ms;

// Higher for an error that says more about the requested rows.
int rank_error(const Error& error) {
  if (error.code == ErrorCode::corruption || error.code == ErrorCode::transaction_too_old) return 2;
  return error.code == ErrorCode::timeout ? 1 : 0;
}

}  // namespace

PeerClient::PeerClient(EventLoop& loop, const ReplicaDiscovery& directory)
    : loop_(loop), directory_(directory), timer_(loop.create_timer([this] { expire_requests(); })) {}

bool PeerClient::is_avoided(const std::string& name) const {
  const auto peer = peers_.find(name);
  return peer != peers_.end() && loop_.get_time() < peer->second.avoidance_end_time;
}

bool PeerClient::may_return_soon(const std::string& server_name) const {
  const auto peer = peers_.find(server_name);
  const auto start_time = peer == peers_.end() ? std::nullopt : peer->second.outage_start_time;
  return start_time && loop_.get_time() - *start_time < kHistoryTimeout;
}

void PeerClient::record_failure(Peer& peer) {
  const Instant now = loop_.get_time();
  // Nothing is known about a time without requests.
  if (!peer.outage_start_time || now >= peer.avoidance_end_time) peer.outage_start_time = now;
  peer.avoidance_end_time = now + kAvoidanceDuration;
}

std::vector<std::string> PeerClient::list_sources(std::string_view key, bool includes_incoming) const {
  const TopologyPtr& topology = directory_.get_topology();
  if (!topology) return {};
  const Identity& identity = directory_.get_identity();
  const proto::Shard& shard = topology->shards(find_shard_index(*topology, key));
  std::vector<std::tuple<bool, bool, bool, std::uint64_t, std::string>> ranks;
  for (const bool is_incoming : {false, true}) {
    for (const std::string& name : is_incoming ? shard.incoming() : shard.replicas()) {
      if (name == identity.name || (is_incoming && !includes_incoming)) continue;
      ranks.emplace_back(is_avoided(name), is_incoming,
                         !is_same_zone(find_server(*topology, name)->zone(), identity.zone), loop_.draw_random(), name);
    }
  }
  std::ranges::sort(ranks);
  std::vector<std::string> names(ranks.size());
  std::ranges::transform(ranks, names.begin(), [](const auto& rank) { return std::get<std::string>(rank); });
  return names;
}

void PeerClient::send_request(const std::string& server_name, proto::CopyRequest request, Callback callback) {
  const Instant now = loop_.get_time();
  request.set_id(++last_id_);
  PendingRequest& pending = requests_[last_id_] = {server_name, {}, std::move(callback), now + kRequestTimeout};
  *pending.message.mutable_copy_request() = std::move(request);
  if (!timer_->is_pending()) timer_->start(kCheckInterval);
  Peer& peer = peers_[server_name];
  peer.use_time = now;
  peer.link ? peer.link->send_message(pending.message) : connect_peer(server_name, peer);
}

void PeerClient::send_to_any(std::vector<std::string> server_names, const proto::CopyRequest& request,
                             Callback callback) {
  if (server_names.size() <= 1) {
    return send_request(server_names.empty() ? "" : server_names.front(), request, std::move(callback));
  }
  std::ranges::stable_partition(server_names, [this](const std::string& name) { return !is_avoided(name); });
  const std::string name = server_names.front();
  server_names.erase(server_names.begin());
  send_request(name, request, [this, server_names, request, callback](Result<proto::CopyReply>& reply) {
    if (reply) return callback(reply);
    send_to_any(server_names, request, [callback, error = reply.error()](Result<proto::CopyReply>& next_reply) {
      if (!next_reply && rank_error(error) > rank_error(next_reply.error())) next_reply = std::unexpected(error);
      callback(next_reply);
    });
  });
}

void PeerClient::connect_peer(const std::string& name, Peer& peer) {
  const std::string address = directory_.find_address(name);
  if (address.empty()) return handle_close(name);
  Channel::Handlers handlers;
  handlers.handle_open = [this, name, &peer] {
    for (const auto& [id, pending] : requests_) {
      if (pending.server_name == name) peer.link->send_message(pending.message);
    }
  };
  handlers.handle_message = std::bind_front(&PeerClient::handle_message, this, name);
  handlers.handle_close = [this, name](const Error&) { handle_close(name); };
  peer.link = std::make_unique<Link>(loop_, directory_.get_identity(), address, Service::repair, 2 * kRequestTimeout,
                                     std::move(handlers));
}

Result<void> PeerClient::handle_message(const std::string& name, proto::Message& message) {
  if (!message.has_copy_reply()) return reject_message(message);
  if (const std::string& peer_name = peers_.at(name).link->get_peer().name(); peer_name != name) {
    return make_error(ErrorCode::unavailable, "reached table server {}, expected {}", quote_key(peer_name),
                      quote_key(name));
  }
  const auto entry = requests_.extract(message.copy_reply().id());
  if (!entry) return {};
  const proto::CopyRequest& request = entry.mapped().message.copy_request();
  Result<proto::CopyReply> reply = std::move(*message.mutable_copy_reply());
  if (reply->has_error()) {
    reply = std::unexpected(decode_error(reply->error()));
  } else if (reply->end() <= request.begin() || reply->end() > request.end() ||
             (request.kind() == proto::CopyRequest::DIGESTS && reply->digests_size() != request.buckets_size())) {
    reply = make_error(ErrorCode::protocol_error, "the reply of {} does not match its request", quote_key(name));
  }
  // A replica that is behind the log delays each refusal.
  if (!reply && reply.error().code == ErrorCode::unavailable) {
    record_failure(peers_.at(name));
  } else {
    peers_.at(name).outage_start_time.reset();
  }
  entry.mapped().callback(reply);
  return {};
}

void PeerClient::handle_close(const std::string& name) {
  for (auto& [id, pending] : requests_) {
    if (pending.server_name == name) pending.deadline = {};
  }
  timer_->start(Duration::zero());
  peers_.at(name).link.reset();
}

void PeerClient::expire_requests() {
  const Instant now = loop_.get_time();
  std::vector<PendingRequest> expired;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    if (entry->second.deadline > now) {
      ++entry;
      continue;
    }
    record_failure(peers_.at(entry->second.server_name));
    expired.push_back(std::move(requests_.extract(entry++).mapped()));
  }
  for (auto& [name, peer] : peers_) {
    if (now - peer.use_time > kRequestTimeout + kUnusedLinkDuration) peer.link.reset();
  }
  std::erase_if(peers_,
                [&](const auto& entry) { return !entry.second.link && entry.second.avoidance_end_time <= now; });
  if (!peers_.empty()) timer_->start(kCheckInterval);
  for (const PendingRequest& pending : expired) {
    // handle_close has cleared the deadline.
    const ErrorCode code = pending.deadline == Instant() ? ErrorCode::unavailable : ErrorCode::timeout;
    Result<proto::CopyReply> reply = make_error(code, "table server {} did not reply", quote_key(pending.server_name));
    pending.callback(reply);
  }
}

}  // namespace tillerkv

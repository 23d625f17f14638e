#include "cli/admin/query_set.h"

namespace tillerkv::cli {
namespace {

constexpr int kTicksPerTimeout = 8;

std::unique_ptr<PosixHost> create_host() {
  auto host = PosixHost::create({});
  if (!host) throw std::runtime_error(host.error().message);
  return std::move(*host);
}

}  // namespace

Query make_node_status_query(const std::string& address) {
  Query query{address, Service::admin, {}, proto::Message::kNodeStatus};
  query.request.mutable_node_status_request();
  return query;
}

Query make_log_status_query(const std::string& address) {
  Query query{address, Service::log, {}, proto::Message::kLogStatus};
  query.request.mutable_vote_request()->set_phase(proto::VoteRequest::STATUS);
  return query;
}

Query make_shard_status_query(const std::string& address) {
  Query query{address, Service::shard, {}, proto::Message::kShardStatus};
  query.request.mutable_shard_status_request()->set_is_single(true);
  return query;
}

QuerySet::QuerySet(std::string cluster_id, Duration timeout)
    : host_(create_host()),
      loop_(host_->create_loop("queries")),
      cluster_id_(std::move(cluster_id)),
      identity_{.cluster_id = cluster_id_},
      timeout_(timeout) {
  host_->start();
}

QuerySet::~QuerySet() { host_->stop(); }

void QuerySet::add_query(Query query, Handler handler) {
  if (completion_) return start_query(std::move(query), std::move(handler));
  unstarted_queries_.emplace_back(std::move(query), std::move(handler));
}

void QuerySet::run_queries() {
  if (unstarted_queries_.empty()) return;
  const std::future<void> completion = completion_.emplace().get_future();
  loop_.post([this] {
    for (auto& [query, handler] : std::exchange(unstarted_queries_, {}))
      start_query(std::move(query), std::move(handler));
  });
  completion.wait();
}

void QuerySet::cancel_queries() {
  pending_count_ -= peers_.remove_if([](const Peer& peer) { return peer.handler != nullptr; });
}

void QuerySet::forget_cluster() {
  loop_.post([this] {
    peers_.clear();
    identity_ = {.cluster_id = cluster_id_};
  });
}

void QuerySet::close_channels(std::string address) {
  loop_.post([this, address = std::move(address)] {
    peers_.remove_if([&](const Peer& peer) { return peer.query.address == address; });
  });
}

void QuerySet::close_unused_channels() {
  loop_.post([this] { peers_.remove_if([](Peer& peer) { return !std::exchange(peer.is_used, false); }); });
}

void QuerySet::start_query(Query query, Handler handler) {
  const auto idle_peer = std::ranges::find_if(peers_, [&](const Peer& peer) {
    return !peer.handler && peer.query.address == query.address && peer.query.service == query.service;
  });
  Peer& peer = idle_peer != peers_.end() ? *idle_peer : peers_.emplace_back();
  peer.query = std::move(query);
  peer.handler = std::move(handler);
  peer.elapsed_tick_count = 0;
  peer.is_used = true;
  ++pending_count_;
  peer.channel ? peer.channel->send_message(peer.query.request) : open_channel(peer);
  peer.timer->start(timeout_ / kTicksPerTimeout);
}

void QuerySet::open_channel(Peer& peer) {
  Channel::Handlers handlers{
      .handle_open = [&peer] { peer.channel->send_message(peer.query.request); },
      .handle_message = [this, &peer](proto::Message& message) -> Result<void> {
        if (peer.handler && message.body_case() == peer.query.reply_type) {
          finish_query(peer, QueryReply{peer.channel->get_peer(), std::move(message)});
        }
        return {};
      },
      .handle_close = [this, &peer](const Error& error) { finish_query(peer, std::unexpected(error)); }};
  peer.channel =
      std::make_unique<Channel>(loop_, loop_.connect(peer.query.address, peer.query.service), identity_,
                                2 * timeout_ + HostOptions().handshake_timeout, Role::server, std::move(handlers));
  peer.timer = loop_.create_timer([this, &peer] { check_timeout(peer); });
}

void QuerySet::check_timeout(Peer& peer) {
  // A slow name server says nothing about the peer.
  if (peer.channel->is_resolving_name() || ++peer.elapsed_tick_count < kTicksPerTimeout) {
    return peer.timer->start(timeout_ / kTicksPerTimeout);
  }
  finish_query(peer, make_error(ErrorCode::timeout, "no reply from {} within {} ms", peer.query.address,
                                to_milliseconds(timeout_)));
}

void QuerySet::finish_query(Peer& peer, Result<QueryReply> reply) {
  peer.timer->cancel();
  if (reply && identity_.cluster_id.empty()) identity_.cluster_id = reply->peer.cluster_id();
  if (reply && reply->peer.cluster_id() != identity_.cluster_id) {
    reply = make_error(ErrorCode::wrong_cluster, "{} belongs to cluster {}, not to cluster {}", peer.query.address,
                       reply->peer.cluster_id(), identity_.cluster_id);
  }
  const Handler handler = std::exchange(peer.handler, nullptr);
  if (!reply) peers_.remove_if([&](const Peer& other) { return &other == &peer; });
  if (!handler) return;
  handler(std::move(reply));
  if (--pending_count_ == 0) std::exchange(completion_, std::nullopt)->set_value();
}

Result<QueryReply> run_query(const std::string& cluster_id, Query query, Duration timeout) {
  Result<QueryReply> result;
  QuerySet queries(cluster_id, timeout);
  queries.add_query(std::move(query), [&](Result<QueryReply> reply) { result = std::move(reply); });
  queries.run_queries();
  return result;
}

}  // namespace tillerkv::cli

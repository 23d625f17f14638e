#include "cli/admin/query_set.h"

namespace tillerkv::cli {
namespace {

std::unique_ptr<PosixHost> create_host() {
  auto host = PosixHost::create({});
  if (!host) throw std::runtime_error(host.error().message);
  return std::move(*host);
}

}  // namespace

Query make_log_status_query(const std::string& address) {
  Query query{address, Service::log, {}, proto::Message::kLogStatus};
  query.request.mutable_vote_request()->set_phase(proto::VoteRequest::STATUS);
  return query;
}

Query make_shard_status_query(const std::string& address) {
  Query query{address, Service::shard, {}, proto::Message::kShardStatus};
  query.request.mutable_shard_status_request();
  return query;
}

QuerySet::QuerySet(std::string cluster_id, Duration timeout)
    : host_(create_host()),
      loop_(host_->create_loop("queries")),
      identity_{.cluster_id = std::move(cluster_id)},
      timeout_(timeout) {}

void QuerySet::add_query(Query query, Handler handler) {
  PendingQuery& pending = queries_.emplace_back(std::move(query), std::move(handler));
  Channel::Handlers handlers{
      .handle_open = [&pending] { pending.channel->send_message(pending.query.request); },
      .handle_message = [this, &pending](proto::Message& message) -> Result<void> {
        if (message.body_case() == pending.query.reply_type) {
          finish_query(pending, QueryReply{pending.channel->get_peer(), std::move(message)});
        }
        return {};
      },
      .handle_close = [this, &pending](const Error& error) { finish_query(pending, std::unexpected(error)); }};
  pending.channel = std::make_unique<Channel>(loop_, loop_.connect(pending.query.address, pending.query.service),
                                              identity_, 2 * timeout_, Role::server, std::move(handlers));
  pending.timer = loop_.create_timer([this, &pending] {
    finish_query(pending, make_error(ErrorCode::timeout, "no reply from {} within {} ms", pending.query.address,
                                     to_milliseconds(timeout_)));
  });
  pending.timer->start(timeout_);
}

void QuerySet::run_queries() {
  if (queries_.empty()) return;
  const std::future<void> completion = completion_.get_future();
  host_->start();
  completion.wait();
  host_->stop();
}

void QuerySet::finish_query(PendingQuery& pending, Result<QueryReply> reply) {
  pending.channel.reset();
  pending.timer.reset();
  if (reply && identity_.cluster_id.empty()) identity_.cluster_id = reply->peer.cluster_id();
  if (reply && reply->peer.cluster_id() != identity_.cluster_id) {
    reply = make_error(ErrorCode::wrong_cluster, "{} belongs to cluster {}, not to cluster {}", pending.query.address,
                       reply->peer.cluster_id(), identity_.cluster_id);
  }
  pending.handler(std::move(reply));
  if (++finished_count_ == queries_.size()) completion_.set_value();
}

Result<QueryReply> run_query(const std::string& cluster_id, Query query, Duration timeout) {
  Result<QueryReply> result;
  QuerySet queries(cluster_id, timeout);
  queries.add_query(std::move(query), [&](Result<QueryReply> reply) { result = std::move(reply); });
  queries.run_queries();
  return result;
}

}  // namespace tillerkv::cli

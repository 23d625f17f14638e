#pragma once

#include <functional>
#include <future>
#include <list>
#include <memory>
#include <string>

#include "protocol/channel.h"
#include "runtime/posix_host.h"

namespace tillerkv::cli {

struct Query {
  std::string address;
  Service service;
  proto::Message request;
  proto::Message::BodyCase reply_type;
};

struct QueryReply {
  proto::Hello peer;
  proto::Message message;
};

Query make_log_status_query(const std::string& address);
Query make_shard_status_query(const std::string& address);

// Sends requests to individual servers in parallel, each on its own connection and without retries.
class QuerySet {
 public:
  using Handler = std::function<void(Result<QueryReply>)>;

  // `timeout` bounds each query. With an empty `cluster_id`, the first reply decides the cluster of later queries.
  QuerySet(std::string cluster_id, Duration timeout);

  // Call it before `run_queries`, or from a handler. Handlers run one at a time, on another thread.
  void add_query(Query query, Handler handler);
  // Blocks until every handler has returned. Call it once.
  void run_queries();

 private:
  struct PendingQuery {
    Query query;
    Handler handler;
    std::unique_ptr<Channel> channel;
    std::unique_ptr<Timer> timer;
  };

  void finish_query(PendingQuery& pending, Result<QueryReply> reply);

  std::unique_ptr<PosixHost> host_;
  EventLoop& loop_;
  Identity identity_;
  Duration timeout_;
  std::list<PendingQuery> queries_;
  std::size_t finished_count_ = 0;
  std::promise<void> completion_;
};

Result<QueryReply> run_query(const std::string& cluster_id, Query query, Duration timeout);

}  // namespace tillerkv::cli

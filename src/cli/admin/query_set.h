#pragma once

#include <functional>
#include <future>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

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

Query make_node_status_query(const std::string& address);
Query make_log_status_query(const std::string& address);
Query make_shard_status_query(const std::string& address);

// Sends requests to individual servers in parallel and without retries. A connection carries one query at a time, and
// stays open for later ones.
class QuerySet {
 public:
  using Handler = std::function<void(Result<QueryReply>)>;

  // `timeout` bounds each query, apart from name resolution. With an empty `cluster_id`, the first reply decides the
  // cluster of later queries.
  QuerySet(std::string cluster_id, Duration timeout);
  ~QuerySet();

  // Call it before `run_queries`, or from a handler. Handlers run one at a time, on another thread.
  void add_query(Query query, Handler handler);
  // Blocks until the handler of every added query has returned.
  void run_queries();
  // For a handler: ends the other pending queries without calling theirs.
  void cancel_queries();
  // Closes the connections, and lets the next reply decide which cluster is queried, within the constructor's
  // `cluster_id`.
  void forget_cluster();
  // The next query to `address` needs a new connection.
  void close_channels(std::string address);
  // Closes the connections that no query has used since the previous call.
  void close_unused_channels();

 private:
  struct Peer {
    Query query;      // The current or last one.
    Handler handler;  // Empty between queries.
    std::unique_ptr<Channel> channel;
    std::unique_ptr<Timer> timer;
    int elapsed_tick_count = 0;
    bool is_used = false;
  };

  void start_query(Query query, Handler handler);
  void open_channel(Peer& peer);
  void check_timeout(Peer& peer);
  void finish_query(Peer& peer, Result<QueryReply> reply);

  std::unique_ptr<PosixHost> host_;
  EventLoop& loop_;
  std::string cluster_id_;
  Identity identity_;
  Duration timeout_;
  std::vector<std::pair<Query, Handler>> unstarted_queries_;
  std::list<Peer> peers_;
  std::size_t pending_count_ = 0;
  std::optional<std::promise<void>> completion_;  // Present while queries run.
};

Result<QueryReply> run_query(const std::string& cluster_id, Query query, Duration timeout);

}  // namespace tillerkv::cli

#pragma once

#include <map>
#include <set>

#include "store/commit_log.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Implements LogReader::read_page. It asks one log member, preferably in its zone, until that fails or lags. A request
// for records that this member lacks goes on to the others.
class LogPageRouter {
 public:
  LogPageRouter(EventLoop& loop, const ReplicaDiscovery& discovery) : loop_(loop), discovery_(discovery) {}

  void read_page(LogPageQuery query, LogReader::PageCallback callback);

 private:
  struct Request {
    LogPageQuery query;
    LogReader::PageCallback callback;
    std::set<std::string> asked_names = {};
    int trimmed_count = 0;  // Of the members that have answered transaction_too_old.
    Error trimmed_error = {};
    Instant send_time = {};
    Version committed_version = 0;  // As known at send_time.
  };
  struct Source {
    std::unique_ptr<Channel> channel;
    std::map<std::uint64_t, Request> requests;  // By ID, oldest first.
    Instant failure_time = Instant::min();
    std::uint64_t random_rank = 0;
  };

  const ReplicaDiscovery::Replica* select_replica(const Request& request);
  void send_request(Request request);
  void refuse_request(Request request);
  Result<void> handle_message(Source& source, proto::Message& message);
  void handle_failure(Source& source);
  void check_timeouts();

  EventLoop& loop_;
  const ReplicaDiscovery& discovery_;
  std::map<std::string, Source> sources_;  // By name.
  std::uint64_t last_id_ = 0;
  std::unique_ptr<Timer> timeout_timer_ = loop_.create_timer([this] { check_timeouts(); });
};

}  // namespace tillerkv

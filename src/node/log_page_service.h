#pragma once

#include <deque>

#include "node/point_authenticator.h"
#include "protocol/channel_server.h"
#include "store/store.h"

namespace tillerkv {

// Passes the clients' requests for log pages to the store, and the pages back without parsing their records.
class LogPageService {
 public:
  LogPageService(Store& store, const ChannelServer& channels, CommitPoint& known_point,
                 PointAuthenticator& authenticator)
      : store_(store), channels_(channels), known_point_(known_point), authenticator_(authenticator) {}

  void handle_request(ChannelId id, const Channel& channel, const proto::LogPageRequest& request);

 private:
  struct WaitingRequest {
    std::size_t count_bytes() const { return sizeof(*this) + query.begin.size() + query.end.size(); }

    ChannelId channel_id;
    std::uint64_t request_id;
    LogPageQuery query;
  };

  struct Queue {
    std::deque<WaitingRequest> waiting_requests;
    std::size_t waiting_bytes = 0;
    std::size_t started_count = 0;
  };

  Result<void> admit_request(const Channel& channel, const proto::LogPageRequest& request, const Queue& queue) const;
  void start_requests(Queue& queue);
  // Applies to a request, and again to its page.
  Result<void> check_delivery(const Channel& channel, Version after_version) const;
  void handle_page(Queue& queue, ChannelId id, std::uint64_t request_id, Version after_version,
                   Result<EncodedLogPage>& page);
  void send_error(ChannelId id, std::uint64_t request_id, const Error& error) const;

  Store& store_;
  const ChannelServer& channels_;
  CommitPoint& known_point_;
  PointAuthenticator& authenticator_;
  Queue feed_queue_;
  Queue system_queue_;  // The requests of archives and restores, which include system rows and need the admin role.
};

}  // namespace tillerkv

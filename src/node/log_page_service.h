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

  Result<void> admit_request(const Channel& channel, const proto::LogPageRequest& request) const;
  void start_requests();
  // Applies to a request, and again to its page.
  Result<void> check_delivery(const Channel& channel, Version after_version) const;
  void handle_page(ChannelId id, std::uint64_t request_id, Version after_version, Result<EncodedLogPage>& page);
  void send_error(ChannelId id, std::uint64_t request_id, const Error& error) const;

  Store& store_;
  const ChannelServer& channels_;
  CommitPoint& known_point_;
  PointAuthenticator& authenticator_;
  std::deque<WaitingRequest> waiting_requests_;
  std::size_t waiting_bytes_ = 0;
  std::size_t started_count_ = 0;
};

}  // namespace tillerkv

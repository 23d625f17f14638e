#pragma once

#include <map>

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
  Result<void> admit_request(ChannelId id, const Channel& channel, const proto::LogPageRequest& request) const;
  // Applies to a request, and again to its page.
  Result<void> check_delivery(const Channel& channel, Version after_version) const;
  void handle_page(ChannelId id, std::uint64_t request_id, Version after_version, Result<EncodedLogPage>& page);
  void send_error(ChannelId id, std::uint64_t request_id, const Error& error) const;

  Store& store_;
  const ChannelServer& channels_;
  CommitPoint& known_point_;
  PointAuthenticator& authenticator_;
  std::map<ChannelId, std::size_t> pending_counts_;
  std::size_t total_pending_count_ = 0;
};

}  // namespace tillerkv

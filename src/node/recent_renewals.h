#pragma once

#include <functional>
#include <map>
#include <string>

#include "protocol/channel_server.h"
#include "protocol/commit_encoding.h"

namespace tillerkv {

// The last confirmed renewal of each owner lease, which a node sends again on a new route. The old leader may have
// failed before it told its successor that the lease is no longer silent.
class RecentRenewals {
 public:
  // `header` is the one that the client sent on channel `id`, and names the lease by its ID.
  void add_renewal(ChannelId id, const CommitHeader& header, std::string encoded, Instant now);
  // The copies have the ID 0, by which the leader knows them.
  void resend_renewals(const std::function<void(const proto::Message&)>& send_message, Instant now);

 private:
  struct Renewal {
    std::string encoded;
    Instant expiry_time;
  };

  void remove_expired_renewals(Instant now);

  std::map<std::pair<ChannelId, std::uint64_t>, Renewal> renewals_;
  Instant next_removal_time_{};
};

}  // namespace tillerkv

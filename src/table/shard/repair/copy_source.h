#pragma once

#include <deque>
#include <list>

#include "protocol/channel_server.h"
#include "table/shard/repair/row_page.h"
#include "table/shard/shard_state.h"

namespace tillerkv {

// Returns protocol_error unless a CopySource can execute `request`.
Result<void> validate_copy_request(const proto::CopyRequest& request);

// Serves Service::repair on a loop of its own, so that copies and client reads do not wait for each other.
class CopySource {
 public:
  struct Handlers {
    StoreErrorHandler handle_store_error;
    std::function<void(ChannelId, const KeyRange&)> start_scrub;
    std::function<void(ChannelId)> cancel_scrub;
    std::function<void(ChannelId, const proto::PurgeRequest&)> advance_purge;
  };

  CopySource(Host& host, EventLoop& loop, ShardState& state, const Identity& identity, const ShardOptions& options,
             Handlers handlers);

  // Thread-safe.
  void send_scrub_report(ChannelId id, const proto::ScrubReport& report);
  // Thread-safe. Call it once for each call of Handlers::advance_purge.
  void send_purge_reply(ChannelId id, const proto::PurgeReply& reply);

 private:
  struct WaitingRequest {
    ChannelId channel_id;
    Instant deadline;
    proto::CopyRequest request;
  };
  // A comparison takes several requests for one page.
  struct CachedPage {
    Version version;
    std::uint64_t seed;
    std::unique_ptr<PageDigests> digests;
  };

  Result<void> handle_message(ChannelId id, const Channel& channel, proto::Message& message);
  Result<void> handle_purge(ChannelId id, const proto::PurgeRequest& request);
  void serve_requests();
  Version find_oldest_needed_version(const proto::CopyRequest& request) const;
  Result<proto::CopyReply> execute_request(const proto::CopyRequest& request);
  Result<void> read_range(RowStore& store, const proto::CopyRequest& request, proto::CopyReply& reply);
  Result<const PageDigests*> load_digests(RowStore& store, const proto::CopyRequest& request, const KeyRange& range);

  EventLoop& loop_;
  ShardState& state_;
  const std::uint64_t min_file_bytes_;
  Handlers handlers_;
  ChannelServer server_;
  std::list<WaitingRequest> requests_;
  std::size_t purge_request_count_ = 0;  // Of those without a reply.
  std::deque<CachedPage> pages_;         // Newest first.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv

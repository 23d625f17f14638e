#pragma once

#include <map>

#include "protocol/channel_server.h"
#include "protocol/connection_budget.h"
#include "store/row_reader.h"

namespace tillerkv {

// Bounds the reply bytes that each client has in flight from the store or unsent, by delaying its further reads. Large
// reads of one client then neither fill the node's memory nor queue ahead of other clients' on a table server.
class ReadLimiter {
 public:
  ReadLimiter(EventLoop& loop, const ChannelServer& channels, RowReader& rows);

  // As RowReader::read_rows, for the client on channel `id`; `callback` sends the reply there. It may be called from
  // inside this call, with `overloaded`.
  void read_rows(ChannelId id, RowQuery query, RowReader::Callback callback);
  void handle_close(ChannelId id);
  // Whether the client's reads wait for longer than its first replies take to show that they are small.
  bool is_backlogged(ChannelId id) const;

 private:
  static constexpr std::size_t kInitialReplyBytes = std::size_t{128} << 10;

  struct WaitingRead {
    RowQuery query;
    RowReader::Callback callback;
    Instant deadline;
  };

  struct Client {
    // The size of a reply is unknown until it arrives, so a moving average of the earlier ones stands for it.
    std::size_t expected_reply_bytes = kInitialReplyBytes;
    // Reads in flight that started in period `period_index`, and in the one before. Older ones are not counted, so that
    // those of an unavailable shard do not delay the others.
    std::int64_t period_index = 0;
    std::size_t current_count = 0;
    std::size_t previous_count = 0;
    std::size_t request_bytes = 0;  // Of all reads in flight.
  };

  struct Backlog {
    std::map<std::uint64_t, WaitingRead> reads;  // By ID, in arrival order.
    std::size_t unsent_bytes = 0;                // At the last poll or reply.
  };

  bool can_start_read(ChannelId id, Client& client, Instant now) const;
  void start_read(ChannelId id, Client& client, RowQuery&& query, RowReader::Callback&& callback);
  void handle_reply(ChannelId id, std::int64_t period_index, Result<RowSet>& rows, RowReader::Callback& callback);
  Backlog& update_backlog(ChannelId id);
  void release_reads();

  EventLoop& loop_;
  const ChannelServer& channels_;
  RowReader& rows_;
  std::map<ChannelId, Client> clients_;
  // Of the clients with waiting reads or many unsent bytes.
  std::map<ChannelId, Backlog> backlogs_;
  ConnectionBudget waiting_budget_{{.count = 65'536, .bytes = std::size_t{64} << 20}};
  std::uint64_t last_waiting_id_ = 0;
  std::size_t unsent_bytes_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv

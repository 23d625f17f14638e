#include "node/read_limiter.h"

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Of one client: the expected size of the replies in flight, plus the unsent bytes. It also bounds the requests in
// flight, to less than half of those that the store accepts.
constexpr std::size_t kWindowBytes = std::size_t{8} << 20;
constexpr std::size_t kReplySizeSampleCount = 8;
constexpr Duration kPeriod = 100ms;
constexpr Duration kPollInterval = 1ms;
// The window rests on an estimate, so replies are also refused beyond these. The first is well below the size at which
// a channel closes. The second covers all clients, and spares small replies and the clients that keep up.
constexpr std::size_t kMaxUnsentBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxTotalUnsentBytes = std::size_t{128} << 20;
constexpr std::size_t kMinBacklogBytes = std::size_t{64} << 10;
constexpr std::size_t kWaitingReadOverheadBytes = 256;
constexpr std::size_t kRangeOverheadBytes = 128;

std::size_t measure_query(const RowQuery& query) {
  std::size_t bytes = query.keys.size() + kWaitingReadOverheadBytes;
  for (const RowScan& scan : query.scans) bytes += scan.begin.size() + scan.end.size() + kRangeOverheadBytes;
  return bytes;
}

std::size_t measure_rows(const RowSet& rows) {
  std::size_t bytes = rows.values.size();
  for (const ScannedRows& scan : rows.scans) bytes += scan.rows.size();
  return bytes;
}

void refuse_read(RowReader::Callback& callback, const Error& error) {
  count_probe("client_read_refused_for_memory");
  Result<RowSet> refusal = std::unexpected(error);
  callback(refusal);
}

}  // namespace

ReadLimiter::ReadLimiter(EventLoop& loop, const ChannelServer& channels, RowReader& rows)
    : loop_(loop), channels_(channels), rows_(rows), timer_(loop.create_timer([this] { release_reads(); })) {}

void ReadLimiter::read_rows(ChannelId id, RowQuery query, RowReader::Callback callback) {
  const Instant now = loop_.get_time();
  Client& client = clients_[id];
  const auto backlog = backlogs_.find(id);
  if ((backlog == backlogs_.end() || backlog->second.reads.empty()) && can_start_read(id, client, now)) {
    return start_read(id, client, std::move(query), std::move(callback));
  }
  const auto refuse_excess_read = [this](RowReader::Callback& excess_callback) {
    refuse_read(excess_callback, format_error(ErrorCode::overloaded, "reads of {} bytes wait for earlier replies",
                                              waiting_budget_.get_total().bytes));
  };
  const auto evict_read = [&](ChannelId victim_id, std::uint64_t read_id) {
    waiting_budget_.remove_request(victim_id, read_id);
    refuse_excess_read(backlogs_.at(victim_id).reads.extract(read_id).mapped().callback);
  };
  const std::size_t request_bytes = measure_query(query);
  if (!waiting_budget_.admit_request(id, request_bytes, evict_read)) return refuse_excess_read(callback);
  count_probe("client_read_delayed");
  const Instant deadline = now + query.timeout;
  waiting_budget_.add_request(id, ++last_waiting_id_, request_bytes);
  update_backlog(id).reads.try_emplace(last_waiting_id_, std::move(query), std::move(callback), deadline);
}

void ReadLimiter::handle_close(ChannelId id) { clients_.erase(id); }

bool ReadLimiter::is_backlogged(ChannelId id) const {
  const auto backlog = backlogs_.find(id);
  if (backlog == backlogs_.end() || backlog->second.reads.empty()) return false;
  const WaitingRead& oldest = backlog->second.reads.begin()->second;
  return loop_.get_time() - (oldest.deadline - oldest.query.timeout) >= kPeriod;
}

bool ReadLimiter::can_start_read(ChannelId id, Client& client, Instant now) const {
  if (const std::int64_t period_index = now.time_since_epoch() / kPeriod; period_index != client.period_index) {
    client.previous_count = period_index == client.period_index + 1 ? client.current_count : 0;
    client.current_count = 0;
    client.period_index = period_index;
  }
  const Channel* channel = channels_.find_channel(id);
  const std::size_t unsent_bytes = channel ? channel->get_queued_bytes() : 0;
  return (client.current_count + client.previous_count) * client.expected_reply_bytes + unsent_bytes < kWindowBytes &&
         client.request_bytes < kWindowBytes &&
         (unsent_bytes < kMinBacklogBytes || unsent_bytes_ < kMaxTotalUnsentBytes / 2);
}

void ReadLimiter::start_read(ChannelId id, Client& client, RowQuery&& query, RowReader::Callback&& callback) {
  ++client.current_count;
  const std::size_t request_bytes = measure_query(query);
  client.request_bytes += request_bytes;
  query.connection_id = id;
  rows_.read_rows(std::move(query), [this, id, request_bytes, period_index = client.period_index,
                                     callback = std::move(callback)](Result<RowSet>& rows) mutable {
    if (const auto entry = clients_.find(id); entry != clients_.end()) entry->second.request_bytes -= request_bytes;
    handle_reply(id, period_index, rows, callback);
  });
}

void ReadLimiter::handle_reply(ChannelId id, std::int64_t period_index, Result<RowSet>& rows,
                               RowReader::Callback& callback) {
  const auto entry = clients_.find(id);
  const Channel* channel = channels_.find_channel(id);
  if (entry == clients_.end() || !channel) return callback(rows);
  Client& client = entry->second;
  if (period_index == client.period_index) --client.current_count;
  if (period_index + 1 == client.period_index) --client.previous_count;
  const std::size_t reply_bytes = rows ? measure_rows(*rows) : 0;
  if (rows) {
    client.expected_reply_bytes =
        (client.expected_reply_bytes * (kReplySizeSampleCount - 1) + reply_bytes) / kReplySizeSampleCount;
  }
  const std::size_t unsent_bytes = channel->get_queued_bytes();
  const bool is_large = unsent_bytes + reply_bytes >= kMinBacklogBytes;
  if (unsent_bytes > kMaxUnsentBytes || (is_large && unsent_bytes_ > kMaxTotalUnsentBytes && unsent_bytes > 0)) {
    return refuse_read(callback, format_error(ErrorCode::overloaded, "{} reply bytes are unsent", unsent_bytes));
  }
  callback(rows);
  if (is_large) update_backlog(id);
  // The reply may have made room for a waiting read.
  if (backlogs_.contains(id)) timer_->start(Duration::zero());
}

ReadLimiter::Backlog& ReadLimiter::update_backlog(ChannelId id) {
  Backlog& backlog = backlogs_[id];
  const Channel* channel = channels_.find_channel(id);
  unsent_bytes_ -= std::exchange(backlog.unsent_bytes, channel ? channel->get_queued_bytes() : 0);
  unsent_bytes_ += backlog.unsent_bytes;
  if (!timer_->is_pending()) timer_->start(kPollInterval);
  return backlog;
}

void ReadLimiter::release_reads() {
  const Instant now = loop_.get_time();
  for (auto entry = backlogs_.begin(); entry != backlogs_.end();) {
    const ChannelId id = entry->first;
    Backlog& backlog = update_backlog(id);
    const auto client = clients_.find(id);
    for (; !backlog.reads.empty(); backlog.reads.erase(backlog.reads.begin())) {
      auto& [read_id, read] = *backlog.reads.begin();
      const bool is_abandoned = client == clients_.end() || read.deadline <= now;
      if (!is_abandoned && !can_start_read(id, client->second, now)) break;
      waiting_budget_.remove_request(id, read_id);
      if (is_abandoned) {
        refuse_read(read.callback,
                    format_error(ErrorCode::overloaded, "the read waited for earlier replies for timeout_ms={}",
                                 to_milliseconds(read.query.timeout)));
      } else {
        read.query.timeout = read.deadline - now;
        start_read(id, client->second, std::move(read.query), std::move(read.callback));
      }
    }
    if (!backlog.reads.empty() || backlog.unsent_bytes >= kMinBacklogBytes) {
      ++entry;
    } else {
      unsent_bytes_ -= backlog.unsent_bytes;
      entry = backlogs_.erase(entry);
    }
  }
}

}  // namespace tillerkv

#include "leader/outcomes/client_preloader.h"

#include "leader/outcomes/client_record.h"

namespace tillerkv {
namespace {

// One read occupies a replica's thread, and then this one, for about half a millisecond.
constexpr std::uint32_t kRowsPerRead = 1024;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kReplayDelay = 10ms;

}  // namespace

ClientPreloader::ClientPreloader(EventLoop& loop, RowReader& rows, const LeaderOptions& options, Resolver& resolver,
                                 const CommitPoint& base, std::function<bool()> is_replay_behind)
    : reader_(rows),
      resolver_(resolver),
      cache_(resolver.get_client_cache()),
      base_(base),
      is_replay_behind_(std::move(is_replay_behind)),
      remaining_row_count_(options.max_cached_clients),
      remaining_range_(get_prefix_range(std::string(kClientRecordPrefix))),
      read_timer_(loop.create_timer([this] { read_rows(); })),
      lease_loader_(loop, rows, resolver, base, /*handle_loaded=*/{}) {
  read_timer_->start(options.client_preload_delay);
}

void ClientPreloader::read_rows() {
  if (is_replay_behind_()) return read_timer_->start(kReplayDelay);
  RowQuery query{.scans = {{remaining_range_.begin, remaining_range_.end, kRowsPerRead}}, .known_point = base_};
  reader_.read_rows(std::move(query), [this](const Result<RowSet>& reply) { handle_reply(reply); });
}

void ClientPreloader::handle_reply(const Result<RowSet>& reply) {
  if (!reply || reply->scans.empty() || resolver_.is_from_later_epoch(reply->known_point)) {
    return read_timer_->start(kRetryDelay);
  }
  const ScannedRows& result = reply->scans.front();
  std::string_view key;
  for (ByteReader rows(result.rows); !rows.is_at_end();) {
    key = rows.read_string();
    cache_.preload_row(key.substr(kClientRecordPrefix.size()), rows.read_string());
  }
  if (!result.resume_key && result.row_count < kRowsPerRead) return cache_.finish_preload();
  // The cache cannot hold the other rows.
  if (result.row_count >= remaining_row_count_) return;
  remaining_row_count_ -= result.row_count;
  remaining_range_.begin = result.resume_key ? *result.resume_key : get_successor_key(key);
  read_rows();
}

}  // namespace tillerkv

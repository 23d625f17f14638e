#include "leader/outcomes/client_preloader.h"

#include "leader/outcomes/client_record.h"

namespace tillerkv {
namespace {

// They occupy a replica's thread, and then this one, for about half a millisecond.
constexpr std::uint32_t kRowsPerStep = 1024;
// Reads are sequential, so the round trip limits the speed of small ones.
constexpr std::uint32_t kHighPriorityRowLimit = 8 * kRowsPerStep;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kReplayDelay = 10ms;

}  // namespace

ClientPreloader::ClientPreloader(EventLoop& loop, RowReader& rows, const LeaderOptions& options, Resolver& resolver,
                                 const CommitPoint& base, std::function<Priority()> get_priority)
    : reader_(rows),
      resolver_(resolver),
      cache_(resolver.get_client_cache()),
      base_(base),
      get_priority_(std::move(get_priority)),
      remaining_row_count_(options.max_cached_clients),
      remaining_range_(get_prefix_range(std::string(kClientRecordPrefix))),
      read_timer_(loop.create_timer([this] { read_rows(); })),
      cache_timer_(loop.create_timer([this] { cache_rows(); })),
      lease_loader_(loop, rows, resolver, base, /*handle_loaded=*/{}) {
  read_timer_->start(options.client_preload_delay);
}

void ClientPreloader::read_rows() {
  const Priority priority = get_priority_();
  if (priority == Priority::paused) return read_timer_->start(kReplayDelay);
  const std::uint32_t row_limit = priority == Priority::high ? kHighPriorityRowLimit : kRowsPerStep;
  RowQuery query{.scans = {{remaining_range_.begin, remaining_range_.end, row_limit}},
                 .known_point = base_,
                 .allows_mixed_versions = true};
  reader_.read_rows(std::move(query), [this, row_limit](Result<RowSet>& reply) { handle_reply(reply, row_limit); });
}

void ClientPreloader::handle_reply(Result<RowSet>& reply, std::uint32_t row_limit) {
  if (!reply || reply->scans.empty() || resolver_.is_from_later_epoch(reply->known_point)) {
    return read_timer_->start(kRetryDelay);
  }
  page_ = std::move(reply->scans.front());
  uncached_rows_ = page_.rows;
  is_last_page_ = !page_.resume_key && page_.row_count < row_limit;
  cache_rows();
}

void ClientPreloader::cache_rows() {
  std::vector<std::pair<std::string_view, std::string_view>> rows;
  ByteReader reader(uncached_rows_);
  std::string_view key;
  while (!reader.is_at_end() && rows.size() < kRowsPerStep) {
    key = reader.read_string();
    rows.emplace_back(key.substr(kClientRecordPrefix.size()), reader.read_string());
    cache_.prefetch_index(hash_client_id(rows.back().first));
  }
  for (const auto& [client_id, row] : rows) cache_.preload_row(client_id, row);
  uncached_rows_ = reader.get_remaining();
  if (!uncached_rows_.empty()) return cache_timer_->start(Duration::zero());
  if (is_last_page_) return cache_.finish_preload();
  // The cache cannot hold the other rows.
  if (page_.row_count >= remaining_row_count_) return;
  remaining_row_count_ -= page_.row_count;
  remaining_range_.begin = page_.resume_key ? *page_.resume_key : get_successor_key(key);
  read_rows();
}

}  // namespace tillerkv

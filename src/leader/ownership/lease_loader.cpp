#include "leader/ownership/lease_loader.h"

namespace tillerkv {
namespace {

constexpr Duration kReadTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

LeaseLoader::LeaseLoader(EventLoop& loop, RowReader& rows, Resolver& resolver, const CommitPoint& point,
                         std::function<void()> handle_loaded)
    : reader_(rows),
      resolver_(resolver),
      point_(point),
      handle_loaded_(std::move(handle_loaded)),
      read_timer_(loop.create_timer([this] { read_rows(); })) {
  if (!resolver.get_leases().is_loaded()) read_timer_->start(Duration::zero());
}

void LeaseLoader::read_rows() {
  RowQuery query{
      .scans = {{remaining_range_.begin, remaining_range_.end}}, .known_point = point_, .timeout = kReadTimeout};
  reader_.read_rows(std::move(query), [this](const Result<RowSet>& reply) { handle_reply(reply); });
}

// The pages may have different versions, because the replayed log overrides each row that has changed since point_.
void LeaseLoader::handle_reply(const Result<RowSet>& reply) {
  LeaseTable& leases = resolver_.get_leases();
  if (!leases.is_loaded()) {
    if (!reply || reply->scans.empty() || resolver_.is_from_later_epoch(reply->known_point)) {
      if (!reply && reply.error().code == ErrorCode::timeout) unreadable_key_ = remaining_range_.begin;
      return read_timer_->start(kRetryDelay);
    }
    const ScannedRows& page = reply->scans.front();
    for (ByteReader rows(page.rows); !rows.is_at_end();) {
      const std::string_view key = rows.read_string();
      leases.add_stored_row(key, rows.read_string());
    }
    if (page.resume_key) {
      remaining_range_.begin = *page.resume_key;
      return read_rows();
    }
    leases.finish_load();
  }
  unreadable_key_.clear();
  if (handle_loaded_) handle_loaded_();
}

}  // namespace tillerkv

#include "table/log/log_publisher.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/borrowed_strings.h"

namespace tillerkv {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
constexpr std::uint64_t kFollowerWindowBytes = std::uint64_t{8} << 20;
constexpr Duration kRecheckInterval = 5s;

std::uint64_t limit_window(std::uint64_t requested_bytes) {
  return requested_bytes == 0 ? kFollowerWindowBytes : std::min(requested_bytes, kFollowerWindowBytes);
}

}  // namespace

LogPublisher::LogPublisher(EventLoop& loop, const ChannelServer& channels, const LogIndex& index, LogDisk& disk,
                           const std::uint64_t& commit_index)
    : channels_(channels),
      index_(index),
      disk_(disk),
      commit_index_(commit_index),
      publish_timer_(loop.create_timer([this] {
        for (auto& [id, follower] : followers_) publish_records(id, follower);
      })),
      recheck_timer_(loop.create_timer([this] { recheck_unreadable_record(); })) {}

Result<void> LogPublisher::add_follower(ChannelId id, const proto::FollowRequest& request) {
  Follower follower{.next_index = request.next_index(),
                    .tail_bytes = request.tail_bytes(),
                    .omits_user_values = request.omits_user_values()};
  follower.window_bytes = limit_window(request.window_bytes());
  if (request.has_filter()) {
    std::vector<KeyRange>& filter = follower.filter.emplace();
    for (const proto::KeyRange& range : request.filter()) {
      if (range.begin() > range.end() || (!filter.empty() && filter.back().end > range.begin())) {
        return make_error(ErrorCode::protocol_error, "filter ranges are not ascending and disjoint");
      }
      filter.push_back({range.begin(), range.end()});
    }
  }
  if (!followers_.emplace(id, std::move(follower)).second) {
    return make_error(ErrorCode::protocol_error, "the connection already follows the log");
  }
  schedule_publication();
  return {};
}

void LogPublisher::handle_progress(ChannelId id, const proto::FollowProgress& progress) {
  const auto entry = followers_.find(id);
  if (entry == followers_.end()) return;
  entry->second.consumed_bytes = std::min(progress.consumed_bytes(), entry->second.sent_bytes);
  entry->second.window_bytes = limit_window(progress.window_bytes());
  schedule_publication();
}

void LogPublisher::schedule_publication() {
  if (!publish_timer_->is_pending()) publish_timer_->start(Duration::zero());
}

void LogPublisher::publish_records(ChannelId id, Follower& follower) {
  if (follower.is_loading || commit_index_ == 0) return;
  if (follower.next_index <= index_.get_base().index) {
    const std::uint64_t start_index = std::max(index_.find_tail_start(commit_index_, follower.tail_bytes),
                                               std::clamp(unreadable_index_, kGenesisPoint.index, commit_index_));
    proto::Message message;
    *message.mutable_follow_batch()->mutable_base() = index_.describe_base(start_index);
    channels_.send_message(id, message);
    follower.next_index = start_index + 1;
  }
  if (follower.next_index > commit_index_ || follower.sent_bytes - follower.consumed_bytes >= follower.window_bytes) {
    return;
  }
  follower.is_loading = true;
  load_records(follower.next_index, commit_index_,
               [this, id](std::span<const LogRecordPtr> records) { send_records(id, records); });
}

void LogPublisher::send_records(ChannelId id, std::span<const LogRecordPtr> records) {
  const auto entry = followers_.find(id);
  if (entry == followers_.end()) return;
  Follower& follower = entry->second;
  follower.is_loading = false;
  // The follower changes its source if the records stay unavailable.
  if (records.empty()) return;
  proto::Message message;
  std::vector<LogRecordPtr> selected_records(records.begin(), records.end());
  BorrowedStrings batch(*message.mutable_follow_batch()->mutable_records());
  for (LogRecordPtr& selected : selected_records) {
    if (follower.filter) selected = selected->filter_mutations(*follower.filter);
    if (follower.omits_user_values) selected = selected->omit_user_values();
    batch.add_string(selected->get_bytes());
    follower.sent_bytes += selected->get_bytes().size();
    ++follower.next_index;
    // The rest of a chunk would be loaded again, so only a window below its size divides it.
    if (follower.window_bytes < kChunkBytes && follower.sent_bytes - follower.consumed_bytes >= follower.window_bytes)
      break;
  }
  channels_.send_message(id, message);
  if (follower.next_index <= commit_index_) schedule_publication();
}

void LogPublisher::recheck_unreadable_record() {
  disk_.read_records(unreadable_index_, 0, [this, index = unreadable_index_](const auto& records) {
    const bool is_unreadable = !records && records.error().code != ErrorCode::unavailable;
    if (is_unreadable || index != unreadable_index_) return recheck_timer_->start(kRecheckInterval);
    if (records) LOG_INFO("log record {} is readable again", index);
    unreadable_index_ = 0;
  });
}

void LogPublisher::load_records(std::uint64_t first_index, std::uint64_t last_index, RecordsCallback callback) {
  if (first_index <= index_.get_base().index || first_index >= index_.get_first_cached_index()) {
    std::vector<LogRecordPtr> records;
    for (std::size_t bytes = 0; bytes < kChunkBytes && first_index + records.size() <= last_index;) {
      LogRecordPtr record = index_.find_cached_record(first_index + records.size());
      if (!record) break;
      bytes += record->get_bytes().size();
      records.push_back(std::move(record));
    }
    return callback(records);
  }
  count_probe("log_read_from_disk");
  disk_.read_records(first_index, kChunkBytes,
                     [this, first_index, last_index,
                      callback = std::move(callback)](Result<std::vector<LogRecordPtr>> records) mutable {
                       if (!records) {
                         if (records.error().code == ErrorCode::corruption && first_index > unreadable_index_) {
                           LOG_ERROR("log record {} is unreadable; other replicas serve it: {}", first_index,
                                     records.error().message);
                           if (std::exchange(unreadable_index_, first_index) == 0) {
                             recheck_timer_->start(kRecheckInterval);
                           }
                         }
                         return callback({});
                       }
                       // The disk may still hold records that the log has replaced.
                       const auto end = std::ranges::find_if(*records, [&](const LogRecordPtr& record) {
                         const RecordHeader& header = record->get_header();
                         return header.index > last_index || header.index <= index_.get_base().index ||
                                !index_.contains_position(header.epoch, header.index);
                       });
                       callback(std::span(records->begin(), end));
                     });
}

}  // namespace tillerkv

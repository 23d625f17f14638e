#include "table/log/log_publisher.h"

#include <forward_list>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/borrowed_strings.h"

namespace tillerkv {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
constexpr std::uint64_t kFollowerWindowBytes = std::uint64_t{8} << 20;
constexpr Duration kRecheckInterval = 5s;
// Each message costs a packet, and a system call on both sides. It delays the next publication by this long, which
// bounds that cost for any number of followers and records. With 200 followers, each gets at most one message in 8 ms.
constexpr Duration kMessageInterval = 40us;
// Unused time accumulates up to this, so that a few followers, or rare commits, never wait.
constexpr Duration kMaxPublicationCredit = 2ms;

std::uint64_t limit_window(std::uint64_t requested_bytes) {
  return requested_bytes == 0 ? kFollowerWindowBytes : std::min(requested_bytes, kFollowerWindowBytes);
}

}  // namespace

Result<void> validate_follow_request(const proto::FollowRequest& request) {
  std::string_view previous_end;
  for (const proto::KeyRange& range : request.filter()) {
    if (range.begin() > range.end() || std::exchange(previous_end, range.end()) > range.begin()) {
      return make_error(ErrorCode::protocol_error, "filter ranges are not ascending and disjoint");
    }
  }
  return {};
}

LogPublisher::LogPublisher(EventLoop& loop, Sender send_message, const LogIndex& index, LogDisk& disk,
                           const std::uint64_t& commit_index)
    : loop_(loop),
      send_message_(std::move(send_message)),
      index_(index),
      disk_(disk),
      commit_index_(commit_index),
      publish_timer_(loop.create_timer([this] { publish_records(); })),
      recheck_timer_(loop.create_timer([this] { recheck_unreadable_record(); })) {}

Result<void> LogPublisher::add_follower(ChannelId id, const proto::FollowRequest& request) {
  RETURN_IF_ERROR(validate_follow_request(request));
  Follower follower{.next_index = request.next_index(),
                    .tail_bytes = request.tail_bytes(),
                    .accepts_watermarks = request.accepts_watermarks()};
  follower.window_bytes = limit_window(request.window_bytes());
  RecordFilter record_filter{.omits_user_values = request.omits_user_values(),
                             .keeps_commit_metadata = request.keeps_commit_metadata()};
  if (request.has_filter()) {
    record_filter.ranges.emplace();
    for (const proto::KeyRange& range : request.filter()) record_filter.ranges->push_back({range.begin(), range.end()});
  }
  if (record_filter.ranges || record_filter.omits_user_values) {
    follower.filter = std::move(record_filter);
    splitter_.reset();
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
  if (publish_timer_->is_pending()) return;
  publish_timer_->start(std::max(Duration::zero(), next_publication_time_ - loop_.get_time()));
}

void LogPublisher::publish_records() {
  next_publication_time_ = std::max(next_publication_time_, loop_.get_time() - kMaxPublicationCredit);
  // All current followers have the same next index.
  std::map<std::uint64_t, std::vector<ChannelId>> groups;
  for (auto& [id, follower] : followers_) {
    if (!prepare_follower(id, follower)) continue;
    follower.is_loading = true;
    groups[follower.next_index].push_back(id);
    next_publication_time_ += kMessageInterval;
  }
  for (auto& [next_index, ids] : groups) {
    load_records(next_index, commit_index_,
                 [this, ids = std::move(ids)](std::span<const LogRecordPtr> records) { send_to_group(ids, records); });
  }
}

bool LogPublisher::prepare_follower(ChannelId id, Follower& follower) {
  if (follower.is_loading || commit_index_ == 0) return false;
  if (follower.next_index <= index_.get_base().index) {
    const std::uint64_t start_index = std::max(index_.find_tail_start(commit_index_, follower.tail_bytes),
                                               std::clamp(unreadable_index_, kGenesisPoint.index, commit_index_));
    proto::Message message;
    *message.mutable_follow_batch()->mutable_base() = index_.describe_base(start_index);
    send_message_(id, message);
    follower.next_index = start_index + 1;
  }
  return follower.next_index <= commit_index_ && follower.sent_bytes - follower.consumed_bytes < follower.window_bytes;
}

void LogPublisher::update_splitter() {
  if (splitter_) return;
  std::vector<const RecordFilter*> filters;
  for (auto& [id, follower] : followers_) {
    follower.destination_index = filters.size();
    if (follower.filter) filters.push_back(&*follower.filter);
  }
  destination_count_ = filters.size();
  splitter_ = std::make_unique<RecordSplitter>(filters);
}

std::vector<std::vector<LogPublisher::Part>> LogPublisher::split_records(std::span<const LogRecordPtr> records,
                                                                         const std::vector<bool>& is_selected) {
  std::vector<std::vector<Part>> parts(is_selected.size());
  if (std::ranges::find(is_selected, true) == is_selected.end()) return parts;
  for (const LogRecordPtr& record : records) {
    const std::uint64_t index = record->get_header().index;
    for (const auto& [destination_index, entries] : splitter_->split_entries(record->get_entries(), is_selected)) {
      parts[destination_index].push_back({index, record->encode_with_entries(entries)});
    }
    if (!record->changes_topology()) continue;
    // A topology concerns every follower.
    for (std::size_t destination_index = 0; destination_index < parts.size(); ++destination_index) {
      std::vector<Part>& list = parts[destination_index];
      if (is_selected[destination_index] && (list.empty() || list.back().index != index)) {
        list.push_back({index, record->encode_with_entries("")});
      }
    }
  }
  return parts;
}

void LogPublisher::send_to_group(const std::vector<ChannelId>& ids, std::span<const LogRecordPtr> records) {
  update_splitter();
  std::vector<std::pair<const ChannelId, Follower>*> group;
  std::vector<bool> is_selected(destination_count_);
  for (const ChannelId id : ids) {
    const auto entry = followers_.find(id);
    if (entry == followers_.end()) continue;
    entry->second.is_loading = false;
    if (entry->second.filter) is_selected[entry->second.destination_index] = true;
    group.push_back(&*entry);
  }
  // A follower changes its source if the records stay unavailable.
  if (records.empty()) return;
  std::vector<std::vector<Part>> parts = split_records(records, is_selected);
  for (auto* entry : group) {
    auto& [id, follower] = *entry;
    send_records(id, follower, records, follower.filter ? parts[follower.destination_index] : std::span<Part>());
  }
}

void LogPublisher::send_records(ChannelId id, Follower& follower, std::span<const LogRecordPtr> records,
                                std::span<Part> parts) {
  const std::uint64_t first_index = records.front()->get_header().index;
  const std::uint64_t last_index = records.back()->get_header().index;
  CHECK_EQ(first_index, follower.next_index);
  proto::Message message;
  std::forward_list<std::string> empty_records;
  BorrowedStrings batch(*message.mutable_follow_batch()->mutable_records());
  while (follower.next_index <= last_index) {
    // The last record is sent even without entries: it is the watermark.
    if (follower.filter && follower.accepts_watermarks) {
      follower.next_index = parts.empty() ? last_index : parts.front().index;
    }
    const LogRecord& record = *records[follower.next_index - first_index];
    const std::string* bytes = &record.get_bytes();
    if (!parts.empty() && parts.front().index == follower.next_index) {
      bytes = &parts.front().bytes;
      parts = parts.subspan(1);
    } else if (follower.filter) {
      bytes = &empty_records.emplace_front(record.encode_with_entries(""));
    }
    batch.add_string(*bytes);
    follower.sent_bytes += bytes->size();
    ++follower.next_index;
    // The rest of a chunk would be loaded again, so only a window below its size divides it.
    if (follower.window_bytes < kChunkBytes && follower.sent_bytes - follower.consumed_bytes >= follower.window_bytes)
      break;
  }
  send_message_(id, message);
  if (follower.next_index <= commit_index_) schedule_publication();
}

void LogPublisher::clear_unreadable_index(const IndexRange& range) {
  if (unreadable_index_ >= range.first && unreadable_index_ <= range.last) unreadable_index_ = 0;
}

void LogPublisher::recheck_unreadable_record() {
  if (unreadable_index_ == 0) return;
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

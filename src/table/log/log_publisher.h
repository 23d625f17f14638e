#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/channel_server.h"
#include "protocol/record_splitter.h"
#include "table/log/log_disk.h"
#include "table/log/log_index.h"

namespace tillerkv {

Result<void> validate_follow_request(const proto::FollowRequest& request);

// Sends a replica's records to others: committed ones to followers, and any to a lease holder that aligns a replica.
class LogPublisher {
 public:
  using RecordsCallback = std::move_only_function<void(std::span<const LogRecordPtr>)>;
  using Sender = std::function<void(ChannelId, const proto::Message&)>;

  // `commit_index` must stay within `index`.
  LogPublisher(EventLoop& loop, Sender send_message, const LogIndex& index, LogDisk& disk,
               const std::uint64_t& commit_index);

  Result<void> add_follower(ChannelId id, const proto::FollowRequest& request);
  void remove_follower(ChannelId id) { followers_.erase(id); }
  void handle_progress(ChannelId id, const proto::FollowProgress& progress);
  // Call when the commit index has advanced.
  void schedule_publication();

  // Passes consecutive records of the present log from `first_index`, at once if they are in memory.
  // Passes none if they are absent or unreadable.
  void load_records(std::uint64_t first_index, std::uint64_t last_index, RecordsCallback callback);
  // The highest index that could not be read from the disk; 0 if there is none, or once that record is readable again.
  std::uint64_t get_unreadable_index() const { return unreadable_index_; }
  // The records of `range` have been repaired.
  void clear_unreadable_index(const IndexRange& range);

 private:
  struct Follower {
    std::uint64_t next_index = 0;
    std::uint64_t tail_bytes = 0;
    std::optional<RecordFilter> filter;  // Absent if it receives the stored bytes.
    bool accepts_watermarks = false;
    std::size_t destination_index = 0;  // In splitter_, if it has a filter.
    std::uint64_t sent_bytes = 0;
    std::uint64_t consumed_bytes = 0;
    std::uint64_t window_bytes = 0;
    bool is_loading = false;
  };

  // A record as one follower receives it.
  struct Part {
    std::uint64_t index;
    std::string bytes;
  };

  void publish_records();
  // Sends the base if the follower's next record is trimmed. Returns whether it can receive records now.
  bool prepare_follower(ChannelId id, Follower& follower);
  // `records` start at the next index of all of these followers.
  void send_to_group(const std::vector<ChannelId>& ids, std::span<const LogRecordPtr> records);
  // Returns the parts of each selected destination, by its index, for the records that touch it.
  std::vector<std::vector<Part>> split_records(std::span<const LogRecordPtr> records,
                                               const std::vector<bool>& is_selected);
  void update_splitter();
  void send_records(ChannelId id, Follower& follower, std::span<const LogRecordPtr> records, std::span<Part> parts);
  void recheck_unreadable_record();

  EventLoop& loop_;
  Sender send_message_;
  const LogIndex& index_;
  LogDisk& disk_;
  const std::uint64_t& commit_index_;
  std::map<ChannelId, Follower> followers_;
  std::unique_ptr<RecordSplitter> splitter_;  // Null after a filter was added.
  std::size_t destination_count_ = 0;
  Instant next_publication_time_;
  std::unique_ptr<Timer> publish_timer_;
  std::unique_ptr<Timer> recheck_timer_;
  std::uint64_t unreadable_index_ = 0;
};

}  // namespace tillerkv

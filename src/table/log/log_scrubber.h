#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "protocol/channel.h"
#include "table/log/log_publisher.h"

namespace tillerkv {

// Verifies a replica's manifests and a log member's segments, and rewrites a damaged segment with the other members'
// records. A restart reads only the newest segments, and discards the log from any damage in those on.
class LogScrubber {
 public:
  struct Handlers {
    // Returns the newest topology if the replica is a log member in it, and otherwise null.
    std::function<TopologyPtr()> find_member_topology;
    // Every other member has trimmed the damaged record `index`.
    std::function<void(std::uint64_t index)> handle_trimmed_record;
  };
  using Callback = std::function<void(const proto::LogScrubCounts&)>;

  // The records through `durable_commit_index` are committed and on the disk.
  LogScrubber(EventLoop& loop, const Identity& identity, const LogIndex& index, LogDisk& disk, LogPublisher& publisher,
              const std::uint64_t& durable_commit_index, Handlers handlers);

  // Verifies the whole log without a rate limit, and then calls `callback`. Repairs may continue afterwards.
  void start_scrub(Callback callback);
  void handle_tick();
  // A record in the oldest segment that awaits its repair, or 0.
  std::uint64_t get_damaged_index() const { return damaged_indexes_.empty() ? 0 : *damaged_indexes_.begin(); }

 private:
  struct Repair {
    IndexRange segment;
    std::uint64_t next_index = 0;
    std::vector<LogRecordPtr> records;
    // The members that have not been asked for the record at next_index.
    std::vector<std::string> source_addresses;
    bool is_trimmed_everywhere = false;
    std::unique_ptr<Channel> channel;
  };

  void verify_next_records();
  void handle_verification(const LogStorage::Verification& verification);
  void verify_files();
  void finish_pass();
  void count_damage(std::uint64_t index);
  void record_damage(std::uint64_t index);

  void start_repair();
  void load_next_records();
  void add_records(std::span<const LogRecordPtr> records);
  void fetch_from_next_source();
  Result<void> handle_fetch_reply(proto::Message& message);
  void finish_repair(const Result<void>& result);

  EventLoop& loop_;
  const Identity& identity_;
  const LogIndex& index_;
  LogDisk& disk_;
  LogPublisher& publisher_;
  const std::uint64_t& durable_commit_index_;
  Handlers handlers_;

  // The pass in progress.
  IndexRange unverified_range_;
  bool is_reading_ = false;
  proto::LogScrubCounts counts_;
  std::set<std::uint64_t> counted_indexes_;  // The first record of each segment that is in counts_.
  std::vector<Callback> callbacks_;
  std::vector<Callback> next_pass_callbacks_;
  Instant next_pass_time_;

  std::set<std::uint64_t> damaged_indexes_;  // The first record of each damaged segment.
  std::optional<Repair> repair_;
  std::uint64_t last_repair_index_ = 0;
  Instant next_repair_time_;
};

}  // namespace tillerkv

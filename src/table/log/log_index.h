#pragma once

#include <deque>

#include "log.pb.h"
#include "protocol/log_record.h"
#include "table/log/topology_history.h"

namespace tillerkv {

// Returns the state after the record of `header`. `topology` may be null.
proto::LogBase create_base(const RecordHeader& header, const proto::Topology* topology);

// A replica's log as it will be once all queued writes are durable: every header, and the newest records.
// It holds the records after get_base().index, through get_last().index.
class LogIndex {
 public:
  const RecordHeader& get_base() const { return base_; }
  const RecordHeader& get_last() const { return entries_.empty() ? base_ : entries_.back().header; }
  // Requires: `index` is the base or a record.
  const RecordHeader& get_header(std::uint64_t index) const;
  bool contains_position(std::uint64_t epoch, std::uint64_t index) const;
  // The topology in force at `index`; null if the log is empty. Requires: `index` is not below the base.
  TopologyPtr find_topology(std::uint64_t index) const { return topologies_.find_topology(index); }
  bool has_topology_change(std::uint64_t first_index, std::uint64_t last_index) const {
    return topologies_.has_change(first_index, last_index);
  }
  // The state after `index`. Requires: `index` is the base or a record, and not 0.
  proto::LogBase describe_base(std::uint64_t index) const;
  void describe_log(proto::LogStatus& status) const;

  // Returns null unless the record is in memory.
  LogRecordPtr find_cached_record(std::uint64_t index) const;
  std::uint64_t get_first_cached_index() const { return first_cached_index_; }
  // Returns the lowest index, not below the base, after which at most `max_bytes` precede the end of `last_index`.
  std::uint64_t find_tail_start(std::uint64_t last_index, std::uint64_t max_bytes) const;
  // Returns the index of the first record whose last version exceeds `version`, or the one after the last record.
  std::uint64_t find_record_after(Version version) const;

  // Replaces the records from its index on. Requires: that index is above the base and leaves no gap.
  // `topology` is the one after the record. Recovery passes null, and calls resolve_topologies once it knows the base.
  void put_record(const LogRecordPtr& record, const TopologyPtr& topology);
  // Like put_record during recovery, for a record without its entries. No record stays in memory.
  void put_summarized_record(const LogRecordPtr& record, std::size_t full_bytes);
  Result<void> resolve_topologies() { return topologies_.resolve_changes(); }
  // Discards the records through `base`. Requires: its index is the present base or a record.
  void trim_to_base(const proto::LogBase& base);
  // Discards all records.
  void reset_to_base(const proto::LogBase& base);
  // Releases the oldest records, not beyond `last_index`, until at most `max_bytes` are in memory.
  void evict_records(std::uint64_t last_index, std::uint64_t max_bytes);

 private:
  struct Entry {
    RecordHeader header;
    std::uint64_t end_offset;  // The total size of the log through this record.
    LogRecordPtr record;
  };

  const Entry& get_entry(std::uint64_t index) const { return entries_.at(index - base_.index - 1); }
  std::uint64_t get_end_offset(std::uint64_t index) const;

  RecordHeader base_;
  std::uint64_t base_offset_ = 0;
  std::deque<Entry> entries_;
  std::uint64_t first_cached_index_ = 1;
  TopologyHistory topologies_;
};

}  // namespace tillerkv

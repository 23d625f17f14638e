#pragma once

#include "table/client/log_follower.h"
#include "table/rows/row_store.h"

namespace tillerkv {

// Follows the log from the position of the erased rows, and saves its records with them. The server can then return to
// those rows from a rebuild that has outlasted the retention of the log. It stops at a gap or a failed write.
class RecordSaver {
 public:
  // `topology` is the one in effect at `last_index`, or null if that is unknown.
  RecordSaver(EventLoop& loop, const ReplicaDiscovery& directory, RowStore& store, std::uint64_t last_index,
              const TopologyPtr& topology, Duration write_interval);

  // Includes the buffered records.
  std::uint64_t get_last_index() const { return last_index_; }
  void write_buffer();

 private:
  void follow_log(const TopologyPtr& topology);
  void handle_records(std::span<const LogRecordPtr> records);

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  RowStore& store_;
  std::uint64_t last_index_;
  Duration write_interval_;
  TopologyPtr topology_;  // At last_index_. While it is unknown, the records are not filtered.
  std::string buffer_;
  std::unique_ptr<LogFollower> follower_;
  std::unique_ptr<Timer> write_timer_;
};

// Returns consecutive records from `next_index` on that were saved with the present rows of `store`. The result is
// empty if that record is absent or unreadable.
// Damaged records count as absent, and any other failure is an error.
Result<std::vector<LogRecordPtr>> load_saved_records(const RowStore& store, std::uint64_t next_index);

}  // namespace tillerkv

#pragma once

#include <deque>

#include "protocol/import_jobs.h"
#include "table/client/log_follower.h"
#include "table/shard/repair/store_worker.h"
#include "table/shard/shard_options.h"
#include "table/shard/shard_writer.h"

namespace tillerkv {

// Release 0.3.0 could ingest the files of an import, leave their shard missing, and then skip all writes to it. If
// every replica did, none can copy the shard, and the log keeps those writes. This replays them, provided that the
// stored rows match the count and checksum in the import's publication. It reads the log twice: to find
// the last publication, and to replay what follows. A restart continues at ShardPosition::refill_replay. Runs on the
// apply loop.
class RefillRecovery : public std::enable_shared_from_this<RefillRecovery> {
 public:
  // Returns the first shard from key `begin` on that may be in that state: wholly missing, and partly distrusted.
  static std::optional<KeyRange> find_candidate(const ShardWriter& writer, std::string_view begin);

  RefillRecovery(EventLoop& loop, const ReplicaDiscovery& directory, StoreWorker& worker, ShardWriter& writer,
                 KeyRange range, const ShardOptions& options);

  const KeyRange& get_range() const { return range_; }
  // Call it periodically while the writer accepts writes. Returns true once the range is available, or is known not to
  // be recoverable at this cluster version. Returns the errors of the writer.
  Result<bool> advance_recovery();

 private:
  struct Page {
    std::string end;
    RowTotals totals;
  };

  void follow_log(std::uint64_t last_index);
  void consume_records();
  Result<bool> advance_replay();
  void read_next_page(const std::string& begin);
  void handle_page(Result<Page>& page);

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  StoreWorker& worker_;
  ShardWriter& writer_;
  const KeyRange range_;
  // Release 0.3.0 drops ShardPosition::refill_replay, so a rollback would make a partial replay unverifiable.
  const bool can_write_parts_;
  const std::size_t write_bytes_;
  const std::uint64_t start_index_ = writer_.get_position().point.index;
  std::unique_ptr<LogFollower> follower_;
  std::deque<LogRecordPtr> records_;  // Received, and above the applied index.
  std::uint64_t consumed_index_ = 0;  // Before records_.
  TopologyPtr topology_;              // Before records_.
  // Of the range in its last publication through the applied index.
  std::optional<RowTotals> published_totals_;
  std::uint64_t publication_index_ = 0;
  std::optional<RefillReplay> replay_;  // What the store holds; absent until its rows are verified.
  std::string later_mutations_;         // To the range, after replay_ and through consumed_index_.

  bool is_reading_ = false;
  RowTotals stored_totals_;
  // ShardWriter::get_copy_write_count when the read of stored_totals_ began; absent if they are incomplete.
  std::optional<std::uint64_t> copy_write_count_;
};

}  // namespace tillerkv

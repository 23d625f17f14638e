#pragma once

#include <optional>
#include <vector>

#include "protocol/log_record.h"
#include "table/client/replica_discovery.h"

namespace tillerkv {

// Reads the records that a candidate has not replayed, committed or not, while its election runs. A follower would
// receive them only after `epoch_start` is committed. It never retries: that follower is the fallback.
class TailFetcher {
 public:
  // The records before `first_index` are committed.
  TailFetcher(EventLoop& loop, const ReplicaDiscovery& discovery, std::uint64_t first_index);

  // Asks the log member that has announced the longest log, which will probably be adopted.
  void prefetch_records();
  // Keeps the records that are in the log of `status`, and asks replica `name` for the rest. Only the first call
  // counts.
  void adopt_log(const std::string& name, const proto::LogStatus& status);
  // Ignores the replies to others' requests.
  Result<void> handle_reply(proto::FetchReply& reply);

  // Whether get_records reaches the end of the adopted log.
  bool is_complete() const { return adopted_ && get_next_index() == adopted_->last_index() + 1; }
  const std::vector<LogRecordPtr>& get_records() const { return records_; }

 private:
  std::uint64_t get_next_index() const { return first_index_ + records_.size(); }
  void request_records(const std::string& name);
  void continue_adoption();

  const ReplicaDiscovery& discovery_;
  std::uint64_t first_index_;
  std::uint64_t request_id_;
  std::string source_name_;  // Of the unanswered request; empty if there is none.
  int request_count_ = 0;
  std::vector<LogRecordPtr> records_;
  std::string adopted_name_;
  std::optional<proto::LogStatus> adopted_;
};

}  // namespace tillerkv

#pragma once

#include <memory>
#include <optional>

#include "store/commit_log.h"
#include "table/client/lease/address_recorder.h"
#include "table/client/lease/latency_probe.h"
#include "table/client/lease/log_writer.h"
#include "table/placement/table_manager.h"

namespace tillerkv {

// What the table service runs on the winner of one epoch: the log writer and, once `epoch_start` is committed, the
// management of the table servers. It combines their flow control.
class QuorumLog : public FencedLog {
 public:
  QuorumLog(EventLoop& loop, std::unique_ptr<LogWriter> writer, const LatencyProbe& probe)
      : loop_(loop), probe_(probe), writer_(std::move(writer)) {}

  const RecordHeader& get_epoch_start() const override { return writer_->get_epoch_start(); }
  CommitPoint get_commit_point() const override { return manager_ ? writer_->get_commit_point() : CommitPoint(); }
  void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) override {
    writer_->append_batch(entries, last_version, history_time_ms);
  }
  std::uint64_t confirm_lease() override { return writer_->request_round(); }
  void set_standbys(std::vector<std::string> addresses) override { writer_->set_standbys(std::move(addresses)); }
  void set_scheduling_delay(Duration delay) override { writer_->set_scheduling_delay(delay); }
  bool is_throttled() const override;
  bool is_backlog_full() const override { return writer_->is_backlog_full(); }
  ApplyState get_apply_state() const override;
  bool needs_history_time() const override { return manager_ && manager_->get_summary()->needs_history_time; }
  std::optional<WriteFailure> find_write_failure() const override;

  // Requires: `epoch_start` is committed, and get_manager() is null.
  void start_management(PlacementThreads& threads, const ReplicaDiscovery& discovery, const ManagementOptions& options,
                        const ShardAgeTracker& shard_ages);
  LogWriter& get_writer() const { return *writer_; }
  TableManager* get_manager() const { return manager_.get(); }
  // Empty unless a table server limits the commits.
  std::string get_throttle_reason() const;

 private:
  EventLoop& loop_;
  const LatencyProbe& probe_;
  std::unique_ptr<LogWriter> writer_;
  std::unique_ptr<TableManager> manager_;
  std::optional<AddressRecorder> address_recorder_;
};

}  // namespace tillerkv

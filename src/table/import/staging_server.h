#pragma once

#include <deque>

#include "protocol/channel_server.h"
#include "table/import/staged_file_replicator.h"

namespace tillerkv {

// Checks that the rows of the WRITE `request` are well-formed, have the totals in its file name, and lie in one shard
// of `job` that the server of the request stages.
Result<void> validate_staged_rows(const proto::StagingRequest& request, const proto::Topology& topology,
                                  const proto::ImportJob& job, std::string_view server_name);

// Serves proto::StagingRequest. It has a loop for its connections, and others for the disk.
class StagingServer {
 public:
  StagingServer(Host& host, ShardState& state, const Identity& identity);

 private:
  // A request whose disk operation and relay have not both ended.
  struct Call {
    ChannelId channel_id = 0;
    std::shared_ptr<proto::Message> message;
    int pending_count = 1;
    bool is_answered = false;
    std::size_t byte_count = 0;
    Instant arrival_time;
    std::vector<std::uint32_t> delays_us = {0};  // As in StagingReply.
    Result<proto::StagingReply> reply;
  };

  // The calls that one disk loop has yet to complete, in order.
  struct DiskQueue {
    std::deque<std::shared_ptr<Call>> calls;
    Instant progress_time;  // When the first became the first.
  };

  Result<void> handle_message(ChannelId channel_id, Channel& channel, proto::Message& message);
  Result<void> start_call(const std::shared_ptr<Call>& call, Role role);
  Result<void> grant_slot(const std::string& file_name);
  void post_call(const std::shared_ptr<Call>& call);
  bool has_disk_calls() const;
  // Fails with io_error while an operation on the row disk hangs.
  Result<void> check_disk_progress() const;
  void fail_stalled_calls();
  // Runs on a disk loop.
  Result<proto::StagingReply> execute_request(const proto::StagingRequest& request);
  void complete_step(Call& call, Result<proto::StagingReply> reply);
  void send_reply(Call& call, Result<proto::StagingReply> reply);

  EventLoop& loop_;
  EventLoop& sealer_loop_;
  std::vector<EventLoop*> write_loops_;
  ShardState& state_;
  std::string server_name_;
  ShardSealer sealer_;
  StagedFileReplicator replicator_;
  StagingConnections connections_;
  ChannelServer server_;
  std::unique_ptr<Timer> stall_timer_;  // Runs while disk_queues_ has calls.
  std::vector<DiskQueue> disk_queues_;  // Of each write loop, and then of the sealer's.
  std::optional<Error> write_error_;    // The last io_error of a WRITE on this disk.
  Instant write_error_time_;
  std::size_t call_count_ = 0;
  std::size_t queued_bytes_ = 0;
  // The files that may arrive or are being written, and when each loses that slot.
  std::map<std::string, Instant> slot_expiry_times_;
  Instant progress_time_;  // When a slot was last free.
};

}  // namespace tillerkv

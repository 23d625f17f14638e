#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "protocol/link.h"
#include "runtime/failure_detector.h"
#include "table/placement/cluster_view.h"

namespace tillerkv {

// The subscription to the ShardStatus of one table server.
class ServerMonitor {
 public:
  // Calls `handle_change` after each status, when the connection closes, and when the server becomes suspected.
  ServerMonitor(EventLoop& loop, Identity identity, std::string name, Duration idle_timeout,
                std::function<void(const ServerMonitor&)> handle_change);

  // Connects to `address`, unless the process with the bound disk of `server` is connected already.
  void update_address(const proto::Server& server, const std::string& address);

  // Asks the server to make its rows durable through `index`. Requires: get_status() is not null.
  void request_flush(std::uint64_t index);
  // Monitors the server until its next status, because commits may soon wait for that.
  void expect_status();
  bool is_suspected() const { return detector_.is_suspected(); }

  const std::string& get_name() const { return name_; }
  // The newest status from the open connection, without shards; otherwise null.
  const proto::ShardStatus* get_status() const { return status_ ? &*status_ : nullptr; }
  bool is_disk_full() const;
  // Leaves is_log_current false. is_healthy does not consider the apply lag.
  ServerView create_view() const;

 private:
  void request_status();
  void handle_status(proto::ShardStatus& status);
  void handle_close();
  std::uint64_t find_unbound_disk_id() const;

  EventLoop& loop_;
  Identity identity_;
  std::string name_;
  Duration idle_timeout_;
  std::function<void(const ServerMonitor&)> handle_change_;
  std::unique_ptr<Link> link_;
  bool is_status_expected_ = false;
  FailureDetector detector_;
  std::optional<proto::ShardStatus> status_;
  std::shared_ptr<const proto::ShardStatus> status_with_shards_;
  std::vector<std::string> incomplete_shard_begins_;
  Instant connection_time_;
  Instant copy_progress_time_;
  std::uint64_t bound_disk_id_ = 0;
  bool is_in_maintenance_ = false;
  std::uint64_t flushed_index_ = 0;
  // The highest free disk space in the current window and in the previous one.
  std::array<std::uint64_t, 2> max_free_bytes_{};
  Instant disk_window_end_;
  std::optional<Instant> outage_start_;
};

}  // namespace tillerkv

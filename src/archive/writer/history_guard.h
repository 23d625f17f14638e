#pragma once

#include <mutex>

#include "archive/history.h"

namespace tillerkv {

// Keeps all data of one target in one history of one cluster, although it arrives through several connections, each of
// which can reconnect at any time. Thread-safe.
class HistoryGuard {
 public:
  explicit HistoryGuard(std::string location) : location_(std::move(location)) {}

  // Sets the history that the target holds.
  void reset_point(std::uint64_t instance_id, const HistoryPoint& point);
  // Covers everything that has passed the guard.
  HistoryPoint get_point() const;

  // Fails with wrong_cluster unless the history of `client` contains the point, which it then advances. That covers
  // what `client` has read before the call.
  Result<ClusterHistory> confirm_history(const client::RawClient& client);
  // The same, for a history that was confirmed after `point` was returned by get_point.
  Result<void> accept_history(const HistoryPoint& point, const ClusterHistory& history);
  // Covers the log through a record that has arrived on a confirmed connection. Returns false, and changes nothing, if
  // its epoch is unconfirmed.
  bool accept_record(std::uint64_t epoch, Version last_version);

 private:
  std::string location_;
  mutable std::mutex mutex_;
  std::uint64_t instance_id_ = 0;
  HistoryPoint point_;
};

}  // namespace tillerkv

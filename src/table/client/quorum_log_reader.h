#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/keys.h"
#include "store/commit_log.h"
#include "table/client/lease/election.h"
#include "table/client/lease/tail_fetcher.h"
#include "table/client/log_follower.h"
#include "table/client/log_page_router.h"
#include "table/client/table_row_reader.h"

namespace tillerkv {

// Follows the committed log. During this node's election it also fetches the uncommitted tail, so that the winner can
// replay through `epoch_start` before that record commits.
class QuorumLogReader : public LogReader {
 public:
  // `handle_change` follows each change of is_following().
  QuorumLogReader(EventLoop& loop, ReplicaDiscovery& discovery, TableRowReader& rows,
                  std::function<void()> handle_change)
      : loop_(loop), discovery_(discovery), rows_(rows), handle_change_(std::move(handle_change)) {}

  CommitPoint get_commit_point() const override { return discovery_.get_commit_point(); }
  void add_known_point(const CommitPoint& point) override { discovery_.add_known_point(point); }
  void follow_log(Listener& listener, std::uint64_t next_index, std::size_t tail_bytes) override;
  void stop_following() override;
  void read_page(LogPageQuery query, PageCallback callback) override {
    LogPageRouter& router = query.end > kSystemKeyBegin ? system_pages_ : pages_;
    router.read_page(std::move(query), std::move(callback));
  }

  bool is_following() const { return follower_ != nullptr; }
  void add_commit_hint(const CommitPoint& point);

  // The steps of an election, in order. They do nothing unless the node follows the log.
  void start_tail_fetch(bool should_prefetch);
  Result<void> handle_fetch_reply(proto::FetchReply& reply);
  void adopt_tail(const ElectionResult& election);
  // Empty unless the records reach the end of the adopted log.
  std::span<const LogRecordPtr> get_adopted_tail() const;
  // Passes that tail and `epoch_start` to the listener, if the tail is complete and the follower has not overtaken it.
  void deliver_tail(RecordHeader epoch_start);
  void discard_tail() { tail_.reset(); }

 private:
  void handle_gap(const proto::LogBase& base);
  void handle_records(std::span<const LogRecordPtr> records);

  EventLoop& loop_;
  ReplicaDiscovery& discovery_;
  TableRowReader& rows_;
  std::function<void()> handle_change_;
  Listener* listener_ = nullptr;
  std::unique_ptr<LogFollower> follower_;
  std::uint64_t next_index_ = 0;  // Of the record that follower_ delivers next; 0 before its first base.
  std::optional<TailFetcher> tail_;
  LogPageRouter pages_{loop_, discovery_};
  // The pages of archives and restores have their own connections, and so wait behind no page of a change feed.
  LogPageRouter system_pages_{loop_, discovery_};
};

}  // namespace tillerkv

#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "leader/outcomes/client_preloader.h"
#include "store/commit_log.h"

namespace tillerkv {

// What a node must know to decide commits: a Resolver, and the commit point that it reflects. A standby builds both by
// following the log. On the leader the CommitPipeline extends the resolver, and this class still owns the commit point.
class ReplayedState : private LogReader::Listener {
 public:
  // `index_loop` sorts and merges for the conflict index, and frees a discarded resolver. `handle_progress` follows
  // each replay, and may call any method.
  ReplayedState(EventLoop& loop, EventLoop& index_loop, LogReader& log, RowReader& rows, const LeaderOptions& options,
                std::function<void()> handle_progress);

  // Continues after the commit point, or starts near the end of the log. Does nothing while it follows.
  void start_following();
  // Continues near the end of the log. The resolver stays only if that omits no record. Requires a resolver.
  void follow_tail();
  void stop_following();
  // Stops following, and forgets everything.
  void discard_state();
  // For the leader, whose resolver already holds the records through `point`.
  void advance_commit_point(const CommitPoint& point);
  // Undoes the resolver's decisions after the commit point.
  void roll_back();
  // An adopted record that replaces the system rows is deferred with its successors, because a new resolver must start
  // from a committed record. Call this once `epoch_start` is committed.
  void replay_deferred_records();
  bool has_deferred_records() const { return !deferred_records_.empty(); }

  bool is_empty() const { return !is_following_ && !resolver_; }
  // Null until the following has started to deliver.
  Resolver* get_resolver() const { return resolver_.get(); }
  const CommitPoint& get_commit_point() const { return commit_point_; }
  // Whether the replay through `index` would take much longer than a start near the end of the log.
  bool is_lagging(std::uint64_t index) const;
  // The same for the newest committed index.
  bool is_lagging() const { return is_lagging(log_.get_commit_point().index); }
  // The same for `index`, or there is no estimate.
  bool may_lag(std::uint64_t index) const;

 private:
  void handle_log_gap(const RecordHeader& base) override;
  void handle_log_records(std::span<const LogRecordPtr> records, bool is_committed) override;
  void reset_resolver(const RecordHeader& base);
  void advance_index_backlog();
  void discard_resolver();

  EventLoop& loop_;
  EventLoop& index_loop_;
  LogReader& log_;
  RowReader& rows_;
  const LeaderOptions& options_;
  std::function<void()> handle_progress_;
  bool is_following_ = false;
  bool is_awaiting_tail_ = false;  // From follow_tail until its gap.
  CommitPoint commit_point_;
  double mean_record_bytes_ = 0;  // Of the recently replayed records.
  std::unique_ptr<Resolver> resolver_;
  std::vector<LogRecordPtr> deferred_records_;
  std::optional<ClientPreloader> preloader_;
  std::unique_ptr<Timer> backlog_timer_ = loop_.create_timer([this] { advance_index_backlog(); });
};

}  // namespace tillerkv

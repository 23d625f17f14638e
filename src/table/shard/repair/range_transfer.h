#pragma once

#include "table/shard/repair/history_selection.h"
#include "table/shard/repair/row_page.h"
#include "table/shard/repair/store_worker.h"
#include "table/shard/shard_writer.h"

namespace tillerkv {

// Starts the name of each staged file that a copy writes.
inline constexpr std::string_view kCopyFilePrefix = "copy-";

// Makes a prefix of one missing range available. It obtains the rows at a base version, then the changes through the
// applied version, and adds the log records that were applied meanwhile. Where the store holds outdated rows, it
// compares digests and obtains only the rows that differ. Elsewhere it prefers a whole file of the source. Runs on the
// apply loop.
class RangeTransfer : public std::enable_shared_from_this<RangeTransfer> {
 public:
  struct Context {
    EventLoop& loop;
    ShardState& state;
    PeerClient& peers;
    StoreWorker& worker;
    ShardWriter& writer;
    const ShardOptions& options;
    // Called at the end of each step, with what it has received.
    std::function<void(RangeTransfer&, std::size_t bytes, std::uint32_t row_count)> handle_step_end;
    std::function<void(const Error&)> handle_write_error;
  };
  enum class State { ready, busy, complete, failed };

  // The result joins the available keys from `merge_begin` on. With `is_history_unreadable`, it has no old version.
  RangeTransfer(Context context, KeyRange range, std::string merge_begin, bool is_history_unreadable);

  State get_state() const { return state_; }
  // Requires: State::failed.
  const Error& get_failure() const { return failure_; }
  // Whether the sources have offered versions that they could not read, because of damage or within the timeout of the
  // first such request, or that a server then discarded. A lost connection shows nothing. Requires: State::failed.
  bool has_found_unreadable_history() const;
  // It shrinks to the prefix that the transfer covers.
  const KeyRange& get_range() const { return range_; }
  // Receives about one page. Requires: State::ready.
  void start_step();
  // Must follow each ShardWriter::apply_records.
  void keep_records(std::span<const LogRecordPtr> records);

 private:
  enum class Phase { start, rows, file, patch, changes };
  using ReplyHandler = Result<void> (RangeTransfer::*)(proto::CopyReply&);

  struct FileCopy {
    std::string source_name;
    std::string staged_name;
    std::uint64_t bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  void handle_local_page(Result<RowPage>& page);
  void handle_history_selection(CopiedHistory history);
  void query_source(std::size_t source_index);
  void handle_lag_check(std::size_t source_index, Result<proto::CopyReply>& reply);
  void request_version(std::size_t source_index);
  void handle_version(std::size_t source_index, Result<proto::CopyReply>& reply);
  void request_rows();
  Result<void> handle_rows(proto::CopyReply& reply);
  Result<void> write_rows(const KeyRange& range, std::string_view rows);
  void handle_file(const std::string& name, const std::shared_ptr<const std::string>& rows, Result<void>& file_result);
  std::string draw_staged_name() const;
  Result<void> ingest_staged_file(const std::string& name);
  void remove_staged_file(const std::string& name);
  Result<void> handle_digests(proto::CopyReply& reply);
  Result<void> handle_difference(proto::CopyReply& reply);
  Result<void> write_difference(const std::string& difference);
  void request_changes();
  Result<void> handle_changes(proto::CopyReply& reply);

  // In range_transfer_file.cpp.
  bool can_copy_file() const;
  void send_file_request(proto::CopyRequest::Kind kind, ReplyHandler handler);
  Result<void> handle_file_offer(proto::CopyReply& reply);
  Result<void> handle_file_content(proto::CopyReply& reply);
  void handle_written_part(Result<void>& write_result);
  void abandon_file(const Error& error);
  Result<void> handle_file_patch(proto::CopyReply& reply);

  proto::CopyRequest create_request(proto::CopyRequest::Kind kind) const;
  void send_request(proto::CopyRequest request, ReplyHandler handler);
  void dispatch_reply(ReplyHandler handler, Result<proto::CopyReply>& reply);
  void truncate_local_page(const std::string& end);
  Result<void> count_rows(const proto::CopyReply& reply);
  // Fails if the store can no longer accept the versions of this transfer.
  Result<void> check_base_version() const;
  Result<void> check_write(Result<void> result) const;
  void end_step(State state);
  void fail_transfer(const Error& error);

  Context context_;
  KeyRange range_;
  const std::string merge_begin_;
  const bool is_history_unreadable_;
  const Instant start_time_ = context_.loop.get_time();
  const std::uint64_t digest_seed_ = context_.loop.draw_random();
  State state_ = State::ready;
  Error failure_;
  Phase phase_ = Phase::start;
  std::vector<std::string> sources_;
  proto::CopyRequest request_;                             // The last one.
  std::optional<proto::CopyRequest::Kind> answered_kind_;  // Of the last request that send_request had a reply to.
  std::optional<proto::CopyReply> offer_;                  // The best reply to the VERSION requests.
  std::unique_ptr<PageDigests> local_page_;                // Null unless the range has outdated rows.
  bool is_distrusted_ = false;
  CopiedHistory history_ = CopiedHistory::none;
  Version base_version_ = 0;
  std::string next_key_;          // Of the current phase.
  Version next_key_version_ = 0;  // The writes to next_key_ through this version are stored.
  std::uint64_t row_bytes_ = 0;   // Of Phase::rows.
  std::string file_rows_;         // Received, and not yet written.
  FileCopy file_;
  std::size_t step_bytes_ = 0;
  std::uint32_t step_row_count_ = 0;
  std::vector<LogRecordPtr> later_records_;  // Applied since the first CHANGES request for next_key_.
  std::size_t later_record_bytes_ = 0;
};

}  // namespace tillerkv

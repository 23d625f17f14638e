#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/commit_point.h"
#include "common/time.h"

namespace tillerkv {

// The log is a sequence of records with consecutive indexes. Each epoch begins with an empty record, `epoch_start`, and
// has one further record for each batch. A committed record never changes, and all records before it are committed.
// The store applies the mutations of committed records to the rows, and may then trim those records.
//
// protocol/log_record.h defines the stored form of a record: LogRecord::create encodes a batch, and LogRecord::parse
// verifies the stored bytes.
class LogRecord;
struct RecordHeader;
using LogRecordPtr = std::shared_ptr<const LogRecord>;

// Why the store cannot accept commits.
struct WriteFailure {
  Error error;
  bool accepts_deletions = false;  // Batches become durable, but the rows lack space.
};

// Whether the rows keep up with the log, as far as the lease holder can tell.
struct ApplyState {
  bool is_throttling = false;         // Batches wait for the store, and not for this process or its link.
  bool has_stalled_rows = false;      // For some keys, no server that this node reaches applies records.
  bool has_unreached_server = false;  // Batches wait for keys that an unreached, running server holds too.
};

// The log as the winner of one epoch writes it. Lease::Holder receives the results.
class FencedLog {
 public:
  virtual ~FencedLog() = default;

  // It follows the last record of the earlier epochs that is, or ever will be, committed.
  virtual const RecordHeader& get_epoch_start() const = 0;
  // The newest durable record of this epoch. Its index is 0 before the first Lease::Holder::handle_commit.
  virtual CommitPoint get_commit_point() const = 0;

  // Copies `entries` into the next record. Several batches may be in flight; each commits atomically, and only after
  // all earlier ones. `last_version` exceeds that of the previous record, and `history_time_ms` does not decrease.
  virtual void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) = 0;
  // Returns the number of a round that starts after this call, and checks that no newer lease exists. Calls may share a
  // round. The numbers are above 0 and do not decrease.
  virtual std::uint64_t confirm_lease() = 0;
  // Publishes LeaseView::standbys to all nodes. The list need not be durable.
  virtual void set_standbys(std::vector<std::string> addresses) = 0;
  // Optional: how late this machine and its backlog make the holder, which the store should not mistake for a failure.
  virtual void set_scheduling_delay(Duration /*delay*/) {}

  // The remaining methods are for flow control. The defaults suit a store that applies a batch when it commits it.

  // Whether batches with mutations should wait. The leader polls it for each batch, so it must be cheap.
  virtual bool is_throttled() const { return false; }
  // Whether all batches should wait until the store has received earlier ones. A commit or a confirmation follows the
  // end of that state.
  virtual bool is_backlog_full() const { return false; }
  virtual ApplyState get_apply_state() const { return {}; }
  // True while the store needs a batch now and then, even an empty one, to advance the history time.
  virtual bool needs_history_time() const { return false; }
  virtual std::optional<WriteFailure> find_write_failure() const { return std::nullopt; }
};

struct LogPageQuery {
  // The keys in [begin, end).
  std::string begin;
  std::string end;
  Version after_version = 0;
  Version until_version = 0;  // The page ends with the record that holds this version.
};

struct EncodedLogPage {
  // The committed records that touch the keys, and whose last version is in (after_version, version]. Each has only the
  // mutations of those keys, with client IDs and annotations.
  std::vector<std::string> records;
  Version version = 0;               // The last version of a record, or after_version.
  std::uint64_t commit_time_ms = 0;  // At `version`; 0 if unknown.
  CommitPoint known_point;           // Committed. It includes `version`, unless that is after_version.
};

// The log as any node reads it. It needs no lease holder.
class LogReader {
 public:
  // It may call the store.
  class Listener {
   public:
    virtual ~Listener() = default;
    // The log continues after the committed record `base`, and not after the previous record.
    virtual void handle_log_gap(const RecordHeader& base) = 0;
    // The next records, at least one. The values of user rows may be omitted.
    // To shorten a takeover, a store may deliver uncommitted records after Lease::Holder::handle_lease_acquired. They
    // end with `epoch_start`, and end the following. Otherwise `epoch_start` arrives like any committed record.
    virtual void handle_log_records(std::span<const LogRecordPtr> records, bool is_committed) = 0;
  };

  virtual ~LogReader() = default;

  // A committed point. It never decreases, and reaches the newest one soon after commits stop.
  virtual CommitPoint get_commit_point() const = 0;
  // Optional: reports a committed point from another source, as evidence against an older or a forked history.
  virtual void add_known_point(const CommitPoint& /*point*/) {}

  // Delivers the records from `next_index` on, until stop_following or the next call. If that index is 0 or trimmed,
  // they start with a gap, about `tail_bytes` before the end.
  virtual void follow_log(Listener& listener, std::uint64_t next_index, std::size_t tail_bytes) = 0;
  virtual void stop_following() = 0;

  // May move from `page`.
  using PageCallback = std::move_only_function<void(Result<EncodedLogPage>& page)>;
  // Calls `callback` once, with a page of bounded size. An empty one waits briefly for a commit, unless it reaches
  // until_version. Fails with `transaction_too_old` if records after after_version are trimmed, or with `unavailable`.
  virtual void read_page(LogPageQuery query, PageCallback callback) = 0;
};

}  // namespace tillerkv

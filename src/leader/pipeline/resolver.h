// A session's commits take effect in sequence order (I12). Comments refer to these rules:
//
//   Rule  The leader's steps
//   ----  ------------------
//   L1    A stored outcome is returned, unless a newer generation decided it, which gives session_fenced.
//   L2    An older generation, or a session whose owner lease has ended or released it, gets session_fenced. That is
//         not stored.
//   L3    A commit is aborted if it is outside the ID's session, an older session numbered it, or a later one has
//         committed. A pipelined commit must directly follow the last committed sequence.
//   L4    Each group of reads is checked against the version, or the own committed sequence, that it names.
//   L5    The request's acknowledgements are applied, and the outcome is stored.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "client.pb.h"
#include "common/blocked_ranges.h"
#include "common/restore_state.h"
#include "common/version_timeline.h"
#include "leader/conflict/conflict_index.h"
#include "leader/conflict/replay_buffer.h"
#include "leader/leader_options.h"
#include "leader/outcomes/client_cache.h"
#include "leader/outcomes/client_record.h"
#include "leader/outcomes/client_tombstone.h"
#include "leader/ownership/lease_table.h"
#include "leader/pipeline/pending_request.h"
#include "protocol/log_record.h"

namespace tillerkv {

// Decides commits: deduplicates, checks conflicts, assigns versions and encodes the batch. Performs no I/O.
// A standby builds the same state by replaying records. A leader's state includes uncommitted writes, so it must be
// rolled back when the lease ends.
class Resolver {
 public:
  // What must be read from the store before a request can be decided.
  struct MissingRows {
    // The cached client row, if only the overflow row is missing. Valid until the resolver changes.
    std::optional<ClientCache::Entry> entry;
    bool is_tombstone_key = false;  // With `entry`: only that key is missing, and no overflow row.
    bool is_lease_table = false;    // Only the LeaseTable is missing.
  };

  // What the rows of one client ID hold for some of its sequences, as OutcomeSet::find_outcome returns it.
  using LoadedOutcomes = std::map<std::uint64_t, Result<std::optional<StoredOutcome>>>;

  struct ReadGroup {
    std::string_view reads;
    Version version;
  };
  using ReadGroups = absl::InlinedVector<ReadGroup, 4>;

  struct Batch {
    std::string_view entries;  // Valid until the next batch is sealed.
    Version last_version = 0;
  };

  // The log continues after `base`. `executor` is that of the conflict index.
  Resolver(const LeaderOptions& options, const RecordHeader& base, Executor executor = {});

  // An uncommitted record is in the log that this node has adopted, and is committed before any reply is released.
  void replay_record(const LogRecord& record, bool is_committed = true);
  // Undoes the batches and records after `point`, the last committed one. The replay then continues after it.
  void roll_back(const CommitPoint& point);
  const RecordHeader& get_last_replayed() const { return last_replayed_; }
  // Whether a read that reports `point` may hold rows that a later leader has written. Together with the cached rows,
  // or with those of another replica, they could make a decided sequence look undecided.
  bool is_from_later_epoch(const CommitPoint& point) const { return point.epoch > last_replayed_.epoch; }

  // Decides `request`, which is valid and has a client ID or changes an owner lease, into the open batch. `reply` may
  // be released once every batch up to and including the open one is committed. Changes nothing if rows are missing.
  // `loaded` is null, or has been passed with every request of this client since it was read. It is kept current.
  std::optional<MissingRows> decide_request(const RequestView& request, LoadedOutcomes* loaded,
                                            proto::CommitReply& reply);
  // Does the same for the common case, from the request's hashes: the next commit of a SteadyRow, whose reads are
  // current. Returns its version. Otherwise it changes nothing and returns 0, and decide_request must follow.
  Version try_commit_plainly(const RequestView& request);
  // Sets the error of `reply` and returns false if the reads of `request` are not current.
  // `record` is needed if they name sequences.
  bool check_reads(const RequestView& request, proto::CommitReply& reply, const ClientRecord* record = nullptr) const;
  // Returns what check_reads would now search for. That is nothing if the client's row is missing, or if a group is
  // rejected without a search.
  ReadGroups resolve_read_groups(const RequestView& request) const;
  // Ends the live lease `lease_id` in the open batch.
  void end_lease(std::uint64_t lease_id) { leases_.end_lease(lease_id, ++assigned_version_, system_mutations_); }
  // The row of `entry` is empty only if the client ID has no tombstone either.
  void add_client_row(std::string_view client_id, const ClientCache::Entry& entry);
  // Returns nothing if the key's row must be read from the store, and passed to add_stored_tombstone_key.
  std::optional<TombstoneKey> find_tombstone_key();
  void add_stored_tombstone_key(std::string_view row);

  // True unless it is certain that no row is written after `version`, by the open batch included.
  bool has_writes_after(Version version) const { return last_write_version_ > version || get_batch_bytes() > 0; }
  // Every later commit and batch gets a version above `version`.
  void advance_version(Version version) { assigned_version_ = std::max(assigned_version_, version + 1); }
  // Adds a commit that writes all of `range` to the open batch, which must be empty.
  void publish_range(std::string_view job_name, const KeyRange& range);
  // Whether such a commit has replaced the system rows. The caches are then obsolete, and so is this resolver.
  bool has_replaced_system_rows() const { return has_replaced_system_rows_; }
  // Commits that write to `ranges` are rejected from now on. If those include system rows, every request is refused.
  void set_blocked_ranges(BlockedRangesPtr ranges) { blocked_ranges_ = std::move(ranges); }
  // Returns the lost or reserved range that holds system rows, if there is one. Nothing may write those rows then.
  const BlockedRanges::Entry* find_blocked_system_rows() const {
    return blocked_ranges_ ? blocked_ranges_->find_overlap(kSystemKeyBegin, kKeySpaceEnd) : nullptr;
  }
  void set_session_floors(const RestoreState& state) {
    session_sequence_floor_ = state.session_sequence_floor;
    generation_floor_ = state.generation_floor;
  }
  // Adds the packed mutations of commits that another cluster has decided to the open batch, as one commit.
  void commit_archived_mutations(std::string_view user_mutations, std::string_view system_mutations);
  // Adds packed mutations of system rows that the resolver does not cache to the open batch.
  void add_system_mutations(std::string_view mutations) { system_mutations_ += mutations; }

  std::size_t get_batch_bytes() const {
    return entries_.get_bytes().size() + system_mutations_.size() + deferred_client_ids_.size();
  }
  // True after a rollback, until a batch has moved the log past the undone versions.
  bool has_unsealed_versions() const { return assigned_version_ > sealed_version_; }
  // The highest version in the conflict index is at most this.
  Version get_assigned_version() const { return assigned_version_; }
  // Returns the open batch, which always has a new version, and opens the next.
  Batch seal_batch(std::uint64_t history_time_ms);
  void set_committed_version(Version version);
  Version get_sealed_version() const { return sealed_version_; }
  // Includes the adopted records.
  Version get_committed_version() const { return committed_version_; }

  ConflictIndex& get_conflict_index() { return conflict_index_; }
  const ConflictIndex& get_conflict_index() const { return conflict_index_; }
  LeaseTable& get_leases() { return leases_; }
  ClientCache& get_client_cache() { return client_cache_; }
  const ClientCache& get_client_cache() const { return client_cache_; }

 private:
  struct UncommittedRows {
    Version version;
    std::string client_ids;  // Strings.
  };
  // The conflict index keeps the writes that roll_back has undone, at these versions.
  struct VersionInterval {
    Version first;
    Version last;
  };

  // Whether a write at `version` in the conflict index may never have happened, or at another version.
  bool is_rolled_back(Version version) const;
  // Whether `sequence`, which is not assignable, can only come from the backup's cluster or from another restore.
  bool is_foreign_sequence(std::uint64_t sequence, const ClientRecord& record) const;
  // Each returns true if it changed `record`.
  bool decide_sequence(const RequestView& request, LoadedOutcomes* loaded, ClientRecord& record,
                       proto::CommitReply& reply);
  // The record has not changed after `write_version`.
  bool open_session(const RequestView& request, Version write_version, ClientRecord& record, proto::CommitReply& reply);
  void record_owner_change(std::string_view client_id, std::uint64_t old_lease_id, const ClientRecord& record);

  bool prove_reads_current(const RequestView& request) const;
  bool check_read_group(const RequestView& request, const ReadGroup& group, proto::CommitReply& reply) const;
  // Sets the error of `reply` and returns false if `request`, as the next commit, would write to a blocked range.
  bool check_writes(const RequestView& request, proto::CommitReply& reply) const;
  const BlockedRanges::Entry* find_blocked_write(const RequestView& request) const;
  // Returns the client's row or else its tombstone, or nothing if the store must be read.
  std::optional<ClientCache::Entry> find_client_entry(const HashedClientId& client);
  void write_tombstone(std::string_view client_id, std::string_view row);
  void delete_client(const RequestView& request, ClientRecord& record);
  void write_client_row(std::string_view client_id, std::string_view row);
  void acknowledge_outcomes(const RequestView& request, ClientRecord& record, proto::CommitReply& reply);
  Version commit_mutations(const RequestView& request);
  void log_system_mutations();
  // Remembers the client rows among the packed `mutations` for roll_back.
  void record_client_ids(std::string_view mutations);
  void cache_system_rows(std::string_view mutations, Version write_version);
  void advance_history(Version version, std::uint64_t history_time_ms);

  ConflictIndex conflict_index_;
  ClientCache client_cache_;
  std::optional<TombstoneKey> tombstone_key_;  // Unlike its row in the cache, it is never evicted.
  LeaseTable leases_;
  VersionTimeline timeline_;
  RecordHeader last_replayed_;
  Version committed_version_;
  Version durable_version_;  // Lower only while adopted records are uncommitted.
  Version sealed_version_;
  Version assigned_version_;
  Version last_write_version_;  // No sealed batch above it has an entry.
  std::uint64_t session_sequence_floor_ = 0;
  std::uint64_t generation_floor_ = 0;
  BlockedRangesPtr blocked_ranges_;
  bool has_replaced_system_rows_ = false;
  std::deque<UncommittedRows> uncommitted_rows_;
  std::deque<VersionInterval> rolled_back_versions_;  // Ascending by `last`.
  EntryWriter entries_;
  EntryWriter sealed_entries_;
  std::string system_mutations_;    // Of the open batch. They follow entries_.
  std::string written_client_ids_;  // Strings, one for each client row in entries_.
  // The open batch writes the rows of these clients when it is sealed: once, however many commits of a pipeline it has.
  std::set<std::string, std::less<>> deferred_client_ids_;
  conflict::ReplayBuffer replay_buffer_;
  std::string replayed_system_mutations_;
  std::string key_buffer_;
  std::string row_buffer_;
};

}  // namespace tillerkv

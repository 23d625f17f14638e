#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/operations.h"
#include "protocol/ownership_rows.h"
#include "tillerkv/limits.h"

namespace tillerkv {

// The owner leases of the cluster, including the changes of uncommitted batches. Performs no I/O.
//
// It replays the log from some version on, and is complete once the rows that the store held at that version or a later
// one have been added. Except for those two inputs, every method requires is_loaded().
// A modifying method appends its writes to `mutations`, and takes a `version` in the open batch.
class LeaseTable {
 public:
  // No lease is opened while the ended ones, which remain as long as they own client IDs, take this much.
  static constexpr std::size_t kMaxEndedLeaseBytes = std::size_t{64} << 20;
  static constexpr std::size_t kEndedLeaseOverheadBytes = 256;
  // All live leases may end at once, and claiming their client IDs needs a new lease.
  static_assert(kMaxEndedLeaseBytes >
                kMaxLeaseCount * (kEndedLeaseOverheadBytes + kMaxLeaseNameBytes + kMaxLeaseValueBytes));

  struct Lease {
    bool is_live() const { return row.id() != 0 && row.end_version() == 0; }
    // Its share of kMaxEndedLeaseBytes.
    std::size_t count_ended_bytes() const {
      return row.end_version() == 0 ? 0 : kEndedLeaseOverheadBytes + row.name().size() + row.value().size();
    }

    proto::OwnerLeaseRow row;
    std::uint64_t session_count = 0;
  };

  // The key of `mutation` starts with kLeaseTablePrefix.
  void replay_mutation(const Mutation& mutation, Version version);
  void set_committed_version(Version version);
  // Undoes the changes above the committed version.
  void roll_back();
  void add_stored_row(std::string_view key, std::string_view value);
  void finish_load();
  bool is_loaded() const { return is_loaded_; }

  // Each result is null, or valid until the table changes.
  const Lease* find_lease(std::uint64_t lease_id) const;
  const Lease* find_newest_lease(const std::string& name) const;
  bool is_live(std::uint64_t lease_id) const {
    const Lease* lease = find_lease(lease_id);
    return lease != nullptr && lease->is_live();
  }
  bool has_live_token(std::uint64_t token) const { return live_tokens_.contains(token); }
  const std::set<std::uint64_t>& get_live_ids() const { return live_ids_; }
  std::size_t get_ended_bytes() const { return ended_bytes_; }
  Version get_removed_open_version() const { return head_.removed_open_version(); }

  const Lease& open_lease(const proto::OwnershipRequest& request, Version version, std::string& mutations);
  // Requires is_live(lease_id).
  void end_lease(std::uint64_t lease_id, Version version, std::string& mutations);
  // A lease ID of 0 stands for no owner.
  void move_session(std::string_view client_id, std::uint64_t generation, std::uint64_t old_lease_id,
                    std::uint64_t new_lease_id, std::string& mutations);
  // Call before a batch is sealed. Writes the session counts, and removes the ended leases that own nothing.
  void finish_batch(Version version, std::string& mutations);

 private:
  using Value = std::optional<std::string>;
  struct Change {
    Version version;
    std::string key;
    Value value;
  };

  void apply_row(std::string_view key, const Value& value);
  void rebuild_leases();
  void write_row(const std::string& key, const Value& value, Version version, std::string& mutations);
  void write_event(const proto::OwnerLeaseRow& row, Version version, std::string& mutations);

  // Until the table is loaded, a cleared row keeps an entry, so that an older stored row does not replace it.
  std::map<std::string, Value, std::less<>> committed_rows_;
  std::deque<Change> uncommitted_changes_;
  bool is_loaded_ = false;

  // The decoded rows, after all changes.
  absl::flat_hash_map<std::uint64_t, Lease> leases_;
  std::set<std::uint64_t> live_ids_;
  std::multiset<std::uint64_t> live_tokens_;
  std::size_t ended_bytes_ = 0;
  std::map<std::string, std::uint64_t> newest_ids_;  // By name. Absent once that lease's row is removed.
  proto::OwnerLeaseHead head_;

  std::set<std::uint64_t> changed_ids_;  // In the open batch.
};

// Returns the value that a restore writes for a row of the lease table: every lease has ended, and the IDs of later
// ones continue `skipped_count` higher.
std::string convert_restored_lease_row(std::string_view key, std::string_view value, std::uint64_t skipped_count);

}  // namespace tillerkv

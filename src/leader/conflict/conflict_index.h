#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "leader/conflict/executor.h"
#include "leader/conflict/hashed_keys.h"
#include "leader/conflict/read_check.h"
#include "protocol/operations.h"
#include "tillerkv/error.h"

namespace tillerkv {

// Maps keys and ranges to the version of their last write. Answers are exact: no missed and no false conflict.
// Not thread-safe. No call does work in proportion to the size of the whole index.
// Large requests are divided into steps of about `step_work`; see journal/large-requests.md.
class ConflictIndex {
 public:
  using Conflict = conflict::Conflict;
  using HashedReads = std::span<const conflict::HashedRead>;
  using HashedWrites = std::span<const conflict::HashedWrite>;
  using CheckPointer = std::shared_ptr<conflict::ReadCheck>;

  // The index will hold every write after `floor`. It raises its floor to stay within `max_memory_bytes`.
  // It may use 136 KiB with any budget. `executor` sorts, merges and filters old writes.
  ConflictIndex(Version floor, std::size_t max_memory_bytes, Executor executor = {},
                conflict::Work step_work = conflict::kDefaultStepWork);
  ~ConflictIndex();

  // Returns one of the packed `reads` that was written after `snapshot_version`.
  // The answer is incomplete if snapshot_version < get_floor().
  // It first inserts the backlog. It is immediate while a complete check of the same address and snapshot exists.
  std::optional<Conflict> find_conflict(std::string_view reads, Version snapshot_version) const;
  // Returns true only if each of `reads` is unwritten since its own snapshot, which is from get_floor() through
  // `max_version`. `hashes` has each of them. Most are not parsed, so this is much faster than find_conflict.
  bool prove_reads_current(std::string_view reads, HashedReads hashes, Version max_version) const;
  // Start to load what prove_reads_current and add_writes need for the same arguments.
  void prefetch_reads(HashedReads hashes) const;
  void prefetch_writes(HashedWrites hashes) const;
  // Records the packed `mutations`, and does a bounded step of pruning. `version` must not decrease.
  // Writes that exceed one step go into the backlog. `hashes` is empty, or has each of the mutations.
  void add_writes(std::string_view mutations, Version version, HashedWrites hashes = {});
  // Allows the writes through `version` to be pruned.
  void raise_floor(Version version);

  bool has_backlog() const;
  // Inserts one step of the backlog.
  void advance_backlog();

  // Returns whether find_conflict would now take at most one step, which is also the cost of this call.
  bool can_check_in_one_step(std::string_view reads, Version snapshot_version) const;
  // `reads` are packed, ascending by `begin`, and outlive the result. From its first steps until its destruction, a
  // check adds a search to each write.
  static CheckPointer create_check(std::string_view reads, Version snapshot_version);
  // Does one step of `check`, and returns whether it is complete.
  bool advance_check(const CheckPointer& check);

  // The estimated CPU time of all calls so far.
  conflict::Work get_total_work() const;
  Version get_floor() const;
  std::size_t get_memory_bytes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv

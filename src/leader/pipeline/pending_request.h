// Requests and replies as the thread that decides commits holds them. They are flat, because other threads produce and
// consume them: a message costs that thread a cache miss for each of its allocations. See journal/leader-thread.md.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "client.pb.h"
#include "common/time.h"
#include "leader/conflict/hashed_keys.h"
#include "leader/outcomes/hashed_client_id.h"
#include "protocol/conversions.h"
#include "protocol/read_groups.h"
#include "protocol/write_list.h"

namespace tillerkv {

namespace conflict {
class ReadCheck;
}  // namespace conflict

// Identifies the node that sent a request to the leader.
using OriginId = std::uint64_t;

// The fields of a valid proto::CommitRequest, and what an I/O thread derives from them. It owns no memory.
struct RequestView {
  Version snapshot_version = 0;
  std::uint64_t session_token = 0;
  std::uint32_t reservation_ms = 0;
  std::uint32_t run_age_us = 0;
  std::uint32_t call_timeout_ms = 0;
  std::uint32_t timeout_ms = 0;
  bool is_repeated = false;
  std::string_view read_groups;
  const proto::AdminRequest* admin = nullptr;          // Set for the kind ADMIN.
  const proto::OwnershipRequest* ownership = nullptr;  // Set if is_lease_request(kind).
  std::uint64_t lease_id = 0;                          // Not 0 for a claim and for a release.
  std::uint64_t expected_owner_id = 0;

  // The decision of a plain commit reads only the fields from here on.
  std::uint64_t id = 0;
  std::uint64_t sequence = 0;
  std::uint64_t generation = 0;
  std::uint64_t delivered_first = 0;
  std::uint64_t delivered_last = 0;
  std::uint64_t reservation_token = 0;
  std::uint64_t mutation_hash = 0;
  std::uint64_t client_hash = 0;
  std::string_view client_id;
  std::string_view reads;
  std::string_view mutations;  // Packed. They lack their values if `writes` is set.
  WriteList writes;            // The same mutations, as the log stores them.
  std::string_view annotation;
  // Each is empty, or has all of `reads` or of `mutations`. A read that names a sequence has it as its version.
  std::span<const conflict::HashedRead> hashed_reads;
  std::span<const conflict::HashedWrite> hashed_writes;
  proto::CommitRequest::Kind kind = proto::CommitRequest::COMMIT;
  // The number of `reads` if each group is ascending, as many of them must be; otherwise 0.
  std::uint32_t sorted_read_count = 0;
  bool keeps_reservation = false;
  bool needs_conflict_version = false;
  bool is_pipelined = false;
  bool needs_history = false;
  bool has_versionstamp = false;
  bool has_written_scan = false;  // With hashed_writes: one of them is within a range of `reads`.

  // Whether it writes, and all its keys are hashed.
  bool is_hashed() const { return !hashed_writes.empty() && (!hashed_reads.empty() || reads.empty()); }
  HashedClientId get_client() const { return {client_id, client_hash}; }
  bool concerns_owner_lease() const { return ownership != nullptr || lease_id != 0; }
  GroupedReads get_grouped_reads() const { return {reads, read_groups, snapshot_version, sequence}; }
};

RequestView view_request(const proto::CommitRequest& request);
// Returns the packed `mutations`, with each versionstamped key replaced by a plain write for `version`.
std::string stamp_keys(std::string_view mutations, Version version);

// The queues move it, and read `request` only when its turn has come, after a prefetch.
struct PendingRequest {
  using ReadChecks = std::vector<std::shared_ptr<conflict::ReadCheck>>;

  OriginId origin = 0;
  std::shared_ptr<RequestView> request;  // It also owns what the view points to.
  std::uint32_t connection_id = 0;       // See ListedRequest.
  std::uint32_t byte_count = 0;          // Of the request's lists and annotation.
  std::uint32_t write_work = 0;          // The conflict::Work of indexing its mutations.
  std::uint16_t packed_size = 0;         // In a shared block: the bytes of the view and its data, up to `reads`.
  bool is_commit = false;                // The kind is COMMIT.
  bool has_bypassed_reservation = false;
  bool has_met_long_reservation = false;
  std::shared_ptr<ReadChecks> read_checks;  // One for each group. Set by ReadCheckQueue.
  Instant arrival_time{};                   // Set only on the requests that are timed.
  Instant hold_deadline{};                  // Set when a reservation first holds the request.
  Instant decision_deadline{};              // Set with it. When the call times out, if it has call_timeout_ms.
  Instant run_start_time{};                 // Set with it.

  // Call before holding a request out of arrival order, so that it does not retain the bytes of other requests.
  // It may replace `request`.
  void unshare_storage();
};

PendingRequest make_pending_request(proto::CommitRequest request);

// Stores consecutive small commits and session openings in shared blocks, which another thread can read sequentially.
class RequestPacker {
 public:
  // May move from `request`. `writes` encodes its mutations.
  PendingRequest pack_request(proto::CommitRequest& request, const WriteList& writes);

 private:
  void hash_keys(RequestView& request);
  void start_block();

  // The last one is being filled. The others are kept so that this thread frees them, and not the one that decides.
  std::deque<std::shared_ptr<std::uint64_t[]>> blocks_;
  std::size_t used_bytes_ = 0;
  std::string written_keys_;
  std::vector<conflict::HashedRead> hashed_reads_;
  std::vector<conflict::HashedWrite> hashed_writes_;
};

// A proto::CommitReply. Most have only these three fields.
struct PendingReply {
  std::uint64_t id = 0;
  Version version = 0;
  CommitPoint known_point;
  std::unique_ptr<proto::CommitReply> other_fields;
};

// May move from `reply`, whose `id` and `known_point` are ignored.
PendingReply make_pending_reply(const RequestView& request, proto::CommitReply& reply);

}  // namespace tillerkv

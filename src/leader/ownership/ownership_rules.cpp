#include "leader/ownership/ownership_rules.h"

#include "common/test_hooks.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

// Always returns false.
template <typename... Args>
bool reject_request(proto::CommitReply& reply, ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  encode_error(format_error(code, format, std::forward<Args>(args)...), *reply.mutable_error());
  return false;
}

// O2. A delayed copy must neither end a later lease of its name, nor open a second lease after its first one has ended.
bool check_lease_opening(const RequestView& request, const LeaseTable::Lease* newest, const LeaseTable& leases,
                         proto::CommitReply& reply) {
  const Version open_version = std::max(newest ? newest->row.open_version() : 0, leases.get_removed_open_version());
  if (open_version > request.snapshot_version && is_safeguard_enabled("lease_opening_version")) {
    count_probe("lease_opening_conflicted");
    return reject_request(reply, ErrorCode::conflict, "a lease named {} may have been opened after version {}",
                          quote_key(request.ownership->name()), request.snapshot_version);
  }
  if (leases.get_ended_bytes() >= LeaseTable::kMaxEndedLeaseBytes) {
    return reject_request(reply, ErrorCode::too_large,
                          "the ended leases that still own client IDs have reached their limit of {} bytes; claim, "
                          "open or delete those IDs",
                          LeaseTable::kMaxEndedLeaseBytes);
  }
  return leases.get_live_ids().size() < kMaxLeaseCount || (newest && newest->is_live()) ||
         reject_request(reply, ErrorCode::too_large, "the cluster has reached its limit of {} live leases",
                        kMaxLeaseCount);
}

}  // namespace

bool check_session_owner(const RequestView& request, const ClientRecord& record, const LeaseTable& leases,
                         proto::CommitReply& reply) {
  if (record.is_released()) {
    return reject_request(reply, ErrorCode::session_fenced, "session generation {} of client {} has been closed",
                          request.generation, quote_key(request.client_id));
  }
  const std::uint64_t lease_id = record.get_lease_id();
  if (lease_id == 0 || leases.is_live(lease_id) || !is_safeguard_enabled("fence_by_lease")) return true;
  count_probe("session_fenced_by_lease");
  return reject_request(reply, ErrorCode::session_fenced, "lease {}, which owns the session of client {}, has ended",
                        lease_id, quote_key(request.client_id));
}

bool check_claim(const RequestView& request, const ClientRecord& record, const LeaseTable& leases,
                 proto::CommitReply& reply) {
  const std::uint64_t lease_id = request.lease_id;
  if (!leases.is_live(lease_id)) return reject_request(reply, ErrorCode::lease_ended, "lease {} has ended", lease_id);
  if (record.get_generation() != 0 && record.get_session_token() == request.session_token && !record.is_released()) {
    return true;
  }
  const std::uint64_t owner_id = record.get_lease_id();
  const LeaseTable::Lease* owner = leases.find_lease(owner_id);
  if (owner && owner->is_live() && owner_id != lease_id && owner_id != request.expected_owner_id &&
      is_safeguard_enabled("exclusive_claim")) {
    count_probe("claim_of_owned_session");
    reply.set_lease_row(owner->row.SerializeAsString());
    return reject_request(reply, ErrorCode::session_owned, "client {} is owned by lease {}, named {}",
                          quote_key(request.client_id), owner_id, quote_key(owner->row.name()));
  }
  const Version change_version = std::max(record.get_owner_version(), owner ? owner->row.end_version() : 0);
  if (change_version <= request.snapshot_version || !is_safeguard_enabled("claim_version")) return true;
  count_probe("claim_conflicted");
  return reject_request(reply, ErrorCode::conflict, "the owner of client {} has changed or ended after version {}",
                        quote_key(request.client_id), request.snapshot_version);
}

bool can_release_session(const RequestView& request, const ClientRecord& record, const LeaseTable& leases) {
  return request.generation == record.get_generation() && request.lease_id == record.get_lease_id() &&
         (leases.is_live(record.get_lease_id()) || !is_safeguard_enabled("live_release"));
}

void decide_lease_change(const RequestView& request, Version version, LeaseTable& leases, std::string& mutations,
                         proto::CommitReply& reply) {
  const proto::OwnershipRequest& ownership = *request.ownership;
  if (request.kind == proto::CommitRequest::END_LEASE) {
    if (leases.is_live(ownership.lease_id())) leases.end_lease(ownership.lease_id(), version, mutations);
    return;
  }
  const LeaseTable::Lease* lease = leases.find_newest_lease(ownership.name());
  if (!lease || lease->row.token() != ownership.token()) {
    if (!check_lease_opening(request, lease, leases, reply)) return;
    if (lease && lease->is_live()) leases.end_lease(lease->row.id(), version, mutations);
    lease = &leases.open_lease(ownership, version, mutations);
  }
  reply.set_lease_row(lease->row.SerializeAsString());
}

}  // namespace tillerkv

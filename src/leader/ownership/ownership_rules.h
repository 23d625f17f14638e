// The leader's decisions about owner leases and the sessions that they own (I16). Each requires a loaded LeaseTable.
// tests/model/ownership.pml shows why each condition is needed.
//
// Comments in the source name these rules (I16). `tests/model/ownership.pml` checks O1 and O3 to O6.
//
//   O1    The end of a lease is one logged decision. A commit of its sessions then gets its stored outcome, or
//         session_fenced.
//   O2    Leases are system rows. A delayed copy of open_lease returns the original lease or fails.
//   O3    A claim fails if another live lease owns the ID.
//   O4    A claim names a version, and is repeated if the owner has changed or ended since. A delayed copy claims
//         nothing.
//   O5    Only a current session of a live lease can release its ID.
//   O6    Listings read one confirmed version, and changes are numbered.
//   O7    Renewals are not logged. The TTL passes with the nodes' heartbeats, and carries over to the next leader.
#pragma once

#include "leader/outcomes/client_record.h"
#include "leader/ownership/lease_table.h"
#include "leader/pipeline/pending_request.h"

namespace tillerkv {

// L2 and O1. Returns false, and sets the error, if the newest session of `record` was released or its lease has ended.
bool check_session_owner(const RequestView& request, const ClientRecord& record, const LeaseTable& leases,
                         proto::CommitReply& reply);

// O3 and O4. Returns false, and sets the error, unless the claim may open a session or has opened the newest one.
bool check_claim(const RequestView& request, const ClientRecord& record, const LeaseTable& leases,
                 proto::CommitReply& reply);

// O5.
bool can_release_session(const RequestView& request, const ClientRecord& record, const LeaseTable& leases);

// Decides an OPEN_LEASE or END_LEASE at `version`, and appends its writes to `mutations`.
void decide_lease_change(const RequestView& request, Version version, LeaseTable& leases, std::string& mutations,
                         proto::CommitReply& reply);

}  // namespace tillerkv

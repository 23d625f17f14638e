// The leader's decisions about owner leases and the sessions that they own (I16). Each requires a loaded LeaseTable.
// tests/model/ownership.pml shows why each condition is needed.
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

// Turns a stored outcome into the reply to a request for its sequence.
#pragma once

#include "client.pb.h"
#include "leader/outcomes/outcome_set.h"
#include "leader/pipeline/pending_request.h"

namespace tillerkv {

// The value of StoredOutcome::conflict_range_hash for a reply's conflict_range.
std::uint32_t hash_conflict_range(const proto::KeyRange& range);
void encode_conflict_range(const ReadRange& range, proto::KeyRange& encoded);

// `request` is a COMMIT or a GET_OUTCOME.
void describe_outcome(const RequestView& request, const StoredOutcome& outcome, proto::CommitReply& reply);
// `generation` differs from that of `request`.
void describe_fence(const RequestView& request, std::uint64_t generation, proto::CommitReply& reply);

}  // namespace tillerkv

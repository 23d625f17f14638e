#include "leader/outcomes/outcome_reply.h"

#include <xxhash.h>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Selects the read of `request` that conflicted. A repetition that lacks that read gets a range that contains all keys.
void find_conflict_range(const RequestView& request, std::uint32_t range_hash, proto::KeyRange& encoded) {
  bool is_found = false;
  visit_read_ranges(request.reads, [&](const ReadRange& range) {
    if (is_found) return;
    encode_conflict_range(range, encoded);
    is_found = hash_conflict_range(encoded) == range_hash;
  });
  if (!is_found) encode_conflict_range({"", kSystemKeyBegin}, encoded);
}

}  // namespace

std::uint32_t hash_conflict_range(const proto::KeyRange& range) {
  const std::uint64_t begin_hash = XXH3_64bits(range.begin().data(), range.begin().size());
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(range.end().data(), range.end().size(), begin_hash));
}

void encode_conflict_range(const ReadRange& range, proto::KeyRange& encoded) {
  encoded.set_begin(std::string(range.begin));
  encoded.set_end(range.end.empty() ? get_successor_key(range.begin) : std::string(range.end));
}

void describe_outcome(const RequestView& request, const StoredOutcome& outcome, proto::CommitReply& reply) {
  // The outcome belongs to a successor, whose commit this request is no copy of.
  if (request.generation != 0 && outcome.generation > request.generation &&
      is_safeguard_enabled("outcome_generation")) {
    count_probe("outcome_of_newer_session");
    return describe_fence(request, outcome.generation, reply);
  }
  const bool is_commit = request.kind == proto::CommitRequest::COMMIT;
  const std::string_view name = outcome.error_code ? get_error_name(*outcome.error_code) : "committed";
  reply.set_version(outcome.version);
  if (is_commit && outcome.has_mutation_hash() && outcome.mutation_hash != request.mutation_hash) {
    if (outcome.error_code) reply.set_version(0);
    encode_error(
        format_error(ErrorCode::sequence_reused, "sequence {} of client {} was used with other mutations; outcome: {}",
                     request.sequence, quote_key(request.client_id), name),
        *reply.mutable_error());
  } else if (outcome.error_code) {
    encode_error(format_error(*outcome.error_code, "sequence {} of client {} has the outcome {}", request.sequence,
                              quote_key(request.client_id), name),
                 *reply.mutable_error());
    if (is_commit && outcome.error_code == ErrorCode::conflict) {
      find_conflict_range(request, outcome.conflict_range_hash, *reply.mutable_conflict_range());
    }
  }
}

void describe_fence(const RequestView& request, std::uint64_t generation, proto::CommitReply& reply) {
  count_probe("session_fenced");
  encode_error(format_error(ErrorCode::session_fenced,
                            "client {} has reached session generation {}, and the request has generation {}",
                            quote_key(request.client_id), generation, request.generation),
               *reply.mutable_error());
}

}  // namespace tillerkv

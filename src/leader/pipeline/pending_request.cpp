#include "leader/pipeline/pending_request.h"

#include <xxhash.h>

#include "protocol/operations.h"
#include "protocol/ownership_rows.h"

namespace tillerkv {
namespace {

// With its reference count, a block fills jemalloc's largest size class that needs no extent of its own.
constexpr std::size_t kBlockBytes = (std::size_t{14} << 10) - 64;
constexpr std::size_t kMaxPackedBytes = kBlockBytes / 4;

// Copies the byte strings of `request` to `target`, and points `request` to them.
void relocate_fields(RequestView& request, char* target) {
  for (std::string_view* field : {&request.client_id, &request.reads, &request.mutations, &request.read_groups,
                                  &request.annotation, &request.writes.keys, &request.writes.values}) {
    *field = {target, field->copy(target, field->size())};
    target += field->size();
  }
}

}  // namespace

RequestView view_request(const proto::CommitRequest& request) {
  RequestView view{.id = request.id(),
                   .sequence = request.sequence(),
                   .generation = request.generation(),
                   .snapshot_version = request.snapshot_version(),
                   .delivered_first = request.delivered_first(),
                   .delivered_last = request.delivered_last(),
                   .session_token = request.session_token(),
                   .reservation_token = request.reservation_token(),
                   .reservation_ms = request.reservation_ms(),
                   .run_age_us = request.run_age_us(),
                   .call_timeout_ms = request.call_timeout_ms(),
                   .keeps_reservation = request.keeps_reservation(),
                   .timeout_ms = request.timeout_ms(),
                   .kind = request.kind(),
                   .client_id = request.client_id(),
                   .reads = request.reads(),
                   .mutations = request.mutations(),
                   .read_groups = request.read_groups(),
                   .annotation = request.annotation(),
                   .admin = request.kind() == proto::CommitRequest::ADMIN ? &request.admin() : nullptr,
                   .ownership = is_lease_request(request.kind()) ? &request.ownership() : nullptr,
                   .lease_id = request.ownership().lease_id(),
                   .expected_owner_id = request.ownership().expected_owner_id(),
                   .mutation_hash = XXH3_64bits(request.mutations().data(), request.mutations().size())};
  view.needs_conflict_version = request.needs_conflict_version();
  view.is_pipelined = request.is_pipelined();
  view.needs_history = request.needs_history();
  visit_mutations(view.mutations, [&](const Mutation& mutation) {
    view.has_versionstamp |= mutation.type == MutationType::set_versionstamped_key;
  });
  bool is_sorted = true;
  view.get_grouped_reads().visit_groups([&](const ReadOrigin& /*origin*/, std::string_view reads) {
    std::string_view previous_begin;
    return visit_read_ranges(reads, [&](const ReadRange& range) {
      is_sorted = is_sorted && std::exchange(previous_begin, range.begin) <= range.begin;
      view.sorted_read_count = is_sorted ? view.sorted_read_count + 1 : 0;
    });
  });
  return view;
}

void PendingRequest::unshare_storage() {
  if (!std::exchange(is_storage_shared, false)) return;
  auto bytes = std::make_shared_for_overwrite<char[]>(request.client_id.size() + count_bytes());
  relocate_fields(request, bytes.get());
  storage = std::move(bytes);
}

PendingRequest make_pending_request(proto::CommitRequest request) {
  const auto storage = std::make_shared<const proto::CommitRequest>(std::move(request));
  return {.request = view_request(*storage), .storage = storage};
}

PendingRequest RequestPacker::pack_request(proto::CommitRequest& request, const WriteList& writes) {
  if (request.kind() != proto::CommitRequest::COMMIT && !is_session_opening(request.kind())) {
    return make_pending_request(std::move(request));
  }
  PendingRequest pending{.request = view_request(request), .is_storage_shared = true};
  written_keys_.clear();
  visit_mutations(request.mutations(), [this](const Mutation& mutation) {
    append_mutation(written_keys_, {mutation.type, mutation.key, has_value(mutation.type) ? "" : mutation.operand});
  });
  pending.request.mutations = written_keys_;
  pending.request.writes = writes;
  const std::size_t size = request.client_id().size() + pending.count_bytes();
  if (size > kMaxPackedBytes) {
    pending.unshare_storage();
    return pending;
  }
  if (!block_ || used_bytes_ + size > kBlockBytes) {
    block_ = std::make_shared_for_overwrite<char[]>(kBlockBytes);
    used_bytes_ = 0;
  }
  relocate_fields(pending.request, block_.get() + used_bytes_);
  used_bytes_ += size;
  pending.storage = block_;
  return pending;
}

PendingReply make_pending_reply(const RequestView& request, proto::CommitReply& reply) {
  PendingReply pending{.id = request.id, .version = reply.version()};
  if (reply.has_error() || reply.generation() != 0 || request.ownership != nullptr || request.admin != nullptr ||
      request.needs_history) {
    pending.other_fields = std::make_unique<proto::CommitReply>(std::move(reply));
  }
  return pending;
}

std::string stamp_keys(std::string_view mutations, Version version) {
  std::string stamped;
  stamped.reserve(mutations.size());
  std::string key;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    if (mutation.type != MutationType::set_versionstamped_key) return append_mutation(stamped, mutation);
    std::uint32_t offset = 0;
    key = mutation.key.substr(0, mutation.key.size() - sizeof(offset));
    mutation.key.copy(reinterpret_cast<char*>(&offset), sizeof(offset), key.size());
    const Version big_endian_version = std::byteswap(version);
    std::memcpy(key.data() + offset, &big_endian_version, sizeof(version));
    append_mutation(stamped, {MutationType::set, key, mutation.operand});
  });
  return stamped;
}

}  // namespace tillerkv

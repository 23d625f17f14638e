#include "leader/pipeline/pending_request.h"

#include <xxhash.h>

#include "leader/conflict/range_filter.h"
#include "leader/conflict/work.h"
#include "protocol/operations.h"
#include "protocol/ownership_rows.h"

namespace tillerkv {
namespace {

// With its reference count, a block fills jemalloc's largest size class that needs no extent of its own.
constexpr std::size_t kBlockBytes = (std::size_t{14} << 10) - 64;
constexpr std::size_t kMaxPackedBytes = kBlockBytes / 4;

constexpr std::size_t kMaxKeptBlockCount = 256;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

std::size_t count_list_bytes(const RequestView& request) {
  return request.reads.size() + request.mutations.size() + request.read_groups.size() + request.annotation.size() +
         request.writes.keys.size() + request.writes.values.size();
}

std::size_t count_packed_words(const RequestView& request) {
  return (sizeof(request) + request.hashed_reads.size_bytes() + request.hashed_writes.size_bytes() +
          request.client_id.size() + count_list_bytes(request) + kWordBytes - 1) /
         kWordBytes;
}

template <typename Element>
void relocate_elements(std::span<const Element>& elements, char*& target) {
  static_assert(alignof(Element) == kWordBytes);
  auto* first = reinterpret_cast<Element*>(std::exchange(target, target + elements.size_bytes()));
  elements = {first, std::uninitialized_copy(elements.begin(), elements.end(), first)};
}

// Copies `source` and its data to count_packed_words(source) words of `block`, from `word_index` on.
std::shared_ptr<RequestView> copy_request(const RequestView& source, std::shared_ptr<std::uint64_t[]> block,
                                          std::size_t word_index) {
  RequestView* request = std::construct_at(reinterpret_cast<RequestView*>(block.get() + word_index), source);
  char* target = reinterpret_cast<char*>(request + 1);
  relocate_elements(request->hashed_reads, target);
  relocate_elements(request->hashed_writes, target);
  for (std::string_view* field : {&request->client_id, &request->mutations, &request->annotation, &request->writes.keys,
                                  &request->writes.values, &request->reads, &request->read_groups}) {
    *field = {target, field->copy(target, field->size())};
    target += field->size();
  }
  return {std::move(block), request};
}

std::shared_ptr<RequestView> copy_request(const RequestView& source) {
  return copy_request(source, std::make_shared_for_overwrite<std::uint64_t[]>(count_packed_words(source)), 0);
}

PendingRequest wrap_request(std::shared_ptr<RequestView> request, std::size_t packed_size = 0) {
  const RequestView& view = *request;
  conflict::Work work = 0;
  visit_mutations(view.mutations, [&](const Mutation& mutation) { work += conflict::estimate_insertion(mutation); });
  return {.request = std::move(request),
          .byte_count = static_cast<std::uint32_t>(count_list_bytes(view)),
          .write_work = static_cast<std::uint32_t>(work),
          .packed_size = static_cast<std::uint16_t>(packed_size),
          .is_commit = view.kind == proto::CommitRequest::COMMIT};
}

}  // namespace

RequestView view_request(const proto::CommitRequest& request) {
  RequestView view{.snapshot_version = request.snapshot_version(),
                   .session_token = request.session_token(),
                   .reservation_ms = request.reservation_ms(),
                   .run_age_us = request.run_age_us(),
                   .call_timeout_ms = request.call_timeout_ms(),
                   .timeout_ms = request.timeout_ms(),
                   .is_repeated = request.is_repeated(),
                   .read_groups = request.read_groups(),
                   .admin = request.kind() == proto::CommitRequest::ADMIN ? &request.admin() : nullptr,
                   .ownership = is_lease_request(request.kind()) ? &request.ownership() : nullptr,
                   .lease_id = request.ownership().lease_id(),
                   .expected_owner_id = request.ownership().expected_owner_id(),
                   .id = request.id(),
                   .sequence = request.sequence(),
                   .generation = request.generation(),
                   .delivered_first = request.delivered_first(),
                   .delivered_last = request.delivered_last(),
                   .reservation_token = request.reservation_token(),
                   .mutation_hash = XXH3_64bits(request.mutations().data(), request.mutations().size()),
                   .client_hash = hash_client_id(request.client_id()).hash,
                   .client_id = request.client_id(),
                   .reads = request.reads(),
                   .mutations = request.mutations(),
                   .annotation = request.annotation(),
                   .kind = request.kind(),
                   .keeps_reservation = request.keeps_reservation(),
                   .needs_conflict_version = request.needs_conflict_version(),
                   .is_pipelined = request.is_pipelined(),
                   .needs_history = request.needs_history()};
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
  if (std::exchange(packed_size, 0) != 0) request = copy_request(*request);
}

PendingRequest make_pending_request(proto::CommitRequest request) {
  const auto storage =
      std::make_shared<std::pair<proto::CommitRequest, RequestView>>(std::move(request), RequestView());
  storage->second = view_request(storage->first);
  return wrap_request({storage, &storage->second});
}

PendingRequest RequestPacker::pack_request(proto::CommitRequest& request, const WriteList& writes) {
  if (request.kind() != proto::CommitRequest::COMMIT && !is_session_opening(request.kind())) {
    return make_pending_request(std::move(request));
  }
  RequestView view = view_request(request);
  written_keys_.clear();
  visit_mutations(request.mutations(), [this](const Mutation& mutation) {
    append_mutation(written_keys_, {mutation.type, mutation.key, has_value(mutation.type) ? "" : mutation.operand});
  });
  view.mutations = written_keys_;
  view.writes = writes;
  hash_keys(view);
  const std::size_t size = count_packed_words(view) * kWordBytes;
  if (size > kMaxPackedBytes) return wrap_request(copy_request(view));
  if (blocks_.empty() || used_bytes_ + size > kBlockBytes) start_block();
  const std::size_t word_index = std::exchange(used_bytes_, used_bytes_ + size) / kWordBytes;
  return wrap_request(copy_request(view, blocks_.back(), word_index),
                      size - view.reads.size() - view.read_groups.size());
}

void RequestPacker::start_block() {
  while (!blocks_.empty() && (blocks_.front().use_count() == 1 || blocks_.size() >= kMaxKeptBlockCount))
    blocks_.pop_front();
  blocks_.push_back(std::make_shared_for_overwrite<std::uint64_t[]>(kBlockBytes / kWordBytes));
  used_bytes_ = 0;
}

void RequestPacker::hash_keys(RequestView& request) {
  if (request.reads.size() <= conflict::kMaxHashedBytes) {
    hashed_reads_.clear();
    request.get_grouped_reads().visit_groups([this](const ReadOrigin& origin, std::string_view reads) {
      conflict::hash_reads(reads, origin.number, hashed_reads_);
      return true;
    });
    if (hashed_reads_.size() <= conflict::kMaxHashedCount) request.hashed_reads = hashed_reads_;
  }
  conflict::hash_writes(request.mutations, hashed_writes_);
  request.hashed_writes = hashed_writes_;
  if (!request.is_hashed()) return;
  visit_read_ranges(request.reads, [&](const ReadRange& read) {
    if (read.end.empty()) return;
    for (const conflict::HashedWrite& write : hashed_writes_) {
      request.has_written_scan |=
          conflict::contains_key(read, request.mutations.substr(write.key_offset, write.key_size));
    }
  });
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

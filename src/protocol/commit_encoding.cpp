#include "protocol/commit_encoding.h"

#include <array>
#include <limits>

#include "protocol/client_frame.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;

static_assert(offsetof(CommitHeader, required_role) + 1 == CommitHeader::kBytes);

// The header and the lists hold these.
constexpr std::array<int, 6> kSeparateFieldNumbers = {Request::kIdFieldNumber,        Request::kKindFieldNumber,
                                                      Request::kTimeoutMsFieldNumber, Request::kIsRepeatedFieldNumber,
                                                      Request::kReadsFieldNumber,     Request::kMutationsFieldNumber};
// Two bytes repeat the longest shared prefix, whose length then takes two more.
constexpr std::size_t kMaxExpansionFactor = kMaxSharedKeyBytes / 2 + 2;
constexpr std::size_t kMaxProbeBytes = 1024;

template <typename Integer>
Integer saturate_to(std::uint64_t value) {
  return static_cast<Integer>(std::min<std::uint64_t>(value, std::numeric_limits<Integer>::max()));
}

bool has_only_clears(std::string_view mutations) {
  if (mutations.empty() || has_value(static_cast<MutationType>(mutations.front()))) return false;
  bool has_any_value = false;
  visit_mutations(mutations, [&](const Mutation& mutation) { has_any_value |= has_value(mutation.type); });
  return !has_any_value;
}

CommitHeader derive_header(const Request& request) {
  CommitHeader header{.id = request.id(),
                      .list_bytes = saturate_to<std::uint32_t>(request.reads().size() + request.mutations().size()),
                      .timeout_ms = saturate_to<std::uint16_t>(request.timeout_ms()),
                      .kind = saturate_to<std::uint8_t>(request.kind()),
                      .required_role = static_cast<std::uint8_t>(get_required_role(request))};
  using enum CommitHeader::Flag;
  if (!request.reads().empty()) header.flags |= has_reads;
  if (request.generation() != 0) header.flags |= has_generation;
  if (request.kind() == Request::COMMIT && has_only_clears(request.mutations())) header.flags |= is_deletion;
  if (request.is_probe() && header.list_bytes == 0) header.flags |= is_probe;
  if (request.is_repeated()) header.flags |= is_repeated;
  if (request.admin().has_import_step()) {
    // These two end an import, which frees disk space.
    const proto::ImportRequest::Step step = request.admin().import_step().step();
    if (step == proto::ImportRequest::QUERY || step == proto::ImportRequest::ABORT) header.flags |= is_deletion;
  } else if (is_membership_request(request)) {
    header.flags |= is_membership_change;
  }
  return header;
}

// The reads continue from this key, since a transaction mostly writes near what it has read.
std::string_view get_first_written_key(std::string_view mutations) {
  ByteReader reader(mutations);
  reader.read_varint();
  return reader.read_string();
}

void append_reads(std::string& output, const Request& request) {
  std::string_view previous_key = get_first_written_key(request.mutations());
  const bool is_well_formed = visit_read_ranges(request.reads(), [&](const ReadRange& range) {
    append_key_delta(output, std::exchange(previous_key, range.begin), range.begin);
    append_key_delta(output, range.begin, range.end);
  });
  if (!is_well_formed) output += '\xff';
}

// Appends, as a string, what `append_content()` appends to `output`.
void append_section(std::string& output, auto append_content) {
  const std::size_t offset = output.size();
  append_content();
  std::array<char, kMaxVarintBytes> length{};
  output.insert(offset, length.data(), write_varint(length.data(), output.size() - offset) - length.data());
}

}  // namespace

std::string encode_commit_request(const Request& request) {
  const CommitHeader header = derive_header(request);
  const std::string fields = request.SerializeAsString();
  std::string output;
  output.reserve(fields.size() + 2 * CommitHeader::kBytes);
  output.append(reinterpret_cast<const char*>(&header), CommitHeader::kBytes);
  append_section(output, [&] { append_other_fields(output, fields, kSeparateFieldNumbers); });
  append_section(output, [&] { append_write_keys(output, request.mutations()); });
  append_section(output, [&] { append_reads(output, request); });
  append_write_values(output, request.mutations());
  return output;
}

CommitHeader read_commit_header(std::string_view encoded) {
  CommitHeader header;
  encoded.copy(reinterpret_cast<char*>(&header), CommitHeader::kBytes);
  return header;
}

Result<void> validate_commit_header(std::string_view encoded, Role role) {
  const CommitHeader header = read_commit_header(encoded);
  // A probe needs no credit, so nothing else bounds the bytes that it brings to the leader.
  const bool is_large_probe =
      header.has_flag(CommitHeader::is_probe) && (header.list_bytes != 0 || encoded.size() > kMaxProbeBytes);
  if (encoded.size() < CommitHeader::kBytes || is_large_probe ||
      header.list_bytes > kMaxExpansionFactor * encoded.size()) {
    return make_error(ErrorCode::protocol_error, "the header of a commit request of {} bytes is malformed",
                      encoded.size());
  }
  if (header.has_flag(CommitHeader::is_membership_change)) RETURN_IF_ERROR(validate_role(role, Role::admin));
  return validate_role(role, static_cast<Role>(header.required_role));
}

Request read_commit_fields(std::string_view encoded) {
  ByteReader reader(encoded);
  reader.read_bytes(CommitHeader::kBytes);
  const std::string_view fields = reader.read_string();
  Request request;
  if (!request.ParseFromArray(fields.data(), static_cast<int>(fields.size()))) request.Clear();
  return request;
}

void replace_commit_id(std::string& encoded, std::uint64_t id) { std::memcpy(encoded.data(), &id, sizeof(id)); }

bool CommitDecoder::decode_lists(std::string_view reads, std::size_t max_bytes) {
  std::string& mutations = *request_.mutable_mutations();
  std::string& ranges = *request_.mutable_reads();
  mutations.clear();
  ranges.clear();
  const bool are_writes_well_formed = write_decoder_.visit_writes(writes_, [&](const Mutation& mutation) {
    if (mutations.size() <= max_bytes) append_mutation(mutations, mutation);
  });
  begin_.set_key(get_first_written_key(mutations));
  ByteReader reader(reads);
  while (!reader.is_at_end() && mutations.size() + ranges.size() <= max_bytes) {
    end_.set_key(begin_.read_key(reader));
    append_read_range(ranges, {begin_.get_key(), end_.read_key(reader)});
  }
  return are_writes_well_formed && reader.is_valid();
}

Result<void> CommitDecoder::decode_request(std::string_view encoded) {
  const CommitHeader header = read_commit_header(encoded);
  if (header.list_bytes > kMaxPackedListBytes) return validate_transaction_size({.byte_count = header.list_bytes});
  ByteReader reader(encoded);
  reader.read_bytes(CommitHeader::kBytes);
  const std::string_view fields = reader.read_string();
  writes_.keys = reader.read_string();
  const std::string_view reads = reader.read_string();
  writes_.values = reader.get_remaining();
  if (fields.size() >= kMinCheckedFieldBytes) RETURN_IF_ERROR(validate_client_message(fields, *Request::descriptor()));
  if (!reader.is_valid() || !request_.ParseFromArray(fields.data(), static_cast<int>(fields.size())) ||
      !decode_lists(reads, header.list_bytes)) {
    return make_error(ErrorCode::protocol_error, "the fields, mutations or read ranges of a request are malformed");
  }
  request_.set_id(header.id);
  request_.set_kind(static_cast<Request::Kind>(header.kind));
  request_.set_timeout_ms(header.timeout_ms);
  request_.set_is_repeated(header.has_flag(CommitHeader::is_repeated));
  if (const CommitHeader expected = derive_header(request_); expected != header) {
    return make_error(ErrorCode::protocol_error,
                      "the header has list_bytes={}, flags={} and required_role={}, but the request has {}, {} and {}",
                      header.list_bytes, header.flags, header.required_role, expected.list_bytes, expected.flags,
                      expected.required_role);
  }
  return {};
}

}  // namespace tillerkv

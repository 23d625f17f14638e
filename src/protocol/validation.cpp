#include "protocol/validation.h"

#include <tuple>

#include "common/keys.h"
#include "common/restore_state.h"
#include "protocol/import_jobs.h"
#include "protocol/ownership_rows.h"
#include "protocol/published_parts.h"
#include "protocol/read_groups.h"
#include "protocol/rows.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

// Of an ADMIN request, without the step of an import and the mutations of a replay.
constexpr std::size_t kMaxAdminRequestBytes = 16'384;

Result<void> validate_size(std::string_view name, std::size_t size, std::size_t limit) {
  if (size <= limit) return {};
  return make_error(ErrorCode::too_large, "{} size {} bytes exceeds the limit of {} bytes", name, size, limit);
}

Result<void> validate_count(std::string_view name, std::size_t count, std::size_t limit) {
  if (count <= limit) return {};
  return make_error(ErrorCode::too_large, "{} count {} exceeds the limit of {} per transaction", name, count, limit);
}

Result<void> validate_key_below(std::string_view key, std::string_view limit_key) {
  RETURN_IF_ERROR(validate_size("key", key.size(), kMaxKeyBytes));
  if (key < limit_key) return {};
  return make_error(ErrorCode::invalid_argument, "key {} is a system key: user keys must not start with byte 0xff",
                    quote_key(key));
}

Result<void> validate_range_below(std::string_view begin, std::string_view end, std::string_view limit_key) {
  RETURN_IF_ERROR(validate_size("range bound", std::max(begin.size(), end.size()), kMaxKeyBytes + 1));
  if (begin > end) {
    return make_error(ErrorCode::invalid_argument, "range is inverted: begin {} is greater than end {}",
                      quote_key(begin), quote_key(end));
  }
  if (end <= limit_key) return {};
  return make_error(ErrorCode::invalid_argument, "range end {} includes system keys: the maximum end is {}",
                    quote_key(end), quote_key(limit_key));
}

bool is_generation_key(std::string_view key) {
  return key.starts_with(kGenerationRowPrefix) && key.size() <= kGenerationRowPrefix.size() + kMaxClientIdBytes;
}

Result<void> validate_versionstamped_key(std::string_view key) {
  std::uint32_t offset = 0;
  if (key.size() < sizeof(offset)) return make_error(ErrorCode::invalid_argument, "versionstamped key has no offset");
  key.copy(reinterpret_cast<char*>(&offset), sizeof(offset), key.size() - sizeof(offset));
  key.remove_suffix(sizeof(offset));
  if (std::size_t{offset} + sizeof(Version) > key.size()) {
    return make_error(ErrorCode::invalid_argument, "versionstamp offset {} leaves fewer than 8 of the key's {} bytes",
                      offset, key.size());
  }
  return validate_key(key);
}

Result<void> validate_operations(const proto::CommitRequest& request) {
  Result<void> result;
  TransactionSize size;
  ReadRange previous_range;
  bool are_reads_sorted = true;
  bool is_first_in_group = true;
  std::size_t group_count = 0;
  const auto check_mutation = [&](const Mutation& mutation) {
    size.add_mutation(mutation);
    if (result && size.mutation_count <= kMaxMutationCount) result = validate_mutation(mutation);
  };
  const auto check_read_range = [&](const ReadRange& range) {
    size.add_read_range(range);
    if (!result || size.read_range_count > kMaxReadRangeCount) return;
    result = range.end.empty() ? validate_key(range.begin) : validate_range(range.begin, range.end);
    are_reads_sorted &= std::exchange(is_first_in_group, false) ||
                        std::tie(previous_range.begin, previous_range.end) < std::tie(range.begin, range.end);
    previous_range = range;
  };
  const auto check_group = [&](const ReadOrigin& /*origin*/, std::string_view reads) {
    is_first_in_group = true;
    return ++group_count <= kMaxReadGroupCount && visit_read_ranges(reads, check_read_range);
  };
  const GroupedReads reads{request.reads(), request.read_groups(), request.snapshot_version(), request.sequence()};
  if (!visit_mutations(request.mutations(), check_mutation) || !reads.visit_groups(check_group)) {
    return make_error(ErrorCode::protocol_error, "mutations, read ranges or read groups are malformed");
  }
  if ((request.is_pipelined() || !request.read_groups().empty()) &&
      (request.kind() != proto::CommitRequest::COMMIT || request.generation() == 0 ||
       !is_session_sequence(request.sequence()))) {
    return make_error(ErrorCode::protocol_error, "is_pipelined and read_groups require a sequence of a session");
  }
  RETURN_IF_ERROR(result);
  RETURN_IF_ERROR(validate_transaction_size(size));
  if (are_reads_sorted || size.read_range_count <= kMaxUnsortedReadRangeCount) return {};
  return make_error(ErrorCode::protocol_error,
                    "{} read ranges are not ascending and distinct; the limit for those is {}", size.read_range_count,
                    kMaxUnsortedReadRangeCount);
}

Result<void> validate_sequences(const proto::CommitRequest& request) {
  RETURN_IF_ERROR(validate_sequence(request.sequence()));
  const std::uint64_t first = request.delivered_first();
  const std::uint64_t last = request.delivered_last();
  if (first == 0 && last == 0) return {};
  // A session that has ended also discards the sequences that it has not assigned.
  const bool is_acknowledgement = request.kind() == proto::CommitRequest::ACKNOWLEDGE;
  if (!validate_sequence(first) || !validate_sequence(last) || first > last ||
      is_session_sequence(first) != is_session_sequence(request.sequence()) ||
      is_session_sequence(last) != is_session_sequence(first) || (last >= request.sequence() && !is_acknowledgement)) {
    return make_error(ErrorCode::protocol_error, "delivered sequences {} to {} are invalid for sequence {}", first,
                      last, request.sequence());
  }
  return {};
}

Result<void> validate_archived_mutation(const Mutation& mutation) {
  if (mutation.key < kSystemKeyBegin && mutation.type != MutationType::set_versionstamped_key) {
    return validate_mutation(mutation);
  }
  if (is_atomic(mutation.type) || mutation.type == MutationType::set_versionstamped_key) {
    return make_error(ErrorCode::invalid_argument, "no log holds mutation type {} for the key {}",
                      static_cast<int>(mutation.type), quote_key(mutation.key));
  }
  RETURN_IF_ERROR(validate_restored_row(mutation.key, mutation.operand));
  return mutation.type == MutationType::clear_range ? validate_range_below(mutation.key, mutation.operand, kKeySpaceEnd)
                                                    : Result<void>();
}

Result<void> validate_restore(const proto::CommitRequest& request) {
  const proto::AdminRequest::Restore& restore = request.admin().restore();
  const bool is_prefix_restore = restore.step() == proto::AdminRequest::Restore::ADVANCE_VERSION;
  if (!proto::AdminRequest::Restore::Step_IsValid(restore.step()) ||
      (restore.backup_id() == 0 && restore.step() <= proto::AdminRequest::Restore::ADVANCE_VERSION) ||
      restore.backup_version() > (is_prefix_restore ? kMaxRestoredVersion : kMaxBackupVersion)) {
    return make_error(ErrorCode::invalid_argument, "restore step {}, backup_id {} or backup_version {} is invalid",
                      static_cast<int>(restore.step()), restore.backup_id(), restore.backup_version());
  }
  if (restore.session_sequence_floor() >= kMaxSessionSequence) {
    return make_error(ErrorCode::invalid_argument, "session_sequence_floor {} is not below {}",
                      restore.session_sequence_floor(), kMaxSessionSequence);
  }
  if (restore.skipped_count() > kMaxSkippedCount || restore.cursor().version() > kMaxBackupVersion) {
    return make_error(ErrorCode::invalid_argument, "skipped_count {} or the cursor's version {} is invalid",
                      restore.skipped_count(), restore.cursor().version());
  }
  Result<void> result;
  const bool is_well_formed = visit_mutations(request.mutations(), [&](const Mutation& mutation) {
    if (result) result = validate_archived_mutation(mutation);
  });
  return is_well_formed ? result : make_error(ErrorCode::protocol_error, "mutations are malformed");
}

}  // namespace

Result<void> validate_restored_row(std::string_view key, std::string_view value) {
  RETURN_IF_ERROR(validate_key_below(key, key.starts_with(kSystemRowPrefix) ? kKeySpaceEnd : kSystemKeyBegin));
  return validate_size("value", value.size(), kMaxValueBytes);
}

Result<void> validate_key(std::string_view key) { return validate_key_below(key, kSystemKeyBegin); }

Result<void> validate_range(std::string_view begin, std::string_view end) {
  return validate_range_below(begin, end, kSystemKeyBegin);
}

Result<void> validate_watched_range(std::string_view begin, std::string_view end) {
  if (is_generation_key(begin) && end == get_successor_key(begin)) return {};
  return validate_range_below(begin, end, is_ownership_range(begin, end) ? kKeySpaceEnd : kSystemKeyBegin);
}

Result<void> validate_subscribed_range(std::string_view begin, std::string_view end) {
  const bool is_index = begin.starts_with(kSessionIndexPrefix) && end.starts_with(kSessionIndexPrefix);
  return validate_range_below(begin, end, is_index ? kKeySpaceEnd : kSystemKeyBegin);
}

Result<void> validate_mutation(const Mutation& mutation) {
  switch (mutation.type) {
    case MutationType::clear_range:
      return validate_range(mutation.key, mutation.operand);
    case MutationType::set_versionstamped_key:
      RETURN_IF_ERROR(validate_versionstamped_key(mutation.key));
      return validate_size("value", mutation.operand.size(), kMaxValueBytes);
    case MutationType::add:
    case MutationType::set_max:
    case MutationType::set_min:
    case MutationType::clear:
      if (mutation.operand.size() != (is_atomic(mutation.type) ? sizeof(std::int64_t) : 0)) {
        return make_error(ErrorCode::protocol_error, "operand size {} is invalid for mutation type {}",
                          mutation.operand.size(), static_cast<int>(mutation.type));
      }
      break;
    case MutationType::truncating_add:
      return make_error(ErrorCode::protocol_error, "mutation type {} is obsolete", static_cast<int>(mutation.type));
    case MutationType::set:
      break;
  }
  RETURN_IF_ERROR(validate_key(mutation.key));
  return validate_size("value", mutation.operand.size(), kMaxValueBytes);
}

Result<void> validate_client_id(std::string_view client_id) {
  if (client_id.empty()) return make_error(ErrorCode::invalid_argument, "client_id is empty");
  if (client_id.starts_with(kReservedClientIdPrefix)) {
    return make_error(ErrorCode::invalid_argument, "client_id has the reserved prefix {}",
                      quote_key(kReservedClientIdPrefix));
  }
  return validate_size("client_id", client_id.size(), kMaxClientIdBytes);
}

Result<void> validate_annotation(std::string_view annotation) {
  return validate_size("annotation", annotation.size(), kMaxAnnotationBytes);
}

Result<void> validate_transaction_size(const TransactionSize& size) {
  RETURN_IF_ERROR(validate_size("transaction", size.byte_count, kMaxTransactionBytes));
  RETURN_IF_ERROR(validate_count("clear_range", size.clear_range_count, kMaxClearRangeCount));
  RETURN_IF_ERROR(validate_count("set_max, set_min and add", size.add_count, kMaxAddCount));
  RETURN_IF_ERROR(validate_count("write", size.mutation_count, kMaxMutationCount));
  return validate_count("read range", size.read_range_count, kMaxReadRangeCount);
}

Result<void> validate_log_range(std::string_view begin, std::string_view end, Role role) {
  return validate_range_below(begin, end, role >= Role::admin ? kKeySpaceEnd : kSystemKeyBegin);
}

Result<void> validate_read_request(const proto::ReadRequest& request, Role role) {
  const std::string_view limit_key = role >= Role::admin ? kKeySpaceEnd : kSystemKeyBegin;
  ByteReader keys(request.keys());
  for (std::size_t key_count = 1; !keys.is_at_end(); ++key_count) {
    if (key_count > kMaxKeysPerRead) {
      return make_error(ErrorCode::too_large, "key count exceeds the limit of {} per request", kMaxKeysPerRead);
    }
    const std::string_view key = keys.read_string();
    if (!is_generation_key(key))
      RETURN_IF_ERROR(validate_key_below(key, key.starts_with(kOwnershipRowPrefix) ? kKeySpaceEnd : limit_key));
  }
  if (!keys.is_valid()) return make_error(ErrorCode::protocol_error, "key list is malformed");
  if (static_cast<std::size_t>(request.ranges_size()) > kMaxRangesPerRead) {
    return make_error(ErrorCode::too_large, "range count {} exceeds the limit of {} per request", request.ranges_size(),
                      kMaxRangesPerRead);
  }
  for (const auto& range : request.ranges()) {
    const bool is_public =
        is_ownership_range(range.begin(), range.end()) ||
        (range.begin().starts_with(kPublishedPartPrefix) && range.end().starts_with(kPublishedPartPrefix));
    RETURN_IF_ERROR(validate_range_below(range.begin(), range.end(), is_public ? kKeySpaceEnd : limit_key));
  }
  return {};
}

Role get_required_role(const proto::CommitRequest& request) {
  if (request.kind() == proto::CommitRequest::ADMIN) {
    if (request.admin().has_cursor_condition()) return Role::admin;
    if (request.admin().has_import_step()) return get_required_role(request.admin().import_step().job());
    const proto::AdminRequest::Restore& restore = request.admin().restore();
    const bool is_prefix_restore = restore.step() == proto::AdminRequest::Restore::ADVANCE_VERSION;
    return is_prefix_restore && restore.backup_version() <= kMaxReadWriteRestoredVersion ? Role::read_write
                                                                                         : Role::admin;
  }
  // With these fields, a validation can write a client row, delay that client's commits or end a reservation.
  const bool is_read_only = request.kind() == proto::CommitRequest::VALIDATE && request.generation() == 0 &&
                            request.client_id().empty() && request.reservation_token() == 0 &&
                            request.mutations().empty();
  return is_read_only ? Role::read_only : Role::read_write;
}

Result<void> validate_role(Role role, Role required_role) {
  if (role >= required_role) return {};
  return make_error(ErrorCode::permission_denied, "the request needs the {} role",
                    required_role == Role::read_write ? "read-write" : "admin");
}

Result<void> validate_commit_request(const proto::CommitRequest& request, Role role) {
  using Request = proto::CommitRequest;
  if (!Request::Kind_IsValid(request.kind())) {
    return make_error(ErrorCode::protocol_error, "request kind {} is unknown", static_cast<int>(request.kind()));
  }
  RETURN_IF_ERROR(validate_role(role, get_required_role(request)));
  RETURN_IF_ERROR(validate_annotation(request.annotation()));
  RETURN_IF_ERROR(validate_ownership_request(request));
  if (request.kind() == Request::ADMIN) {
    if (request.admin().has_import_step()) RETURN_IF_ERROR(validate_import_request(request.admin().import_step()));
    const bool is_replay = request.admin().restore().step() == proto::AdminRequest::Restore::REPLAY;
    const std::size_t step_bytes =
        is_replay ? request.mutations().size() : request.admin().import_step().ByteSizeLong();
    RETURN_IF_ERROR(validate_size("admin request",
                                  request.admin().ByteSizeLong() + request.client_id().size() + request.reads().size() +
                                      request.read_groups().size() + request.mutations().size() - step_bytes,
                                  kMaxAdminRequestBytes));
    return request.admin().has_restore() ? validate_restore(request) : Result<void>();
  }
  if (request.has_admin()) return make_error(ErrorCode::protocol_error, "the field admin requires the kind ADMIN");
  if (is_lease_request(request.kind())) return {};
  if (request.kind() != Request::VALIDATE && request.kind() != Request::DELETE_CLIENT &&
      !is_session_opening(request.kind())) {
    RETURN_IF_ERROR(validate_sequences(request));
  }
  if (request.kind() != Request::VALIDATE || !request.client_id().empty() || request.generation() != 0) {
    RETURN_IF_ERROR(validate_client_id(request.client_id()));
  }
  return validate_operations(request);
}

}  // namespace tillerkv

#include "protocol/ownership_rows.h"

#include <xxhash.h>

#include "common/bytes.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::size_t kSessionIndexHeaderBytes = kSessionIndexPrefix.size() + sizeof(std::uint64_t) + 2;

std::string make_slot_key(std::uint64_t lease_id, std::uint64_t slot) {
  std::string key = make_numbered_key(kSessionIndexPrefix, lease_id);
  if (slot == kSessionSlotCount) return get_prefix_range(key).end;
  key += static_cast<char>(slot >> 8);
  key += static_cast<char>(slot);
  return key;
}

}  // namespace

std::string make_numbered_key(std::string_view prefix, std::uint64_t number) {
  std::string key(prefix);
  append_fixed64(key, std::byteswap(number));
  return key;
}

std::uint64_t decode_key_number(std::string_view prefix, std::string_view key) {
  return std::byteswap(ByteReader(key.substr(prefix.size())).read_fixed64());
}

std::string make_session_index_key(std::uint64_t lease_id, std::string_view client_id) {
  return make_slot_key(lease_id, XXH3_64bits(client_id.data(), client_id.size()) % kSessionSlotCount) += client_id;
}

std::string_view get_indexed_client_id(std::string_view key) {
  return key.substr(std::min(key.size(), kSessionIndexHeaderBytes));
}

KeyRange get_session_index_range(std::uint64_t lease_id, std::uint32_t part_index, std::uint32_t part_count) {
  const auto make_bound = [&](std::uint64_t index) {
    return make_slot_key(lease_id, index * kSessionSlotCount / part_count);
  };
  return {make_bound(part_index), make_bound(std::uint64_t{part_index} + 1)};
}

Result<LeaseRecord> decode_lease_record(std::string_view row) {
  proto::OwnerLeaseRow lease;
  if (!lease.ParseFromArray(row.data(), static_cast<int>(row.size())) || lease.id() == 0) {
    return make_error(ErrorCode::corruption, "the row of an owner lease is malformed");
  }
  return LeaseRecord{lease.id(), lease.name(), lease.value(), lease.end_version() == 0};
}

Result<void> validate_lease_arguments(std::string_view name, std::string_view value, Duration ttl) {
  if (name.empty()) return make_error(ErrorCode::invalid_argument, "the lease name is empty");
  if (name.size() > kMaxLeaseNameBytes) {
    return make_error(ErrorCode::too_large, "lease name size {} bytes exceeds the limit of {} bytes", name.size(),
                      kMaxLeaseNameBytes);
  }
  if (value.size() > kMaxLeaseValueBytes) {
    return make_error(ErrorCode::too_large, "lease value size {} bytes exceeds the limit of {} bytes", value.size(),
                      kMaxLeaseValueBytes);
  }
  if (ttl >= kMinLeaseTtl && ttl <= kMaxLeaseTtl) return {};
  return make_error(ErrorCode::invalid_argument, "ttl {} ms is outside {} to {} ms", to_milliseconds(ttl),
                    to_milliseconds(kMinLeaseTtl), to_milliseconds(kMaxLeaseTtl));
}

Result<void> validate_ownership_request(const proto::CommitRequest& request) {
  using Request = proto::CommitRequest;
  const Request::Kind kind = request.kind();
  if (!request.has_ownership() && !is_lease_request(kind)) return {};
  const proto::OwnershipRequest& ownership = request.ownership();
  const bool has_subject =
      (kind == Request::OPEN_LEASE || kind == Request::RENEW_LEASE ? ownership.token() : ownership.lease_id()) != 0;
  const bool is_allowed = is_lease_request(kind)
                              ? request.client_id().empty() && request.reads().empty() && request.mutations().empty() &&
                                    request.read_groups().empty() && request.reservation_token() == 0
                              : is_session_opening(kind) || kind == Request::ACKNOWLEDGE;
  const bool has_arguments = !ownership.name().empty() || !ownership.value().empty();
  if (!has_subject || !is_allowed || (has_arguments && kind != Request::OPEN_LEASE)) {
    return make_error(ErrorCode::protocol_error, "the fields of the request do not match its kind {}",
                      static_cast<int>(kind));
  }
  if (kind != Request::OPEN_LEASE) return {};
  return validate_lease_arguments(ownership.name(), ownership.value(), std::chrono::milliseconds(ownership.ttl_ms()));
}

}  // namespace tillerkv

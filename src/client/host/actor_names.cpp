#include "client/host/actor_names.h"

#include <xxhash.h>

#include "common/bytes.h"
#include "protocol/ownership_rows.h"
#include "tillerkv/actor_host.h"

namespace tillerkv::client {
namespace {

constexpr std::string_view kPlaceholder = "{}";

bool is_reserved_prefix(std::string_view prefix) {
  return prefix >= kSystemKeyBegin || prefix.starts_with(kActorDirectoryPrefix);
}

}  // namespace

GroupIndex compute_group(std::string_view actor_id) {
  return XXH3_64bits(actor_id.data(), actor_id.size()) % get_group_count();
}

Result<void> refuse_host_name(std::string_view parameter, std::string_view name) {
  if (!is_host_name(name)) return {};
  return make_error(ErrorCode::invalid_argument, "{} {} has the prefix {}, which is reserved for actor hosts",
                    parameter, quote_key(name), quote_key(kHostNamePrefix));
}

Result<void> validate_name(std::string_view parameter, std::string_view value, std::size_t max_bytes) {
  if (value.empty()) return make_error(ErrorCode::invalid_argument, "{} is empty", parameter);
  if (value.size() <= max_bytes) return {};
  return make_error(ErrorCode::too_large, "{} size {} bytes exceeds the limit of {} bytes", parameter, value.size(),
                    max_bytes);
}

ActorSetNames::ActorSetNames(std::string_view actor_set)
    : key_prefix_(fmt::format("{}{}{}", kActorDirectoryPrefix, static_cast<char>(actor_set.size()), actor_set)),
      lease_prefix_(fmt::format("{}{}:{}/", kHostNamePrefix, actor_set.size(), actor_set)) {}

std::string ActorSetNames::make_drain_key(std::uint64_t lease_id) const {
  return make_numbered_key(key_prefix_ + 'd', lease_id);
}

std::string ActorSetNames::make_group_key(GroupIndex group) const {
  return key_prefix_ + 'g' + static_cast<char>(group >> 8) + static_cast<char>(group);
}

std::optional<std::uint64_t> ActorSetNames::parse_drain_key(std::string_view key) const {
  key.remove_prefix(key_prefix_.size());
  if (key.size() != 1 + sizeof(std::uint64_t) || key[0] != 'd') return std::nullopt;
  return decode_key_number("d", key);
}

std::optional<GroupIndex> ActorSetNames::parse_group_key(std::string_view key) const {
  key.remove_prefix(key_prefix_.size());
  if (key.size() != 3 || key[0] != 'g') return std::nullopt;
  const GroupIndex group = static_cast<unsigned char>(key[1]) << 8 | static_cast<unsigned char>(key[2]);
  return group < get_group_count() ? std::optional(group) : std::nullopt;
}

std::optional<std::string_view> ActorSetNames::parse_lease_name(std::string_view lease_name) const {
  if (!lease_name.starts_with(lease_prefix_)) return std::nullopt;
  return lease_name.substr(lease_prefix_.size());
}

std::string encode_group_row(std::uint64_t lease_id) {
  std::string row;
  append_varint(row, lease_id);
  return row;
}

std::uint64_t decode_group_row(std::string_view row) {
  ByteReader reader(row);
  const std::uint64_t lease_id = reader.read_varint();
  return reader.is_valid() && reader.is_at_end() ? lease_id : 0;
}

Result<KeyTemplate> KeyTemplate::parse_template(std::string_view parameter, std::string_view text) {
  RETURN_IF_ERROR(validate_name(parameter, text, kMaxKeyTemplateBytes));
  const std::size_t position = text.find(kPlaceholder);
  if (position == std::string_view::npos || position != text.rfind(kPlaceholder)) {
    return make_error(ErrorCode::invalid_argument, "{} {} must contain {} exactly once, in place of the actor ID",
                      parameter, quote_key(text), kPlaceholder);
  }
  KeyTemplate parsed;
  parsed.head_ = text.substr(0, position);
  parsed.tail_ = text.substr(position + kPlaceholder.size());
  parsed.needs_check_ = kActorDirectoryPrefix.starts_with(parsed.head_);
  if (!is_reserved_prefix(parsed.head_)) return parsed;
  return make_error(ErrorCode::invalid_argument, "{} {} begins with {} or {}, which are reserved", parameter,
                    quote_key(text), quote_key(kSystemKeyBegin), quote_key(kActorDirectoryPrefix));
}

Result<void> KeyTemplate::check_actor_id(std::string_view actor_id) const {
  if (!needs_check_ || !is_reserved_prefix(make_prefix(actor_id))) return {};
  return make_error(ErrorCode::invalid_argument, "actor_id {} yields the reserved key prefix {}", quote_key(actor_id),
                    quote_key(make_prefix(actor_id)));
}

std::string KeyTemplate::make_prefix(std::string_view actor_id) const {
  return std::string(head_).append(actor_id).append(tail_);
}

}  // namespace tillerkv::client

// The names and keys of actor hosts. The directory of a set is ordinary rows, below kActorDirectoryPrefix, the set's
// length (1 byte) and the set:
//
//   "c"              -> request_prefix
//   "d" lease_id(8)  -> nothing            The host is draining.
//   "g" group(2)     -> varint lease_id    The group's owner. Any other value names none.
//
// Integers in keys are big-endian. A host's lease is named "~host/<length of the set>:<set>/<name>", and its pooled
// client IDs append "/<index>".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/keys.h"
#include "common/result.h"

namespace tillerkv::client {

inline constexpr std::string_view kActorDirectoryPrefix = "\xfe/a/";
inline constexpr std::string_view kHostNamePrefix = "~host/";

using GroupIndex = std::uint32_t;

#ifdef TILLERKV_TEST_HOOKS
// Seeded simulations lower it, so that each move of a group concerns their few actors.
inline GroupIndex actor_group_count = 16'384;
inline GroupIndex get_group_count() { return actor_group_count; }
#else
constexpr GroupIndex get_group_count() { return 16'384; }
#endif

GroupIndex compute_group(std::string_view actor_id);

// True for the lease names and the pooled client IDs of all hosts.
inline bool is_host_name(std::string_view name) { return name.starts_with(kHostNamePrefix); }
// Fails for those. `parameter` begins the message.
Result<void> refuse_host_name(std::string_view parameter, std::string_view name);
// Fails unless `value` has 1 to `max_bytes` bytes.
Result<void> validate_name(std::string_view parameter, std::string_view value, std::size_t max_bytes);

class ActorSetNames {
 public:
  explicit ActorSetNames(std::string_view actor_set);

  KeyRange get_directory_range() const { return get_prefix_range(key_prefix_); }
  std::string make_configuration_key() const { return key_prefix_ + 'c'; }
  std::string make_drain_key(std::uint64_t lease_id) const;
  std::string make_group_key(GroupIndex group) const;
  // Each returns nothing for another key of the directory.
  std::optional<std::uint64_t> parse_drain_key(std::string_view key) const;
  std::optional<GroupIndex> parse_group_key(std::string_view key) const;

  std::string make_lease_name(std::string_view host_name) const { return lease_prefix_ + std::string(host_name); }
  // Returns the host's name, or nothing unless the lease is that of a host of this set.
  std::optional<std::string_view> parse_lease_name(std::string_view lease_name) const;

 private:
  std::string key_prefix_;
  std::string lease_prefix_;
};

std::string encode_group_row(std::uint64_t lease_id);
// Returns 0 if `row` names no lease.
std::uint64_t decode_group_row(std::string_view row);

// A key prefix with a position for the actor ID.
class KeyTemplate {
 public:
  // `parameter` begins the message of an error.
  static Result<KeyTemplate> parse_template(std::string_view parameter, std::string_view text);

  // Fails if the prefix lies outside the application's keys.
  Result<void> check_actor_id(std::string_view actor_id) const;
  std::string make_prefix(std::string_view actor_id) const;

 private:
  std::string head_;
  std::string tail_;
  bool needs_check_ = false;  // The head alone does not keep a prefix among the application's keys.
};

}  // namespace tillerkv::client

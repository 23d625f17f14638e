// The ID with which every server of a cluster is configured: NAME:RANDOM_ID, with 16 hexadecimal digits as RANDOM_ID.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tillerkv {

std::string format_cluster_id(std::string_view name, std::uint64_t random_id);
// Returns the text before the colon, or all of it.
std::string_view get_cluster_name(std::string_view cluster_id);
// Absent unless `cluster_id` is a result of format_cluster_id with a `random_id` above 0.
std::optional<std::uint64_t> parse_random_id(std::string_view cluster_id);
// Returns whether two processes may exchange messages. A client may give only the name, or an empty string.
bool are_cluster_ids_compatible(std::string_view first_id, std::string_view second_id);

}  // namespace tillerkv

#include "protocol/cluster_id.h"

#include <fmt/format.h>

#include <charconv>

namespace tillerkv {

std::string format_cluster_id(std::string_view name, std::uint64_t random_id) {
  return fmt::format("{}:{:016x}", name, random_id);
}

std::string_view get_cluster_name(std::string_view cluster_id) { return cluster_id.substr(0, cluster_id.find(':')); }

std::optional<std::uint64_t> parse_random_id(std::string_view cluster_id) {
  const std::string_view digits = cluster_id.substr(cluster_id.find(':') + 1);
  std::uint64_t random_id = 0;
  std::from_chars(digits.begin(), digits.end(), random_id, 16);
  if (random_id == 0 || format_cluster_id(get_cluster_name(cluster_id), random_id) != cluster_id) return std::nullopt;
  return random_id;
}

bool are_cluster_ids_compatible(std::string_view first_id, std::string_view second_id) {
  return first_id.empty() || second_id.empty() || first_id == second_id || first_id == get_cluster_name(second_id) ||
         second_id == get_cluster_name(first_id);
}

}  // namespace tillerkv

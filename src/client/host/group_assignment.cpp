#include "client/host/group_assignment.h"

#include <xxhash.h>

#include <algorithm>

namespace tillerkv::client {
namespace {

struct Candidate {
  std::uint64_t name_hash;
  std::uint32_t host_index;
  std::uint32_t group_count = 0;
};

// One multiplication, because a takeover among 200 hosts computes 3,300,000 scores. Both arguments are hashes.
std::uint64_t compute_score(std::uint64_t name_hash, std::uint64_t group_hash) {
  const unsigned __int128 product = static_cast<unsigned __int128>(name_hash) * group_hash;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

}  // namespace

std::vector<std::uint32_t> assign_groups(std::span<const std::string> host_names, std::uint32_t group_count) {
  std::vector<Candidate> candidates;
  for (const std::string& name : host_names) {
    candidates.push_back({XXH3_64bits(name.data(), name.size()), static_cast<std::uint32_t>(candidates.size())});
  }
  std::vector<std::uint32_t> assignment(group_count);
  for (std::uint32_t group = 0; group < group_count; ++group) {
    const std::uint64_t group_hash = XXH3_64bits_withSeed("", 0, group);
    auto best = candidates.begin();
    std::uint64_t best_score = 0;
    for (auto candidate = best; candidate != candidates.end(); ++candidate) {
      if (const std::uint64_t score = compute_score(candidate->name_hash, group_hash); score > best_score) {
        best = candidate;
        best_score = score;
      }
    }
    assignment[group] = best->host_index;
    if (std::uint64_t{++best->group_count} * host_names.size() * 5 >= std::uint64_t{group_count} * 6) {
      candidates.erase(best);
    }
  }
  return assignment;
}

}  // namespace tillerkv::client

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tillerkv {

// A client ID with its hash, which an I/O thread can compute.
struct HashedClientId {
  std::string_view id;
  std::uint64_t hash = 0;
};

HashedClientId hash_client_id(std::string_view client_id);

// For a hash table whose keys are strings, and whose lookups use a HashedClientId.
struct ClientIdHash {
  using is_transparent = void;
  std::size_t operator()(const std::string& client_id) const { return hash_client_id(client_id).hash; }
  std::size_t operator()(const HashedClientId& client) const { return client.hash; }
};
struct ClientIdEqual {
  using is_transparent = void;
  bool operator()(const std::string& left, const std::string& right) const { return left == right; }
  bool operator()(const std::string& left, const HashedClientId& right) const { return left == right.id; }
};

}  // namespace tillerkv

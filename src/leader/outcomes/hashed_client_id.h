#pragma once

#include <cstdint>
#include <string_view>

namespace tillerkv {

// A client ID with its hash, which an I/O thread can compute.
struct HashedClientId {
  std::string_view id;
  std::uint64_t hash = 0;
};

HashedClientId hash_client_id(std::string_view client_id);

}  // namespace tillerkv

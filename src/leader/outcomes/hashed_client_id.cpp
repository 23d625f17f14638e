#include "leader/outcomes/hashed_client_id.h"

#include <xxhash.h>

namespace tillerkv {

HashedClientId hash_client_id(std::string_view client_id) {
  return {client_id, XXH3_64bits(client_id.data(), client_id.size())};
}

}  // namespace tillerkv

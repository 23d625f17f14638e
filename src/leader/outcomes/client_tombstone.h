// A deleted client's record is stored as the client row of a reserved ID, which is a keyed hash of its own. The hash
// key is in the row of another reserved ID. Both are therefore cached, replayed and restored like any client row.
// See journal/client-deletion.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tillerkv {

// The first deletion draws it, and it never changes. 0: no client has been deleted.
using TombstoneKey = std::uint64_t;

std::string_view get_tombstone_key_id();
std::string encode_tombstone_key(TombstoneKey key);
// Returns 0 for an empty `row`.
TombstoneKey decode_tombstone_key(std::string_view row);

std::string compute_tombstone_id(TombstoneKey key, std::string_view client_id);

}  // namespace tillerkv

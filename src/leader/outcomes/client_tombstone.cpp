#include "leader/outcomes/client_tombstone.h"

#include <openssl/hmac.h>

#include <array>

#include "common/logging.h"
#include "leader/outcomes/client_record.h"

namespace tillerkv {

std::string_view get_tombstone_key_id() { return kReservedClientIdPrefix; }

std::string encode_tombstone_key(TombstoneKey key) {
  ClientRecord record;
  std::string buffer;
  record.open_session(get_tombstone_key_id(), /*session_token=*/key, /*mutations=*/buffer);
  return std::string(record.encode_row(buffer));
}

TombstoneKey decode_tombstone_key(std::string_view row) {
  return ClientRecord::decode_row(row).value_or(ClientRecord()).get_session_token();
}

std::string compute_tombstone_id(TombstoneKey key, std::string_view client_id) {
  constexpr std::size_t kHashBytes = 16;
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  CHECK(HMAC(EVP_sha256(), &key, sizeof(key), reinterpret_cast<const unsigned char*>(client_id.data()),
             client_id.size(), hash.data(), nullptr) != nullptr);
  return std::string(kReservedClientIdPrefix).append(reinterpret_cast<const char*>(hash.data()), kHashBytes);
}

}  // namespace tillerkv

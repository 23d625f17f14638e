#include "runtime/keyed_hash.h"

#include <openssl/core_names.h>

#include <array>

#include "common/logging.h"
#include "runtime/openssl.h"

namespace tillerkv {

std::function<std::uint64_t(std::string_view)> create_keyed_hash(std::string_view secret) {
  constexpr std::size_t kKeyBytes = 16;
  const OpenSslLock lock;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CHECK(EVP_Digest(secret.data(), secret.size(), digest.data(), nullptr, EVP_sha256(), nullptr) == 1);
  const OpenSslPointer<EVP_MAC, EVP_MAC_free> algorithm(EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_SIPHASH, nullptr));
  CHECK(algorithm != nullptr);
  const std::shared_ptr<EVP_MAC_CTX> context(EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free);
  std::size_t hash_bytes = sizeof(std::uint64_t);
  const std::array parameters{OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &hash_bytes),
                              OSSL_PARAM_construct_end()};
  CHECK(context != nullptr && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return [context, digest](std::string_view message) {
    std::uint64_t hash = 0;
    std::size_t written_bytes = 0;
    CHECK(EVP_MAC_init(context.get(), digest.data(), kKeyBytes, nullptr) == 1 &&
          EVP_MAC_update(context.get(), reinterpret_cast<const unsigned char*>(message.data()), message.size()) == 1 &&
          EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(&hash), &written_bytes, sizeof(hash)) == 1);
    return hash;
  };
}

}  // namespace tillerkv

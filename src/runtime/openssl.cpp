#include "runtime/openssl.h"

#include <pthread.h>

#include "common/logging.h"
#include "runtime/descriptor.h"

namespace tillerkv {

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return describe_errno(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "no reason is known";
}

std::unique_lock<std::mutex> lock_openssl() {
  static std::mutex mutex;
  [[maybe_unused]] static const bool is_initialized = [] {
    // A client's threads may still run while the process exits.
    CHECK(OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
    CHECK(::pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); }) == 0);
    return true;
  }();
  return std::unique_lock(mutex);
}

}  // namespace tillerkv

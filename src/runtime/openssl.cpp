#include "runtime/openssl.h"

#include <pthread.h>

#include <mutex>
#include <tuple>
#include <utility>

#include "common/logging.h"
#include "runtime/descriptor.h"

namespace tillerkv {
namespace {

// A forked child could not unlock a recursive mutex, because its thread has another ID.
std::mutex mutex;
thread_local int lock_depth = 0;
thread_local bool is_thread_registered = false;

// OpenSSL would register a thread at its first call, and remove it after the thread's C++ destructors.
struct ThreadRegistration {
  ThreadRegistration() { std::ignore = ERR_peek_error(); }
  ~ThreadRegistration() {
    const OpenSslLock lock;
    OPENSSL_thread_stop();
  }
};

}  // namespace

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return describe_errno(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "no reason is known";
}

OpenSslLock::OpenSslLock() {
  [[maybe_unused]] static const bool is_initialized = [] {
    // A client's threads may still run while the process exits.
    CHECK(OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
    CHECK(::pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); }) == 0);
    return true;
  }();
  if (lock_depth++ == 0) mutex.lock();
  if (!std::exchange(is_thread_registered, true)) {
    static thread_local const ThreadRegistration registration;
  }
}

OpenSslLock::~OpenSslLock() {
  if (--lock_depth == 0) mutex.unlock();
}

void register_openssl_thread() {
  if (!is_thread_registered) const OpenSslLock lock;
}

}  // namespace tillerkv

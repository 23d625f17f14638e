#include "runtime/openssl.h"

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <latch>
#include <thread>

namespace tillerkv {
namespace {

using namespace std::chrono_literals;

// `fork` holds the same lock, so it cannot overlap what waits for it.
void expect_exit_waits_for_lock(const std::function<void()>& before_lock, const std::function<void()>& during_lock) {
  std::latch is_prepared(1);
  std::latch is_locked(1);
  std::atomic<bool> has_exited = false;
  const std::jthread observer([&] {
    std::jthread([&] {
      before_lock();
      is_prepared.count_down();
      is_locked.wait();
      during_lock();
    }).join();
    has_exited = true;
  });
  is_prepared.wait();
  const OpenSslLock lock;
  is_locked.count_down();
  std::this_thread::sleep_for(100ms);
  EXPECT_FALSE(has_exited);
}

TEST(OpenSslLockTest, CoversFirstCallOfThread) {
  expect_exit_waits_for_lock([] {}, register_openssl_thread);
}

TEST(OpenSslLockTest, CoversExitOfThread) {
  expect_exit_waits_for_lock(register_openssl_thread, [] {});
}

TEST(OpenSslLockTest, CoversFreeingOfObject) {
  KeyPointer key(EVP_PKEY_new());
  expect_exit_waits_for_lock([] {}, [&] { key.reset(); });
}

}  // namespace
}  // namespace tillerkv

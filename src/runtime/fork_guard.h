#pragma once

namespace tillerkv {

// While an object of this class exists, `fork` waits for it, for at most 1 s. For calls that take locks of the C
// library which a child would inherit in their locked state. The limit is for calls that wait for the network, without
// a lock.
class ForkGuard {
 public:
  // Must precede the start of any thread that creates a guard.
  static void register_fork_handlers();

  // Waits for the forks in progress.
  ForkGuard();
  ~ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
};

}  // namespace tillerkv

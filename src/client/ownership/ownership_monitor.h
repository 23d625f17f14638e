#pragma once

#include <deque>
#include <memory>
#include <string>

#include "client/client_core.h"

namespace tillerkv::client {

// Fences each session that a live lease has lost to another opening. It caches the lease's session index, which takes
// one subscription instead of a watch for each session. Use it only on the loop.
class OwnershipMonitor final : public std::enable_shared_from_this<OwnershipMonitor>, private CachedRange::Listener {
 public:
  OwnershipMonitor(ClientCore& core, std::uint64_t lease_id);
  ~OwnershipMonitor();

  // Compares the session with the index, once that includes its claim.
  void check_session(std::string client_id);

 private:
  void handle_range_write(Version version, const Mutation& mutation) override;
  void handle_range_load() override;
  void handle_range_change(CachedRange& /*range*/) override {}
  void schedule_checks(Duration delay);
  void run_checks();

  ClientCore& core_;
  const std::uint64_t lease_id_;
  CachedRange& index_;
  std::deque<std::string> unchecked_ids_;
  bool is_check_scheduled_ = false;
};

}  // namespace tillerkv::client

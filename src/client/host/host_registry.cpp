#include "client/host/host_registry.h"

#include "client/host/host_state.h"

namespace tillerkv::client {
namespace {

constexpr Duration kUsageCheckInterval = 1min;

}  // namespace

std::shared_ptr<ActorDirectory> HostRegistry::open_directory(const std::string& actor_set) {
  Entry& entry = directories_[actor_set];
  entry.is_used = true;
  if (entry.directory) return entry.directory;
  entry.directory = std::make_shared<ActorDirectory>(core_, actor_set);
  entry.directory->start_loading();
  schedule_usage_check(actor_set);
  return entry.directory;
}

void HostRegistry::schedule_usage_check(const std::string& actor_set) {
  core_.get_delays().schedule_task(core_.compute_deadline(kUsageCheckInterval), [this, actor_set] {
    if (core_.is_closed()) return;
    Entry& entry = directories_.at(actor_set);
    if (std::exchange(entry.is_used, false) || entry.directory->has_observers()) {
      return schedule_usage_check(actor_set);
    }
    entry.directory->close();
    directories_.erase(actor_set);
  });
}

void HostRegistry::close() {
  for (const auto& [lease_id, host] : std::exchange(hosts_, {})) host->stop_host();
  for (const auto& [actor_set, entry] : std::exchange(directories_, {})) entry.directory->close();
}

}  // namespace tillerkv::client

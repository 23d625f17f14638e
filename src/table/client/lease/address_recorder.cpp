#include "table/client/lease/address_recorder.h"

#include <set>

#include "common/logging.h"
#include "table/placement/name_list.h"

namespace tillerkv {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr std::size_t kMaxProbesPerTick = 16;

}  // namespace

AddressRecorder::AddressRecorder(EventLoop& loop, const ReplicaDiscovery& directory, LogControl& log)
    : directory_(directory),
      log_(log),
      probe_(loop, directory.get_identity(), std::bind_front(&AddressRecorder::record_probe_result, this)),
      tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  tick_timer_->start(kTickInterval);
}

void AddressRecorder::handle_tick() {
  tick_timer_->start(kTickInterval);
  const TopologyPtr topology = log_.get_topology();
  const auto is_recorded = [&](const std::string& address) { return is_table_address(*topology, address); };
  // append_topology adds the addresses.
  if (log_.can_change_topology() && !std::ranges::all_of(directory_.get_reported_seed_addresses(), is_recorded)) {
    log_.append_topology(*topology);
  }

  const std::vector<proto::Server> present_servers = directory_.get_present_servers();
  std::set<std::string_view> own_addresses;
  for (const proto::Server& server : present_servers) own_addresses.insert(server.address());
  for (const std::string& address : topology->foreign_addresses()) own_addresses.erase(address);
  std::vector<const std::string*> addresses;
  for (const std::string& address : topology->table_addresses()) {
    if (!own_addresses.contains(address)) addresses.push_back(&address);
  }
  for (std::size_t count = 0; count < std::min(addresses.size(), kMaxProbesPerTick); ++count) {
    probe_.probe_address(*addresses[probe_count_++ % addresses.size()]);
  }
}

// A later probe repeats a result that cannot be recorded now.
void AddressRecorder::record_probe_result(const std::string& address, bool is_foreign) {
  if (!log_.can_change_topology() || contains_name(log_.get_topology()->foreign_addresses(), address) == is_foreign)
    return;
  proto::Topology next = *log_.get_topology();
  if (is_foreign) {
    LOG_WARNING("another cluster with the same cluster ID now uses the address {}; remove it from --tables", address);
    next.add_foreign_addresses(address);
  } else {
    remove_name(*next.mutable_foreign_addresses(), address);
  }
  log_.append_topology(std::move(next));
}

}  // namespace tillerkv

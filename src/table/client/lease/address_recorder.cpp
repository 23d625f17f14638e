#include "table/client/lease/address_recorder.h"

namespace tillerkv {
namespace {

constexpr Duration kTickInterval = 1s;

}  // namespace

AddressRecorder::AddressRecorder(EventLoop& loop, const ReplicaDiscovery& discovery, LogControl& log)
    : discovery_(discovery), log_(log), tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  tick_timer_->start(kTickInterval);
}

void AddressRecorder::handle_tick() {
  tick_timer_->start(kTickInterval);
  const TopologyPtr topology = log_.get_topology();
  const auto is_recorded = [&](const std::string& address) { return is_table_address(*topology, address); };
  // append_topology adds the addresses.
  if (log_.can_change_topology() && !std::ranges::all_of(discovery_.get_reported_seed_addresses(), is_recorded)) {
    log_.append_topology(*topology);
  }
}

}  // namespace tillerkv

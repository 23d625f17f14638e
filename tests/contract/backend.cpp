#include "tests/contract/backend.h"

#include "table/client/quorum_store.h"
#include "tests/simulation/harness/simulation.h"
#include "tests/support/memory_store.h"

namespace tillerkv::contract {
namespace {

class MemoryBackend : public Backend {
 public:
  SimulatedNetwork& get_network() override { return network_; }
  std::unique_ptr<Store> create_store(SimulatedHost& host, EventLoop& loop) override {
    return create_memory_store(database_, hooks_, loop, host.get_address());
  }

 private:
  SimulatedScheduler scheduler_{1};
  SimulatedNetwork network_{scheduler_};
  MemoryDatabase database_;
  MemoryStoreHooks hooks_;
};

// Three table servers, and no node.
class TableBackend : public Backend {
 public:
  TableBackend() { CHECK(simulation_.start_cluster()); }

  SimulatedNetwork& get_network() override { return simulation_.get_network(); }
  std::unique_ptr<Store> create_store(SimulatedHost& host, EventLoop& loop) override {
    simulation::SimulatedCluster& cluster = simulation_.get_cluster();
    const Identity identity{.cluster_id = std::string(simulation::kClusterId),
                            .address = host.get_address(),
                            .incarnation = loop.draw_random() | 1};
    return create_quorum_store(cluster.get_tables().front().table_addresses, cluster.get_options().node.store, host,
                               loop, identity, StoreUse::lease);
  }

 private:
  static simulation::ClusterOptions create_options() {
    simulation::ClusterOptions options = simulation::get_default_options();
    options.node_count = 0;
    return options;
  }

  simulation::Simulation simulation_{1, create_options()};
};

}  // namespace

std::vector<std::string> list_backend_names() { return {"memory", "tables"}; }

std::unique_ptr<Backend> create_backend(const std::string& name) {
  if (name == "memory") return std::make_unique<MemoryBackend>();
  return std::make_unique<TableBackend>();
}

}  // namespace tillerkv::contract

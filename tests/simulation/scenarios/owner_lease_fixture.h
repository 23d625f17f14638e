#pragma once

#include "client/client_factory.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {

class OwnerLeaseFixture : public Scenario {
 protected:
  static constexpr Duration kTtl = 500ms;

  // A client on its own machine, with a lease.
  struct Engine {
    std::unique_ptr<SimulatedHost> host;
    Database database;
    OwnerLease lease;
  };

  void start_nodes(int node_count = 3) {
    ClusterOptions options = get_default_options();
    options.node_count = node_count;
    start_cluster(options, /*has_workload=*/false);
  }

  Engine& start_engine(const Machine& node, LeaseRenewal renew = LeaseRenewal::automatic) {
    const std::string name = fmt::format("engine-{}", engines_.size());
    auto host = std::make_unique<SimulatedHost>(get_network(), name + ":1");
    EventLoop& loop = host->create_loop("client");
    const Database database = require_value(create_database(loop, node.address, {}, &host->create_loop("renew")));
    const OwnerLease lease =
        require_value(wait_for(database.open_lease(name, {.ttl = kTtl, .value = "value", .renew = renew})));
    return engines_.emplace_back(std::move(host), database, lease);
  }

  static std::vector<CacheRange> make_ranges(const std::string& client_id) {
    return {{client_id + "/", client_id + "0"}};
  }

  static Future<Session> start_claim(const Engine& engine, const std::string& client_id,
                                     std::uint64_t expected_owner = 0) {
    return engine.database.open_session(
        client_id, {.cache_ranges = make_ranges(client_id), .lease = engine.lease, .expected_owner = expected_owner});
  }
  Session claim_actor(const Engine& engine, const std::string& client_id, std::uint64_t expected_owner = 0) {
    return require_value(wait_for(start_claim(engine, client_id, expected_owner)));
  }

  static Stream<SessionResult> start_claims(const Engine& engine, const std::vector<std::string>& client_ids) {
    std::vector<SessionRequest> requests;
    requests.reserve(client_ids.size());
    for (const std::string& client_id : client_ids) requests.push_back({client_id, make_ranges(client_id)});
    return engine.database.open_sessions(std::move(requests), {.lease = engine.lease});
  }

  // Reads until the stream ends, or yields nothing for `timeout`.
  template <typename T>
  std::vector<T> read_elements(const Stream<T>& stream, Duration timeout = 300ms) {
    std::vector<T> elements;
    while (true) {
      Result<std::vector<T>> batch = wait_for(stream.read_batch({.timeout = timeout}));
      if (!batch) EXPECT_EQ(get_result_name(batch), "timeout");
      if (!batch || batch->empty()) return elements;
      std::ranges::move(*batch, std::back_inserter(elements));
    }
  }

  static std::vector<std::string> make_client_ids(int count) {
    std::vector<std::string> client_ids;
    client_ids.reserve(count);
    for (int index = 0; index < count; ++index) client_ids.push_back(fmt::format("actor-{:06}", index));
    return client_ids;
  }

  static Future<void> start_increment(const Session& session) {
    return session.run([key = session.get_client_id() + "/count"](Transaction& transaction) -> Future<void> {
      co_return transaction.add(key, 1);
    });
  }

  std::vector<std::string> list_sessions(const Engine& reader, const Engine& owner) {
    return require_value(wait_for(reader.database.list_sessions(owner.lease.get_id())));
  }

  std::ptrdiff_t count_live_leases(const Engine& reader) {
    return std::ranges::count(require_value(wait_for(reader.database.list_leases())), true, &LeaseRecord::is_live);
  }

  void TearDown() override {
    engines_.clear();
    Scenario::TearDown();
  }

 private:
  std::deque<Engine> engines_;
};

}  // namespace tillerkv::simulation

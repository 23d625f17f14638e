#pragma once

#include "common/test_hooks.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {

// A cached session of the client ID "actor", and a second client that writes from outside.
class CachedSessionFixture : public Scenario {
 protected:
  void start_session(SessionOptions options = {.cache_ranges = {{"own/", "own0"}}},
                     ClusterOptions cluster_options = get_default_options()) {
    start_cluster(std::move(cluster_options), /*has_workload=*/false);
    database.emplace(connect_client(get_follower(0)));
    outside.emplace(connect_client(get_follower(1)));
    session.emplace(require_value(wait_for(database->open_session("actor", std::move(options)))));
  }

  void TearDown() override {
    session.reset();
    database.reset();
    outside.reset();
    Scenario::TearDown();
  }

  // Stops the cached ranges from advancing, until release_frames.
  void hold_notifications() {
    intercept_frames(FrameAction::postpone, [](const SimulatedFrame& frame) {
      return frame.get_type() == proto::Message::kSubscriptionReply && frame.service == Service::client;
    });
  }

  std::optional<Database> database;
  std::optional<Database> outside;
  std::optional<Session> session;
};

}  // namespace tillerkv::simulation

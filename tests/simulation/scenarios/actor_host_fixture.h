#pragma once

#include "client/client_factory.h"
#include "client/host/actor_names.h"
#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {

class ActorHostFixture : public Scenario {
 protected:
  using EventKind = ActorHostEvent::Kind;

  static constexpr Duration kTtl = 500ms;
  static constexpr std::string_view kSet = "players";

  // A client on its own machine, with an actor host.
  struct Engine {
    std::unique_ptr<SimulatedHost> machine;
    Database database;
    ActorHost host;
  };

  void SetUp() override { start_cluster(get_default_options(), /*has_workload=*/false); }
  void TearDown() override {
    engines_.clear();
    Scenario::TearDown();
  }

  static ActorHostOptions make_options(std::string name) {
    return {.name = std::move(name),
            .value = "address",
            .ttl = kTtl,
            .cache_prefixes = {"actor/{}/"},
            .request_prefix = "actor/{}/requests/"};
  }

  Engine& start_engine(const ActorHostOptions& options, const ConnectOptions& client = {}) {
    auto machine = std::make_unique<SimulatedHost>(get_network(), fmt::format("engine-{}:1", engines_.size()));
    EventLoop& loop = machine->create_loop("client");
    const Database database =
        require_value(create_database(loop, get_follower().address, client, &machine->create_loop("renew")));
    const ActorHost host = require_value(wait_for(database.open_actor_host(kSet, options)));
    wait_until([&] { return host.get_statistics().group_count > 0; });
    return engines_.emplace_back(std::move(machine), database, host);
  }
  Engine& start_engine(std::string name) { return start_engine(make_options(std::move(name))); }

  // Returns an ID of which `reader` finds `owner` to be the host.
  std::string find_actor(const Engine& reader, const Engine& owner, int first_number = 0) {
    for (int number = first_number;; ++number) {
      std::string actor_id = std::to_string(number);
      if (require_value(wait_for(reader.database.locate_actor(kSet, actor_id))) == owner.host.get_lease())
        return actor_id;
    }
  }

  static std::string make_log_key(std::string_view actor_id) { return fmt::format("actor/{}/log", actor_id); }

  // Appends `text` to the actor's log, and yields the new log.
  static Future<std::string> append_text(const Engine& engine, const std::string& actor_id, const std::string& text,
                                         const ActorCallOptions& options = {}) {
    const auto append = [key = make_log_key(actor_id), text](Transaction& transaction) -> Future<std::string> {
      const Result<std::optional<std::string>> log = co_await transaction.get(key);
      if (!log) co_return std::unexpected(log.error());
      std::ignore = transaction.set(key, log->value_or("") + text);
      co_return log->value_or("") + text;
    };
    return engine.host.run(actor_id, append, options);
  }

  std::string read_log(std::string_view actor_id) {
    return get_value(connect_client(get_leader()), make_log_key(actor_id)).value_or("");
  }

  // Reads until the stream ends, or yields nothing for 50 ms.
  std::vector<ActorHostEvent> read_events(const Stream<ActorHostEvent>& stream) {
    std::vector<ActorHostEvent> events;
    while (true) {
      const Result<std::vector<ActorHostEvent>> batch = wait_for(stream.read_batch({.timeout = 50ms}));
      if (!batch || batch->empty()) return events;
      events.insert(events.end(), batch->begin(), batch->end());
    }
  }

  // Holds the frames of `type` that `engine` sends or receives.
  void hold_frames(const Engine& engine, proto::Message::BodyCase type) {
    intercept_frames(FrameAction::hold, [address = engine.machine->get_address(), type](const SimulatedFrame& frame) {
      return (frame.source_address == address || frame.target_address == address) && frame.get_type() == type;
    });
  }

  // Holds the commits of `engine`, but not its renewals, which have their own connections.
  void hold_commits(const Engine& engine) {
    intercept_frames(FrameAction::hold, [address = engine.machine->get_address()](const SimulatedFrame& frame) {
      return frame.source_address == address && frame.get_type() == proto::Message::kCommitRequest &&
             frame.decode_message().commit_request().kind() == proto::CommitRequest::COMMIT;
    });
  }

 private:
  std::deque<Engine> engines_;
};

}  // namespace tillerkv::simulation

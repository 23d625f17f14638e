// Shard replicas, a scripted log and a reading node on the simulated runtime, with a model of the expected rows.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/operations.h"
#include "protocol/release.h"
#include "table/client/reads/read_router.h"
#include "table/shard/shard_replica.h"
#include "tests/support/memory_row_store.h"
#include "tests/unit/shard/scripted_log.h"

namespace tillerkv {

// Servers are named by single letters, so that "abc" lists three.
struct ShardSpec {
  std::string begin;
  std::string replicas;
  std::string incoming;
};

struct TestServer {
  MemoryRowState disk;
  std::function<Result<void>(RowStoreOperation)> inject_error;  // Optional; may be replaced at any time.
  PinUsage pin_usage;
  std::unique_ptr<SimulatedHost> host;  // Null while the server is stopped.
  std::unique_ptr<ShardReplica> replica;
  std::unique_ptr<Link> link;  // From the node: subscribed to the status, and used for direct reads.
  proto::ShardStatus status;   // The newest that has the shards; empty while the link is closed.
  proto::ShardStatus newest_status;
  std::optional<proto::ReadReply> direct_reply;
  int read_count = 0;  // Requests with keys or ranges from nodes.
};

struct TestNode {
  TestNode(SimulatedNetwork& network, const std::string& address, const ReadRouterOptions& options = {});

  SimulatedHost host;
  EventLoop& loop;
  ReplicaDiscovery directory;
  ReadRouter router;
};

proto::ReadRequest request_keys(const std::vector<std::string>& keys, Version version = 0);
proto::ReadRequest request_range(const std::string& begin, const std::string& end, Version version = 0);
ErrorCode get_error_code(const proto::ReadReply& reply);
ShardOptions get_test_options();

class ShardCluster {
 public:
  // Starts the servers "a" to "e", and waits until they have applied the first record.
  explicit ShardCluster(const std::vector<ShardSpec>& shards, ShardOptions options = get_test_options(),
                        std::uint64_t seed = 1);
  ~ShardCluster();

  void start_server(char name);
  void stop_server(char name, CrashMode mode = CrashMode::reset);
  // Restarts server `name` without the versions before the newest, as after damage to its history.
  void discard_history(char name);
  TestServer& get_server(char name) { return servers_.at(name); }
  static std::string get_address(char name) { return std::string(1, name) + ":1"; }

  Version commit_mutations(const std::vector<Mutation>& mutations);
  // Commits the keys "k000" and upward in one record.
  Version commit_rows(int row_count, const std::string& value);
  void change_shards(const std::vector<ShardSpec>& shards);
  // Advances the GC watermark past all earlier commits.
  void expire_history();
  // Commits a mutation every 10 ms.
  void run_commits(Duration duration);

  // Each sets known_point to the log's point unless it is present, and passes a successful reply to check_reply.
  void start_read(proto::ReadRequest request, ReadRouter::Callback callback, TestNode* source = nullptr);
  proto::ReadReply read_routed(const proto::ReadRequest& request);
  proto::ReadReply read_direct(char name, proto::ReadRequest request);
  // Reads every key from server `name`, and returns the row count.
  int scan_server(char name, const std::string& begin = "", const std::string& end = std::string(kKeySpaceEnd));

  // Whether the server reports the log's topology, and all of its shards as durable.
  bool is_durable(char name);
  bool wait_until_durable(char name) {
    return scheduler.run_until([&] { return is_durable(name); });
  }

  std::size_t reply_bytes = 200;                      // Of the servers that start from now on.
  ClusterVersion cluster_version = kClusterVersion4;  // Of the next change_shards.
  SimulatedScheduler scheduler;
  SimulatedNetwork network{scheduler};
  ScriptedLog log{network};
  TestNode node{network, "node:1"};

 private:
  // Adds a test failure unless `reply` makes progress and equals the model at its version.
  void check_reply(const proto::ReadRequest& request, const proto::ReadReply& reply) const;
  void connect_server(char name);

  ShardOptions options_;
  MemoryRowState model_state_;
  std::unique_ptr<RowStore> model_;
  std::map<char, TestServer> servers_;
};

}  // namespace tillerkv

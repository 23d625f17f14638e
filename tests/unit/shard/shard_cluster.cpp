#include "tests/unit/shard/shard_cluster.h"

#include <gtest/gtest.h>

#include "common/logging.h"
#include "table/placement/gc_planning.h"

namespace tillerkv {
namespace {

constexpr std::string_view kServerNames = "abcde";

}  // namespace

TestNode::TestNode(SimulatedNetwork& network, const std::string& address, const ReadRouterOptions& options)
    : host(network, address),
      loop(host.create_loop("node")),
      directory(loop, {.address = address}, /*is_node=*/true, {ScriptedLog::kAddress}, {}),
      router(loop, directory, options) {}

proto::ReadRequest request_keys(const std::vector<std::string>& keys, Version version) {
  proto::ReadRequest request;
  request.set_version(version);
  request.set_timeout_ms(2000);
  for (const std::string& key : keys) append_string(*request.mutable_keys(), key);
  return request;
}

proto::ReadRequest request_range(const std::string& begin, const std::string& end, Version version) {
  proto::ReadRequest request = request_keys({}, version);
  proto::RangeRequest& range = *request.add_ranges();
  range.set_begin(begin);
  range.set_end(end);
  return request;
}

ErrorCode get_error_code(const proto::ReadReply& reply) { return decode_error(reply.error()).code; }

ShardOptions get_test_options() {
  return {.read_thread_count = 2, .version_retention = 2s, .pin_duration = 4s, .flush_interval = 500ms};
}

ShardCluster::ShardCluster(const std::vector<ShardSpec>& shards, ShardOptions options, std::uint64_t seed)
    : scheduler(seed), options_(std::move(options)), model_(*make_memory_row_store_factory(model_state_)(false)) {
  change_shards(shards);
  for (const char name : kServerNames) {
    start_server(name);
    connect_server(name);
  }
  network.set_filter([this](const SimulatedFrame& frame) {
    if (frame.get_type() == proto::Message::kReadRequest && frame.source_address.starts_with("node")) {
      const proto::ReadRequest request = frame.decode_message().read_request();
      if (!request.keys().empty() || !request.ranges().empty()) ++get_server(frame.target_address.front()).read_count;
    }
    return FrameAction::deliver;
  });
  for (const char name : kServerNames) CHECK(wait_until_durable(name));
}

ShardCluster::~ShardCluster() {
  for (const char name : kServerNames) stop_server(name);
}

void ShardCluster::start_server(char name) {
  TestServer& server = servers_[name];
  server.host = std::make_unique<SimulatedHost>(network, get_address(name));
  MemoryRowStoreOptions store_options{.reply_bytes = reply_bytes};
  store_options.inject_error = [&server](RowStoreOperation operation) {
    const auto inject_error = server.inject_error;  // It may block, and be replaced meanwhile.
    return inject_error ? inject_error(operation) : Result<void>();
  };
  store_options.get_pin_usage = [&server] { return server.pin_usage; };
  server.replica = std::make_unique<ShardReplica>(*server.host, Identity{.name = {name}, .address = get_address(name)},
                                                  std::vector<std::string>{ScriptedLog::kAddress}, options_,
                                                  make_memory_row_store_factory(server.disk, store_options),
                                                  [](const TopologyPtr&, const CommitPoint&) {});
}

void ShardCluster::stop_server(char name, CrashMode mode) {
  TestServer& server = get_server(name);
  if (server.host) server.host->crash(mode);
  server.replica.reset();
  server.host.reset();
  connect_server(name);
}

void ShardCluster::discard_history(char name) {
  TestServer& server = get_server(name);
  CHECK(scheduler.run_until([&] { return server.status.flushed_index() == log.get_point().index; }));
  stop_server(name);
  server.disk.gc_watermark = log.get_point().version;
  start_server(name);
  CHECK(wait_until_durable(name));
}

void ShardCluster::connect_server(char name) {
  TestServer& server = get_server(name);
  server.status = server.newest_status = {};
  Channel::Handlers handlers;
  handlers.handle_open = [&server] {
    proto::Message message;
    message.mutable_shard_status_request();
    server.link->send_message(message);
  };
  handlers.handle_message = [&server](proto::Message& message) {
    if (message.has_read_reply()) server.direct_reply = message.read_reply();
    if (message.has_shard_status()) server.newest_status = message.shard_status();
    if (message.shard_status().has_shards()) server.status = message.shard_status();
    return Result<void>();
  };
  handlers.handle_close = [&server](const Error&) { server.status = server.newest_status = {}; };
  server.link =
      std::make_unique<Link>(node.loop, Identity{}, get_address(name), Service::shard, 1s, std::move(handlers));
}

Version ShardCluster::commit_mutations(const std::vector<Mutation>& mutations) {
  std::string packed;
  for (const Mutation& mutation : mutations) append_mutation(packed, mutation);
  ShardStatuses statuses;
  for (const auto& [name, server] : servers_) statuses[{&name, 1}] = &server.newest_status;
  log.set_gc_state(plan_gc_state(log.get_topology(), statuses, log.get_gc_state().watermark));
  const VersionedMutations entry{log.append_record(packed).version, packed};
  CHECK(model_->write_mutations({&entry, 1}, "").has_value());
  return entry.version;
}

Version ShardCluster::commit_rows(int row_count, const std::string& value) {
  std::vector<std::string> keys(row_count);
  std::vector<Mutation> mutations;
  for (int index = 0; index < row_count; ++index) {
    keys[index] = fmt::format("k{:03}", index);
    mutations.push_back({MutationType::set, keys[index], value});
  }
  return commit_mutations(mutations);
}

void ShardCluster::change_shards(const std::vector<ShardSpec>& shards) {
  proto::Topology topology;
  topology.set_cluster_version(cluster_version);
  const auto add_server = [&](const std::string& name, const std::string& address) {
    proto::Server& server = *topology.add_servers();
    server.set_name(name);
    server.set_address(address);
  };
  add_server(ScriptedLog::kName, ScriptedLog::kAddress);
  topology.add_log_members(ScriptedLog::kName);
  for (const char name : kServerNames) add_server({name}, get_address(name));
  for (const ShardSpec& spec : shards) {
    proto::Shard& shard = *topology.add_shards();
    shard.set_begin(spec.begin);
    for (const char name : spec.replicas) shard.add_replicas(std::string{name});
    for (const char name : spec.incoming) shard.add_incoming(std::string{name});
  }
  log.append_record("", topology);
}

void ShardCluster::expire_history() {
  for (const Version version = log.get_point().version; log.get_gc_state().watermark < version; scheduler.run_for(1s)) {
    commit_mutations({{MutationType::clear, "absent", ""}});
  }
}

void ShardCluster::run_commits(Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
    commit_mutations({{MutationType::set, "k000", std::to_string(log.get_point().version)}});
    scheduler.run_for(10ms);
  }
}

void ShardCluster::check_reply(const proto::ReadRequest& request, const proto::ReadReply& reply) const {
  if (reply.has_error()) return;
  ASSERT_LE(reply.version(), reply.known_point().version());
  ASSERT_LE(reply.version(), log.get_point().version);
  ASSERT_TRUE(request.version() != 0 ? reply.version() == request.version()
                                     : reply.version() >= request.known_point().version());
  ASSERT_EQ(reply.ranges_size(), request.ranges_size());
  bool has_progress = !reply.values().empty() || (request.keys().empty() && request.ranges().empty());
  // Restricts the request to the part that the reply claims to cover.
  proto::ReadRequest covered = request;
  for (int index = 0; index < reply.ranges_size(); ++index) {
    proto::RangeRequest& range = *covered.mutable_ranges(index);
    const proto::RangeReply& result = reply.ranges(index);
    if (result.has_resume_key())
      *(range.is_reverse() ? range.mutable_begin() : range.mutable_end()) = result.resume_key();
    has_progress |= !result.has_resume_key() || range.begin() < range.end();
    ASSERT_TRUE(!result.has_resume_key() || range.limit() == 0 || result.row_count() < range.limit());
  }
  ASSERT_TRUE(has_progress);
  proto::ReadReply expected;
  ASSERT_TRUE(model_->read_rows(covered, reply.version(), expected).has_value());
  ASSERT_EQ(escape_bytes(reply.values()), escape_bytes(expected.values().substr(0, reply.values().size())));
  for (int index = 0; index < reply.ranges_size(); ++index) {
    ASSERT_EQ(escape_bytes(reply.ranges(index).rows()), escape_bytes(expected.ranges(index).rows()));
    ASSERT_EQ(reply.ranges(index).row_count(), expected.ranges(index).row_count());
  }
}

void ShardCluster::start_read(proto::ReadRequest request, ReadRouter::Callback callback, TestNode* source) {
  if (!source) source = &node;
  if (!request.has_known_point()) encode_point(log.get_point(), *request.mutable_known_point());
  source->loop.post([this, source, request = std::move(request), callback = std::move(callback)]() mutable {
    source->router.read_rows(request, [this, request, callback = std::move(callback)](proto::ReadReply& reply) mutable {
      check_reply(request, reply);
      callback(reply);
    });
  });
}

proto::ReadReply ShardCluster::read_routed(const proto::ReadRequest& request) {
  std::optional<proto::ReadReply> result;
  start_read(request, [&](proto::ReadReply& reply) { result = reply; });
  CHECK(scheduler.run_until([&] { return result.has_value(); }));
  return *result;
}

proto::ReadReply ShardCluster::read_direct(char name, proto::ReadRequest request) {
  TestServer& server = get_server(name);
  CHECK(scheduler.run_until([&] { return server.link->is_open(); }));
  if (!request.has_known_point()) encode_point(log.get_point(), *request.mutable_known_point());
  server.direct_reply.reset();
  node.loop.post([&] {
    proto::Message message;
    *message.mutable_read_request() = request;
    server.link->send_message(message);
  });
  CHECK(scheduler.run_until([&] { return server.direct_reply.has_value(); }));
  check_reply(request, *server.direct_reply);
  return *server.direct_reply;
}

int ShardCluster::scan_server(char name, const std::string& begin, const std::string& end) {
  const proto::ReadReply reply = read_direct(name, request_range(begin, end));
  if (reply.has_error()) {
    ADD_FAILURE() << "server " << name << ": " << reply.error().message();
    return -1;
  }
  const proto::RangeReply& range = reply.ranges(0);
  return static_cast<int>(range.row_count()) +
         (range.has_resume_key() ? scan_server(name, range.resume_key(), end) : 0);
}

bool ShardCluster::is_durable(char name) {
  const proto::ShardStatus& status = get_server(name).status;
  return status.topology_index() == log.get_topology().index() && status.flushed_index() != 0 && !status.has_error() &&
         std::ranges::all_of(status.shards(), &proto::ShardReport::is_durable);
}

}  // namespace tillerkv

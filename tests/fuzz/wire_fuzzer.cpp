// Sends messages to a running simulated cluster. No message may crash a server. Messages that a client may send must
// also leave the cluster able to commit; those on the other services carry a server's authority, and can stop it.
#include "leader/role/request_list.h"
#include "protocol/commit_encoding.h"
#include "protocol/log_record.h"
#include "protocol/operations.h"
#include "protocol/topology.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/simulation/harness/simulation.h"

namespace tillerkv::simulation {
namespace {

using google::protobuf::FieldDescriptor;

constexpr int kMaxMessageCount = 48;

std::string consume_mutations(FuzzedDataProvider& input) {
  std::string mutations;
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) {
    const auto type = static_cast<MutationType>(input.ConsumeIntegralInRange(0, 5));
    const std::string key = consume_key(input);
    append_mutation(mutations, {type, key, type == MutationType::add ? "12345678" : consume_key(input)});
  }
  return mutations;
}

proto::Topology consume_topology(FuzzedDataProvider& input) {
  std::vector<proto::Server> servers(input.ConsumeIntegralInRange(1, 4));
  for (std::size_t index = 0; index < servers.size(); ++index) servers[index].set_name(fmt::format("table{}", index));
  proto::Topology topology = create_initial_topology(servers, input.ConsumeIntegralInRange(1, 3));
  topology.set_index(consume_number(input));
  if (input.ConsumeBool()) topology.add_log_learners(consume_key(input));
  if (input.ConsumeBool()) topology.add_log_outgoing(consume_key(input));
  if (input.ConsumeBool()) topology.add_log_incoming(consume_key(input));
  topology.set_is_log_joint(input.ConsumeBool());
  if (input.ConsumeBool()) topology.mutable_shards(0)->add_incoming(consume_key(input));
  return topology;
}

// Fields that hold a packed list or a record get one that is mostly well-formed.
std::string consume_string(FuzzedDataProvider& input, const FieldDescriptor& field) {
  std::string bytes;
  if (field.name() == "mutations") return consume_mutations(input);
  if (field.name() == "records") {
    const RecordHeader header{consume_number(input), consume_number(input), consume_number(input),
                              consume_number(input)};
    append_entry(bytes, consume_number(input), consume_mutations(input));
    const proto::Topology topology = consume_topology(input);
    return LogRecord::create(header, bytes, input.ConsumeBool() ? &topology : nullptr)->get_bytes();
  }
  if (field.name() == "leader_address") return fmt::format("node{}:1", input.ConsumeIntegralInRange(0, 2));
  if (field.name() == "requests") {
    proto::CommitRequest request;
    request.set_mutations(consume_mutations(input));
    append_listed_request(bytes, {.connection_id = 1, .encoded = encode_commit_request(request)});
    std::string encoded;
    encode_request_list(bytes, input.ConsumeBool(), encoded);
    return consume_key(input) + encoded + consume_key(input);
  }
  if (field.name() == "reads" || field.name() == "keys") {
    for (int count = 2 * input.ConsumeIntegralInRange(0, 2); count > 0; --count)
      append_string(bytes, consume_key(input));
    return bytes;
  }
  bytes = consume_key(input);
  if (field.type() == FieldDescriptor::TYPE_STRING) std::erase_if(bytes, [](char byte) { return (byte & 0x80) != 0; });
  return bytes;
}

void fill_message(FuzzedDataProvider& input, google::protobuf::Message& message);

void fill_field(FuzzedDataProvider& input, google::protobuf::Message& message, const FieldDescriptor* field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return fill_message(input, field->is_repeated() ? *reflection.AddMessage(&message, field)
                                                      : *reflection.MutableMessage(&message, field));
    case FieldDescriptor::CPPTYPE_STRING:
      return field->is_repeated() ? reflection.AddString(&message, field, consume_string(input, *field))
                                  : reflection.SetString(&message, field, consume_string(input, *field));
    case FieldDescriptor::CPPTYPE_UINT64:
      if (!field->is_repeated()) reflection.SetUInt64(&message, field, consume_number(input));
      return;
    case FieldDescriptor::CPPTYPE_UINT32:
      if (!field->is_repeated()) reflection.SetUInt32(&message, field, consume_number(input));
      return;
    case FieldDescriptor::CPPTYPE_ENUM:
      return reflection.SetEnumValue(&message, field, static_cast<int>(consume_number(input)));
    case FieldDescriptor::CPPTYPE_BOOL:
      return reflection.SetBool(&message, field, input.ConsumeBool());
    default:
      return;
  }
}

void fill_message(FuzzedDataProvider& input, google::protobuf::Message& message) {
  if (message.GetDescriptor() == proto::Topology::descriptor() && input.ConsumeBool()) {
    return message.CopyFrom(consume_topology(input));
  }
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    for (int count = input.ConsumeIntegralInRange(0, field->is_repeated() ? 2 : 1); count > 0; --count) {
      fill_field(input, message, field);
    }
  }
}

// Returns a message and its service: mostly a request that the service accepts, otherwise any message or raw bytes.
std::pair<Service, proto::Message> consume_message(FuzzedDataProvider& input) {
  using enum Service;
  constexpr std::pair<Service, const char*> kRequests[] = {
      {client, "commit_request"},  {client, "read_request"},  {client, "pin_request"},      {peer, "commit_request"},
      {peer, "peer_report"},       {shard, "read_request"},   {shard, "pin_request"},       {log, "append_request"},
      {log, "append_request"},     {log, "vote_request"},     {log, "release_request"},     {log, "fetch_request"},
      {log, "follow_request"},     {log, "follow_progress"},  {log, "notice_request"},      {log, "trust_request"},
      {log, "initialize_request"}, {peer, "request_batches"}, {proxied, "request_batches"}, {proxy, "request_batches"},
      {proxy, "proxy_request"}};
  const auto [service, name] = input.PickValueInArray(kRequests);
  proto::Message message;
  const int choice = input.ConsumeIntegralInRange(0, 15);
  if (choice == 15) {
    // A frame that does not parse only closes the connection.
    if (!message.ParseFromString(input.ConsumeRandomLengthString(64))) message.Clear();
  } else if (choice == 14) {
    const auto* bodies = proto::Message::descriptor();
    fill_field(input, message, bodies->field(input.ConsumeIntegralInRange(0, bodies->field_count() - 1)));
  } else {
    fill_field(input, message, proto::Message::descriptor()->FindFieldByName(name));
  }
  return {service, message};
}

void send_messages(FuzzedDataProvider& input) {
  ClusterOptions options = get_default_options();
  options.node_count = 2;
  Simulation simulation(/*seed=*/1, options);
  SimulatedScheduler& scheduler = simulation.get_scheduler();
  CHECK(simulation.start_cluster());
  CHECK(scheduler.run_until([&] { return simulation.get_monitor().get_commit_index() > 1; }));

  SimulatedHost host(simulation.get_network(), "fuzzer:1");
  EventLoop& loop = host.create_loop("fuzzer");
  const Identity identity{std::string(kClusterId), consume_key(input), "fuzzer:1", 1};
  std::map<std::pair<std::string, Service>, std::unique_ptr<Channel>> channels;
  const bool is_client = input.ConsumeBool();
  for (int count = 0; count < kMaxMessageCount && input.remaining_bytes() > 0; ++count) {
    auto [service, message] = consume_message(input);
    if (is_client) service = Service::client;
    SimulatedCluster& cluster = simulation.get_cluster();
    auto& machines = service == Service::log || service == Service::shard ? cluster.get_tables() : cluster.get_nodes();
    const std::pair key(machines[input.ConsumeIntegralInRange<int>(0, std::ssize(machines) - 1)].address, service);
    loop.post([&, key, message] {
      if (!channels[key]) {
        channels[key] = std::make_unique<Channel>(
            loop, loop.connect(key.first, key.second), identity, 10s, Role::read_only,
            Channel::Handlers{.handle_message = [](proto::Message&) { return Result<void>(); },
                              .handle_close = [&channels, key](const Error&) { channels.erase(key); }});
      }
      LOG_INFO("sending to {}: {}", key.first, message.ShortDebugString());
      channels[key]->send_message(message);
    });
    scheduler.run_for(3ms);
  }
  scheduler.run_for(700ms);
  if (is_client) {
    Transaction transaction = simulation.connect_client(simulation.get_cluster().get_nodes()[0]).begin();
    CHECK(transaction.set("a", "value"));
    Future<Version> commit = transaction.commit();
    CHECK(scheduler.run_until([&] { return commit.await_ready(); }) && commit.await_resume());
  }
  host.crash();
}

}  // namespace
}  // namespace tillerkv::simulation

// TILLERKV_VERBOSITY=1 prints the messages and the servers' logs.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const char* verbosity = std::getenv("TILLERKV_VERBOSITY");
  tillerkv::simulation::enable_logging(verbosity ? std::stoi(verbosity) : 0);
  FuzzedDataProvider input(data, size);
  tillerkv::simulation::send_messages(input);
  return 0;
}

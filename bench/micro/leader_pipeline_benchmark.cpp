// The leader alone, on the threads that it has in a server: three that read, parse, validate and reply over loopback
// TCP, one that deduplicates, checks conflicts and encodes log records, and one that sorts and merges the conflict
// index. The log is omitted: a record counts as committed once it is encoded. Further threads stand for the nodes.
// The traffic is that of actor hosts: `arcade` commits of sessions that an owner lease holds, each with a read of a
// group row. A commit that conflicts is repeated with a reservation.
#include <benchmark/benchmark.h>

#include <ctime>
#include <future>
#include <thread>

#include "bench/arcade/action.h"
#include "common/logging.h"
#include "leader/pipeline/commit_pipeline.h"
#include "leader/role/peer_service.h"
#include "leader/role/request_list.h"
#include "protocol/channel.h"
#include "protocol/commit_encoding.h"
#include "runtime/posix_host.h"

namespace tillerkv::bench {
namespace {

constexpr std::uint32_t kActorCount = 10'000'000;
constexpr std::size_t kStateBytes = 160;
constexpr std::uint32_t kNodeCount = 10;
constexpr std::uint32_t kEnginesPerNode = 20;
constexpr std::uint32_t kGroupCount = 16'384;
// The versions by which the read of a group row is older than the other reads.
constexpr Version kDirectoryLag = 20'000;
constexpr std::uint64_t kLeaseId = 1;
constexpr std::size_t kRequestsInFlight = 8000;
constexpr Duration kIdleTimeout = 10s;
constexpr Duration kMeasuredDuration = 5s;
constexpr RecordHeader kBase{.epoch = 2, .index = 1, .last_version = 1};

std::string make_client_id(std::uint32_t client) { return make_key("benchmark-client-", client); }

void add_operations(const Action& action, proto::CommitRequest& request) {
  const auto read_key = [&](const std::string& key) { append_read_range(*request.mutable_reads(), {key, ""}); };
  const auto read_items = [&](ActorId actor) {
    const KeyRange range = make_item_range(actor);
    append_read_range(*request.mutable_reads(), {range.begin, range.end});
  };
  const auto set_key = [&](const std::string& key, std::size_t size) {
    append_mutation(*request.mutable_mutations(), {MutationType::set, key, std::string(size, 'v')});
  };
  const auto update_integer = [&](const std::string& key) {
    read_key(key);
    set_key(key, sizeof(std::int64_t));
  };
  for (std::uint32_t index = 0; index < action.state_read_count; ++index) {
    const std::string key = make_state_key(action.actor, action.state_indexes[index]);
    read_key(key);
    if (index < action.state_write_count) set_key(key, kStateBytes);
  }
  if (action.type == ActionType::use_item) {
    read_key(make_wallet_key(action.actor));
    read_items(action.actor);
    set_key(make_item_key(action.actor, action.actor * kItemsPerActor), kItemBytes);
  } else if (action.type == ActionType::trade) {
    update_integer(make_wallet_key(action.actor));
    update_integer(make_wallet_key(action.seller));
    read_items(action.seller);
    const std::uint32_t item_id = action.seller * kItemsPerActor;
    append_mutation(*request.mutable_mutations(), {MutationType::clear, make_item_key(action.seller, item_id), ""});
    set_key(make_item_key(action.actor, item_id), kItemBytes);
  } else if (action.type == ActionType::guild_deposit) {
    update_integer(make_wallet_key(action.actor));
    update_integer(make_bank_key(action.actor));
  }
}

// Keeps its share of the requests in flight. Each has the newest snapshot that the node knows of.
class LoadNode {
 public:
  LoadNode(EventLoop& loop, const std::string& address, const ActorDistribution& actors, std::uint32_t node_index,
           std::uint32_t client_count)
      : actors_(actors),
        node_index_(node_index),
        random_(node_index + 1),
        sequences_(client_count / kNodeCount, kSessionSequenceBase),
        calls_(kRequestsInFlight / kNodeCount),
        channel_(loop, loop.connect(address, Service::peer), {}, kIdleTimeout, Role::server,
                 {.handle_open = [this] { fill_window(); },
                  .handle_message = [this](proto::Message& message) { return handle_replies(message.reply_batches()); },
                  .handle_close = [](const Error& error) { CHECK_EQ(error.message, ""); }}) {}

 private:
  struct Call {
    Action action;
    std::uint32_t session_index = 0;
    std::uint64_t reservation_token = 0;
  };

  void fill_window() {
    for (std::uint32_t index = 0; index < sequences_.size(); ++index) idle_sessions_.push_back(index);
    for (std::size_t index = 0; index < calls_.size(); ++index) start_call(index);
    send_batch();
  }

  void send_batch() {
    proto::Message message;
    proto::RequestBatch& batch = *message.mutable_request_batches()->add_batches();
    batch.set_path_number(1);
    batch.set_requests(std::exchange(requests_, {}));
    channel_.send_message(message);
  }

  Result<void> handle_replies(const proto::ReplyBatches& replies) {
    for (const proto::ReplyBatch& batch : replies.batches()) {
      snapshot_version_ = std::max(snapshot_version_, batch.known_point().version());
      for (const proto::CommitReply& reply : batch.replies()) handle_reply(reply);
    }
    send_batch();
    return {};
  }

  void handle_reply(const proto::CommitReply& reply) {
    CHECK(reply.has_conflict_range() || (!reply.has_error() && reply.version() > kBase.last_version));
    Call& call = calls_[reply.id()];
    if (reply.has_error()) {
      if (call.reservation_token == 0) call.reservation_token = random_.draw_integer(1, ~std::uint32_t{0});
      send_request(reply.id());
    } else {
      idle_sessions_.push_back(call.session_index);
      start_call(reply.id());
    }
  }

  void start_call(std::size_t index) {
    calls_[index] = {draw_action(actors_.draw_actor(random_), {kActorCount, 0}, actors_, random_),
                     idle_sessions_.front()};
    idle_sessions_.pop_front();
    send_request(index);
  }

  void send_request(std::size_t index) {
    const Call& call = calls_[index];
    std::uint64_t& sequence = sequences_[call.session_index];
    proto::CommitRequest& request = request_;
    request.Clear();
    request.set_id(index);
    request.set_client_id(make_client_id(call.session_index * kNodeCount + node_index_));
    request.set_generation(1);
    if (is_session_sequence(sequence)) {
      request.set_delivered_first(kSessionSequenceBase + 1);
      request.set_delivered_last(sequence);
    }
    request.set_sequence(++sequence);
    request.set_snapshot_version(snapshot_version_);
    request.set_reservation_token(call.reservation_token);
    request.set_reservation_ms(call.reservation_token == 0 ? 0 : 100);
    append_read_range(*request.mutable_reads(), {make_key("\xfe/players/", call.action.actor % kGroupCount), ""});
    const Version directory_version = std::max(snapshot_version_, kBase.last_version + kDirectoryLag) - kDirectoryLag;
    append_read_group(*request.mutable_read_groups(), sequence, {directory_version}, request.reads().size());
    add_operations(call.action, request);
    append_listed_request(
        requests_, {.connection_id = call.session_index % kEnginesPerNode, .encoded = encode_commit_request(request)});
  }

  const ActorDistribution& actors_;
  std::uint32_t node_index_;
  Random random_;
  std::vector<std::uint64_t> sequences_;
  std::deque<std::uint32_t> idle_sessions_;
  std::vector<Call> calls_;
  Version snapshot_version_ = kBase.last_version;
  proto::CommitRequest request_;
  std::string requests_;
  Channel channel_;
};

// Encodes each batch as a log record, and reports it as committed in the next iteration of the loop.
class EncodingStore final : public FencedLog, public RowReader, public Administration {
 public:
  EncodingStore(EventLoop& loop, std::function<void(const CommitPoint&)> handle_commit)
      : loop_(loop), handle_commit_(std::move(handle_commit)) {}

  void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) override {
    LogRecordPtr record = LogRecord::create({kBase.epoch, ++last_index_, last_version, history_time_ms}, entries, {});
    loop_.post([this, record = std::move(record)] { handle_commit_(record->get_header().get_point()); });
  }
  RestoreState get_restore_state() const override { return {}; }
  // Only the owner leases are read, and no commit waits for them.
  void read_rows(RowQuery /*query*/, Callback /*callback*/) override {}

  // The pipeline calls none of these for commits of cached client IDs.
  const RecordHeader& get_epoch_start() const override { std::abort(); }
  CommitPoint get_commit_point() const override { std::abort(); }
  std::uint64_t confirm_lease() override { std::abort(); }
  void set_standbys(std::vector<std::string> /*addresses*/) override { std::abort(); }
  void pin_version(Version /*version*/) override { std::abort(); }
  Result<void> append_restore_state(const RestoreState& /*state*/) override { std::abort(); }
  Result<void> execute_command(std::string_view /*command*/) override { std::abort(); }
  StoreStatus get_status() const override { std::abort(); }

 private:
  EventLoop& loop_;
  std::function<void(const CommitPoint&)> handle_commit_;
  std::uint64_t last_index_ = kBase.index;
};

struct Sample {
  Instant time;
  double lease_cpu_seconds;
  double decision_count;
  double commit_count;
  double reservation_count;
  double retained_version_count;
  std::size_t index_bytes;
};

class Leader {
 public:
  Leader(Host& host, std::uint32_t client_count)
      : loop_(host.create_loop("lease")),
        resolver_(options_, kBase, make_executor(host.create_loop("index"))),
        store_(loop_,
               [this](const CommitPoint& point) {
                 commit_point_ = point;
                 pipeline_.handle_commit();
               }),
        pipeline_(loop_, store_, store_, store_, options_, resolver_, commit_point_,
                  [this](OriginId origin, PendingReply& reply) { peers_.send_reply(origin, std::move(reply)); }),
        peers_(host, loop_, {}, options_,
               {.handle_open = [] {},
                .handle_close = [](ChannelId) {},
                .handle_request = [this](const PeerService::Peer&,
                                         PendingRequest&& pending) { pipeline_.submit_request(std::move(pending)); }}) {
    std::string buffer;
    resolver_.get_leases().finish_load();
    CHECK_EQ(resolver_.get_leases().open_lease({}, kBase.last_version, buffer).row.id(), kLeaseId);
    for (std::uint32_t client = 0; client < client_count; ++client) {
      ClientRecord record;
      record.open_session(make_client_id(client), /*session_token=*/client + 1, buffer);
      record.set_owner(kLeaseId, kBase.last_version);
      resolver_.add_client_row(make_client_id(client), {record.encode_row(buffer)});
    }
  }

  // For a thread other than the loop's.
  Sample take_sample() {
    std::packaged_task<Sample()> task([this] { return read_counters(); });
    std::future<Sample> sample = task.get_future();
    loop_.post(std::move(task));
    return sample.get();
  }

 private:
  Sample read_counters() const {
    timespec cpu_time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
    proto::NodeStatus status;
    pipeline_.describe_pipeline(status);
    auto& counters = *status.mutable_counters();
    const ConflictIndex& index = resolver_.get_conflict_index();
    return {loop_.get_time(),
            static_cast<double>(cpu_time.tv_sec) + static_cast<double>(cpu_time.tv_nsec) * 1e-9,
            static_cast<double>(counters["leader_commits_total"] + counters["leader_rejections_conflict_total"]),
            static_cast<double>(counters["leader_commits_total"]),
            static_cast<double>(counters["leader_reservations_total"]),
            static_cast<double>(resolver_.get_committed_version() - index.get_floor()),
            index.get_memory_bytes()};
  }

  LeaderOptions options_;
  EventLoop& loop_;
  Resolver resolver_;
  CommitPoint commit_point_ = kBase.get_point();
  EncodingStore store_;
  CommitPipeline pipeline_;
  PeerService peers_;
};

// Arguments: the number of client IDs, and the seconds at full speed that precede the measurement and fill the history.
void run_pipeline(benchmark::State& state) {
  const auto client_count = static_cast<std::uint32_t>(state.range(0));
  const ActorDistribution actors(compute_actor_probabilities(kActorCount, 0.6));
  const auto host = PosixHost::create({.listen_address = "127.0.0.1:0", .tls_directory = ""}).value();
  Leader leader(*host, client_count);
  std::deque<LoadNode> nodes;
  for (std::uint32_t index = 0; index < kNodeCount; ++index) {
    nodes.emplace_back(host->create_loop("node"), fmt::format("127.0.0.1:{}", host->get_listen_port()), actors, index,
                       client_count);
  }
  host->start();
  std::this_thread::sleep_for(std::chrono::seconds(state.range(1)));
  const Sample first = leader.take_sample();
  while (state.KeepRunning()) std::this_thread::sleep_for(kMeasuredDuration);
  const Sample last = leader.take_sample();
  host->stop();

  const double seconds = std::chrono::duration<double>(last.time - first.time).count();
  const double decision_count = last.decision_count - first.decision_count;
  const double commit_count = last.commit_count - first.commit_count;
  state.counters["transactions_per_s"] = decision_count / seconds;
  state.counters["lease_thread_ns"] = (last.lease_cpu_seconds - first.lease_cpu_seconds) * 1e9 / decision_count;
  state.counters["abort_ratio"] = 1 - commit_count / decision_count;
  state.counters["reservations_per_s"] = (last.reservation_count - first.reservation_count) / seconds;
  state.counters["index_mib"] = static_cast<double>(last.index_bytes >> 20);
  state.counters["history_s"] = last.retained_version_count * seconds / commit_count;
}

BENCHMARK(run_pipeline)->ArgNames({"clients", "warmup_s"})->ArgsProduct({{50'000, 2'000'000}, {2, 30}})->Iterations(1);

}  // namespace
}  // namespace tillerkv::bench

BENCHMARK_MAIN();

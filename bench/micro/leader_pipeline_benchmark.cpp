// The leader's work for one arcade commit, without sockets: parse, validate, deduplicate, check, and encode the record.
#include <benchmark/benchmark.h>

#include "bench/arcade/action.h"
#include "leader/resolver.h"
#include "protocol/validation.h"
#include "wire.pb.h"

namespace tillerkv::bench {
namespace {

constexpr std::uint32_t kActorCount = 2'000'000;
constexpr std::size_t kBatchSize = 256;
constexpr std::size_t kSnapshotLagBatches = 4;
constexpr std::size_t kStateBytes = 160;
constexpr std::uint64_t kHistorySeconds = 30;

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

class PipelineDriver {
 public:
  PipelineDriver(std::uint64_t rate, std::uint32_t client_count)
      : rate_(rate), actors_(compute_actor_probabilities(kActorCount, 0.6)), sequences_(client_count) {
    for (std::uint32_t client = 0; client < client_count; ++client)
      resolver_.add_client_row(make_client_id(client), {});
  }

  void generate_batch() {
    const Version lag = kSnapshotLagBatches * kBatchSize;
    for (std::string& frame : frames_) {
      const Action action = draw_action(actors_.draw_actor(random_), {kActorCount, 0}, actors_, random_);
      const std::uint32_t client = action.actor % sequences_.size();
      proto::Message message;
      proto::CommitRequest& request = *message.mutable_commit_request();
      request.set_client_id(make_client_id(client));
      request.set_delivered_first(std::min<std::uint64_t>(1, sequences_[client]));
      request.set_delivered_last(sequences_[client]);
      request.set_sequence(++sequences_[client]);
      request.set_snapshot_version(std::max(resolver_.get_committed_version(), lag + 1) - lag);
      add_operations(action, request);
      message.SerializeToString(&frame);
    }
  }

  // Returns the number of rejections, or nothing if a request was not decided.
  std::optional<std::size_t> decide_batch() {
    std::size_t rejection_count = 0;
    for (const std::string& frame : frames_) {
      proto::Message message;
      proto::CommitReply reply;
      if (!message.ParseFromString(frame) || !validate_commit_request(message.commit_request(), Role::server) ||
          resolver_.decide_request(message.commit_request(), nullptr, reply)) {
        return std::nullopt;
      }
      rejection_count += reply.has_error();
    }
    const std::uint64_t history_time_ms = ++batch_count_ * kBatchSize * 1000 / rate_;
    const Resolver::Batch batch = resolver_.seal_batch(history_time_ms);
    benchmark::DoNotOptimize(
        LogRecord::create({2, batch_count_, batch.last_version, history_time_ms}, batch.entries, nullptr));
    resolver_.set_committed_version(batch.last_version);
    return rejection_count;
  }

  const Resolver& get_resolver() const { return resolver_; }

 private:
  static std::string make_client_id(std::uint32_t client) { return make_key("benchmark-client-", client); }

  std::uint64_t rate_;
  ActorDistribution actors_;
  Random random_{1};
  std::vector<std::uint64_t> sequences_;
  Resolver resolver_{{}, {.epoch = 1, .index = 1, .last_version = 1}};
  std::array<std::string, kBatchSize> frames_;
  std::uint64_t batch_count_ = 0;
};

// Arguments: the commit rate that sets the size of 30 s of history, and the number of client IDs.
void run_pipeline(benchmark::State& state) {
  const auto rate = static_cast<std::uint64_t>(state.range(0));
  PipelineDriver driver(rate, state.range(1));
  for (std::uint64_t count = 0; count < kHistorySeconds * rate; count += kBatchSize) {
    driver.generate_batch();
    driver.decide_batch();
  }
  std::size_t rejection_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    driver.generate_batch();
    state.ResumeTiming();
    const auto count = driver.decide_batch();
    if (!count) return state.SkipWithError("a request was not decided");
    rejection_count += *count;
  }
  const auto transaction_count = static_cast<double>(state.iterations() * kBatchSize);
  const ConflictIndex& index = driver.get_resolver().get_conflict_index();
  state.SetItemsProcessed(static_cast<std::int64_t>(transaction_count));
  state.counters["abort_ratio"] = static_cast<double>(rejection_count) / transaction_count;
  state.counters["index_mib"] = static_cast<double>(index.get_memory_bytes() >> 20);
  state.counters["history_s"] = static_cast<double>(driver.get_resolver().get_committed_version() - index.get_floor()) /
                                static_cast<double>(rate);
}

BENCHMARK(run_pipeline)->ArgsProduct({{60'000, 300'000, 1'000'000}, {4096, kActorCount}})->Iterations(20'000);

}  // namespace
}  // namespace tillerkv::bench

BENCHMARK_MAIN();

#include "import/publisher.h"

#include <set>

#include "import/archive_wait.h"

namespace tillerkv {
namespace {

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 1s;

struct ShardProgress {
  std::vector<RowTotals> server_totals;
  RowTotals totals;  // Of the rows that any of them holds.
  bool is_ready = false;
  int sealed_server_count = 0;
};

std::shared_ptr<proto::Message> create_request(proto::StagingRequest::Kind kind, const proto::ImportShard& shard) {
  auto message = std::make_shared<proto::Message>();
  proto::StagingRequest& request = *message->mutable_staging_request();
  request.set_kind(kind);
  request.mutable_shard()->set_begin(shard.begin());
  request.mutable_shard()->set_end(shard.end());
  return message;
}

Future<proto::StagingReply> send_in_slot(JobClient& client, std::string name, std::shared_ptr<proto::Message> message) {
  const std::vector names = {name};
  std::ignore = co_await client.acquire_slots(names);
  Result<proto::StagingReply> reply = co_await client.send_staging_request(name, std::move(message));
  client.release_slots(names);
  co_return reply;
}

// Asks every server, because the others' replies show that a failure is that of one server.
Future<void> count_rows(JobClient& client, const proto::ImportShard& shard, ShardProgress& progress) {
  Result<void> result;
  for (const std::string& name : shard.servers()) {
    auto reply = co_await send_in_slot(client, name, create_request(proto::StagingRequest::COUNT, shard));
    if (reply) {
      progress.totals = std::max(progress.totals, progress.server_totals.emplace_back(decode_totals(reply->totals())));
    } else if (result) {
      result = std::unexpected(std::move(reply.error()));
    }
  }
  co_return result;
}

// Each server may have missed other files, if they were absent in turn.
Future<void> count_distinct_files(JobClient& client, const proto::ImportShard& shard, ShardProgress& progress) {
  std::set<std::string> file_names;
  for (const std::string& name : shard.servers()) {
    const auto message = create_request(proto::StagingRequest::COUNT, shard);
    message->mutable_staging_request()->set_needs_file_names(true);
    auto reply = co_await send_in_slot(client, name, message);
    CO_RETURN_IF_ERROR(reply);
    file_names.insert(reply->file_names().begin(), reply->file_names().end());
  }
  RowTotals totals;
  for (const std::string& name : file_names) totals += StagedName::parse_name(name).value_or(StagedName()).totals;
  progress.totals = std::max(progress.totals, totals);
  co_return {};
}

// Makes the other servers send their files to the first.
Future<void> gather_files(JobClient& client, const proto::ImportShard& shard) {
  for (int index = 1; index < shard.servers_size(); ++index) {
    const auto message = create_request(proto::StagingRequest::COUNT, shard);
    message->mutable_staging_request()->add_relay_servers(shard.servers(0));
    CO_RETURN_IF_ERROR(co_await send_in_slot(client, shard.servers(index), message));
  }
  co_return {};
}

// The first server with all rows sends them to those that have joined the shard during the import, or lost their disk.
Future<void> seal_shard(JobClient& client, const proto::ImportShard& shard, ShardProgress& progress) {
  std::vector<std::string> incomplete_names;
  for (int index = 0; index < shard.servers_size(); ++index) {
    if (progress.server_totals[index] != progress.totals) incomplete_names.push_back(shard.servers(index));
  }
  if (std::ssize(incomplete_names) == shard.servers_size()) co_return co_await gather_files(client, shard);
  progress.is_ready = incomplete_names.empty() && !shard.is_moving();
  for (int index = 0; index < shard.servers_size(); ++index) {
    if (progress.server_totals[index] != progress.totals) continue;
    const auto message = create_request(proto::StagingRequest::SEAL, shard);
    *message->mutable_staging_request()->mutable_totals() = encode_totals(progress.totals);
    for (const std::string& name : std::exchange(incomplete_names, {}))
      message->mutable_staging_request()->add_relay_servers(name);
    auto reply = co_await send_in_slot(client, shard.servers(index), message);
    CO_RETURN_IF_ERROR(reply);
    progress.is_ready &= reply->is_complete();
    progress.sealed_server_count += reply->is_complete();
  }
  co_return {};
}

using ShardStep = Future<void> (*)(JobClient&, const proto::ImportShard&, ShardProgress&);

Future<void> run_for_shards(ShardStep step, JobClient& client, const proto::ImportReply& state,
                            std::vector<ShardProgress>& shards) {
  std::vector<Future<void>> futures;
  futures.reserve(shards.size());
  for (int index = 0; index < state.shards_size(); ++index)
    futures.push_back(step(client, state.shards(index), shards[index]));
  return wait_for_all(std::move(futures));
}

RowTotals sum_shard_totals(std::span<const ShardProgress> shards) {
  RowTotals totals;
  for (const ShardProgress& shard : shards) totals += shard.totals;
  return totals;
}

// Fails with `conflict` while the servers are working. `shards` has a new element for each shard of `state`.
Future<void> try_publish_job(JobClient& client, std::shared_ptr<const proto::ImportReply> state,
                             const StagedCopyTracker& archives, std::vector<ShardProgress>& shards) {
  const RowTotals expected = sum_part_totals(state->job());
  CO_RETURN_IF_ERROR(co_await run_for_shards(count_rows, client, *state, shards));
  // No repetition removes a staged file, so only the end of the job helps.
  if (const RowTotals totals = sum_shard_totals(shards); totals.row_count > expected.row_count) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the table servers hold {} rows instead of {}, since an earlier attempt has divided the input "
                         "differently; start the job again",
                         totals.row_count, expected.row_count);
  }
  if (sum_shard_totals(shards) != expected) {
    CO_RETURN_IF_ERROR(co_await run_for_shards(count_distinct_files, client, *state, shards));
  }
  if (const RowTotals totals = sum_shard_totals(shards); totals != expected) {
    co_return make_error(ErrorCode::range_lost, "the table servers hold {} of the {} staged rows", totals.row_count,
                         expected.row_count);
  }
  CO_RETURN_IF_ERROR(co_await run_for_shards(seal_shard, client, *state, shards));
  if (const auto count = std::ranges::count(shards, false, &ShardProgress::is_ready); count > 0) {
    co_return make_error(ErrorCode::conflict, "{} of {} shards are merging or copying their files, or moving", count,
                         shards.size());
  }
  std::vector<RowTotals> shard_totals;
  std::ranges::transform(shards, std::back_inserter(shard_totals), &ShardProgress::totals);
  proto::ImportRequest request;
  request.set_layout_hash(state->layout_hash());
  request.set_shard_totals(encode_shard_totals(shard_totals));
  for (const std::uint64_t id : archives.get_required_archive_ids()) request.add_required_archive_ids(id);
  co_return co_await client.send_step(proto::ImportRequest::PUBLISH, std::move(request));
}

}  // namespace

Future<Version> publish_staged_job(JobClient& client, std::function<void(std::string_view)> report_wait) {
  CO_RETURN_IF_ERROR(co_await client.send_step(proto::ImportRequest::QUERY));
  // Runs from the first error after the last progress. The servers restart work that has failed, so their being busy
  // is no progress.
  std::optional<Instant> deadline;
  Instant move_deadline = Instant::max();  // Runs while the moves of the shards are stalled.
  int max_sealed_count = 0;
  StagedCopyTracker archives;
  for (Duration delay = kMinPollInterval;; delay = std::min(delay * 5 / 4, kMaxPollInterval)) {
    CO_RETURN_IF_ERROR(client.check_job());
    const std::shared_ptr<const proto::ImportReply> state = client.get_state();
    if (!is_job_active(state->job())) co_return state->job().version();
    std::vector<ShardProgress> shards(state->shards_size());
    archives.add_reply(*state, client.get_time());
    Result<void> result = co_await try_publish_job(client, state, archives, shards);
    if (result) continue;
    int sealed_count = 0;
    for (const ShardProgress& shard : shards) sealed_count += shard.sealed_server_count;
    if (sealed_count > max_sealed_count) deadline.reset();
    max_sealed_count = std::max(max_sealed_count, sealed_count);
    const bool is_working = result.error().code == ErrorCode::conflict;
    if (!is_working && !deadline) deadline = client.compute_deadline(result.error());
    if (!state->are_moves_stalled()) {
      move_deadline = Instant::max();
    } else if (is_working) {
      move_deadline = std::min(move_deadline, client.compute_deadline(result.error()));
      result.error().message += ", and no move is copying rows";
    }
    Instant retry_deadline = is_working ? move_deadline : *deadline;
    if (is_working && std::ranges::all_of(shards, &ShardProgress::is_ready) && !archives.get_description().empty()) {
      result.error().message = archives.get_description();
      if (const std::optional<Instant> stall_time = archives.get_stall_time()) {
        retry_deadline = client.compute_deadline(result.error()) - (client.get_time() - *stall_time);
      }
    }
    if (delay == kMaxPollInterval) report_wait("waiting to publish: " + result.error().message);
    CO_RETURN_IF_ERROR(co_await client.wait_for_retry(result.error(), retry_deadline, delay));
    CO_RETURN_IF_ERROR(co_await client.send_step(proto::ImportRequest::QUERY));
    // The servers also remove their files when the job ends.
    if (result.error().code == ErrorCode::range_lost && client.get_state()->layout_hash() == state->layout_hash()) {
      co_return std::unexpected(std::move(result.error()));
    }
  }
}

}  // namespace tillerkv

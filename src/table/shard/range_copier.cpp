#include "table/shard/range_copier.h"

#include <ranges>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/operations.h"
#include "protocol/rows.h"
#include "table/shard/chunk_history.h"

namespace tillerkv {
namespace {

constexpr Duration kReadTimeout = 5s;
constexpr Duration kSnapshotReadTimeout = 2s;
constexpr Duration kHedgeDelay = 250ms;
constexpr Duration kRetryDelay = 100ms;
// A chunk occupies a read thread of its source and the apply thread of its target, for about 1 ms each at this size.
constexpr std::uint32_t kMaxChunkRows = 1024;
// The rate limit lets this much unused time be made up for.
constexpr Duration kBurstDuration = 5ms;
constexpr std::size_t kMaxRetainedBytes = std::size_t{256} << 20;

// The leader would take a long wait for the rate limit for a stalled copy.
std::uint32_t get_chunk_row_limit(const ShardOptions& options) {
  return std::min<std::uint32_t>(kMaxChunkRows, options.copy_rows_per_second);
}

Result<void> fill_limited_chunk(const proto::ReadReply& reply, std::uint32_t row_limit, Chunk& chunk) {
  if (reply.has_error()) return std::unexpected(decode_error(reply.error()));
  if (reply.version() != chunk.version || reply.ranges_size() != 1) {
    return make_error(ErrorCode::protocol_error, "reply has version {} and {} ranges", reply.version(),
                      reply.ranges_size());
  }
  const proto::RangeReply& range = reply.ranges(0);
  if (range.has_resume_key()) chunk.range.end = std::min(chunk.range.end, range.resume_key());
  chunk.mutations.reserve(range.rows().size() + std::min<std::size_t>(range.row_count(), range.rows().size()));
  ByteReader rows(range.rows());
  std::string_view last_key;
  for (; !rows.is_at_end(); ++chunk.row_count) {
    const Mutation mutation{MutationType::set, rows.read_string(), rows.read_string()};
    last_key = mutation.key;
    if (mutation.key < chunk.range.begin || mutation.key >= chunk.range.end) rows.invalidate();
    append_mutation(chunk.mutations, mutation);
  }
  // A scan that reaches its limit has no resume key.
  if (chunk.row_count >= row_limit) chunk.range.end = std::min(chunk.range.end, get_successor_key(last_key));
  if (rows.is_valid() && chunk.range.begin < chunk.range.end) return {};
  return make_error(ErrorCode::protocol_error, "reply has malformed rows or makes no progress");
}

}  // namespace

Result<void> fill_chunk(const proto::ReadReply& reply, Chunk& chunk) {
  return fill_limited_chunk(reply, kMaxChunkRows, chunk);
}

RangeCopier::RangeCopier(EventLoop& loop, const ReplicaDiscovery& directory, const ShardOptions& options,
                         Handlers handlers)
    : loop_(loop),
      directory_(directory),
      options_(options),
      handlers_(std::move(handlers)),
      timer_(loop.create_timer([this] { advance_transfers(); })) {}

void RangeCopier::restart_copying(ShardWriter* writer) {
  const auto is_unassigned = [writer](const Transfer& transfer) {
    return !writer || std::ranges::none_of(writer->get_assigned(), [&](const KeyRange& range) {
      return range.begin <= transfer.chunk.range.begin && transfer.get_end() <= range.end;
    });
  };
  if (std::erase_if(transfers_, is_unassigned) > 0) count_probe("copy_cancelled");
  writer_ = writer;
  if (writer) {
    starts_.set_assigned_ranges(writer->get_assigned());
  } else {
    starts_ = {};
    // As after a restart, the new copy does not wait for the cost of rows that were discarded.
    next_request_time_ = resume_time_ = {};
    last_chunk_cost_ = {};
    resume_written_bytes_ = 0;
  }
  timer_->start(Duration::zero());
}

void RangeCopier::keep_records(std::span<const LogRecordPtr> records) {
  for (Transfer& transfer : transfers_) {
    if (transfer.chunk.version == 0) continue;
    for (const LogRecordPtr& record : records) {
      transfer.chunk.later_records.push_back(record);
      transfer.retained_bytes += record->get_bytes().size();
    }
    if (transfer.retained_bytes > kMaxRetainedBytes) abandon_transfer(transfer);
  }
}

Version RangeCopier::limit_gc_watermark(Version gc_watermark) const {
  for (const Transfer& transfer : transfers_) {
    if (transfer.chunk.version != 0) gc_watermark = std::min(gc_watermark, transfer.chunk.version);
    if (!transfer.past_chunks.empty()) gc_watermark = std::min(gc_watermark, transfer.past_chunks.back().version);
    if (!transfer.snapshot_versions.empty()) gc_watermark = std::min(gc_watermark, transfer.snapshot_versions.front());
  }
  return gc_watermark;
}

void RangeCopier::abandon_transfer(Transfer& transfer) {
  count_probe("copy_abandoned");
  transfer = {.chunk = {.range = {transfer.chunk.range.begin, transfer.end}},
              .release_time = loop_.get_time() + kRetryDelay};
  timer_->start(Duration::zero());
}

std::optional<KeyRange> RangeCopier::find_next_range() {
  const ShardLayout& layout = writer_->get_layout();
  const proto::Topology& topology = *layout.topology;
  for (int visited_count = 0; visited_count < topology.shards_size(); ++visited_count) {
    shard_cursor_ = (shard_cursor_ + 1) % topology.shards_size();
    const proto::Shard& shard = topology.shards(shard_cursor_);
    if (!is_shard_assigned(shard, directory_.get_identity().name)) continue;
    std::optional<KeyRange> missing =
        layout.available.find_missing(shard.begin(), get_shard_end(topology, shard_cursor_));
    if (missing && std::ranges::none_of(transfers_, [&](const Transfer& transfer) {
          return transfer.chunk.range.begin < missing->end && missing->begin < transfer.get_end();
        })) {
      return missing;
    }
  }
  return std::nullopt;
}

void RangeCopier::advance_transfers() {
  if (!writer_ || !writer_->has_missing_ranges()) {
    starts_.clear_starts();
    return router_.reset();
  }
  if (!router_) {
    router_ = std::make_unique<ReadRouter>(loop_, directory_,
                                           ReadRouterOptions{.min_hedge_delay = kHedgeDelay,
                                                             .affinity_margin = Duration::zero(),
                                                             .excluded_server = directory_.get_identity().name});
  }
  const Instant now = loop_.get_time();
  std::erase_if(transfers_,
                [now](const Transfer& transfer) { return transfer.release_time.value_or(Instant::max()) <= now; });
  while (std::ssize(transfers_) < options_.parallel_copy_count) {
    std::optional<KeyRange> range = find_next_range();
    if (!range) break;
    transfers_.push_back({.chunk = {.range = std::move(*range)}});
  }
  if (should_pause_requests()) return timer_->start(kRetryDelay);
  for (Transfer& transfer : transfers_) {
    if (transfer.chunk.version != 0 || transfer.release_time) continue;
    if (now < next_request_time_) return timer_->start(std::min(next_request_time_ - now, kRetryDelay));
    // Charging the expected cost now spaces the requests, which would otherwise start and end together.
    transfer.charged_cost = last_chunk_cost_;
    next_request_time_ = std::max(next_request_time_, now - kBurstDuration) + transfer.charged_cost;
    request_chunk(transfer);
  }
  timer_->start(kRetryDelay);
}

// While flushes are behind, copies write at most as many bytes as the log, so neither can starve the other. On a full
// disk the last buffer is left to the log.
bool RangeCopier::should_pause_requests() const {
  const RowStoreStatistics statistics = handlers_.get_store_statistics();
  return statistics.is_flush_behind &&
         (statistics.is_out_of_space || writer_->get_written_bytes() < resume_written_bytes_);
}

void RangeCopier::request_chunk(Transfer& transfer) {
  transfer.chunk.version = writer_->get_position().point.version;
  transfer.end = transfer.chunk.range.end;
  // Otherwise a part that this server has dropped would exclude the older snapshots from the whole chunk.
  transfer.chunk.range = writer_->get_layout().past.find_uniform_prefix(transfer.chunk.range);
  transfer.copy_options.set_digest_seed(loop_.draw_random());
  transfer.read_id = ++last_read_id_;
  send_read(transfer, transfer.chunk.range, transfer.chunk.version, kReadTimeout);
}

// Concurrent reads carry one digest, so several may return the same rows. The first snapshot is therefore read alone,
// and the replies of the others are limited to the size of one full chunk.
void RangeCopier::request_snapshots(Transfer& transfer) {
  const Chunk& last_chunk = transfer.get_last_chunk();
  const std::size_t max_count =
      transfer.past_chunks.empty() || transfer.has_concurrent_read_failed ? 1 : transfer.snapshot_versions.size();
  transfer.snapshot_read_count =
      std::clamp<std::size_t>(kReadReplyBytes / (last_chunk.mutations.size() + 1), 1, max_count);
  transfer.read_id = ++last_read_id_;
  for (const Version version :
       transfer.snapshot_versions | std::views::reverse | std::views::take(transfer.snapshot_read_count)) {
    send_read(transfer, last_chunk.range, version, kSnapshotReadTimeout);
  }
}

void RangeCopier::send_read(Transfer& transfer, const KeyRange& range, Version version, Duration timeout) {
  proto::ReadRequest request;
  request.set_version(version);
  encode_point(writer_->get_position().point, *request.mutable_known_point());
  request.set_timeout_ms(to_milliseconds(timeout));
  *request.mutable_copy_options() = transfer.copy_options;
  if (transfer.snapshot_read_count > 1)
    request.mutable_copy_options()->set_max_changed_bytes(kReadReplyBytes / transfer.snapshot_read_count);
  proto::RangeRequest& range_request = *request.add_ranges();
  range_request.set_begin(range.begin);
  range_request.set_end(range.end);
  range_request.set_limit(transfer.snapshot_versions.empty() ? get_chunk_row_limit(options_) : kMaxChunkRows);
  router_->read_rows(std::move(request), [this, read_id = transfer.read_id, version](proto::ReadReply& reply) {
    handle_reply(read_id, version, reply);
  });
}

void RangeCopier::handle_reply(std::uint64_t read_id, Version version, proto::ReadReply& reply) {
  const auto transfer = std::ranges::find(transfers_, read_id, &Transfer::read_id);
  if (transfer == transfers_.end()) return;
  if (!transfer->snapshot_versions.empty()) {
    transfer->snapshot_replies[version] = std::move(reply);
    if (transfer->snapshot_replies.size() < transfer->snapshot_read_count) return;
    if (!add_snapshot_rows(*transfer)) {
      *transfer = {.chunk = {.range = {transfer->chunk.range.begin, transfer->end}},
                   .failed_versions = std::move(transfer->failed_versions),
                   .omitted_versions = std::move(transfer->omitted_versions)};
      return timer_->start(Duration::zero());
    }
  } else if (const Result<void> result = add_newest_rows(*transfer, reply); !result) {
    log_message(result.error().code == ErrorCode::transaction_too_old ? LogLevel::debug : LogLevel::warning,
                "cannot copy the rows from {}: {}", quote_key(transfer->chunk.range.begin), result.error().message);
    return abandon_transfer(*transfer);
  }
  if (transfer->snapshot_versions.empty()) return finish_chunk(transfer);
  request_snapshots(*transfer);
}

Result<void> RangeCopier::add_newest_rows(Transfer& transfer, const proto::ReadReply& reply) {
  RETURN_IF_ERROR(fill_limited_chunk(reply, get_chunk_row_limit(options_), transfer.chunk));
  transfer.received_bytes = transfer.chunk.mutations.size();
  Version min_version = writer_->get_min_copy_version(transfer.chunk.range);
  starts_.record_start(std::max(reply.known_point().version(), directory_.get_commit_point().version));
  const Version end_version = std::min(transfer.chunk.version, starts_.get_start(transfer.chunk.range) + 1);
  // Pins are not stored, so either server may have lost those of a silent client in a restart.
  std::set<Version> versions(reply.open_snapshot_versions().begin(), reply.open_snapshot_versions().end());
  for (const Version version : handlers_.list_pinned_versions()) versions.insert(version);
  for (const Version version : versions) {
    if (version < min_version || version >= end_version || transfer.omitted_versions.contains(version)) continue;
    transfer.snapshot_versions.push_back(version);
    min_version = version + 1;
  }
  if (!transfer.snapshot_versions.empty())
    transfer.copy_options.set_rows_digest(compute_rows_digest(reply.ranges(0), transfer.copy_options));
  return {};
}

// A snapshot is omitted, so that it cannot block the copy, if its read fails twice with a successful read of the newest
// rows in between. An outage of all sources therefore omits none.
bool RangeCopier::add_snapshot_rows(Transfer& transfer) {
  // The rows and the digest that the requests named.
  const Chunk base{.range = transfer.get_last_chunk().range, .mutations = transfer.get_last_chunk().mutations};
  const std::uint64_t base_digest = transfer.copy_options.rows_digest();
  for (const auto& [version, reply] : std::exchange(transfer.snapshot_replies, {})) {
    Chunk past{.range = base.range, .version = version};
    if (reply.is_unchanged() && !reply.has_error()) {
      count_probe("copied_snapshot_unchanged");
      past.mutations = base.mutations;
      transfer.copy_options.set_rows_digest(base_digest);
      transfer.past_chunks.push_back(std::move(past));
    } else if (const Result<void> result = fill_chunk(reply, past); result) {
      count_probe("copied_snapshot_changed");
      transfer.received_bytes += past.mutations.size();
      transfer.copy_options.set_rows_digest(compute_rows_digest(reply.ranges(0), transfer.copy_options));
      transfer.past_chunks.push_back(std::move(past));
    } else if (result.error().code != ErrorCode::transaction_too_old && transfer.snapshot_read_count > 1) {
      // It may have exceeded max_changed_bytes or waited behind the other reads, so this failure does not count.
      transfer.has_concurrent_read_failed = true;
      return true;
    } else if (result.error().code == ErrorCode::transaction_too_old ||
               !transfer.failed_versions.insert(version).second) {
      LOG_INFO("copying the rows from {} without the snapshot at version {}: {}", quote_key(base.range.begin), version,
               result.error().message);
      transfer.omitted_versions.insert(version);
    } else {
      return false;
    }
    transfer.snapshot_versions.pop_back();
  }
  return true;
}

void RangeCopier::finish_chunk(std::vector<Transfer>::iterator transfer) {
  Chunk chunk = std::move(transfer->chunk);
  add_past_chunks(transfer->past_chunks, chunk);
  last_chunk_cost_ = std::max(Duration(1s) * static_cast<std::int64_t>(transfer->received_bytes) /
                                  static_cast<std::int64_t>(options_.copy_bytes_per_second),
                              Duration(1s) * chunk.row_count / options_.copy_rows_per_second);
  next_request_time_ += last_chunk_cost_ - transfer->charged_cost;
  resume_time_ = next_request_time_;
  const bool is_last_chunk = chunk.range.end == transfer->end;
  if (is_last_chunk) {
    transfers_.erase(transfer);
  } else {
    *transfer = {.chunk = {.range = {chunk.range.end, transfer->end}},
                 .omitted_versions = std::move(transfer->omitted_versions)};
  }
  timer_->start(Duration::zero());
  count_probe(chunk.later_records.empty() ? "chunk_installed" : "chunk_installed_with_replay");
  const std::uint64_t old_written_bytes = writer_->get_written_bytes();
  if (const Result<void> result = writer_->install_chunk(chunk); !result)
    return handlers_.handle_write_error(result.error());
  if (!handlers_.get_store_statistics().is_flush_behind) resume_written_bytes_ = 0;
  const std::uint64_t chunk_bytes = writer_->get_written_bytes() - old_written_bytes;
  resume_written_bytes_ = std::max(resume_written_bytes_, old_written_bytes) + 2 * chunk_bytes;
  if (is_last_chunk) handlers_.handle_range_copied();
}

}  // namespace tillerkv

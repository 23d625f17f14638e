#include "table/shard/range_copier.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/operations.h"

namespace tillerkv {
namespace {

constexpr Duration kReadTimeout = 5s;
constexpr Duration kHedgeDelay = 250ms;
constexpr Duration kRetryDelay = 100ms;
// A chunk occupies a read thread of its source and the apply thread of its target, for about 1 ms each at this size.
constexpr std::uint32_t kMaxChunkRows = 1024;
// The rate limit lets this much unused time be made up for.
constexpr Duration kBurstDuration = 5ms;
constexpr std::size_t kMaxRetainedBytes = std::size_t{256} << 20;

}  // namespace

Result<void> fill_chunk(const proto::ReadReply& reply, Chunk& chunk) {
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
  if (chunk.row_count >= kMaxChunkRows) chunk.range.end = std::min(chunk.range.end, get_successor_key(last_key));
  if (rows.is_valid() && chunk.range.begin < chunk.range.end) return {};
  return make_error(ErrorCode::protocol_error, "reply has malformed rows or makes no progress");
}

RangeCopier::RangeCopier(EventLoop& loop, const LogDirectory& directory, const ShardOptions& options, Handlers handlers)
    : loop_(loop),
      directory_(directory),
      options_(options),
      handlers_(std::move(handlers)),
      timer_(loop.create_timer([this] { advance_transfers(); })) {}

void RangeCopier::restart_copying(ShardWriter* writer) {
  if (!transfers_.empty()) count_probe("copy_cancelled");
  writer_ = writer;
  transfers_.clear();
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

Version RangeCopier::limit_horizon(Version horizon) const {
  for (const Transfer& transfer : transfers_) {
    if (transfer.chunk.version != 0) horizon = std::min(horizon, transfer.chunk.version);
  }
  return horizon;
}

void RangeCopier::abandon_transfer(Transfer& transfer) {
  count_probe("copy_abandoned");
  transfer = {.chunk = {.range = transfer.chunk.range}, .release_time = loop_.get_time() + kRetryDelay};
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
          return transfer.chunk.range.begin < missing->end && missing->begin < transfer.chunk.range.end;
        })) {
      return missing;
    }
  }
  return std::nullopt;
}

void RangeCopier::advance_transfers() {
  if (!writer_ || !writer_->has_missing_ranges()) return router_.reset();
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
  if (handlers_.should_pause()) return timer_->start(kRetryDelay);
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

void RangeCopier::request_chunk(Transfer& transfer) {
  const CommitPoint& point = writer_->get_position().point;
  transfer.chunk.version = point.version;
  transfer.read_id = ++last_read_id_;
  proto::ReadRequest request;
  request.set_version(point.version);
  encode_point(point, *request.mutable_known_point());
  request.set_timeout_ms(to_milliseconds(kReadTimeout));
  proto::RangeRequest& range = *request.add_ranges();
  range.set_begin(transfer.chunk.range.begin);
  range.set_end(transfer.chunk.range.end);
  range.set_limit(kMaxChunkRows);
  router_->read_rows(std::move(request),
                     [this, read_id = transfer.read_id](proto::ReadReply& reply) { handle_reply(read_id, reply); });
}

void RangeCopier::handle_reply(std::uint64_t read_id, proto::ReadReply& reply) {
  const auto transfer = std::ranges::find(transfers_, read_id, &Transfer::read_id);
  if (transfer == transfers_.end()) return;
  const std::string end = transfer->chunk.range.end;
  if (const Result<void> result = fill_chunk(reply, transfer->chunk); !result) {
    log_message(result.error().code == ErrorCode::transaction_too_old ? LogLevel::debug : LogLevel::warning,
                "cannot copy the rows from {}: {}", quote_key(transfer->chunk.range.begin), result.error().message);
    return abandon_transfer(*transfer);
  }
  const Chunk chunk = std::move(transfer->chunk);
  last_chunk_cost_ =
      std::max(Duration(1s) * std::ssize(chunk.mutations) / static_cast<std::int64_t>(options_.copy_bytes_per_second),
               Duration(1s) * chunk.row_count / options_.copy_rows_per_second);
  next_request_time_ += last_chunk_cost_ - transfer->charged_cost;
  if (chunk.range.end == end) {
    transfers_.erase(transfer);
  } else {
    *transfer = {.chunk = {.range = {chunk.range.end, end}}};
  }
  timer_->start(Duration::zero());
  count_probe(chunk.later_records.empty() ? "chunk_installed" : "chunk_installed_with_replay");
  if (const Result<void> result = writer_->install_chunk(chunk); !result)
    return handlers_.handle_write_error(result.error());
  if (chunk.range.end == end) handlers_.handle_range_copied();
}

}  // namespace tillerkv

#include "client/subscription/watch_set.h"

#include <xxhash.h>

#include "client/transaction/transaction_state.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr Duration kMinRetryDelay = 4ms;
constexpr std::uint32_t kMaxRetryDoublings = 8;

ReadSet make_read_set(const KeyRange& range, bool is_single_key) {
  ReadSet reads;
  is_single_key ? reads.add_key(range.begin) : reads.add_range(range.begin, range.end);
  return reads;
}

}  // namespace

Future<Version> WatchSet::start_watch(TransactionState& reader, KeyRange range, bool is_single_key,
                                      WatchOptions options) {
  Result<std::size_t> mutation_offset = reader.prepare_read(make_read_set(range, is_single_key));
  if (!mutation_offset) return make_failed_future<Version>(std::move(mutation_offset.error()));
  if (range.begin == range.end) {
    return make_failed_future<Version>(reader.record_invalid_call(format_error(
        ErrorCode::invalid_argument, "the watched range is empty: both bounds are {}", quote_key(range.end))));
  }
  return reader.get_core().start_operation<Version>([state = reader.shared_from_this(), offset = *mutation_offset,
                                                     range = std::move(range), is_single_key,
                                                     options = std::move(options)](Promise<Version> promise) mutable {
    state->get_core().get_watches().add_watch(state, offset, std::move(range), is_single_key, options,
                                              std::move(promise));
  });
}

WatchSet::Digest WatchSet::compute_digest(const ReadResult& result) {
  XXH128_hash_t digest{};
  const auto add_bytes = [&](std::string_view bytes) {
    const std::array<XXH128_hash_t, 2> pair{digest, XXH3_128bits(bytes.data(), bytes.size())};
    digest = XXH3_128bits(pair.data(), sizeof(pair));
  };
  for (const std::optional<std::string>& value : result.values) {
    if (value) add_bytes(*value);
  }
  for (const std::vector<KeyValue>& rows : result.ranges) {
    for (const KeyValue& row : rows) {
      add_bytes(row.key);
      add_bytes(row.value);
    }
  }
  return {digest.high64, digest.low64};
}

void WatchSet::add_watch(const std::shared_ptr<TransactionState>& reader, std::size_t mutation_offset, KeyRange range,
                         bool is_single_key, const WatchOptions& options, Promise<Version> promise) {
  const std::size_t bound_bytes = range.begin.size() + range.end.size();
  if (Result<void> capacity = quota_.check_capacity(bound_bytes); !capacity) {
    return promise.set_result(std::unexpected(std::move(capacity.error())));
  }
  quota_.add_watch(bound_bytes);
  const std::uint64_t id = ++last_id_;
  Watch& watch = watches_[id];
  watch.range = std::move(range);
  watch.is_single_key = is_single_key;
  watch.promise = std::move(promise);
  watch.expiry =
      core_.get_delays().schedule_task(core_.compute_deadline(options.timeout), [this, id] { expire_watch(id); });
  watch.stop_callback.emplace(options.stop_token, [this, id] {
    core_.post_task([this, id, core = owner_.lock()] {
      finish_watch(id, make_error(ErrorCode::cancelled, "the watch was cancelled"));
    });
  });
  // The pending read keeps `reader` alive.
  auto handle_rows = [this, id, state = reader.get(), has_writes = mutation_offset != 0](Result<ReadResult>&& result) {
    Watch* watch = find_watch(id);
    if (!watch) return;
    if (!result) return finish_watch(id, std::unexpected(std::move(result.error())));
    watch->digest = compute_digest(*result);
    // The digest includes the transaction's writes, which no stored version has yet.
    if (has_writes) return state->defer_watch(id);
    watch->compared_version = state->get_snapshot_version();
    register_watch(id, *watch);
  };
  reader->start_read(make_read_set(watch.range, is_single_key), mutation_offset, reader->compute_deadline(),
                     handle_rows);
}

WatchSet::Watch* WatchSet::find_watch(std::uint64_t id) {
  const auto entry = watches_.find(id);
  return entry == watches_.end() || core_.is_closed() ? nullptr : &entry->second;
}

void WatchSet::handle_commit_result(std::uint64_t id, bool is_committed) {
  Watch* watch = find_watch(id);
  if (!watch) return;
  if (is_committed) return register_watch(id, *watch);
  finish_watch(id, make_error(ErrorCode::cancelled, "the watch's transaction ended without a known commit"));
}

void WatchSet::register_watch(std::uint64_t id, Watch& watch) {
  NodeConnections& connections = core_.get_dispatcher().get_connections();
  // A read waits for a connection, and reports why there is none.
  if (connections.get_active_id() == 0) return compare_rows(id, watch);
  proto::Message message;
  proto::WatchRequest& request = *message.mutable_watch_request();
  request.set_id(id);
  request.set_begin(watch.range.begin);
  request.set_end(watch.range.end);
  watch.connection_id = connections.get_active_id();
  connections.send_request(message);
}

void WatchSet::handle_reply(const proto::WatchReply& reply) {
  Watch* watch = find_watch(reply.id());
  if (!watch || watch->connection_id == 0) return;
  if (reply.is_registered()) {
    watch->failure_count = 0;
    watch->last_failure.reset();
    if (reply.point().version() > watch->compared_version) compare_rows(reply.id(), *watch);
    return;
  }
  NodeConnections& connections = core_.get_dispatcher().get_connections();
  const ConnectionId connection_id = std::exchange(watch->connection_id, 0);
  connections.finish_request(connection_id);
  if (!reply.has_error()) return compare_rows(reply.id(), *watch);
  Error error = decode_error(reply.error());
  if (error.code == ErrorCode::unavailable && connection_id == connections.get_active_id()) {
    core_.get_dispatcher().get_selector().report_watch_failure(watch->range.begin);
  }
  retry_watch(reply.id(), *watch, std::move(error));
}

void WatchSet::handle_loss(ConnectionId connection_id) {
  for (auto& [id, watch] : watches_) {
    if (watch.connection_id != connection_id) continue;
    watch.connection_id = 0;
    retry_watch(id, watch, format_error(ErrorCode::unavailable, "the connection to the node closed"));
  }
}

// The dispatcher has seen the point of every watch reply, and a read never chooses an older version. A write that is
// reported during the read ends the registration, and the next registration is followed by another read.
void WatchSet::compare_rows(std::uint64_t id, Watch& watch) {
  if (std::exchange(watch.is_reading, true)) return;
  const auto reader = std::make_shared<TransactionState>(owner_.lock(), nullptr, BeginOptions{.allow_stale = true});
  auto handle_rows = [this, id, state = reader.get()](Result<ReadResult>&& result) {
    Watch* watch = find_watch(id);
    if (!watch) return;
    if (!result && !result.error().is_retryable) return finish_watch(id, std::unexpected(std::move(result.error())));
    if (!result) {
      watch->last_failure = std::make_unique<Error>(std::move(result.error()));
      core_.get_delays().schedule_task(core_.compute_deadline(kMinRetryDelay * (1 << kMaxRetryDoublings)), [this, id] {
        Watch* delayed_watch = find_watch(id);
        if (!delayed_watch) return;
        delayed_watch->is_reading = false;
        compare_rows(id, *delayed_watch);
      });
      return;
    }
    if (compute_digest(*result) != watch->digest) return finish_watch(id, state->get_snapshot_version());
    watch->is_reading = false;
    watch->compared_version = state->get_snapshot_version();
    if (watch->connection_id == 0) register_watch(id, *watch);
  };
  reader->start_read(make_read_set(watch.range, watch.is_single_key), 0, reader->compute_deadline(), handle_rows);
}

void WatchSet::retry_watch(std::uint64_t id, Watch& watch, Error failure) {
  count_probe("client_registers_watch_again");
  watch.last_failure = std::make_unique<Error>(std::move(failure));
  // The end of the read registers the watch.
  if (watch.is_reading) return;
  const Duration delay = kMinRetryDelay * (1 << std::min(watch.failure_count++, kMaxRetryDoublings));
  core_.get_delays().schedule_task(core_.compute_deadline(delay + core_.get_loop().draw_jitter(delay)), [this, id] {
    if (Watch* delayed_watch = find_watch(id)) register_watch(id, *delayed_watch);
  });
}

void WatchSet::expire_watch(std::uint64_t id) {
  const Watch& watch = watches_.at(id);
  finish_watch(id, make_error(ErrorCode::timeout, "no change at key {} was seen within the timeout{}{}",
                              quote_key(watch.range.begin), watch.last_failure ? "; last failure: " : "",
                              watch.last_failure ? watch.last_failure->message : ""));
}

void WatchSet::finish_watch(std::uint64_t id, Result<Version> result) {
  const auto node = watches_.extract(id);
  if (!node) return;
  const Watch& watch = node.mapped();
  quota_.remove_watch(watch.range.begin.size() + watch.range.end.size());
  core_.get_delays().cancel_task(watch.expiry);
  if (watch.connection_id != 0) {
    proto::Message message;
    message.mutable_watch_request()->set_id(id);
    message.mutable_watch_request()->set_is_cancellation(true);
    core_.get_dispatcher().get_connections().cancel_request(watch.connection_id, message);
  }
  // The watch's transaction may have committed.
  if (!result) result.error().is_retryable = false;
  watch.promise.set_result(std::move(result));
}

void WatchSet::close() {
  while (!watches_.empty()) finish_watch(watches_.begin()->first, std::unexpected(make_closed_error()));
}

}  // namespace tillerkv::client

#include "client/subscription/watch_set.h"

#include <xxhash.h>

#include <algorithm>

#include "client/error_classes.h"
#include "client/transaction/transaction_state.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr Duration kMinRetryDelay = 4ms;
constexpr std::uint32_t kMaxRetryDoublings = 8;
// Keeps the watches of an unreachable shard from holding all slots.
constexpr Duration kSlotExpiryInterval = 100ms;
constexpr std::size_t kLossSliceWatchCount = 1024;
constexpr Duration kLossSliceInterval = 1ms;
constexpr std::size_t kMaxRecentResultCount = 64;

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
  return reader.start_read_operation<Version>(
      [offset = *mutation_offset, range = std::move(range), is_single_key, options = std::move(options)](
          const auto& state, Promise<Version> promise) mutable {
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

std::uint64_t WatchSet::create_watch(KeyRange range, bool is_single_key, const WatchOptions& options,
                                     Promise<Version> promise) {
  const std::size_t bound_bytes = range.begin.size() + range.end.size();
  if (Result<void> capacity = quota_.check_capacity(bound_bytes); !capacity) {
    promise.set_result(std::unexpected(std::move(capacity.error())));
    return 0;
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
  return id;
}

Future<Version> WatchSet::watch_value(const std::string& key, std::optional<std::string> value,
                                      const WatchOptions& options) {
  const Promise<Version> promise;
  if (const std::uint64_t id = create_watch({key, get_successor_key(key)}, /*is_single_key=*/true, options, promise)) {
    watches_.at(id).digest = compute_digest({.values = {std::move(value)}});
    enqueue_watch(id, Cause::creation);
  }
  return promise.get_future();
}

void WatchSet::add_watch(const std::shared_ptr<TransactionState>& reader, std::size_t mutation_offset, KeyRange range,
                         bool is_single_key, const WatchOptions& options, Promise<Version> promise) {
  const std::uint64_t id = create_watch(std::move(range), is_single_key, options, std::move(promise));
  if (id == 0) return;
  Watch& watch = watches_.at(id);
  // The read of a transaction must keep its order among that transaction's other calls.
  if (!reader->is_snapshot()) return read_initial_rows(id, watch, *reader, mutation_offset);
  watch.unread_snapshot = reader;
  enqueue_watch(id, Cause::creation);
}

void WatchSet::read_initial_rows(std::uint64_t id, const Watch& new_watch, TransactionState& reader,
                                 std::size_t mutation_offset) {
  // The pending read keeps `reader` alive.
  auto handle_rows = [this, id, &reader,
                      has_writes = mutation_offset != 0 || reader.has_cached_reads()](Result<ReadResult>&& result) {
    Watch* watch = find_watch(id);
    if (!watch) return;
    if (!result && reader.is_snapshot() && is_refusal(result.error().code)) {
      watch->unread_snapshot = reader.shared_from_this();
      return retry_read(id, *watch, std::move(result.error()));
    }
    if (!result) return finish_watch(id, std::unexpected(std::move(result.error())));
    watch->digest = compute_digest(*result);
    // The digest includes the writes of the transaction or its session, which no stored version has yet.
    if (has_writes) return reader.defer_watch(id);
    watch->compared_version = reader.get_snapshot_version();
    reader.is_snapshot() ? register_watch(id, *watch) : enqueue_watch(id, Cause::creation);
  };
  // A transaction's commit waits for this read. The watch of a snapshot is bounded only by its own timeout.
  const Instant deadline = reader.is_snapshot() ? core_.compute_deadline(kDefaultTimeout) : reader.compute_deadline();
  reader.start_read(make_read_set(new_watch.range, new_watch.is_single_key), mutation_offset, deadline, handle_rows);
}

WatchSet::Watch* WatchSet::find_watch(std::uint64_t id) {
  const auto entry = watches_.find(id);
  return entry == watches_.end() || core_.is_closed() ? nullptr : &entry->second;
}

void WatchSet::handle_commit_result(std::uint64_t id, bool is_committed) {
  if (!find_watch(id)) return;
  if (is_committed) return enqueue_watch(id, Cause::creation);
  finish_watch(id, make_error(ErrorCode::cancelled, "the watch's transaction ended without a known commit"));
}

void WatchSet::enqueue_watch(std::uint64_t id, Cause cause) {
  queues_[std::to_underlying(cause)].enqueue_watch(id);
  release_slot(id);
}

void WatchSet::enqueue_watch_later(std::uint64_t id, Duration delay) {
  release_slot(id);
  core_.get_delays().schedule_task(core_.compute_deadline(delay), [this, id] { enqueue_watch(id, Cause::failure); });
}

void WatchSet::release_slot(std::uint64_t id) {
  for (WatchQueue& queue : queues_) queue.release_slot(id);
  schedule_admission();
}

void WatchSet::schedule_admission() {
  if (core_.is_closed()) return;
  schedule_slot_expiry();
  if (std::ranges::none_of(queues_, &WatchQueue::can_admit_watch) || std::exchange(is_admission_scheduled_, true))
    return;
  core_.get_delays().schedule_task(core_.get_loop().get_time(), [this] { admit_watches(); });
}

void WatchSet::admit_watches() {
  for (WatchQueue& queue : queues_) {
    // The count bounds the work on watches that have ended.
    for (std::size_t count = 0; count < WatchQueue::kSlotCount && queue.can_admit_watch(); ++count) {
      const std::uint64_t id = queue.admit_watch();
      if (Watch* watch = find_watch(id)) {
        resume_watch(id, *watch);
      } else {
        queue.release_slot(id);
      }
    }
  }
  is_admission_scheduled_ = false;
  schedule_admission();
}

void WatchSet::resume_watch(std::uint64_t id, Watch& watch) {
  if (const auto snapshot = std::exchange(watch.unread_snapshot, nullptr))
    return read_initial_rows(id, watch, *snapshot, 0);
  watch.is_reading ? read_rows(id, watch) : register_watch(id, watch);
}

void WatchSet::schedule_slot_expiry() {
  if (std::ranges::none_of(queues_, &WatchQueue::has_waiting_watches) || std::exchange(is_slot_expiry_scheduled_, true))
    return;
  core_.get_delays().schedule_task(core_.get_loop().get_time() + kSlotExpiryInterval, [this] {
    is_slot_expiry_scheduled_ = false;
    // Without a connection, further requests would only accumulate for the next one.
    if (core_.get_dispatcher().get_connections().get_active_id() != 0) {
      for (WatchQueue& queue : queues_) queue.expire_slots();
    }
    schedule_admission();
  });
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
  ++registration_counts_[watch.connection_id];
  connections.send_request(message);
}

void WatchSet::handle_reply(ConnectionId connection_id, const proto::WatchReply& reply) {
  NodeConnections& connections = core_.get_dispatcher().get_connections();
  // The node reaches no log quorum.
  if (reply.id() == 0) {
    if (connection_id == connections.get_active_id()) return core_.get_dispatcher().get_selector().report_isolation();
    return recover_registrations(connection_id, /*first_id=*/0);
  }
  Watch* watch = find_watch(reply.id());
  if (!watch || watch->connection_id != connection_id) return;
  if (reply.is_registered()) {
    watch->failure_count = 0;
    watch->last_failure.reset();
    if (reply.point().version() > watch->compared_version) return compare_rows(reply.id(), *watch);
    return release_slot(reply.id());
  }
  connections.finish_request(end_registration(*watch));
  if (!reply.has_error()) {
    if (!std::exchange(watch->is_reading, true)) enqueue_watch(reply.id(), Cause::notification);
    return;
  }
  Error error = decode_error(reply.error());
  if (error.code == ErrorCode::unavailable && connection_id == connections.get_active_id()) {
    core_.get_dispatcher().get_selector().report_watch_failure(watch->range.begin);
  }
  retry_watch(reply.id(), *watch, std::move(error));
}

ConnectionId WatchSet::end_registration(Watch& watch) {
  const auto count = registration_counts_.find(watch.connection_id);
  if (--count->second == 0) registration_counts_.erase(count);
  return std::exchange(watch.connection_id, 0);
}

void WatchSet::cancel_registration(std::uint64_t id, Watch& watch) {
  proto::Message message;
  message.mutable_watch_request()->set_id(id);
  message.mutable_watch_request()->set_is_cancellation(true);
  core_.get_dispatcher().get_connections().cancel_request(end_registration(watch), message);
}

void WatchSet::recover_registrations(ConnectionId connection_id, std::uint64_t first_id) {
  if (core_.is_closed() || !registration_counts_.contains(connection_id)) return;
  const auto error = std::make_shared<Error>(format_error(ErrorCode::unavailable, "the connection to the node closed"));
  auto entry = watches_.lower_bound(first_id);
  for (std::size_t count = 0; count < kLossSliceWatchCount && entry != watches_.end(); ++count, ++entry) {
    auto& [id, watch] = *entry;
    if (watch.connection_id != connection_id) continue;
    count_probe("client_registers_watch_again");
    cancel_registration(id, watch);
    watch.last_failure = error;
    // The connections have a backoff of their own.
    if (!watch.is_reading) enqueue_watch(id, Cause::failure);
  }
  if (entry == watches_.end()) return;
  core_.get_delays().schedule_task(
      core_.get_loop().get_time() + kLossSliceInterval,
      [this, connection_id, id = entry->first] { recover_registrations(connection_id, id); });
}

// The dispatcher has seen the point of every watch reply, and a read never chooses an older version. A write that is
// reported during the read ends the registration, and the next registration is followed by another read.
void WatchSet::compare_rows(std::uint64_t id, Watch& watch) {
  if (!std::exchange(watch.is_reading, true)) read_rows(id, watch);
}

void WatchSet::read_rows(std::uint64_t id, Watch& watch) {
  const auto reader = std::make_shared<TransactionState>(owner_.lock(), nullptr, BeginOptions{.allow_stale = true});
  if (is_safeguard_enabled("watch_bypasses_admission")) reader->bypass_admission();
  auto handle_rows = [this, id, state = reader.get()](Result<ReadResult>&& result) {
    Watch* watch = find_watch(id);
    if (!watch) return;
    if (!result && !result.error().is_retryable) return finish_watch(id, std::unexpected(std::move(result.error())));
    if (!result) return retry_read(id, *watch, std::move(result.error()));
    if (compute_digest(*result) != watch->digest) return finish_watch(id, state->get_snapshot_version());
    watch->is_reading = false;
    watch->compared_version = state->get_snapshot_version();
    watch->connection_id == 0 ? register_watch(id, *watch) : release_slot(id);
  };
  reader->start_read(make_read_set(watch.range, watch.is_single_key), 0, reader->compute_deadline(), handle_rows);
}

void WatchSet::retry_read(std::uint64_t id, Watch& watch, Error failure) {
  watch.last_failure = std::make_shared<Error>(std::move(failure));
  enqueue_watch_later(id, kMinRetryDelay * (1 << kMaxRetryDoublings));
}

void WatchSet::retry_watch(std::uint64_t id, Watch& watch, Error failure) {
  count_probe("client_registers_watch_again");
  watch.last_failure = std::make_shared<Error>(std::move(failure));
  // The end of the read registers the watch.
  if (watch.is_reading) return;
  const Duration delay = kMinRetryDelay * (1 << std::min(watch.failure_count++, kMaxRetryDoublings));
  enqueue_watch_later(id, delay + core_.get_loop().draw_jitter(delay));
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
  Watch& watch = node.mapped();
  quota_.remove_watch(watch.range.begin.size() + watch.range.end.size());
  core_.get_delays().cancel_task(watch.expiry);
  release_slot(id);
  // Closing the connection cancels all of its registrations.
  if (watch.connection_id != 0 && !core_.is_closed()) cancel_registration(id, watch);
  // The watch's transaction may have committed.
  if (!result) result.error().is_retryable = false;
  if (result && watch.range.begin < kSystemKeyBegin) {
    recent_results_.emplace_back(std::move(watch.range), *result);
    max_recent_version_ = std::max(max_recent_version_, *result);
    if (recent_results_.size() > kMaxRecentResultCount) {
      max_earlier_version_ = std::max(max_earlier_version_, recent_results_.front().second);
      recent_results_.pop_front();
    }
  }
  watch.promise.set_result(std::move(result));
}

Version WatchSet::raise_to_results(const KeyRange& range, Version version) const {
  if (version >= max_recent_version_) return version;
  version = std::max(version, max_earlier_version_);
  for (const auto& [watched, result] : recent_results_) {
    if (watched.begin < range.end && range.begin < watched.end) version = std::max(version, result);
  }
  return version;
}

void WatchSet::close() {
  while (!watches_.empty()) finish_watch(watches_.begin()->first, std::unexpected(make_closed_error()));
}

}  // namespace tillerkv::client

#include "table/shard/shard_reader.h"

#include "common/test_hooks.h"
#include "protocol/log_record.h"
#include "protocol/restore_state.h"
#include "protocol/rows.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 10s;
constexpr Duration kMinExpiryInterval = 5ms;
constexpr Duration kTimeSlice = 1ms;
// A read stays queued for 3/4 of its timeout, within these bounds. A short timeout says nothing about the replica.
constexpr Duration kMinQueueWait = 20ms;
constexpr Duration kMaxQueueWait = 10s;
constexpr Duration kCommittedWait = 500ms;
// The wait for a version that no commit point proves: time for a record that is on its way.
constexpr Duration kUnprovenWait = 20ms;
constexpr std::size_t kMaxWaitingCount = 16'384;
constexpr std::size_t kMaxWaitingBytes = std::size_t{32} << 20;

Version get_required_version(const proto::ReadRequest& request) {
  return request.version() != 0 ? request.version() : std::max(request.known_point().version(), kGenesisPoint.version);
}

Duration get_max_queue_wait(const proto::ReadRequest& request) {
  if (request.timeout_ms() == 0) return kMaxQueueWait;
  return std::clamp<Duration>(std::chrono::milliseconds(request.timeout_ms()) * 3 / 4, kMinQueueWait, kMaxQueueWait);
}

}  // namespace

ShardReader::ShardReader(Host& host, EventLoop& loop, ShardState& state, const Identity& identity, int thread_count,
                         Handlers handlers)
    : loop_(loop),
      state_(state),
      handlers_(std::move(handlers)),
      server_(host, loop, Service::shard, identity, kIdleTimeout, Role::admin,
              {.handle_message = [this](ChannelId id, Channel& channel,
                                        proto::Message& message) { return handle_message(id, channel, message); }}),
      status_publisher_(loop, state, server_, identity),
      thread_count_(thread_count),
      load_selector_(loop),
      view_(state.view.get_value()),
      expiry_timer_(loop.create_timer([this] { expire_reads(); })),
      queue_timer_(loop.create_timer([this] { serve_queued_reads(); })) {}

Result<void> ShardReader::handle_message(ChannelId id, Channel& channel, proto::Message& message) {
  const std::uint64_t flush_index = message.shard_status_request().flush_index();
  if (message.has_shard_status_request() && flush_index == 0) {
    status_publisher_.add_subscriber(id, message.shard_status_request().is_single());
  } else if (channel.get_peer_role() < Role::server) {
    return make_error(ErrorCode::permission_denied, "only a server may read from a shard replica");
  } else if (message.has_read_request()) {
    handle_read(id, channel, *message.mutable_read_request());
  } else if (flush_index != 0) {
    state_.requested_flush_index = flush_index;
  } else if (message.has_pin_request()) {
    state_.retention.add_pins(message.pin_request().versions(), channel.get_peer().address(), loop_.get_time());
  } else {
    return reject_message(message);
  }
  return {};
}

void ShardReader::handle_read(ChannelId id, Channel& channel, proto::ReadRequest& request) {
  if (const Result<void> result = validate_read_request(request, Role::server); !result) {
    return send_error(channel, request, result.error());
  }
  const Instant now = loop_.get_time();
  schedule_read(id, channel, request, now + get_max_queue_wait(request), now);
}

void ShardReader::schedule_read(ChannelId id, Channel& channel, proto::ReadRequest& request, Instant deadline,
                                Instant now) {
  if (!queue_timer_->is_pending()) {
    queue_timer_->start(Duration::zero());
    inline_end_time_ = now + kTimeSlice;
  }
  if (queue_.is_empty() && now < inline_end_time_) {
    serve_read(id, channel, request, deadline, now);
  } else if (queue_.has_room(request)) {
    count_probe("shard_read_queued");
    queue_.push_read({id, deadline, request.ByteSizeLong(), std::move(request)});
  } else {
    send_error(channel, request, format_error(ErrorCode::overloaded, "the read queue of the shard replica is full"));
  }
}

void ShardReader::serve_queued_reads() {
  if (queue_.is_empty()) return;
  Instant now = loop_.get_time();
  for (const Instant end_time = now + kTimeSlice; !queue_.is_empty() && now < end_time; now = loop_.get_time()) {
    ReadQueue::Read read = queue_.pop_read(now);
    Channel* channel = server_.find_channel(read.channel_id);
    if (!channel) continue;
    if (read.deadline <= now) {
      refuse_expired_read(*channel, read.request);
    } else {
      serve_read(read.channel_id, *channel, read.request, read.deadline, now);
    }
  }
  if (!queue_.is_empty()) queue_timer_->start(Duration::zero());
}

void ShardReader::serve_read(ChannelId id, Channel& channel, proto::ReadRequest& request, Instant deadline,
                             Instant now) {
  if (!blocked_reads_.is_blocked(id, channel)) {
    if (!try_read(channel, request)) wait_for_version(id, channel, request, deadline, now);
  } else if (blocked_reads_.has_room()) {
    count_probe("shard_read_blocked");
    blocked_reads_.add_read({id, deadline, request.ByteSizeLong(), std::move(request)});
  } else {
    send_error(channel, request, format_error(ErrorCode::overloaded, "too many reads wait for unsent replies"));
  }
}

void ShardReader::serve_unblocked_read(Channel& channel, ReadQueue::Read& read) {
  const Instant now = loop_.get_time();
  if (read.deadline <= now) return refuse_expired_read(channel, read.request);
  if (!try_read(channel, read.request)) wait_for_version(read.channel_id, channel, read.request, read.deadline, now);
}

void ShardReader::refuse_expired_read(Channel& channel, const proto::ReadRequest& request) {
  count_probe("shard_queued_read_expired");
  send_error(
      channel, request,
      format_error(ErrorCode::overloaded, "the read was queued for most of timeout_ms={}", request.timeout_ms()));
}

void ShardReader::wait_for_version(ChannelId id, Channel& channel, proto::ReadRequest& request, Instant deadline,
                                   Instant now) {
  if (waiting_reads_.size() >= kMaxWaitingCount || waiting_bytes_ >= kMaxWaitingBytes) {
    count_probe("shard_waiting_reads_full");
    return send_error(channel, request,
                      format_error(ErrorCode::unavailable, "{} reads wait for the log", waiting_reads_.size()));
  }
  if (request.known_point().index() > state_.hinted_index) {
    state_.hinted_index = request.known_point().index();
    handlers_.handle_commit_hint(decode_point(request.known_point()));
  }
  Duration wait = is_committed(request) ? kCommittedWait : kUnprovenWait;
  if (request.timeout_ms() != 0) wait = std::min<Duration>(wait, std::chrono::milliseconds(request.timeout_ms()));
  const Version version = get_required_version(request);
  const std::size_t request_bytes = request.ByteSizeLong();
  waiting_bytes_ += request_bytes;
  const auto entry =
      waiting_reads_.emplace(version, WaitingRead{now + wait, {id, deadline, request_bytes, std::move(request)}});
  schedule_expiry(now + wait, now);
  if (entry == waiting_reads_.begin()) resume_reads();
}

void ShardReader::refresh_view() {
  const std::uint64_t generation = state_.view_generation;
  if (generation == view_generation_) return;
  view_generation_ = generation;
  view_ = state_.view.get_value();
}

bool ShardReader::try_read(Channel& channel, const proto::ReadRequest& request) {
  while (true) {
    refresh_view();
    const CommitPoint applied_point = state_.applied_point.load_point();
    proto::ReadReply& reply = *reply_message_.mutable_read_reply();
    reply.mutable_values()->clear();
    reply.clear_ranges();
    const Result<void> result = read_version(request, applied_point, reply);
    if (state_.revocation_count > view_->revocation_count) {
      count_probe("shard_read_revoked");
      continue;
    }
    if (result) {
      // A topology is published before its point, so only a view that is loaded after applied_point is as new.
      refresh_view();
      const TopologyPtr& topology = view_->layout.topology;
      const RestoreState restore = topology ? decode_restore_state(topology->restore()) : RestoreState();
      reply.set_is_partial_restore(restore.is_partial_at(reply.version()) || !restore.check_version(reply.version()));
      reply.set_id(request.id());
      encode_point(applied_point, *reply.mutable_known_point());
      channel.send_message(reply_message_);
      return true;
    }
    if (result.error().code == ErrorCode::future_version) return false;
    send_error(channel, request, result.error());
    return true;
  }
}

Result<void> ShardReader::read_version(const proto::ReadRequest& request, const CommitPoint& applied_point,
                                       proto::ReadReply& reply) {
  if (request.version() != 0 && request.version() < state_.retention.get_gc_watermark()) {
    return std::unexpected(state_.retention.create_expiry_error(request.version()));
  }
  if (!view_->store) return make_error(ErrorCode::unavailable, "the row store is not open");
  const std::optional<Availability> availability = view_->layout.available.find_request(request);
  const auto holds_past_version = [&](Version version) {
    return version != 0 && view_->layout.past.contains_request(view_->layout.available, request, version);
  };
  if (!availability && !holds_past_version(request.version())) {
    return make_error(ErrorCode::wrong_shard, "the replica does not hold all requested keys");
  }
  if (applied_point.version < get_required_version(request) && is_safeguard_enabled("wait_for_read_version")) {
    return std::unexpected(Error{.code = ErrorCode::future_version});
  }
  reply.set_version(request.version() != 0 ? request.version() : applied_point.version);
  if (availability && reply.version() < availability->readable_from && is_safeguard_enabled("check_readable_from") &&
      !holds_past_version(reply.version())) {
    count_probe("shard_read_before_copy");
    return make_error(ErrorCode::transaction_too_old, "version {} is below {}, at which the replica copied the keys",
                      reply.version(), availability->readable_from);
  }
  Result<void> result = read_rows(request, reply);
  if (result) return result;
  if (result.error().code != ErrorCode::transaction_too_old) {
    handlers_.handle_store_error(view_->store_generation, result.error());
  } else if (request.version() != 0) {
    return make_error(ErrorCode::transaction_too_old, "the replica has discarded version {}", request.version());
  }
  return make_error(ErrorCode::unavailable, "the row store cannot read: {}", result.error().message);
}

void ShardReader::send_error(Channel& channel, const proto::ReadRequest& request, Error error) {
  proto::Message message;
  proto::ReadReply& reply = *message.mutable_read_reply();
  reply.set_id(request.id());
  // Above the GC watermark, another replica may hold the version.
  if (const Version version = request.version(); error.code == ErrorCode::transaction_too_old &&
                                                 (version == 0 || version >= state_.retention.get_gc_watermark())) {
    error.code = ErrorCode::unavailable;
    reply.set_lacks_version(true);
    for (const std::string_view key : view_->layout.past.find_split_keys(view_->layout.available, request, version)) {
      reply.add_split_keys(std::string(key));
    }
  }
  encode_error(error, *reply.mutable_error());
  CommitPoint point = state_.applied_point.load_point();
  point.advance_to(state_.announced_point.load_point());
  encode_point(point, *reply.mutable_known_point());
  channel.send_message(message);
}

Result<void> ShardReader::read_rows(const proto::ReadRequest& request, proto::ReadReply& reply) {
  const auto start_time = timing_selector_.should_sample() ? std::optional(loop_.get_time()) : std::nullopt;
  RETURN_IF_ERROR(view_->store->read_rows(request, reply.version(), reply));
  if (start_time) {
    state_.read_busy_time +=
        (loop_.get_time() - *start_time).count() * std::int64_t{LoadSampler::kSampleInterval} / thread_count_;
  }
  sample_load(request, reply);
  return {};
}

// Each row is sampled by itself. A sample of whole requests would make the load of large ones jump.
void ShardReader::sample_load(const proto::ReadRequest& request, const proto::ReadReply& reply) {
  const auto add_row = [this](std::string_view key, std::size_t value_bytes) {
    for (int count = load_selector_.count_row_samples(value_bytes); count > 0; --count) {
      state_.load_sampler.add_key(key, loop_.draw_random());
    }
  };
  for (ByteReader keys(request.keys()), values(reply.values()); !values.is_at_end();) {
    add_row(keys.read_string(), read_optional_value(values).value_or("").size());
  }
  for (int index = 0; index < reply.ranges_size(); ++index) {
    if (reply.ranges(index).row_count() == 0) add_row(request.ranges(index).begin(), 0);
    for (ByteReader rows(reply.ranges(index).rows()); !rows.is_at_end();) {
      const std::string_view key = rows.read_string();
      add_row(key, rows.read_string().size());
    }
  }
}

bool ShardReader::is_committed(const proto::ReadRequest& request) const {
  return request.version() <= request.known_point().version() ||
         request.version() <= state_.announced_point.load_point().version;
}

void ShardReader::collect_status(std::function<void(std::optional<proto::ShardStatus>)> handle_status) {
  loop_.post([this, handle_status = std::move(handle_status)] { handle_status(status_publisher_.create_status()); });
}

void ShardReader::notify_change() {
  const std::uint64_t revocation_count = state_.revocation_count;
  const bool is_revoked = std::exchange(notified_revocation_count_, revocation_count) != revocation_count;
  if (!is_revoked && wake_version_ > state_.applied_point.load_point().version) return;
  wake_version_ = kNoVersion;
  loop_.post([this] { resume_reads(); });
}

ReadQueue::Read ShardReader::remove_waiting(WaitingReads::iterator entry) {
  waiting_bytes_ -= entry->second.read.request_bytes;
  return std::move(waiting_reads_.extract(entry).mapped().read);
}

void ShardReader::resume_reads() {
  refresh_view();
  while (!waiting_reads_.empty()) {
    const auto entry = waiting_reads_.begin();
    // This store precedes the load of the applied point, and the apply loop does the reverse: one of them sees the
    // other.
    if (entry->first > state_.applied_point.load_point().version) {
      wake_version_ = entry->first;
      if (entry->first > state_.applied_point.load_point().version) return;
    }
    ReadQueue::Read read = remove_waiting(entry);
    if (Channel* channel = server_.find_channel(read.channel_id)) {
      schedule_read(read.channel_id, *channel, read.request, read.deadline, loop_.get_time());
    }
  }
  wake_version_ = kNoVersion;
}

void ShardReader::schedule_expiry(Instant deadline, Instant now) {
  deadline = std::max(deadline, now + kMinExpiryInterval);
  if (deadline >= expiry_time_) return;
  expiry_time_ = deadline;
  expiry_timer_->start(deadline - now);
}

void ShardReader::expire_reads() {
  expiry_time_ = Instant::max();
  resume_reads();
  const Instant now = loop_.get_time();
  for (auto entry = waiting_reads_.begin(); entry != waiting_reads_.end();) {
    if (entry->second.deadline > now) {
      schedule_expiry(entry->second.deadline, now);
      ++entry;
      continue;
    }
    count_probe("shard_waiting_read_expired");
    const ReadQueue::Read read = remove_waiting(entry++);
    if (Channel* channel = server_.find_channel(read.channel_id)) {
      send_error(*channel, read.request,
                 format_error(is_committed(read.request) ? ErrorCode::unavailable : ErrorCode::future_version,
                              "version {} is above the applied version {}", get_required_version(read.request),
                              state_.applied_point.load_point().version));
    }
  }
}

}  // namespace tillerkv

#include "node/client_service.h"

#include "common/test_hooks.h"
#include "node/read_messages.h"
#include "protocol/message_intervals.h"
#include "protocol/pins.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 30s;
constexpr Duration kNodeListInterval = 200ms;
constexpr Duration kReleaseInterval = 1ms;
// The reads of an unavailable shard occupy slots for at most this long, so that other transactions keep starting.
constexpr Duration kAdmissionWindow = 250ms;
constexpr Duration kOverloadRetryDelay = 50ms;
// A working replica lacks no older record. A read that waits at any other one is hedged.
constexpr int kMaxFollowIntervalsBehind = 2;
constexpr std::uint32_t kMaxReadTimeoutMs = 10'000;

Result<void> relay_pins(const proto::Message& message, RowReader& rows) {
  const proto::PinRequest& request = message.pin_request();
  if (std::cmp_greater(request.versions_size(), kMaxPinsPerClient)) return reject_message(message);
  for (const Version version : request.versions()) rows.pin_version(version);
  return {};
}

}  // namespace

ClientService::ClientService(Host& host, EventLoop& loop, const Identity& identity, Store& store,
                             CommitForwarder& forwarder, CommitPoint& known_point, PointAuthenticator& authenticator,
                             StatusService::Collector collect_status)
    : loop_(loop),
      context_(*identity.context),
      store_(store),
      forwarder_(forwarder),
      known_point_(known_point),
      authenticator_(authenticator),
      channels_(host, loop, Service::client, identity, kIdleTimeout, Role::read_only,
                {.handle_open = [this](ChannelId, Channel& channel) { handle_open(channel); },
                 .handle_message = std::bind_front(&ClientService::handle_message, this),
                 .handle_close =
                     [this](ChannelId id) {
                       watches_.handle_close(id);
                       subscriptions_.handle_close(id);
                       read_limiter_.handle_close(id);
                     }}),
      statuses_(loop, channels_, std::move(collect_status)),
      release_timer_(loop.create_timer([this] { release_delayed_reads(); })),
      node_list_timer_(loop.create_timer([this] { update_node_list(); })) {
  store.observe_known_point(known_point);
  node_list_.mutable_node_list();
  node_list_timer_->start(kNodeListInterval);
}

void ClientService::handle_open(Channel& channel) {
  const proto::Hello& peer = channel.get_peer();
  if (peer.instance_id() != 0 && peer.instance_id() == context_.get_instance_id() &&
      authenticator_.is_authentic(peer.known_point())) {
    store_.get_log_reader().add_known_point(decode_point(peer.known_point()));
  }
  channel.send_message(node_list_);
}

Result<void> ClientService::handle_message(ChannelId id, Channel& channel, proto::Message& message) {
  switch (message.body_case()) {
    case proto::Message::kReadRequest:
      handle_read(id, channel, *message.mutable_read_request());
      return {};
    case proto::Message::kEncodedCommit:
      handle_commit(id, channel, message);
      return {};
    case proto::Message::kCreditDemand:  // From a node that relays through this one, whose own demand includes it.
      return {};
    case proto::Message::kNodeHeartbeat:
      if (channel.get_peer_role() != Role::server || channel.get_peer().address().empty())
        return reject_message(message);
      forwarder_.forward_heartbeat(message);
      return {};
    case proto::Message::kWatchRequest:
      watches_.handle_request(id, message.watch_request());
      return {};
    case proto::Message::kSubscriptionRequest: {
      const proto::SubscriptionRequest& request = message.subscription_request();
      if (request.ends_stream() && request.stream_id() == 0) watches_.set_subscribed(id, false);
      if (!request.subscriptions().empty()) watches_.set_subscribed(id, true);
      return subscriptions_.handle_request(id, request);
    }
    case proto::Message::kLogPageRequest:
      log_pages_.handle_request(id, channel, message.log_page_request());
      return {};
    case proto::Message::kPinRequest:
      return relay_pins(message, store_.get_row_reader());
    case proto::Message::kNodeStatusRequest:
      return statuses_.handle_request(id, message.node_status_request());
    default:
      return reject_message(message);
  }
}

void ClientService::describe_service(proto::NodeStatus& status) const {
  (*status.mutable_counters())["watches"] = watches_.get_watch_count();
  (*status.mutable_counters())["reads_total"] = read_count_;
  (*status.mutable_counters())["read_errors_total"] = read_error_count_;
  (*status.mutable_counters())["delayed_transactions"] = delayed_reads_.get_read_count();
  read_latency_.encode_histogram((*status.mutable_latencies())["read"]);
}

void ClientService::handle_commit(ChannelId id, Channel& channel, proto::Message& message) {
  const CommitHeader header = read_commit_header(message.encoded_commit());
  Result<void> validation = validate_commit_header(message.encoded_commit(), channel.get_peer_role());
  // The leader would refuse it too, but the client would then not know that the commit cannot take effect.
  if (const RestoreState restore = administration_.get_restore_state();
      restore.refuses_commits() && header.kind != proto::CommitRequest::ADMIN) {
    validation = std::unexpected(restore.make_refusal());
  }
  if (validation) return forwarder_.submit_request(channels_, id, std::move(message));
  proto::Message reply;
  reply.mutable_commit_reply()->set_id(header.id);
  encode_error(validation.error(), *reply.mutable_commit_reply()->mutable_error());
  channel.send_message(reply);
}

void ClientService::handle_read(ChannelId id, Channel& channel, proto::ReadRequest& request) {
  ++read_count_;
  if (const Result<void> validation = validate_read_request(request, channel.get_peer_role()); !validation) {
    return refuse_read(id, request, validation.error());
  }
  const RestoreState restore = administration_.get_restore_state();
  if (restore.is_in_progress()) return refuse_read(id, request, restore.make_refusal());
  if (request.version() != 0) {
    if (const Result<void> check = restore.check_version(request.version()); !check) {
      return refuse_read(id, request, check.error());
    }
  }
  // A pin lasts only if a leader logs it. Without a quorum, the node's table servers may be cut off together with it.
  if (request.is_pin_probe() && !store_.get_lease().get_view().is_reachable) {
    return refuse_read(id, request,
                       format_error(ErrorCode::unavailable, "the node reaches no quorum of the log replicas"));
  }
  if (request.timeout_ms() == 0 || request.timeout_ms() > kMaxReadTimeoutMs) request.set_timeout_ms(kMaxReadTimeoutMs);
  if (!request.starts_transaction() ||
      (!delayed_reads_.has_fresh_read() && can_start_transaction(AdmissionQueue::get_max_delay(request)))) {
    return start_read(id, std::move(request));
  }
  count_probe("transaction_start_delayed");
  const Instant now = loop_.get_time();
  for (const AdmissionQueue::Read& excess : delayed_reads_.push_read(id, std::move(request), now)) {
    // A client that returned before the queue has moved would only be refused again.
    refuse_read(excess.channel_id, excess.request,
                format_error(ErrorCode::overloaded, "{} transactions wait to start", delayed_reads_.get_read_count()),
                std::min(delayed_reads_.get_queue_delay(now), AdmissionQueue::get_max_delay(excess.request)));
  }
  if (!release_timer_->is_pending()) release_timer_->start(kReleaseInterval);
}

// A transaction whose first read is in flight is about to need a slot.
bool ClientService::can_start_transaction(Duration max_delay) const {
  return forwarder_.can_start_transaction(admission_window_.pending_read_count, max_delay);
}

void ClientService::release_delayed_reads() {
  const Instant now = loop_.get_time();
  if (now >= admission_window_.end_time) admission_window_ = {.end_time = now + kAdmissionWindow};
  while (const auto read = delayed_reads_.pop_expired_read(now)) {
    refuse_read(read->channel_id, read->request,
                format_error(ErrorCode::overloaded, "the commit backlog did not shrink before the deadline"));
  }
  const auto can_start = [this](Duration max_delay) { return can_start_transaction(max_delay); };
  while (auto read = delayed_reads_.pop_admitted_read(now, can_start)) {
    if (channels_.find_channel(read->channel_id)) start_read(read->channel_id, std::move(read->request));
  }
  if (delayed_reads_.get_read_count() == 0) return;
  forwarder_.report_waiting_transactions(delayed_reads_.get_read_count() + admission_window_.pending_read_count);
  release_timer_->start(kReleaseInterval);
}

CommitPoint ClientService::select_read_point(const proto::ReadRequest& request) {
  if (request.min_version() == 0 || request.version() != 0) return known_point_;
  const Duration max_age = kMaxFollowIntervalsBehind * compute_follow_interval(context_.get_size());
  const CommitPoint point = recent_points_.select_point(known_point_, request.min_version(), max_age, loop_.get_time());
  if (point.index < known_point_.index) count_probe("read_at_older_point");
  return point;
}

// A point from a client serves only that client's read: the node adopts points from servers alone.
void ClientService::start_read(ChannelId id, proto::ReadRequest request) {
  known_point_.advance_to(store_.get_log_reader().get_commit_point());
  if (request.known_point().index() <= known_point_.index) {
    encode_point(select_read_point(request), *request.mutable_known_point());
  } else if (!authenticator_.is_authentic(request.known_point())) {
    // Retryable: while the key is being replaced, an honest client succeeds once this node learns the point itself.
    return refuse_read(id, request,
                       format_error(ErrorCode::unavailable, "the commit point at index {} has no valid tag",
                                    request.known_point().index()));
  }
  request.mutable_known_point()->clear_tag();
  const std::uint64_t request_id = request.id();
  // No commit soon follows a read that waits for its client's earlier replies, or for a version that may not exist.
  const bool needs_slot = request.starts_transaction() && request.version() <= request.known_point().version() &&
                          !read_limiter_.is_backlogged(id);
  const Instant window_end_time = needs_slot ? admission_window_.end_time : Instant::max();
  admission_window_.pending_read_count += needs_slot;
  if (needs_slot) forwarder_.record_transaction_start();
  const auto send_reply = [this, id, request_id, window_end_time](Result<RowSet>& rows) {
    if (window_end_time == admission_window_.end_time) --admission_window_.pending_read_count;
    // The node's restore state may be obsolete when the read arrives.
    const RestoreState restore = administration_.get_restore_state();
    if (rows && (rows->is_partial_restore || restore.is_partial_at(rows->version))) {
      rows = make_error(ErrorCode::unavailable,
                        "the shard replica holds an incomplete restore, or has skipped this version");
    } else if (Result<void> check = rows ? restore.check_version(rows->version) : Result<void>(); !check) {
      rows = std::unexpected(std::move(check.error()));
    }
    proto::Message message;
    proto::ReadReply& reply = *message.mutable_read_reply();
    if (rows) {
      known_point_.advance_to(rows->known_point);
      encode_rows(std::move(*rows), reply);
    } else {
      ++read_error_count_;
      encode_error(rows.error(), *reply.mutable_error());
    }
    authenticator_.encode_tagged_point(known_point_, *reply.mutable_known_point());
    reply.set_id(request_id);
    channels_.send_message(id, message);
  };
  if (!is_latency_sample(++started_read_count_)) return read_limiter_.read_rows(id, take_query(request), send_reply);
  read_limiter_.read_rows(id, take_query(request),
                          [this, send_reply, start_time = loop_.get_time()](Result<RowSet>& rows) {
                            read_latency_.add_duration(loop_.get_time() - start_time);
                            send_reply(rows);
                          });
}

void ClientService::refuse_read(ChannelId id, const proto::ReadRequest& request, const Error& error,
                                Duration min_retry_delay) {
  ++read_error_count_;
  proto::Message message;
  proto::ReadReply& reply = *message.mutable_read_reply();
  reply.set_id(request.id());
  encode_error(error, *reply.mutable_error());
  if (error.code == ErrorCode::overloaded) {
    reply.mutable_error()->set_retry_delay_ms(to_milliseconds(std::max(min_retry_delay, kOverloadRetryDelay)));
  }
  channels_.send_message(id, message);
}

void ClientService::update_node_list() {
  node_list_timer_->start(kNodeListInterval);
  const std::vector<std::string> addresses = store_.get_node_registry().get_node_addresses();
  auto& listed = *node_list_.mutable_node_list()->mutable_addresses();
  if (addresses.empty() || std::equal(addresses.begin(), addresses.end(), listed.begin(), listed.end())) return;
  // A node without a quorum may see only the nodes on its side of a partition, and its clients need the others.
  if (!listed.empty() && !store_.get_lease().get_view().is_reachable) return;
  listed.Assign(addresses.begin(), addresses.end());
  channels_.broadcast_message(node_list_);
}

}  // namespace tillerkv

#include "client/connection/request_dispatcher.h"

#include <algorithm>

#include "client/error_classes.h"
#include "client/subscription/range_cache.h"
#include "client/subscription/watch_set.h"
#include "common/test_hooks.h"
#include "protocol/validation.h"

namespace tillerkv::client {
namespace {

constexpr std::size_t kMaxPendingRequests = std::size_t{1} << 20;
constexpr std::size_t kMaxPendingBytes = std::size_t{1} << 30;
// Above this much unwritten output, requests wait in the dispatcher, where they certainly have not taken effect.
constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;
constexpr Duration kSendPollInterval = 1ms;
constexpr Duration kMaxReadHold = 2s;
constexpr Duration kMaxReplyMargin = 250ms;
// The minimum interval between scans for expired requests.
constexpr Duration kExpiryGranularity = 5ms;
constexpr Duration kMinResendDelay = 2ms;
constexpr std::uint32_t kMaxResendDoublings = 7;
// The interval between scans for late requests grows with their number, which bounds the share of CPU time.
constexpr Duration kDelayScanInterval = 25ms;
constexpr Duration kDelayScanIntervalPerRequest = 2us;

// The leader would otherwise hold a resent copy, and grant it a reservation, after its call has ended.
void advance_call_times(proto::CommitRequest& commit, Duration elapsed) {
  if (commit.run_age_us() != 0) {
    commit.set_run_age_us(std::min<std::int64_t>(commit.run_age_us() + elapsed / 1us, UINT32_MAX));
  }
  if (commit.call_timeout_ms() != 0) {
    commit.set_call_timeout_ms(std::max<std::int64_t>(commit.call_timeout_ms() - elapsed / 1ms, 1));
  }
}

}  // namespace

RequestDispatcher::RequestDispatcher(EventLoop& loop, const std::weak_ptr<void>& owner, DelayQueue& delays,
                                     Counters& counters, WatchSet& watches, RangeCache& range_cache,
                                     std::vector<std::string> addresses, const ConnectOptions& options,
                                     const RequestDispatcher* parent)
    : loop_(loop),
      owner_(owner),
      delays_(delays),
      counters_(counters),
      watches_(watches),
      range_cache_(range_cache),
      known_point_(parent ? parent->inheritable_point_.get_value() : proto::CommitPoint()),
      connections_(loop, owner, std::move(addresses), options, known_point_, parent ? &parent->connections_ : nullptr,
                   {.handle_activation = [this] { handle_activation(); },
                    .handle_sent_request = [this] { monitor_.handle_sent_request(); },
                    .handle_answer = [this](std::uint64_t ping_id) { monitor_.handle_answer(ping_id); },
                    .handle_reply = std::bind_front(&RequestDispatcher::handle_reply, this),
                    .handle_loss = std::bind_front(&RequestDispatcher::handle_loss, this),
                    .handle_refusal = std::bind_front(&RequestDispatcher::fail_requests, this)}),
      selector_(loop, connections_, known_point_, options.idle_timeout),
      monitor_(loop, connections_, options.idle_timeout,
               {.has_pending_request = [this] { return !requests_.empty(); },
                .get_pending_bytes = [this] { return pending_bytes_; },
                .handle_spare_open = [this] { send_hedges(); }}),
      expiry_timer_(loop.create_timer([this] { expire_requests(); })),
      send_timer_(loop.create_timer([this] { send_queued_requests(); })),
      delay_timer_(loop.create_timer([this] { report_late_requests(); })) {
  inheritable_point_.set_value(known_point_);
}

void RequestDispatcher::advance_known_point(const proto::CommitPoint& point) {
  if (point.index() <= known_point_.index()) return;
  known_point_ = point;
  known_version_.store(point.version(), std::memory_order_relaxed);
  inheritable_point_.set_value(point);
}

template <typename Predicate>
std::vector<std::uint64_t> RequestDispatcher::select_requests(Predicate predicate) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, request] : requests_) {
    if (predicate(request)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

std::uint64_t RequestDispatcher::submit_request(proto::Message message, Instant deadline, Callback callback) {
  if (is_closed_ || requests_.size() >= kMaxPendingRequests || pending_bytes_ >= kMaxPendingBytes) {
    Response response{.request = message, .error = make_closed_error()};
    if (!is_closed_) {
      response.error = format_error(ErrorCode::overloaded, "the client has {} pending requests of {} bytes",
                                    requests_.size(), pending_bytes_);
    }
    callback(response);
    return 0;
  }
  const std::uint64_t id = ++last_id_;
  Request& request = requests_[id];
  request.payload_bytes = message.has_read_request()
                              ? message.read_request().keys().size()
                              : message.commit_request().mutations().size() + message.commit_request().reads().size();
  request.message = std::move(message);
  request.callback = std::move(callback);
  request.deadline = deadline;
  request.node_deadline = deadline - std::clamp((deadline - loop_.get_time()) / 2, Duration::zero(), kMaxReplyMargin);
  pending_bytes_ += request.payload_bytes;
  if (deadline < expiry_time_) schedule_expiry(deadline);
  enqueue_request(id);
  return id;
}

ReplyPrefetcher& RequestDispatcher::prefetch_for_reply(std::uint64_t id, const std::shared_ptr<PipelineCall>& call) {
  prefetcher_.add_call(id, call);
  if (const auto entry = requests_.find(id); entry != requests_.end()) {
    prefetcher_.add_object(&*entry);
    prefetcher_.add_object(&entry->second.message.commit_request());
  }
  return prefetcher_;
}

void RequestDispatcher::cancel_request(std::uint64_t id) {
  if (requests_.contains(id))
    finish_request(id, nullptr, format_error(ErrorCode::cancelled, "the request was cancelled"));
}

void RequestDispatcher::close() {
  is_closed_ = true;
  pins_.close();
  connections_.close();
  selector_.close();
  monitor_.close();
  delay_timer_.reset();
  expiry_timer_.reset();
  send_timer_.reset();
  fail_requests(make_closed_error());
}

void RequestDispatcher::enqueue_request(std::uint64_t id) {
  unsent_ids_.push_back(id);
  send_queued_requests();
}

void RequestDispatcher::send_queued_requests() {
  while (!unsent_ids_.empty() && connections_.get_active_id() != 0) {
    if (connections_.get_queued_bytes() > kMaxQueuedBytes) {
      if (!send_timer_->is_pending()) send_timer_->start(kSendPollInterval);
      return;
    }
    const auto entry = requests_.find(unsent_ids_.front());
    unsent_ids_.pop_front();
    if (entry != requests_.end()) send_request(entry->first, entry->second);
  }
}

void RequestDispatcher::send_request(std::uint64_t id, Request& request) {
  const Instant now = loop_.get_time();
  if (now >= request.deadline) return;
  // A refusal can no longer decide this commit, so its node waits for the leader, which may be holding it.
  if (request.may_have_committed && request.message.has_commit_request() && now >= request.node_deadline) {
    request.node_deadline = now + (request.deadline - now) * 7 / 8;
  }
  const Duration hold = std::max<Duration>(request.node_deadline - now, 1ms);
  if (request.message.has_read_request()) {
    proto::ReadRequest& read = *request.message.mutable_read_request();
    read.set_id(id);
    read.set_timeout_ms(to_milliseconds(std::min(hold, kMaxReadHold)));
    *read.mutable_known_point() = known_point_;
  } else if (request.message.has_log_page_request()) {
    request.message.mutable_log_page_request()->set_id(id);
  } else {
    proto::CommitRequest& commit = *request.message.mutable_commit_request();
    commit.set_id(id);
    if (request.may_have_committed) commit.set_is_repeated(true);
    if (request.send_count > 0) advance_call_times(commit, now - request.send_time);
    commit.set_timeout_ms(to_milliseconds(std::min(hold, kMaxCommitHold)));
  }
  if (request.send_count++ > 0) ++counters_.resend_count;
  request.connection_id = connections_.get_active_id();
  request.send_time = now;
  connections_.send_request(request.message);
  if (!delay_timer_->is_pending()) delay_timer_->start(kDelayScanInterval);
  if (can_hedge(request)) send_hedge(request);
}

// A copy of a transaction's first read would bypass the node's admission control.
bool RequestDispatcher::can_hedge(const Request& request) {
  return request.connection_id != 0 && request.message.has_read_request() &&
         !request.message.read_request().starts_transaction();
}

void RequestDispatcher::send_hedges() {
  for (const std::uint64_t id : select_requests(can_hedge)) send_hedge(requests_.at(id));
}

void RequestDispatcher::send_hedge(const Request& request) {
  if (monitor_.send_copy(request.message)) ++counters_.resend_count;
}

Result<void> RequestDispatcher::handle_reply(ConnectionId connection_id, proto::Message& message) {
  if (message.has_subscription_reply()) {
    const proto::SubscriptionReply& reply = message.subscription_reply();
    advance_known_point(reply.point());
    return range_cache_.handle_reply(connection_id, reply);
  }
  if (message.has_watch_reply()) {
    advance_known_point(message.watch_reply().point());
    watches_.handle_reply(connection_id, message.watch_reply());
    return {};
  }
  if (message.has_log_page_reply()) return handle_log_page(connection_id, message);
  const bool is_read = message.has_read_reply();
  if (!is_read && !message.has_commit_reply()) return reject_message(message);
  const proto::ReadReply& read = message.read_reply();
  const proto::CommitReply& commit = message.commit_reply();
  const proto::CommitPoint& point = is_read ? read.known_point() : commit.known_point();
  advance_known_point(point);

  const std::uint64_t id = is_read ? read.id() : commit.id();
  const bool has_error = is_read ? read.has_error() : commit.has_error();
  is_read ? monitor_.handle_read_reply(connection_id) : prefetcher_.handle_reply(id);
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) {
    selector_.handle_reply(id, /*is_served=*/!has_error);
    return {};
  }
  // A read's result is valid from any node, also from a spare that has become active since.
  const bool is_hedge_success = is_read && !has_error && entry->second.connection_id != connection_id;
  if (entry->second.connection_id != connection_id && !is_hedge_success) return {};
  Request& request = entry->second;
  if (request.message.has_read_request() != is_read) return reject_message(message);
  if (has_error) {
    handle_error_reply(id, request, message, is_read ? read.error() : commit.error());
  } else {
    if (!is_hedge_success) report_success(request, connection_id);
    finish_request(id, &message, std::nullopt);
  }
  return {};
}

Result<void> RequestDispatcher::handle_log_page(ConnectionId connection_id, proto::Message& message) {
  const proto::LogPageReply& reply = message.log_page_reply();
  advance_known_point(reply.known_point());
  const auto entry = requests_.find(reply.id());
  if (entry == requests_.end() || entry->second.connection_id != connection_id) return {};
  if (!entry->second.message.has_log_page_request()) return reject_message(message);
  if (!reply.has_error()) {
    finish_request(reply.id(), &message, std::nullopt);
    return {};
  }
  if (decode_error(reply.error()).code == ErrorCode::unavailable) selector_.report_isolation();
  handle_error_reply(reply.id(), entry->second, message, reply.error());
  return {};
}

void RequestDispatcher::handle_error_reply(std::uint64_t id, Request& request, proto::Message& reply,
                                           const proto::Error& wire_error) {
  const ConnectionId connection_id = std::exchange(request.connection_id, 0);
  connections_.finish_request(connection_id);
  request.may_have_committed |= reply.commit_reply().was_forwarded();
  Error error = decode_error(wire_error);
  if (!should_resend(request, error.code)) {
    if (is_decided_rejection(error.code)) report_success(request, connection_id);
    return finish_request(id, &reply, std::move(error));
  }

  if (connection_id == connections_.get_active_id()) selector_.report_delay(request.message);
  const Duration delay =
      std::max<Duration>(std::chrono::milliseconds(wire_error.retry_delay_ms()),
                         kMinResendDelay * (1 << std::min(request.send_count - 1, kMaxResendDoublings)));
  const Instant resend_time = loop_.get_time() + delay + loop_.draw_jitter(delay / 2);
  // A copy whose refusal would arrive after the deadline could only turn a known result into an unknown one.
  if (resend_time >= (request.may_have_committed ? request.deadline : request.node_deadline)) {
    return finish_request(id, &reply, std::move(error));
  }
  count_probe("client_resends_after_refusal");
  request.last_refusal = std::make_unique<Error>(std::move(error));
  delays_.schedule_task(resend_time, [this, id] { enqueue_request(id); });
}

bool RequestDispatcher::should_resend(const Request& request, ErrorCode code) const {
  switch (code) {
    case ErrorCode::out_of_space:
      return request.may_have_committed;
    case ErrorCode::future_version:
      // The node lags if this client has seen the version committed.
      return request.message.has_read_request() && request.message.read_request().version() <= known_point_.version();
    case ErrorCode::closed:
    case ErrorCode::unknown_outcome:
    case ErrorCode::io_error:
    case ErrorCode::corruption:
    case ErrorCode::wrong_shard:
      return true;
    default:
      return is_refusal(code);
  }
}

bool RequestDispatcher::is_late(const Request& request, Instant now) const {
  return now - request.send_time >= selector_.get_delay_threshold();
}

void RequestDispatcher::report_success(const Request& request, ConnectionId connection_id) {
  if (connection_id == connections_.get_active_id() && is_late(request, loop_.get_time())) {
    selector_.report_late_success(request.message);
  }
}

void RequestDispatcher::report_late_requests() {
  if (requests_.empty()) return;
  delay_timer_->start(kDelayScanInterval + kDelayScanIntervalPerRequest * std::ssize(requests_));
  if (!selector_.needs_reports()) return;
  const Instant now = loop_.get_time();
  // Of the commits, the reads, and the first reads of transactions.
  std::array<std::uint64_t, 3> oldest_ids{};
  for (const auto& [id, request] : requests_) {
    if (request.connection_id != connections_.get_active_id() || !is_late(request, now)) continue;
    const proto::Message& message = request.message;
    std::uint64_t& oldest_id = oldest_ids[message.has_read_request() + message.read_request().starts_transaction()];
    if (oldest_id == 0 || id < oldest_id) oldest_id = id;
  }
  for (const std::uint64_t id : oldest_ids) {
    if (id != 0) selector_.report_delay(requests_.at(id).message);
  }
}

void RequestDispatcher::handle_loss(ConnectionId connection_id) {
  selector_.handle_loss(connection_id);
  monitor_.handle_loss(connection_id);
  watches_.handle_loss(connection_id);
  requeue_requests(select_requests([&](const Request& request) { return request.connection_id == connection_id; }));
}

void RequestDispatcher::handle_activation() {
  ++counters_.connection_count;
  selector_.handle_activation();
  monitor_.handle_activation();
  pins_.send_pins();
  range_cache_.handle_activation();
  // Only the active node is monitored, so no request may wait at another one.
  requeue_requests(select_requests([](const Request& request) { return request.connection_id != 0; }));
}

void RequestDispatcher::requeue_requests(const std::vector<std::uint64_t>& ids) {
  for (const std::uint64_t id : ids) {
    count_probe("client_resends_after_connection_loss");
    Request& request = requests_.at(id);
    connections_.finish_request(std::exchange(request.connection_id, 0));
    request.may_have_committed = true;
  }
  unsent_ids_.insert(unsent_ids_.begin(), ids.begin(), ids.end());
  send_queued_requests();
}

void RequestDispatcher::schedule_expiry(Instant time) {
  expiry_time_ = time;
  expiry_timer_->start(std::max(Duration::zero(), time - loop_.get_time()));
}

void RequestDispatcher::expire_requests() {
  const std::shared_ptr<void> owner = owner_.lock();
  const Instant now = loop_.get_time();
  expiry_time_ = Instant::max();
  for (const std::uint64_t id : select_requests([&](const Request& request) { return request.deadline <= now; })) {
    if (is_closed_) return;
    if (!requests_.contains(id)) continue;  // An earlier callback has cancelled it.
    const Request& request = requests_.at(id);
    Error error = format_error(ErrorCode::timeout, "the timeout expired before the node replied");
    if (request.connection_id == connections_.get_active_id()) selector_.report_delay(request.message);
    if (request.last_refusal) {
      error = *request.last_refusal;
    } else if (request.connection_id == 0 && connections_.get_active_id() == 0) {
      error = format_error(ErrorCode::unavailable, "no node was reachable within the timeout ({})",
                           connections_.describe_failures());
    }
    finish_request(id, nullptr, std::move(error));
  }
  if (is_closed_) return;
  std::erase_if(unsent_ids_, [this](std::uint64_t id) { return !requests_.contains(id); });
  Instant earliest_deadline = Instant::max();
  for (const auto& entry : requests_) earliest_deadline = std::min(earliest_deadline, entry.second.deadline);
  if (!requests_.empty()) schedule_expiry(std::max(earliest_deadline, now + kExpiryGranularity));
}

void RequestDispatcher::fail_requests(const Error& error) {
  unsent_ids_.clear();
  for (const std::uint64_t id : select_requests([](const Request&) { return true; })) {
    // A callback may have closed the dispatcher.
    if (requests_.contains(id)) finish_request(id, nullptr, error);
  }
}

void RequestDispatcher::finish_request(std::uint64_t id, proto::Message* reply, std::optional<Error> error) {
  const auto node = requests_.extract(id);
  Request& request = node.mapped();
  pending_bytes_ -= request.payload_bytes;
  connections_.finish_request(request.connection_id);
  Response response{.request = request.message,
                    .reply = reply,
                    .error = std::move(error),
                    .may_have_committed = request.may_have_committed || request.connection_id != 0};
  request.callback(response);
}

}  // namespace tillerkv::client

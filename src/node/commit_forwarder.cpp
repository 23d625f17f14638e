#include "node/commit_forwarder.h"

#include "common/test_hooks.h"
#include "node/admission_queue.h"
#include "protocol/activation.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr Duration kTickInterval = 50ms;
// A client leaves a node that is cut off only after its probes have expired.
constexpr Duration kProbeTickInterval = 10ms;
constexpr Duration kOverloadRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 500ms;
// Of one connection. Further probes wait for credits, like other validations.
constexpr std::size_t kMaxProbeCount = 256;
constexpr std::size_t kMaxLookupCount = 1024;
// A demand below this part of the credits is not reported.
constexpr std::size_t kDemandReportDivisor = 4;
// Transactions keep starting during an election until at least this many commits are held. A held commit costs the next
// leader several times as much as a new one, because of its old snapshot and new client ID. See journal/retry-storm.md.
constexpr std::size_t kElectionBacklogCount = 2048;
// The commits of cached sessions wait for no admission, and alone can keep the backlog above its limit.
constexpr std::size_t kMaxCommitsPerStart = 8;

// Excludes a commit of a session, which must not overtake the refused ones before it.
bool is_deletion(const CommitHeader& header) {
  return header.has_flag(CommitHeader::is_deletion) && !header.has_flag(CommitHeader::has_generation);
}

}  // namespace

CommitForwarder::CommitForwarder(EventLoop& loop, RowReader& rows, CommitPoint& known_point,
                                 PointAuthenticator& authenticator)
    : loop_(loop),
      known_point_(known_point),
      authenticator_(authenticator),
      outcomes_(rows, known_point),
      send_timer_(loop.create_timer([this] { send_requests(); })),
      batch_timer_(loop.create_timer([this] { send_requests(); })),
      tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  get_queue(RequestClass::commit).budget = ConnectionBudget(kMaxHeldCommits);
}

void CommitForwarder::activate_validation(std::uint64_t id) {
  find_entry(id)->credit_deadline = loop_.get_time() + kMaxCommitHold;
  get_queue(RequestClass::validation).unsent_ids.push_back(id);
}

CommitForwarder::RequestClass CommitForwarder::classify_request(ChannelId id, const CommitHeader& header) const {
  const auto kind = static_cast<proto::CommitRequest::Kind>(header.kind);
  const bool has_generation = header.has_flag(CommitHeader::has_generation);
  if (header.has_flag(CommitHeader::is_membership_change)) return RequestClass::control;
  if (kind == proto::CommitRequest::RENEW_LEASE) return RequestClass::control;
  if (const Activation activation = classify_activation(kind, has_generation); activation != Activation::none) {
    return activation == Activation::urgent ? RequestClass::urgent_activation : RequestClass::bulk_activation;
  }
  if (kind != proto::CommitRequest::VALIDATE || has_generation) return RequestClass::commit;
  // A probe that waited for a credit would make a backlogged node look as if it were cut off.
  const bool is_probe = header.has_flag(CommitHeader::is_probe);
  return is_probe && get_queue(RequestClass::control).budget.get_usage(id).count < kMaxProbeCount
             ? RequestClass::control
             : RequestClass::validation;
}

void CommitForwarder::submit_request(const ChannelServer& channels, ChannelId id, proto::Message message) {
  const CommitHeader header = read_commit_header(message.encoded_commit());
  const Duration timeout = header.timeout_ms == 0 ? kMaxCommitHold : std::chrono::milliseconds(header.timeout_ms);
  // Credits bound the leader's memory and time, which follow the decoded size.
  const std::size_t bytes = std::max<std::size_t>(message.encoded_commit().size(), header.list_bytes);
  const RequestClass request_class = classify_request(id, header);
  const bool is_write = header.kind != proto::CommitRequest::VALIDATE && request_class != RequestClass::control;
  const bool has_reads = header.has_flag(CommitHeader::has_reads) && request_class == RequestClass::commit;
  const Instant now = loop_.get_time();
  auto entry =
      std::make_unique<Entry>(&channels, id, header, std::move(message), bytes, now,
                              now + std::min(timeout, kMaxCommitHold), now + kMaxCommitHold, has_reads, request_class);
  ++submitted_count_;
  if (write_error_ && is_write && !(accepts_deletions_ && is_deletion(header))) {
    return answer_without_leader(*entry, *write_error_);
  }
  Queue& queue = get_queue(request_class);
  const auto evict_request = [this](ChannelId, std::uint64_t victim_id) {
    refuse_excess_request(*take_entry(victim_id));
  };
  if (!queue.budget.admit_request(id, bytes, evict_request)) return refuse_excess_request(*entry);
  const std::uint64_t entry_id = first_id_ + entries_.size();
  replace_commit_id(*entry->message.mutable_encoded_commit(), entry_id);
  entries_.push_back(std::move(entry));
  if (request_class == RequestClass::validation) {
    validation_scheduler_.add_validation(id, entry_id, bytes);
  } else {
    queue.unsent_ids.push_back(entry_id);
  }
  queue.budget.add_request(id, entry_id, bytes);
  held_with_reads_count_ += has_reads;
  commits_since_start_ += has_reads;
  schedule_send();
  if (!tick_timer_->is_pending()) tick_timer_->start(kTickInterval);
}

CommitForwarder::Entry* CommitForwarder::find_entry(std::uint64_t id) const {
  return id >= first_id_ && id - first_id_ < entries_.size() ? entries_[id - first_id_].get() : nullptr;
}

bool CommitForwarder::can_send_request(RequestClass request_class) const {
  const Queue& queue = get_queue(request_class);
  // While nothing can commit, credits are never returned, and no new request is a write.
  return sender_ && !queue.unsent_ids.empty() &&
         (request_class == RequestClass::control || !can_commit() || queue.window.has_credit());
}

void CommitForwarder::schedule_send() {
  if (!send_timer_->is_pending()) send_timer_->start(Duration::zero());
}

void CommitForwarder::send_requests() {
  const Instant now = loop_.get_time();
  std::optional<Duration> delay;
  for (const RequestClass request_class : {RequestClass::validation, RequestClass::commit,
                                           RequestClass::urgent_activation, RequestClass::bulk_activation}) {
    if (!can_send_request(request_class)) continue;
    delay = std::min(delay.value_or(Duration::max()), get_queue(request_class).window.compute_batch_delay(now));
  }
  const bool shares_packet = std::exchange(has_sent_heartbeat_, false);
  if (!can_send_request(RequestClass::control)) {
    if (!delay) return;
    if (*delay > Duration::zero() && !shares_packet) {
      if (!batch_timer_->is_pending()) batch_timer_->start(*delay);
      return;
    }
  }
  batch_timer_->cancel();
  ++batch_count_;
  // The classes that are not due share the packet.
  for (const RequestClass request_class : {RequestClass::control, RequestClass::validation, RequestClass::commit,
                                           RequestClass::urgent_activation, RequestClass::bulk_activation}) {
    send_batch(request_class, now);
  }
}

void CommitForwarder::send_batch(RequestClass request_class, Instant now) {
  Queue& queue = get_queue(request_class);
  for (; can_send_request(request_class); queue.unsent_ids.pop_front()) {
    Entry* entry = find_entry(queue.unsent_ids.front());
    if (!entry) continue;
    const Duration remaining = entry->deadline - now;
    const std::size_t in_flight_count = queue.window.get_in_flight_count();
    if (request_class != RequestClass::commit || !can_commit() ||
        backlog_model_.can_finish_within(remaining / 2, in_flight_count) ||
        backlog_model_.needs_probe(commit_send_time_, now)) {
      if (request_class == RequestClass::commit) commit_send_time_ = now;
      send_request(*entry, now);
    } else if (now - entry->arrival_time < (entry->deadline - entry->arrival_time) / kAdmissionTimeoutDivisor) {
      return;
    } else {
      // Sending it would spend the leader's time on an outcome that its sender does not learn.
      count_probe("commit_refused_before_deadline");
      refuse_request(*take_entry(queue.unsent_ids.front()),
                     format_error(ErrorCode::overloaded, "{} commits are in flight, and {} ms remain", in_flight_count,
                                  to_milliseconds(std::max(remaining, Duration::zero()))),
                     std::min(remaining / 2, kMaxRetryDelay));
    }
  }
}

void CommitForwarder::send_request(Entry& entry, Instant now) {
  SendWindow& window = get_queue(entry.request_class).window;
  window.record_send(read_commit_header(entry.message.encoded_commit()).id, entry.bytes, now);
  entry.is_in_flight = true;
  entry.send_time = now;
  entry.backlog_count = window.get_in_flight_count();
  ++sent_count_;
  if (is_latency_sample(sent_count_)) hold_latency_.add_duration(now - entry.arrival_time);
  if (std::exchange(entry.was_forwarded, true)) count_probe("commit_resent_by_node");
  sender_(entry.message, static_cast<std::uint32_t>(entry.channel_id));
}

void CommitForwarder::report_waiting_transactions(std::size_t count) {
  waiting_transaction_count_ = std::max(waiting_transaction_count_, count);
  if (!tick_timer_->is_pending()) tick_timer_->start(kTickInterval);
}

void CommitForwarder::send_demand() {
  const ConnectionBudget::Usage& commits = get_queue(RequestClass::commit).budget.get_total();
  const ConnectionBudget::Usage& validations = get_queue(RequestClass::validation).budget.get_total();
  const std::size_t count = commits.count + validations.count + std::exchange(waiting_transaction_count_, 0);
  const std::size_t bytes = commits.bytes + validations.bytes;
  if (!sender_ || (count <= backlog_limit_ / kDemandReportDivisor && bytes <= credit_bytes_ / kDemandReportDivisor)) {
    return;
  }
  proto::Message message;
  message.mutable_credit_demand()->set_count(count);
  message.mutable_credit_demand()->set_bytes(bytes);
  try_send_message(message);
}

bool CommitForwarder::try_send_message(const proto::Message& message) const {
  if (sender_) sender_(message, /*connection_id=*/0);
  return sender_ != nullptr;
}

void CommitForwarder::forward_heartbeat(const proto::Message& message) {
  if (!try_send_message(message)) return;
  has_sent_heartbeat_ = true;
  schedule_send();
}

void CommitForwarder::requeue_requests() {
  for (std::uint64_t id = first_id_; id < first_id_ + entries_.size(); id = std::max(id + 1, first_id_)) {
    if (const Entry* entry = find_entry(id); entry && entry->is_abandoned) take_entry(id);
  }
  for (Queue& queue : queues_) queue.unsent_ids.clear();
  for (std::uint64_t id = first_id_; id < first_id_ + entries_.size(); ++id) {
    Entry* entry = find_entry(id);
    if (!entry) continue;
    entry->is_in_flight = false;
    if (!validation_scheduler_.is_deferred(entry->channel_id, id)) {
      get_queue(entry->request_class).unsent_ids.push_back(id);
    }
  }
}

void CommitForwarder::set_route(Sender sender) {
  requeue_requests();
  for (Queue& queue : queues_) queue.window.reset_route();
  sender_ = std::move(sender);
  if (sender_ && is_safeguard_enabled("resend_renewals")) {
    recent_renewals_.resend_renewals(std::bind_front(&CommitForwarder::try_send_message, this), loop_.get_time());
  }
  set_limits({}, /*is_proxied=*/false);
}

void CommitForwarder::resend_requests() {
  requeue_requests();
  for (Queue& queue : queues_) queue.window.reset_path();
  schedule_send();
}

void CommitForwarder::set_limits(const proto::Announcement& announcement, bool is_proxied) {
  for (Queue& queue : queues_) queue.window.set_limits(announcement, is_proxied);
  if (announcement.credit_count() > 0) backlog_limit_ = announcement.credit_count();
  credit_bytes_ = announcement.credit_bytes();
  accepts_deletions_ = announcement.accepts_deletions();
  write_error_.reset();
  if (announcement.has_write_error()) write_error_ = decode_error(announcement.write_error());
  schedule_send();
}

std::unique_ptr<CommitForwarder::Entry> CommitForwarder::take_entry(std::uint64_t id) {
  if (!find_entry(id)) return nullptr;
  std::unique_ptr<Entry> entry = std::move(entries_[id - first_id_]);
  Queue& queue = get_queue(entry->request_class);
  queue.budget.remove_request(entry->channel_id, id);
  if (entry->request_class == RequestClass::validation) {
    validation_scheduler_.remove_validation(entry->channel_id, id, entry->bytes);
  }
  held_with_reads_count_ -= entry->has_reads;
  if (entry->is_in_flight) queue.window.return_credit(entry->bytes);
  for (; !entries_.empty() && !entries_.front(); ++first_id_) entries_.pop_front();
  if (!queue.unsent_ids.empty()) schedule_send();
  return entry;
}

void CommitForwarder::handle_reply(proto::CommitReply& reply) {
  known_point_.advance_to(decode_point(reply.known_point()));
  const std::unique_ptr<Entry> entry = take_entry(reply.id());
  if (!entry) return;
  const Instant now = loop_.get_time();
  if (entry->is_in_flight) {
    get_queue(entry->request_class).window.record_reply(reply.id(), now);
    if (entry->request_class == RequestClass::commit) {
      backlog_model_.add_sample(entry->send_time, now, entry->backlog_count);
    }
  }
  if (entry->header.kind == proto::CommitRequest::RENEW_LEASE && !reply.has_error()) {
    recent_renewals_.add_renewal(entry->channel_id, entry->header, entry->message.encoded_commit(), now);
  }
  if (reply.is_reserved()) {
    reservation_owners_.add_owner(*entry->channels, entry->channel_id,
                                  read_commit_fields(entry->message.encoded_commit()));
  }
  if (entry->is_abandoned) return;
  if (is_latency_sample(reply.id())) commit_latency_.add_duration(now - entry->arrival_time);
  reply_message_.mutable_commit_reply()->Swap(&reply);
  send_reply(*entry, reply_message_);
}

void CommitForwarder::handle_replies(proto::ReplyBatch& batch) {
  known_point_.advance_to(decode_point(batch.known_point()));
  for (proto::CommitReply& reply : *batch.mutable_replies()) handle_reply(reply);
}

void CommitForwarder::handle_tick() {
  const Instant now = loop_.get_time();
  for (std::uint64_t id = first_id_; id < first_id_ + entries_.size(); id = std::max(id + 1, first_id_)) {
    if (Entry* entry = find_entry(id); entry && entry->deadline <= now) expire_request(id, *entry);
  }
  for (Queue& queue : queues_) {
    queue.window.grow_stalled_window(now);
    std::erase_if(queue.unsent_ids, [this](std::uint64_t id) { return !find_entry(id); });
  }
  send_demand();
  if (entries_.empty()) return;
  tick_timer_->start(get_queue(RequestClass::control).budget.get_total().count > 0 ? kProbeTickInterval
                                                                                   : kTickInterval);
  send_requests();
}

void CommitForwarder::expire_request(std::uint64_t id, Entry& entry) {
  if (!entry.is_abandoned) {
    count_probe("held_commit_expired");
    if (!sender_) {
      answer_without_leader(entry,
                            format_error(ErrorCode::no_leader, "the node reached no leader before the deadline"));
    } else if (write_error_) {
      answer_without_leader(entry, *write_error_);
    } else {
      refuse_request(entry, format_error(ErrorCode::overloaded, "the leader did not decide before the deadline"));
    }
  }
  if (!entry.is_in_flight || entry.deadline >= entry.credit_deadline) {
    take_entry(id);
    return;
  }
  entry.is_abandoned = true;
  entry.deadline = entry.credit_deadline;
}

void CommitForwarder::answer_without_leader(const Entry& entry, const Error& error) {
  const CommitHeader& header = entry.header;
  const bool may_have_outcome =
      header.kind == proto::CommitRequest::GET_OUTCOME ||
      (header.kind == proto::CommitRequest::COMMIT && header.has_flag(CommitHeader::is_repeated));
  if (!may_have_outcome || lookup_count_ >= kMaxLookupCount || lookup_bytes_ >= kMaxHeldCommits.bytes) {
    return refuse_request(entry, error);
  }
  const auto decoder = std::make_shared<CommitDecoder>();
  Result<void> validation = decoder->decode_request(entry.message.encoded_commit());
  if (validation) validation = validate_commit_request(decoder->get_request(), static_cast<Role>(header.required_role));
  if (!validation) return refuse_request(entry, validation.error());
  ++lookup_count_;
  lookup_bytes_ += entry.bytes;
  const auto copy = std::make_shared<const Entry>(entry);
  outcomes_.find_outcome(decoder->get_request(), [this, copy, decoder, error](proto::CommitReply* reply) {
    --lookup_count_;
    lookup_bytes_ -= copy->bytes;
    if (reply == nullptr) return refuse_request(*copy, error);
    proto::Message message;
    *message.mutable_commit_reply() = std::move(*reply);
    send_reply(*copy, message);
  });
}

void CommitForwarder::refuse_excess_request(const Entry& entry) {
  if (entry.is_abandoned) return;
  const Instant now = loop_.get_time();
  const ConnectionBudget::Usage& total = get_queue(entry.request_class).budget.get_total();
  // A sender that returned before the queue has moved would only be refused again.
  const Duration queue_delay = entries_.empty() ? Duration::zero() : now - entries_.front()->arrival_time;
  refuse_request(entry,
                 format_error(ErrorCode::overloaded, "the node holds {} commits of {} bytes", total.count, total.bytes),
                 std::min(queue_delay, (entry.deadline - now) / kAdmissionTimeoutDivisor));
}

void CommitForwarder::refuse_request(const Entry& entry, const Error& error, Duration min_retry_delay) {
  ++refused_count_;
  proto::Message message;
  proto::Error& encoded = *message.mutable_commit_reply()->mutable_error();
  encode_error(error, encoded);
  encoded.set_retry_delay_ms(to_milliseconds(std::max(min_retry_delay, kOverloadRetryDelay)));
  send_reply(entry, message);
}

void CommitForwarder::send_reply(const Entry& entry, proto::Message& message) {
  proto::CommitReply& reply = *message.mutable_commit_reply();
  reply.set_id(entry.header.id);
  reply.set_was_forwarded(entry.was_forwarded && !reply.is_invalid());
  authenticator_.encode_tagged_point(known_point_, *reply.mutable_known_point());
  entry.channels->send_message(entry.channel_id, message);
}

bool CommitForwarder::can_start_transaction(std::size_t starting_count, Duration max_delay) const {
  if (write_error_) return starting_count < kMaxHeldCommits.count;
  if (get_queue(RequestClass::commit).budget.get_total().bytes >= kMaxHeldCommits.bytes / 2) return false;
  const std::size_t backlog_count = held_with_reads_count_ + starting_count;
  if (!sender_) return backlog_count < std::max(backlog_limit_, kElectionBacklogCount);
  if (commits_since_start_ >= kMaxCommitsPerStart) return true;
  return backlog_count < backlog_limit_ && (backlog_model_.can_finish_within(max_delay, backlog_count) ||
                                            backlog_model_.needs_probe(transaction_start_time_, loop_.get_time()));
}

void CommitForwarder::record_transaction_start() {
  commits_since_start_ = 0;
  transaction_start_time_ = loop_.get_time();
}

std::size_t CommitForwarder::get_held_count() const {
  std::size_t count = 0;
  for (const Queue& queue : queues_) count += queue.budget.get_total().count;
  return count;
}

std::size_t CommitForwarder::get_in_flight_bytes() const {
  std::size_t bytes = 0;
  for (const Queue& queue : queues_) bytes += queue.window.get_in_flight_bytes();
  return bytes;
}

void CommitForwarder::describe_forwarder(proto::NodeStatus& status) const {
  hold_latency_.encode_histogram((*status.mutable_latencies())["node_hold"]);
  commit_latency_.encode_histogram((*status.mutable_latencies())["commit"]);
  auto& counters = *status.mutable_counters();
  counters["commit_requests_total"] = submitted_count_;
  counters["commit_sends_total"] = sent_count_;
  counters["commit_refusals_total"] = refused_count_;
  counters["commit_batches_total"] = batch_count_;
  for (const Queue& queue : queues_) {
    counters["held_commits"] += queue.budget.get_total().count;
    counters["held_commit_bytes"] += queue.budget.get_total().bytes;
  }
}

}  // namespace tillerkv

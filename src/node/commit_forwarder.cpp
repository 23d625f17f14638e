#include "node/commit_forwarder.h"

#include "common/test_hooks.h"
#include "node/admission_queue.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr Duration kExpiryInterval = 50ms;
constexpr Duration kOverloadRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr std::size_t kMaxHeldCount = 65'536;
constexpr std::size_t kMaxHeldBytes = std::size_t{256} << 20;
constexpr std::size_t kMaxLookupCount = 1024;
// Transactions keep starting during an election until at least this many commits are held. A held commit costs the next
// leader several times as much as a new one, because of its old snapshot and new client ID. See journal/retry-storm.md.
constexpr std::size_t kElectionBacklogCount = 2048;

}  // namespace

CommitForwarder::CommitForwarder(EventLoop& loop, Store& store, CommitPoint& known_point,
                                 PointAuthenticator& authenticator)
    : loop_(loop),
      known_point_(known_point),
      authenticator_(authenticator),
      outcomes_(store, known_point),
      send_timer_(loop.create_timer([this] { send_requests(); })),
      expiry_timer_(loop.create_timer([this] { expire_requests(); })) {}

void CommitForwarder::submit_request(const ChannelServer& channels, ChannelId id, proto::Message message) {
  const proto::CommitRequest& request = message.commit_request();
  const Duration timeout = request.timeout_ms() == 0 ? kMaxCommitHold : std::chrono::milliseconds(request.timeout_ms());
  const std::uint64_t original_id = request.id();
  const std::size_t bytes = request.reads().size() + request.mutations().size();
  const bool is_membership = is_membership_request(request);
  const bool is_write = request.kind() != proto::CommitRequest::VALIDATE && !is_membership;
  const bool has_reads = !request.reads().empty();
  // A probe that waited for a credit would make a backlogged node look as if it were cut off.
  const bool is_probe =
      request.is_probe() && request.kind() == proto::CommitRequest::VALIDATE && bytes == 0 && request.generation() == 0;
  const Instant now = loop_.get_time();
  auto entry = std::make_unique<Entry>(&channels, id, original_id, std::move(message), bytes, now,
                                       now + std::min(timeout, kMaxCommitHold), has_reads);
  ++submitted_count_;
  if (write_error_ && is_write) return answer_without_leader(*entry, *write_error_);
  if (held_count_ >= kMaxHeldCount || held_bytes_ >= kMaxHeldBytes) {
    return refuse_request(
        *entry, format_error(ErrorCode::overloaded, "the node holds {} commits of {} bytes", held_count_, held_bytes_));
  }
  entry->message.mutable_commit_request()->set_id(first_id_ + entries_.size());
  // This copy needs no credit. The entry is still sent in its turn, unless the reply arrives first.
  if ((is_membership || is_probe) && sender_ && held_count_ > 0) {
    entry->was_forwarded = true;
    sender_(entry->message);
  }
  entries_.push_back(std::move(entry));
  ++held_count_;
  held_with_reads_count_ += has_reads;
  held_bytes_ += bytes;
  if (!send_timer_->is_pending()) send_timer_->start(Duration::zero());
  if (!expiry_timer_->is_pending()) expiry_timer_->start(kExpiryInterval);
}

void CommitForwarder::send_requests() {
  const Instant now = loop_.get_time();
  while (sender_ && next_unsent_id_ < first_id_ + entries_.size()) {
    Entry* entry = entries_[next_unsent_id_ - first_id_].get();
    if (!entry) {
      ++next_unsent_id_;
      continue;
    }
    // While nothing can commit, credits are never returned, and no new request is a write.
    if (!write_error_ && (in_flight_count_ >= credit_count_ || in_flight_bytes_ >= credit_bytes_)) return;
    const Duration remaining = entry->deadline - now;
    if (write_error_ || backlog_model_.can_finish_within(remaining / 2, in_flight_count_)) {
      send_request(*entry, now);
    } else if (now - entry->arrival_time < (entry->deadline - entry->arrival_time) / kAdmissionTimeoutDivisor) {
      return;
    } else {
      // Sending it would spend the leader's time on an outcome that its sender does not learn.
      count_probe("commit_refused_before_deadline");
      refuse_request(*take_entry(next_unsent_id_),
                     format_error(ErrorCode::overloaded, "{} commits are in flight, and {} ms remain", in_flight_count_,
                                  to_milliseconds(std::max(remaining, Duration::zero()))),
                     std::min(remaining / 2, kMaxRetryDelay));
    }
  }
}

void CommitForwarder::send_request(Entry& entry, Instant now) {
  ++next_unsent_id_;
  entry.send_time = now;
  entry.backlog_count = ++in_flight_count_;
  in_flight_bytes_ += entry.bytes;
  ++sent_count_;
  if (is_latency_sample(sent_count_)) hold_latency_.add_duration(now - entry.arrival_time);
  if (std::exchange(entry.was_forwarded, true)) count_probe("commit_resent_by_node");
  sender_(entry.message);
}

void CommitForwarder::set_route(Sender sender) {
  for (std::uint64_t id = first_id_; id < next_unsent_id_; id = std::max(id + 1, first_id_)) {
    if (const Entry* entry = entries_[id - first_id_].get(); entry && entry->is_abandoned) take_entry(id);
  }
  sender_ = std::move(sender);
  next_unsent_id_ = first_id_;
  in_flight_count_ = in_flight_bytes_ = 0;
  set_limits({});
}

void CommitForwarder::set_limits(const proto::Announcement& announcement) {
  credit_count_ = announcement.credit_count();
  if (credit_count_ > 0) backlog_limit_ = credit_count_;
  credit_bytes_ = announcement.credit_bytes();
  write_error_.reset();
  if (announcement.has_write_error()) write_error_ = decode_error(announcement.write_error());
  send_timer_->start(Duration::zero());
}

std::unique_ptr<CommitForwarder::Entry> CommitForwarder::take_entry(std::uint64_t id) {
  if (id < first_id_ || id - first_id_ >= entries_.size() || !entries_[id - first_id_]) return nullptr;
  std::unique_ptr<Entry> entry = std::move(entries_[id - first_id_]);
  --held_count_;
  held_with_reads_count_ -= entry->has_reads;
  held_bytes_ -= entry->bytes;
  if (id < next_unsent_id_) {
    --in_flight_count_;
    in_flight_bytes_ -= entry->bytes;
  }
  for (; !entries_.empty() && !entries_.front(); ++first_id_) entries_.pop_front();
  next_unsent_id_ = std::max(next_unsent_id_, first_id_);
  if (held_count_ > in_flight_count_ && !send_timer_->is_pending()) send_timer_->start(Duration::zero());
  return entry;
}

void CommitForwarder::handle_reply(proto::CommitReply& reply) {
  known_point_.advance_to(decode_point(reply.known_point()));
  const std::unique_ptr<Entry> entry = take_entry(reply.id());
  if (!entry) return;
  const Instant now = loop_.get_time();
  if (entry->backlog_count > 0) backlog_model_.add_sample(now - entry->send_time, entry->backlog_count);
  if (entry->is_abandoned) return;
  if (is_latency_sample(reply.id())) commit_latency_.add_duration(now - entry->arrival_time);
  proto::Message message;
  *message.mutable_commit_reply() = std::move(reply);
  send_reply(*entry, message);
}

void CommitForwarder::expire_requests() {
  const Instant now = loop_.get_time();
  for (std::uint64_t id = first_id_; id < first_id_ + entries_.size(); id = std::max(id + 1, first_id_)) {
    if (Entry* entry = entries_[id - first_id_].get(); entry && entry->deadline <= now) expire_request(id, *entry);
  }
  if (entries_.empty()) return;
  expiry_timer_->start(kExpiryInterval);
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
  if (id >= next_unsent_id_ || entry.deadline >= entry.arrival_time + kMaxCommitHold) {
    take_entry(id);
    return;
  }
  entry.is_abandoned = true;
  entry.deadline = entry.arrival_time + kMaxCommitHold;
}

void CommitForwarder::answer_without_leader(const Entry& entry, const Error& error) {
  const proto::CommitRequest& request = entry.message.commit_request();
  const bool may_have_outcome = request.kind() == proto::CommitRequest::GET_OUTCOME ||
                                (request.kind() == proto::CommitRequest::COMMIT && request.is_repeated());
  if (!may_have_outcome || lookup_count_ >= kMaxLookupCount || lookup_bytes_ >= kMaxHeldBytes) {
    return refuse_request(entry, error);
  }
  ++lookup_count_;
  lookup_bytes_ += entry.bytes;
  const auto copy = std::make_shared<const Entry>(entry);
  outcomes_.find_outcome(copy->message.commit_request(), [this, copy, error](proto::CommitReply* reply) {
    --lookup_count_;
    lookup_bytes_ -= copy->bytes;
    if (reply == nullptr) return refuse_request(*copy, error);
    proto::Message message;
    *message.mutable_commit_reply() = std::move(*reply);
    send_reply(*copy, message);
  });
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
  reply.set_id(entry.original_id);
  reply.set_was_forwarded(entry.was_forwarded);
  authenticator_.encode_tagged_point(known_point_, *reply.mutable_known_point());
  entry.channels->send_message(entry.channel_id, message);
}

bool CommitForwarder::can_start_transaction(std::size_t starting_count, Duration max_delay) const {
  if (write_error_) return starting_count < kMaxHeldCount;
  if (held_bytes_ >= kMaxHeldBytes / 2) return false;
  const std::size_t backlog_count = held_with_reads_count_ + starting_count;
  if (!sender_) return backlog_count < std::max(backlog_limit_, kElectionBacklogCount);
  return backlog_count < backlog_limit_ && backlog_model_.can_finish_within(max_delay, backlog_count);
}

void CommitForwarder::describe_forwarder(proto::NodeStatus& status) const {
  hold_latency_.encode_histogram((*status.mutable_latencies())["node_hold"]);
  commit_latency_.encode_histogram((*status.mutable_latencies())["commit"]);
  auto& counters = *status.mutable_counters();
  counters["commit_requests_total"] = submitted_count_;
  counters["commit_sends_total"] = sent_count_;
  counters["commit_refusals_total"] = refused_count_;
  counters["held_commits"] = held_count_;
  counters["held_commit_bytes"] = held_bytes_;
}

}  // namespace tillerkv

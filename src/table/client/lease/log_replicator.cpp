#include "table/client/lease/log_replicator.h"

#include <forward_list>
#include <numeric>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/borrowed_strings.h"
#include "protocol/cluster_version.h"

namespace tillerkv {
namespace {

constexpr std::size_t kMaxRequestBytes = std::size_t{1} << 20;
constexpr Duration kFetchTimeout = 1s;
// A replica detects a missing record only when a later request arrives, so a direct one follows each relayed append
// within this time.
constexpr Duration kPositionDelay = 4ms;
// After a gap, a replica is sent to directly for this long, so that the stalls of several failed sources do not add up.
constexpr Duration kDirectDuration = 50ms;
// A feed without progress for this long ends, and the holder sends the records itself for as long.
constexpr Duration kFeedTimeout = 1s;
// In parts of a replica's window: the lag that starts a feed, its own window, and the unsent rest that ends it.
constexpr std::size_t kFeedStartDivisor = 2;
constexpr std::size_t kFeedWindowDivisor = 3;
constexpr std::size_t kFeedEndDivisor = 8;

}  // namespace

void LogReplicator::record_append(const LogRecordPtr& record) {
  has_new_large_record_ |= record->get_bytes().size() > kMaxRequestBytes;
  compress_record(record);
}

void LogReplicator::compress_record(const LogRecordPtr& record) {
  if (log_.get_last().cluster_version >= kClusterVersion5) compressor_.submit_record(record);
}

void LogReplicator::flush_records() {
  // Each copy of a very large record takes milliseconds, so each gets its own iteration of the loop.
  if (std::exchange(has_new_large_record_, false)) return schedule_flush_();
  for (bool has_more = relay_.is_load_high() && log_.is_established(); has_more;) has_more = relay_records();
  flushed_index_ = std::max(flushed_index_, log_.get_first_index() - 1);
  while (flushed_index_ < log_.get_last().index && !compressor_.is_pending(flushed_index_ + 1)) ++flushed_index_;
  for (auto& [name, progress] : membership_.get_replicas()) {
    if (progress.is_matched && discovery_.find_replica(name) && send_records(name, progress)) {
      schedule_flush_();
      break;
    }
  }
}

bool LogReplicator::send_records(const std::string& name, ReplicaProgress& progress) {
  if (log_.is_established()) {
    update_feed(name, progress);
    if (progress.feed) return false;
    update_catch_up(name, progress);
  } else if (progress.sent_index + 1 < log_.get_first_index()) {
    if (progress.unacknowledged_bytes < options_.replica_window_bytes && progress.fetch_id == 0 &&
        is_needed_for_epoch_start(progress)) {
      request_fetch(name, progress);
    }
    return false;
  }
  LearnerPacer* const pacer = pacer_.find_learner_pacer(name);
  const auto find_record = [&] { return pacer && !pacer->has_credit() ? nullptr : find_next_record(progress); };
  const LogRecord* record = find_record();
  while (record || progress.sent_commit_index < std::min(log_.get_commit_index(), progress.sent_index)) {
    proto::Message message;
    proto::AppendRequest& request = renewer_.start_request(progress, message);
    std::forward_list<std::string> copies;
    BorrowedStrings records(*request.mutable_records());
    const std::size_t limit = progress.unacknowledged_bytes + kMaxRequestBytes;
    bool has_large_record = false;
    for (; record && progress.unacknowledged_bytes < limit; record = find_record()) {
      has_large_record |= record->get_bytes().size() > kMaxRequestBytes;
      // A catch-up frees its record when it is asked for the next one.
      const bool is_in_tail = record->get_header().index >= log_.get_first_index();
      compressor_.add_to_request(record->get_header().index,
                                 is_in_tail ? record->get_bytes() : copies.emplace_front(record->get_bytes()), records,
                                 request);
      progress.record_send(*record);
      if (pacer) pacer->record_send(record->get_bytes().size());
    }
    progress.sent_commit_index = std::min(log_.get_commit_index(), progress.sent_index);
    discovery_.send_message(name, message);
    if (has_large_record) return true;
  }
  return false;
}

LogReplicator::Members LogReplicator::list_relay_members() const {
  Members members;
  const Instant now = loop_.get_time();
  // A member that leaves the relay costs a further copy of the log, so the small catch-up window does not apply.
  const std::size_t max_bytes = log_.get_uncommitted_bytes() + options_.replica_window_bytes;
  for (Member& member : membership_.get_replicas()) {
    auto& [name, progress] = member;
    if (progress.is_matched && progress.sent_index == flushed_index_ && !progress.catch_up && !progress.feed &&
        now - progress.gap_time >= kDirectDuration && progress.durable_index >= log_.get_epoch_start().index &&
        discovery_.find_replica(name) && contains_name(membership_.get_topology()->log_members(), name) &&
        progress.unacknowledged_bytes < max_bytes) {
      members.push_back(&member);
    }
  }
  return members;
}

const LogReplicator::Member* LogReplicator::select_source(const Members& members) {
  const Instant now = loop_.get_time();
  const Member* slow_source = nullptr;
  for (std::size_t count = 0; count < members.size(); ++count) {
    const Member* member = members[(relay_count_ + count) % members.size()];
    if (!member->second.can_relay || !relay_.is_source_allowed(member->first, now)) continue;
    // Every member waits for the queue of a source, in which its heartbeats wait too.
    if (member->second.acknowledged_round >= renewer_.get_confirmed_round()) return member;
    slow_source = member;
  }
  return slow_source;
}

bool LogReplicator::lacks_committed_bytes(std::uint64_t next_index, std::size_t bytes) const {
  return next_index < log_.get_first_index() || log_.count_bytes(next_index, log_.get_commit_index()) > bytes;
}

void LogReplicator::update_feed(const std::string& name, ReplicaProgress& progress) {
  const Instant now = loop_.get_time();
  const std::size_t window_bytes = options_.replica_window_bytes;
  if (progress.feed && now - progress.feed->get_progress_time() > kFeedTimeout) {
    progress.next_feed_time = now + kFeedTimeout;
  }
  // The members relay uncompressed records. A compressed log leaves the holder's link enough room instead.
  if (!relay_.is_load_high() || compressor_.is_effective() || now < progress.next_feed_time ||
      log_.get_last().cluster_version < kClusterVersion5 || progress.durable_index == 0 ||
      !contains_name(membership_.get_topology()->log_members(), name)) {
    return progress.feed.reset();
  }
  if (progress.feed && !progress.feed->can_request(window_bytes / kFeedWindowDivisor)) return;
  const std::uint64_t next_index = progress.feed ? progress.feed->get_next_index() : progress.sent_index + 1;
  if (!lacks_committed_bytes(next_index, window_bytes / (progress.feed ? kFeedEndDivisor : kFeedStartDivisor))) {
    return progress.feed.reset();
  }
  Members sources;
  for (Member& member : membership_.get_replicas()) {
    const ReplicaProgress& source = member.second;
    if (source.is_matched && source.can_relay && source.durable_index >= log_.get_commit_index())
      sources.push_back(&member);
  }
  if (sources.empty()) return;
  if (!progress.feed) {
    count_probe("log_feed_started");
    progress.catch_up.reset();
    progress.feed.emplace(next_index, now);
  }
  progress.feed->record_request(++last_fetch_id_);
  proto::Message message;
  proto::FetchRequest& request = *message.mutable_fetch_request();
  request.set_request_id(last_fetch_id_);
  request.set_first_index(next_index);
  request.set_relay_address(discovery_.find_replica(name)->link->get_address());
  discovery_.send_message(sources[last_fetch_id_ % sources.size()]->first, message);
}

void LogReplicator::handle_feed_reply(ReplicaProgress& progress, const proto::FetchReply& reply) {
  if (reply.relayed_count() > 0 && reply.promised_epoch() == log_.get_epoch()) {
    progress.feed->record_reply(reply);
  } else {
    progress.next_feed_time = loop_.get_time() + kFeedTimeout;
  }
  schedule_flush_();
}

bool LogReplicator::relay_records() {
  const Members members = list_relay_members();
  if (members.size() < 2) return false;
  // A source would take longer than the gap timeout to receive and relay a very large record, so it is sent directly.
  std::uint64_t last_index = flushed_index_;
  for (std::size_t bytes = 0; last_index < log_.get_last().index; ++last_index) {
    bytes += log_.get_record(last_index + 1).get_bytes().size();
    if (bytes > kMaxRequestBytes || compressor_.is_pending(last_index + 1)) break;
  }
  const auto needs_request = [&](const Member* member) {
    return flushed_index_ < last_index || member->second.sent_commit_index < log_.get_commit_index();
  };
  const Member* source = std::ranges::any_of(members, needs_request) ? select_source(members) : nullptr;
  if (source == nullptr) return false;
  proto::Message message;
  proto::AppendRequest& request = renewer_.start_request(source->second, message);
  BorrowedStrings records(*request.mutable_records());
  for (std::uint64_t index = flushed_index_ + 1; index <= last_index; ++index) {
    const LogRecord& record = log_.get_record(index);
    compressor_.add_to_request(index, record.get_bytes(), records, request);
    for (Member* member : members) {
      member->second.record_send(record, member == source ? std::string_view() : source->first);
    }
  }
  for (Member* member : members) {
    member->second.sent_commit_index = log_.get_commit_index();
    if (member != source) request.add_relay_addresses(discovery_.find_replica(member->first)->link->get_address());
  }
  discovery_.send_message(source->first, message);
  relay_count_ += std::exchange(flushed_index_, last_index) < last_index;
  if (!position_timer_->is_pending()) position_timer_->start(kPositionDelay);
  return last_index < log_.get_last().index;
}

void LogReplicator::send_positions() {
  for (const auto& [name, progress] : membership_.get_replicas()) {
    if (!progress.is_matched) continue;
    proto::Message message;
    renewer_.start_request(progress, message);
    discovery_.send_message(name, message);
  }
}

void LogReplicator::handle_gap(ReplicaProgress& progress) {
  const std::string source_name = progress.get_awaited_source();
  // If a direct record is missing, the replica refuses the next request only once that follows no relayed record.
  if (source_name.empty()) return progress.rewind_relayed_records();
  progress.gap_time = loop_.get_time();
  relay_.record_failure(source_name, progress.gap_time);
  auto& replicas = membership_.get_replicas();
  if (const auto source = replicas.find(source_name); source != replicas.end()) source->second.can_relay = false;
  progress.rewind_relayed_records();
}

void LogReplicator::rewind_relayed_records() {
  for (auto& [name, progress] : membership_.get_replicas()) progress.rewind_relayed_records();
}

const LogRecord* LogReplicator::find_next_record(ReplicaProgress& progress) const {
  const std::uint64_t index = progress.sent_index + 1;
  if (index > log_.get_last().index || compressor_.is_pending(index)) return nullptr;
  // Until `epoch_start` is committed, every record that a replica lacks may be uncommitted.
  const std::size_t uncommitted_bytes =
      log_.is_established() ? log_.get_uncommitted_bytes() : options_.replica_window_bytes;
  if (!progress.check_window(uncommitted_bytes, options_)) return nullptr;
  if (index >= log_.get_first_index()) return &log_.get_record(index);
  return progress.catch_up ? progress.catch_up->find_record(index) : nullptr;
}

void LogReplicator::update_catch_up(const std::string& name, ReplicaProgress& progress) {
  const std::uint64_t next_index = progress.sent_index + 1;
  if (next_index >= log_.get_first_index()) {
    // A replica at the start of the tail may leave it again.
    if (next_index >= std::midpoint(log_.get_first_index(), log_.get_commit_index())) progress.catch_up.reset();
  } else if (!progress.catch_up) {
    count_probe("log_catch_up_started");
    progress.fetch_id = 0;
    progress.catch_up =
        std::make_unique<ReplicaCatchUp>(loop_, discovery_, next_index, log_.get_commit_point(),
                                         options_.catch_up_window_bytes, [this](std::span<const LogRecordPtr> records) {
                                           for (const LogRecordPtr& record : records) compress_record(record);
                                           schedule_flush_();
                                         });
  }
  if (!progress.catch_up) return;
  auto base = progress.catch_up->take_base(progress.sent_index, log_.get_trim_index(), log_.get_commit_index());
  if (!base) return progress.catch_up.reset();
  if (*base) send_base(name, progress, std::move(**base));
}

void LogReplicator::send_base(const std::string& name, ReplicaProgress& progress, proto::LogBase base) {
  progress.sent_index = base.point().index();
  progress.sent_epoch = base.point().epoch();
  proto::Message message;
  *renewer_.start_request(progress, message).mutable_base() = std::move(base);
  discovery_.send_message(name, message);
}

// A fetch delays the source's other replies on the same connection, so that the source may suspect this writer. Any
// other lagging replica waits for its catch-up.
bool LogReplicator::is_needed_for_epoch_start(const ReplicaProgress& lagging) const {
  const auto needs_no_fetch = [&](const ReplicaProgress& progress) {
    return progress.is_voter() && progress.is_matched && progress.sent_index + 1 >= log_.get_first_index();
  };
  return renewer_.has_run_for_lease_duration() || lagging.is_verified_by_election ||
         (lagging.is_voter() && membership_.find_quorum_value(needs_no_fetch) == 0);
}

void LogReplicator::request_fetch(const std::string& name, ReplicaProgress& progress) {
  std::vector<const std::string*> sources;
  for (const auto& [source_name, source] : membership_.get_replicas()) {
    if (source_name != name && source.is_matched && source.get_held_index() > progress.sent_index &&
        source.is_responsive(options_, loop_.get_time())) {
      sources.push_back(&source_name);
    }
  }
  if (sources.empty()) return;
  count_probe("log_fetch_for_lagging_replica");
  progress.fetch_id = ++last_fetch_id_;
  progress.fetch_time = loop_.get_time();
  proto::Message message;
  message.mutable_fetch_request()->set_request_id(progress.fetch_id);
  message.mutable_fetch_request()->set_first_index(progress.sent_index + 1);
  const std::string& source_name = *sources[loop_.draw_random() % sources.size()];
  progress.fetch_source_name = source_name;
  // Beyond this index, the source may hold records that are not in this log.
  progress.fetch_last_index = membership_.get_replicas().at(source_name).get_held_index();
  discovery_.send_message(source_name, message);
}

Result<void> LogReplicator::handle_fetch_reply(proto::FetchReply& reply) {
  for (auto& [name, progress] : membership_.get_replicas()) {
    if (progress.feed && progress.feed->awaits_reply(reply.request_id())) handle_feed_reply(progress, reply);
  }
  const auto entry = std::ranges::find(membership_.get_replicas(), reply.request_id(),
                                       [](const auto& replica) { return replica.second.fetch_id; });
  // After an empty reply, the timeout selects a source again.
  if (entry == membership_.get_replicas().end() || reply.promised_epoch() != log_.get_epoch() ||
      (reply.records().empty() && !reply.has_base())) {
    return {};
  }
  auto& [name, progress] = *entry;
  progress.fetch_id = 0;
  if (reply.has_base()) send_base(name, progress, std::move(*reply.mutable_base()));
  proto::Message message;
  proto::AppendRequest& request = renewer_.start_request(progress, message);
  for (std::string& bytes : *reply.mutable_records()) {
    if (progress.sent_index >= progress.fetch_last_index) break;
    const Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    RETURN_IF_ERROR(record);
    CHECK_EQ((*record)->get_header().index, progress.sent_index + 1);
    request.add_records((*record)->get_bytes());
    progress.record_send(**record);
  }
  discovery_.send_message(name, message);
  schedule_flush_();
  return {};
}

void LogReplicator::cancel_fetches() {
  for (auto& [name, progress] : membership_.get_replicas()) progress.fetch_id = 0;
}

void LogReplicator::skip_relayed_records(ReplicaProgress& progress) const {
  if (progress.is_matched && !progress.catch_up && progress.durable_index > progress.sent_index &&
      progress.durable_index <= log_.get_last().index) {
    progress.sent_index = progress.durable_index;
    progress.sent_epoch = log_.find_epoch(progress.sent_index);
  }
}

// The replica's replies wait behind a large fetched record, so the arrival of its bytes counts as a reply.
void LogReplicator::record_transfers(const std::string& name, ReplicaProgress& progress) {
  const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
  if (!replica) return;
  const Instant now = loop_.get_time();
  const std::size_t queued_bytes = replica->link->get_queued_bytes();
  if (queued_bytes < std::exchange(progress.queued_bytes, queued_bytes)) progress.transfer_time = now;
  if (!replica->link->take_transfer_progress()) return;
  progress.transfer_time = progress.reply_time = now;
  progress.reply_tick = renewer_.get_tick_count();
  for (auto& [other_name, other] : membership_.get_replicas()) {
    if (other.fetch_source_name == name) other.fetch_time = now;
  }
}

void LogReplicator::handle_tick() {
  const Instant now = loop_.get_time();
  for (auto& [name, progress] : membership_.get_replicas()) record_transfers(name, progress);
  renewer_.update_contact();
  for (auto& [name, progress] : membership_.get_replicas()) {
    if (now - progress.fetch_time > kFetchTimeout) progress.fetch_id = 0;
    progress.resize_window(options_, now);
  }
  relay_.update_load(log_.get_appended_bytes(), now);
  std::vector<std::string> addresses;
  for (const std::string& name : membership_.get_topology()->log_members()) {
    const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
    if (replica && relay_.is_load_high()) addresses.push_back(replica->link->get_address());
  }
  renewer_.set_relay_addresses(std::move(addresses));
}

}  // namespace tillerkv

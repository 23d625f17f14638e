#include "table/client/lease/log_writer.h"

#include <absl/container/inlined_vector.h>

#include <forward_list>
#include <numeric>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/borrowed_strings.h"
#include "table/client/lease/topology_records.h"

namespace tillerkv {
namespace {

constexpr int kHeartbeatsPerLease = 8;
// Replicas that run let the lease expire after one duration. If they were all paused, no other node can win either.
constexpr std::uint64_t kMaxTicksWithoutQuorum = 2 * std::uint64_t{kHeartbeatsPerLease};
constexpr std::size_t kMaxRequestBytes = std::size_t{1} << 20;
constexpr Duration kIdleDelay = 10s;
constexpr Duration kFetchTimeout = 1s;
// A replica that lacks at most this many committed records is current.
constexpr std::uint64_t kMaxCurrentLag = 256;
// The log is saturated while the uncommitted records fill this part of a replica's window.
constexpr std::size_t kSaturatedWindowDivisor = 8;

}  // namespace

LogWriter::LogWriter(EventLoop& loop, ReplicaDiscovery& directory, proto::Holder holder, const StoreOptions& options,
                     const ElectionResult& election, std::span<const LogRecordPtr> adopted_tail, Handlers handlers)
    : loop_(loop),
      directory_(directory),
      holder_(std::move(holder)),
      options_(options),
      handlers_(std::move(handlers)),
      last_fetch_id_(loop.draw_random() >> 1),
      pacer_(loop.get_time()),
      disk_timeout_(election.disk_timeout),
      recovery_progress_time_(loop.get_time()),
      flush_timer_(loop.create_timer([this] { flush_messages(); })),
      event_timer_(loop.create_timer([this] { report_events(); })),
      tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  const proto::LogStatus& adopted = election.voters.at(election.adopted_name);
  epoch_start_ = {election.epoch, adopted.last_index() + 1, adopted.last_version(), adopted.last_history_time_ms(),
                  adopted.last_commit_time_ms()};
  epochs_.assign(adopted.epochs().begin(), adopted.epochs().end());
  epochs_.emplace_back().set_epoch(epoch_start_.epoch);
  epochs_.back().set_first_index(epoch_start_.index);
  topology_ = std::make_shared<proto::Topology>(
      election.is_recovery() ? create_recovery_topology(loop, directory, election, epoch_start_.get_point())
                             : adopted.topology());
  binding_index_ = topology_->index();
  // The adopted replica is a source of records even if its own newest topology has removed it.
  for (const auto& [name, status] : election.voters) {
    ReplicaProgress& progress = replicas_[name];
    progress.align_with(status, epochs_);
    progress.reply_time = loop.get_time();
    progress.clock.record_reading(status.unix_time_ms(), loop.get_time());
    progress.is_verified = status.is_verified() && !status.is_trusted();
    progress.is_verified_by_election = contains_name(election.admitted_names, name);
    if (election.is_recovery() && (status.is_verified() || has_bound_disk(adopted.topology(), name))) {
      awaited_names_.insert(name);
    }
  }
  update_replica_set();
  for (const LogRecordPtr& record : adopted_tail) tail_.append_record(record);
  append_record(LogRecord::create(epoch_start_, "", election.is_recovery() ? topology_.get() : nullptr));
  request_round();
  tick_timer_->start(get_tick_interval());
}

Duration LogWriter::get_tick_interval() const { return options_.lease_duration / kHeartbeatsPerLease; }

template <typename Function>
std::uint64_t LogWriter::find_quorum_value(Function get_value) const {
  absl::InlinedVector<std::uint64_t, 8> values;
  for (const std::string& name : topology_->log_members()) values.push_back(get_value(replicas_.at(name)));
  std::ranges::sort(values, std::greater<>());
  return values[get_quorum_size(*topology_) - 1];
}

void LogWriter::update_replica_set() {
  directory_.connect_members(*topology_);
  for (const std::string& name : topology_->log_members()) replicas_.try_emplace(name);
  if (!topology_->log_learner().empty()) replicas_.try_emplace(topology_->log_learner());
  for (auto& [name, progress] : replicas_) progress.is_bound = has_bound_disk(*topology_, name);
  if (!is_serving()) return;
  std::erase_if(replicas_, [&](const auto& entry) { return !is_log_assigned(*topology_, entry.first); });
}

bool LogWriter::has_bound_disk(const proto::Topology& topology, const std::string& name) const {
  const ReplicaDiscovery::Replica* replica = directory_.find_replica(name);
  const proto::Server* server = find_server(topology, name);
  return replica && server && is_disk_bound(*server, replica->link->get_peer());
}

// Replacing a disk is a change of the membership. It takes two records, one that revokes the old disk and one that
// binds the new one, so that the quorums of consecutive topologies intersect. The bound disk after an unverified start,
// or a copy of it, takes one record, since it counts only after that record's commit.
void LogWriter::update_disk_bindings() {
  if (!can_change_topology()) return;
  for (const auto& [name, progress] : replicas_) {
    const ReplicaDiscovery::Replica* replica = directory_.find_replica(name);
    if (!replica || !progress.is_aligned || progress.is_bound || progress.acknowledged_round == 0) continue;
    // A record that cannot be committed now would still exclude the bound disk when it returns.
    const auto is_available = [&](const ReplicaProgress& other) {
      return other.is_counted() && other.is_responsive(options_, loop_.get_time());
    };
    if (find_quorum_value(is_available) == 0) return;
    const proto::Server& server = *find_server(*topology_, name);
    if (server.is_disk_revoked() && progress.durable_index < topology_->index()) continue;
    const proto::Hello& peer = replica->link->get_peer();
    const bool can_bind = server.is_disk_revoked() ||
                          (progress.needs_verification && descends_from_bound_disk(server, peer, /*status=*/{}));
    count_probe(can_bind ? "log_disk_bound" : "log_disk_revoked");
    proto::Topology next = *topology_;
    bind_disk(peer, /*is_revoked=*/!can_bind, next);
    append_topology(std::move(next));
    binding_index_ = topology_->index();
    return;
  }
}

void LogWriter::append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) {
  const RecordHeader& last = tail_.get_last();
  CHECK_LT(last.last_version, last_version);
  use_time_ = loop_.get_time();
  // A quorum has reached this time, so no minority of wrong clocks moves it into the future (I20).
  const std::uint64_t median_time_ms = find_quorum_value(
      [this](const ReplicaProgress& progress) { return progress.clock.estimate_unix_time_ms(use_time_); });
  const RecordHeader header{last.epoch, last.index + 1, last_version, history_time_ms,
                            std::max(last.commit_time_ms, median_time_ms)};
  append_record(LogRecord::create(header, entries, nullptr));
}

bool LogWriter::can_change_topology() const { return is_serving() && topology_->index() <= commit_index_; }

void LogWriter::append_topology(proto::Topology topology) {
  CHECK(can_change_topology());
  CHECK(validate_topology(topology).has_value());
  RecordHeader header = tail_.get_last();
  topology.set_index(++header.index);
  record_table_addresses(directory_, topology);
  if (!std::ranges::equal(topology.log_members(), topology_->log_members())) relay_.stop_relay();
  if (topology.log_learner() != topology_->log_learner()) learner_change_index_ = header.index;
  append_record(LogRecord::create(header, "", &topology));
  // A membership is in force as soon as it is in the log.
  topology_ = tail_.get_record(header.index).get_topology();
  update_replica_set();
}

void LogWriter::append_record(LogRecordPtr record) {
  const std::size_t bytes = record->get_bytes().size();
  appended_bytes_ += bytes;
  has_new_large_record_ |= bytes > kMaxRequestBytes;
  const bool is_saturated = get_uncommitted_bytes() >= options_.replica_window_bytes / kSaturatedWindowDivisor;
  pacer_.record_append(bytes, is_saturated, loop_.get_time());
  learner_pacer_.record_append(bytes);
  tail_.append_record(std::move(record));
  schedule_flush();
}

std::uint64_t LogWriter::request_round() {
  use_time_ = loop_.get_time();
  requested_round_ = started_round_ + 1;
  schedule_flush();
  return requested_round_;
}

void LogWriter::schedule_flush() {
  if (!flush_timer_->is_pending()) flush_timer_->start(Duration::zero());
}

void LogWriter::flush_messages() {
  if (requested_round_ > started_round_ && answered_round_ == started_round_) start_round();
  // Each copy of a very large record takes milliseconds, so each gets its own iteration of the loop.
  if (std::exchange(has_new_large_record_, false)) return schedule_flush();
  for (auto& [name, progress] : replicas_) {
    if (!progress.is_aligned || !directory_.find_replica(name)) continue;
    if (relay_.is_relayed(name)) {
      send_commit_index(name, progress);
    } else if (send_records(name, progress)) {
      schedule_flush();
      break;
    }
  }
}

proto::AppendRequest& LogWriter::start_request(const ReplicaProgress& progress, proto::Message& message) const {
  proto::AppendRequest& request = *message.mutable_append_request();
  request.set_epoch(epoch_start_.epoch);
  request.set_previous_index(progress.sent_index);
  request.set_previous_epoch(progress.sent_epoch);
  request.set_commit_index(commit_index_);
  const int missed_round_count = std::max(0, static_cast<int>(tick_count_ - contact_tick_) - 1);
  request.set_silence_ms(to_milliseconds(missed_round_count * get_tick_interval()));
  return request;
}

bool LogWriter::send_records(const std::string& name, ReplicaProgress& progress) {
  if (is_serving()) {
    update_catch_up(name, progress);
  } else if (progress.sent_index + 1 < tail_.get_first_index()) {
    if (progress.unacknowledged_bytes < options_.replica_window_bytes && progress.fetch_id == 0 &&
        is_needed_for_epoch_start(progress)) {
      request_fetch(name, progress);
    }
    return false;
  }
  // A learner is paced only while the member that it replaces still works.
  const bool is_paced = name == topology_->log_learner() && is_replica_current(topology_->log_outgoing());
  const auto find_record = [&] {
    return is_paced && !learner_pacer_.has_credit() ? nullptr : find_next_record(progress);
  };
  const LogRecord* record = find_record();
  while (record || progress.sent_commit_index < std::min(commit_index_, progress.sent_index)) {
    proto::Message message;
    proto::AppendRequest& request = start_request(progress, message);
    std::forward_list<std::string> copies;
    BorrowedStrings records(*request.mutable_records());
    const std::size_t limit = progress.unacknowledged_bytes + kMaxRequestBytes;
    bool has_large_record = false;
    for (; record && progress.unacknowledged_bytes < limit; record = find_record()) {
      has_large_record |= record->get_bytes().size() > kMaxRequestBytes;
      // A catch-up frees its record when it is asked for the next one.
      const bool is_in_tail = record->get_header().index >= tail_.get_first_index();
      records.add_string(is_in_tail ? record->get_bytes() : copies.emplace_front(record->get_bytes()));
      progress.record_send(*record);
      if (is_paced) learner_pacer_.record_send(record->get_bytes().size());
    }
    progress.sent_commit_index = std::min(commit_index_, progress.sent_index);
    if (!request.records().empty()) {
      for (std::string& address : relay_.list_target_addresses(name)) request.add_relay_addresses(std::move(address));
    }
    directory_.send_message(name, message);
    if (has_large_record) return true;
  }
  return false;
}

void LogWriter::send_commit_index(const std::string& name, ReplicaProgress& progress) {
  if (progress.sent_commit_index >= commit_index_) return;
  proto::Message message;
  start_request(progress, message);
  progress.sent_commit_index = commit_index_;
  directory_.send_message(name, message);
}

void LogWriter::update_relay() {
  std::vector<RelayPlanner::Member> members;
  for (const std::string& name : topology_->log_members()) {
    const ReplicaDiscovery::Replica* replica = directory_.find_replica(name);
    const ReplicaProgress& progress = replicas_.at(name);
    if (!replica || !progress.is_aligned || progress.refill || !is_replica_current(name)) return relay_.stop_relay();
    members.push_back({name, replica->link->get_address(), progress.durable_index, progress.relayed_index});
  }
  relay_.update_plan(std::move(members), tail_.get_last().index, loop_.get_time());
}

const LogRecord* LogWriter::find_next_record(ReplicaProgress& progress) const {
  const std::uint64_t index = progress.sent_index + 1;
  if (index > tail_.get_last().index) return nullptr;
  // Until `epoch_start` is committed, every record that a replica lacks may be uncommitted.
  const std::size_t uncommitted_bytes = is_serving() ? get_uncommitted_bytes() : options_.replica_window_bytes;
  if (!progress.check_window(uncommitted_bytes, options_)) return nullptr;
  if (index >= tail_.get_first_index()) return &tail_.get_record(index);
  return progress.refill ? progress.refill->find_record(index) : nullptr;
}

void LogWriter::update_catch_up(const std::string& name, ReplicaProgress& progress) {
  const std::uint64_t next_index = progress.sent_index + 1;
  if (next_index >= tail_.get_first_index()) {
    // A replica at the start of the tail may leave it again.
    if (next_index >= std::midpoint(tail_.get_first_index(), commit_index_)) progress.refill.reset();
  } else if (!progress.refill) {
    count_probe("log_catch_up_started");
    progress.fetch_id = 0;
    progress.refill = std::make_unique<ReplicaCatchUp>(loop_, directory_, next_index, commit_point_,
                                                       options_.catch_up_window_bytes, [this] { schedule_flush(); });
  }
  if (!progress.refill) return;
  auto base = progress.refill->take_base(progress.sent_index, trim_index_, commit_index_);
  if (!base) return progress.refill.reset();
  if (*base) send_base(name, progress, std::move(**base));
}

void LogWriter::send_base(const std::string& name, ReplicaProgress& progress, proto::LogBase base) {
  progress.sent_index = base.point().index();
  progress.sent_epoch = base.point().epoch();
  proto::Message message;
  *start_request(progress, message).mutable_base() = std::move(base);
  directory_.send_message(name, message);
}

// A fetch delays the source's other replies on the same connection, so that the source may suspect this writer. Any
// other lagging replica waits for its refill.
bool LogWriter::is_needed_for_epoch_start(const ReplicaProgress& lagging) const {
  const auto needs_no_fetch = [&](const ReplicaProgress& progress) {
    return progress.is_voter() && progress.is_aligned && progress.sent_index + 1 >= tail_.get_first_index();
  };
  return tick_count_ >= kHeartbeatsPerLease || lagging.is_verified_by_election ||
         (lagging.is_voter() && find_quorum_value(needs_no_fetch) == 0);
}

void LogWriter::request_fetch(const std::string& name, ReplicaProgress& progress) {
  std::vector<const std::string*> sources;
  for (const auto& [source_name, source] : replicas_) {
    if (source_name != name && source.is_aligned && source.get_held_index() > progress.sent_index &&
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
  // Beyond this index, the source may hold records that are not in this log.
  progress.fetch_last_index = replicas_.at(source_name).get_held_index();
  directory_.send_message(source_name, message);
}

Result<void> LogWriter::handle_fetch_reply(proto::FetchReply& reply) {
  const auto entry =
      std::ranges::find(replicas_, reply.request_id(), [](const auto& replica) { return replica.second.fetch_id; });
  // After an empty reply, the timeout selects a source again.
  if (entry == replicas_.end() || reply.promised_epoch() != epoch_start_.epoch ||
      (reply.records().empty() && !reply.has_base())) {
    return {};
  }
  auto& [name, progress] = *entry;
  progress.fetch_id = 0;
  if (reply.has_base()) send_base(name, progress, std::move(*reply.mutable_base()));
  proto::Message message;
  proto::AppendRequest& request = start_request(progress, message);
  for (std::string& bytes : *reply.mutable_records()) {
    if (progress.sent_index >= progress.fetch_last_index) break;
    const Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    RETURN_IF_ERROR(record);
    CHECK_EQ((*record)->get_header().index, progress.sent_index + 1);
    request.add_records((*record)->get_bytes());
    progress.record_send(**record);
  }
  directory_.send_message(name, message);
  schedule_flush();
  return {};
}

void LogWriter::start_round() {
  ++started_round_;
  for (auto& [name, progress] : replicas_) send_heartbeat(name, progress);
}

void LogWriter::send_heartbeat(const std::string& name, ReplicaProgress& progress) {
  const ReplicaDiscovery::Replica* replica = directory_.find_replica(name);
  if (!replica) return;
  proto::Message message;
  proto::AppendRequest& request = start_request(progress, message);
  *request.mutable_holder() = holder_;
  request.set_round(started_round_);
  request.set_lease_ms(to_milliseconds(options_.lease_duration));
  request.set_is_idle(loop_.get_time() - use_time_ > kIdleDelay);
  request.set_scheduling_delay_us(scheduling_delay_ / 1us);
  request.set_trim_index(trim_index_);
  request.set_needs_status(!progress.is_aligned);
  for (const std::string& address : standbys_) request.add_standbys(address);
  if (progress.verify_index != 0) {
    request.set_verify_incarnation(replica->link->get_peer().incarnation());
    request.set_verify_index(progress.verify_index);
  }
  replica->link->send_message(message);
}

void LogWriter::handle_link_reset(const std::string& name) {
  const auto entry = replicas_.find(name);
  if (entry == replicas_.end()) return;
  entry->second = {};
  relay_.stop_relay();
  entry->second.is_bound = has_bound_disk(*topology_, name);
  if (awaited_names_.contains(name)) {
    return report_failure(fmt::format("the connection to {} closed before it stored epoch_start", name));
  }
  // The replica may have been the source of a fetch.
  for (auto& [other_name, progress] : replicas_) progress.fetch_id = 0;
  request_round();
}

void LogWriter::handle_append_reply(const std::string& name, const proto::AppendReply& reply) {
  const auto entry = replicas_.find(name);
  if (entry == replicas_.end() || reply.epoch() != epoch_start_.epoch) return;
  if (reply.promised_epoch() > epoch_start_.epoch) {
    is_wrongly_suspected_ = is_serving() && loop_.get_time() - renewal_time_ < options_.lease_duration;
    return report_failure(fmt::format("{} has promised epoch {}", name, reply.promised_epoch()));
  }
  ReplicaProgress& progress = entry->second;
  // After a refusal nothing is sent until a heartbeat's status arrives, which follows all other refusals.
  if (reply.is_refused()) {
    count_probe("append_refused");
    progress.is_aligned = false;
  } else if (reply.has_status() && !progress.is_aligned) {
    progress.align_with(reply.status(), epochs_);
    send_heartbeat(name, progress);
  }
  if (reply.durable_index() > progress.durable_index) recovery_progress_time_ = loop_.get_time();
  progress.record_reply(reply, loop_.get_time(), tick_count_);
  if (progress.durable_index >= epoch_start_.index) awaited_names_.erase(name);
  // The replica has received further records from other replicas.
  if (progress.is_aligned && !progress.refill && progress.durable_index > progress.sent_index &&
      progress.durable_index >= tail_.get_first_index() && progress.durable_index <= tail_.get_last().index) {
    progress.sent_index = progress.durable_index;
    progress.sent_epoch = tail_.get_record(progress.sent_index).get_header().epoch;
  }
  update_confirmation();
  update_commit();
  update_disk_bindings();
  start_verifications();
  schedule_flush();
}

void LogWriter::update_confirmation() {
  const std::uint64_t answered_round = find_quorum_value(
      [](const ReplicaProgress& progress) { return progress.is_voter() ? progress.acknowledged_round : 0; });
  answered_round_ = std::max(answered_round_, answered_round);
  // Any reply counts: a heartbeat can wait behind a whole window of appends.
  contact_tick_ = std::max(contact_tick_, find_quorum_value([](const ReplicaProgress& progress) {
                             return progress.is_voter() ? progress.reply_tick : 0;
                           }));
  const std::uint64_t confirmed_round = find_quorum_value(
      [](const ReplicaProgress& progress) { return progress.is_counted() ? progress.acknowledged_round : 0; });
  if (confirmed_round > confirmed_round_) {
    confirmed_round_ = confirmed_round;
    event_timer_->start(Duration::zero());
  }
}

// An unverified replica generated its newest disk ID when it started. The commit that binds this ID therefore shows
// that a quorum accepted this writer after that start, and has excluded the disk that the replica replaces or copies.
//
// A recovery binds several disks in one record, and the original of one of them may still run. It forms no quorum of
// the adopted topology once every voter that can count in that topology holds the record.
void LogWriter::start_verifications() {
  if (!failure_reason_.empty() || (!awaited_names_.empty() && is_safeguard_enabled("verify_epoch_start"))) return;
  for (auto& [name, progress] : replicas_) {
    if (!progress.is_aligned || progress.is_verified || progress.verify_index != 0) continue;
    if (progress.is_verified_by_election) {
      progress.verify_index = epoch_start_.index;
    } else {
      const bool is_binding_committed = progress.is_bound && binding_index_ <= commit_index_;
      if (!is_binding_committed && is_safeguard_enabled("verify_confirmation")) continue;
      count_probe("verification_by_catch_up");
      progress.verify_index = is_safeguard_enabled("verify_whole_log") ? tail_.get_last().index : kGenesisPoint.index;
    }
    send_heartbeat(name, progress);
  }
}

void LogWriter::update_commit() {
  const std::uint64_t index = find_quorum_value(
      [](const ReplicaProgress& progress) { return progress.is_counted() ? progress.durable_index : 0; });
  if (index <= commit_index_) return;
  if (index < epoch_start_.index) {
    // A quorum of copies does not commit a record of an earlier epoch: a log with a later epoch can still replace it.
    if (!is_safeguard_enabled("figure_8")) commit_index_ = index;
    return;
  }
  const bool was_serving = is_serving();
  committed_bytes_ += tail_.count_bytes(std::max(commit_index_ + 1, epoch_start_.index), index);
  commit_index_ = index;
  commit_point_ = tail_.get_record(index).get_header().get_point();
  tail_.evict_records(commit_index_, options_.retained_log_bytes);
  if (!was_serving) {
    update_replica_set();
    directory_.get_identity().context->bind_instance(get_instance_id(*topology_));
  }
  // The replicas receive the commit point before the clients do, since the clients' next reads wait for them.
  schedule_flush();
  event_timer_->start(Duration::zero());
}

// A replica lags if it lacks half of the committed records that stay in memory.
bool LogWriter::is_lagging(const ReplicaProgress& progress) const {
  const std::uint64_t next_index = progress.durable_index + 1;
  return next_index < tail_.get_first_index() ||
         tail_.count_bytes(next_index, commit_index_) > options_.retained_log_bytes / 2;
}

void LogWriter::update_pacer() {
  CommitPacer::Samples samples;
  for (auto& [name, progress] : replicas_) {
    const std::uint64_t acknowledged_bytes = std::exchange(progress.acknowledged_bytes, 0);
    if (acknowledged_bytes > 0) samples[name] = {acknowledged_bytes, is_lagging(progress)};
  }
  pacer_.end_period(samples, loop_.get_time());
}

void LogWriter::handle_tick() {
  tick_timer_->start(get_tick_interval());
  const Instant now = loop_.get_time();
  if (++tick_count_ - contact_tick_ > kMaxTicksWithoutQuorum) {
    return report_failure("no verified quorum of log replicas answered for two lease durations");
  }
  if (!is_serving()) {
    const bool has_source = std::ranges::any_of(replicas_, [&](const auto& entry) {
      return entry.second.is_aligned && entry.second.get_held_index() + 1 >= epoch_start_.index;
    });
    if (now - recovery_progress_time_ > (has_source ? disk_timeout_ : options_.lease_duration)) {
      return report_failure("epoch_start did not reach a quorum of log replicas");
    }
  }
  for (auto& [name, progress] : replicas_) {
    if (now - progress.fetch_time > kFetchTimeout) progress.fetch_id = 0;
    progress.resize_window(options_, now);
  }
  learner_pacer_.record_tick(get_tick_interval());
  relay_.update_load(appended_bytes_, now);
  update_relay();
  if (pacer_.is_period_over(now)) update_pacer();
  start_round();
  if (answered_round_ >= timed_round_) {
    timed_round_ = started_round_;
    renewal_time_ = std::exchange(timed_round_start_, now);
  }
  schedule_flush();
}

void LogWriter::report_failure(std::string reason) {
  failure_reason_ = std::move(reason);
  event_timer_->start(Duration::zero());
}

void LogWriter::report_events() {
  const Handlers handlers = handlers_;
  if (!failure_reason_.empty()) return handlers.handle_failure(std::string(failure_reason_));
  if (is_serving()) handlers.handle_progress();
}

bool LogWriter::is_replica_current(std::string_view name) const {
  const auto entry = replicas_.find(name);
  if (entry == replicas_.end()) return false;
  const ReplicaProgress& progress = entry->second;
  // Without the record that names it, a learner could restart as a member and mark its log as obsolete.
  if (name == topology_->log_learner() && progress.durable_index < learner_change_index_) return false;
  return progress.is_counted() && !progress.disk_error && progress.durable_index >= epoch_start_.index &&
         progress.durable_index + kMaxCurrentLag >= commit_index_ && progress.is_responsive(options_, loop_.get_time());
}

std::optional<std::uint64_t> LogWriter::find_durable_index(std::string_view name) const {
  const auto entry = replicas_.find(name);
  if (entry == replicas_.end() || entry->second.disk_error) return std::nullopt;
  return entry->second.durable_index;
}

std::optional<Error> LogWriter::find_write_error() const {
  const auto is_writable = [](const ReplicaProgress& progress) { return progress.is_aligned && !progress.disk_error; };
  if (find_quorum_value(is_writable) != 0) return std::nullopt;
  for (const auto& [name, progress] : replicas_) {
    if (progress.disk_error && progress.disk_error->code == ErrorCode::out_of_space) {
      return format_error(ErrorCode::out_of_space, "no quorum of log replicas can write; {}: {}", name,
                          progress.disk_error->message);
    }
  }
  return std::nullopt;
}

}  // namespace tillerkv

#include "table/client/lease/log_writer.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/topology_difference.h"
#include "table/client/lease/topology_records.h"

namespace tillerkv {
namespace {

// From this many processes on, the packets of the leader and of the log members are scarcer than latency. The appends,
// commit indexes and rounds of one interval then share one write to each member. See journal/leader-link.md.
constexpr int kMinPacedProcessCount = 64;
constexpr Duration kPacedFlushInterval = 1ms;

int count_processes(const ReplicaDiscovery& discovery) {
  int count = 0;
  for (const auto& [address, replica] : discovery.get_replicas()) {
    const proto::Presence& presence = replica.notice.presence();
    count = std::max(count, presence.node_addresses_size() + presence.servers_size());
  }
  return count;
}

}  // namespace

LogWriter::LogWriter(EventLoop& loop, EventLoop& compression_loop, ReplicaDiscovery& discovery, proto::Holder holder,
                     const StoreOptions& options, const ElectionResult& election,
                     std::span<const LogRecordPtr> adopted_tail, Handlers handlers)
    : loop_(loop),
      discovery_(discovery),
      handlers_(std::move(handlers)),
      log_(election.epoch, election.voters.at(election.adopted_name), adopted_tail, options.retained_log_bytes),
      membership_(loop, discovery, options, log_, election),
      renewer_(loop, discovery, options, log_, membership_, std::move(holder), election.round_trip),
      pacer_(loop, options, log_, membership_),
      replicator_(loop, compression_loop, discovery, options, log_, membership_, renewer_, pacer_, fetch_id_base_,
                  [this] { schedule_flush(); }),
      disk_timeout_(election.disk_timeout),
      recovery_progress_time_(loop.get_time()),
      flush_timer_(loop.create_timer([this] { flush_messages(); })),
      event_timer_(loop.create_timer([this] { report_events(); })),
      tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  append_record(LogRecord::create(log_.get_epoch_start(), "", election.is_recovery() ? get_topology().get() : nullptr));
  request_round();
  tick_timer_->start(renewer_.get_tick_interval());
}

std::uint64_t LogWriter::estimate_median_time_ms() const {
  return membership_.find_quorum_value(
      [now = loop_.get_time()](const ReplicaProgress& progress) { return progress.clock.estimate_unix_time_ms(now); });
}

RecordHeader LogWriter::create_batch_header(Version last_version, std::uint64_t history_time_ms) {
  const RecordHeader& last = log_.get_last();
  CHECK_LT(last.last_version, last_version);
  renewer_.record_use();
  return {last.epoch,
          last.index + 1,
          last_version,
          history_time_ms,
          std::max(last.commit_time_ms, estimate_median_time_ms()),
          last.cluster_version,
          gc_state_};
}

void LogWriter::append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) {
  append_record(LogRecord::create(create_batch_header(last_version, history_time_ms), entries, nullptr));
}

void LogWriter::append_topology(proto::Topology topology) {
  RecordHeader header = log_.get_last();
  ++header.index;
  append_topology_record(std::move(topology), header, "");
}

void LogWriter::append_publication(proto::Topology topology, std::uint64_t job_id, const PublicationBatch& batch) {
  const RecordHeader header = create_batch_header(batch.version, batch.history_time_ms);
  proto::ImportJob& job = *std::ranges::find(*topology.mutable_imports(), job_id, &proto::ImportJob::id);
  job.set_version(batch.version);
  job.set_publication_index(header.index);
  append_topology_record(std::move(topology), header, batch.entries);
}

void LogWriter::append_topology_record(proto::Topology topology, RecordHeader header, std::string_view entries) {
  CHECK(validate_topology(topology).has_value());
  topology.set_index(header.index);
  CHECK_LE(header.cluster_version, get_cluster_version(topology));
  header.cluster_version = get_cluster_version(topology);
  record_table_addresses(discovery_, topology);
  const proto::Topology& previous = *membership_.get_topology();
  append_record(can_use_difference(previous, topology)
                    ? LogRecord::create_difference(header, previous, topology, entries)
                    : LogRecord::create(header, entries, &topology));
  membership_.set_topology(std::make_shared<proto::Topology>(std::move(topology)));
}

void LogWriter::append_record(const LogRecordPtr& record) {
  pacer_.record_append(record->get_bytes().size());
  backlog_.record_append(record->get_header().index, record->get_bytes().size());
  log_.append_record(record);
  replicator_.record_append(record);
  schedule_flush();
}

std::uint64_t LogWriter::request_round() {
  schedule_flush();
  return renewer_.request_round();
}

void LogWriter::schedule_flush() {
  if (!flush_timer_->is_pending()) flush_timer_->start(std::max(Duration::zero(), next_flush_time_ - loop_.get_time()));
}

void LogWriter::flush_messages() {
  if (log_.is_established() && count_processes(discovery_) >= kMinPacedProcessCount) {
    next_flush_time_ = loop_.get_time() + kPacedFlushInterval;
  }
  renewer_.start_requested_round();
  replicator_.flush_records();
}

void LogWriter::handle_link_reset(const std::string& name) {
  if (!membership_.get_replicas().contains(name)) return;
  membership_.reset_replica(name);
  replicator_.rewind_relayed_records();
  if (membership_.is_voter_awaited(name)) {
    return report_failure(fmt::format("the connection to {} closed before it stored epoch_start", name));
  }
  // The replica may have been the source of a fetch.
  replicator_.cancel_fetches();
  request_round();
}

void LogWriter::handle_append_reply(const std::string& name, const proto::AppendReply& reply) {
  const auto entry = membership_.get_replicas().find(name);
  if (entry == membership_.get_replicas().end() || reply.epoch() != log_.get_epoch()) return;
  if (reply.promised_epoch() > log_.get_epoch()) {
    is_wrongly_suspected_ = log_.is_established() && renewer_.is_recently_renewed();
    return report_failure(fmt::format("{} has promised epoch {}", name, reply.promised_epoch()));
  }
  ReplicaProgress& progress = entry->second;
  // After a refusal nothing is sent until a heartbeat's status arrives, which follows all other refusals.
  if (reply.is_refused()) {
    count_probe("append_refused");
    progress.is_matched = false;
  } else if (reply.has_status() && !progress.is_matched) {
    progress.match_log(reply.status(), log_.get_epochs());
    renewer_.send_heartbeat(name, progress);
  }
  if (reply.durable_index() > progress.durable_index) recovery_progress_time_ = loop_.get_time();
  progress.record_reply(reply, loop_.get_time(), renewer_.get_tick_count());
  if (progress.durable_index >= log_.get_epoch_start().index) membership_.record_stored_epoch_start(name);
  replicator_.skip_relayed_records(progress);
  if (reply.has_gap()) replicator_.handle_gap(progress);
  if (renewer_.update_confirmation()) event_timer_->start(Duration::zero());
  update_backlog();
  update_commit();
  if (auto topology = membership_.start_disk_binding()) append_topology(std::move(*topology));
  if (failure_reason_.empty()) start_verifications();
  schedule_flush();
}

void LogWriter::start_verifications() {
  for (auto& [name, progress] : membership_.get_replicas()) {
    if (membership_.start_verification(progress)) renewer_.send_heartbeat(name, progress);
  }
}

void LogWriter::update_backlog() {
  const std::uint64_t index = membership_.find_quorum_value([](const ReplicaProgress& progress) {
    return progress.is_counted() ? std::max(progress.received_index, progress.durable_index) : 0;
  });
  backlog_.record_receipt(index, renewer_.get_unloaded_max_silence(), loop_.get_time());
}

void LogWriter::update_commit() {
  const std::uint64_t index = membership_.find_quorum_value(
      [](const ReplicaProgress& progress) { return progress.is_counted() ? progress.durable_index : 0; });
  const bool was_established = log_.is_established();
  if (!log_.commit_records(index)) return;
  if (!was_established) {
    membership_.update_replica_set();
    discovery_.get_identity().context->bind_instance(get_instance_id(*get_topology()));
  }
  // The replicas receive the commit point before the clients do, since the clients' next reads wait for them.
  schedule_flush();
  event_timer_->start(Duration::zero());
}

bool LogWriter::is_epoch_start_overdue() const {
  if (log_.is_established()) return false;
  const bool has_source = std::ranges::any_of(membership_.get_replicas(), [this](const auto& entry) {
    return entry.second.is_matched && entry.second.get_held_index() + 1 >= log_.get_epoch_start().index;
  });
  Instant progress_time = recovery_progress_time_;
  for (const auto& [name, progress] : membership_.get_replicas()) {
    if (has_source) progress_time = std::max(progress_time, progress.transfer_time);
  }
  return loop_.get_time() - progress_time > (has_source ? disk_timeout_ : renewer_.get_reply_timeout());
}

void LogWriter::handle_tick() {
  tick_timer_->start(renewer_.get_tick_interval());
  replicator_.handle_tick();
  if (!renewer_.count_tick()) {
    return report_failure("no verified quorum of log replicas answered for two lease durations");
  }
  if (is_epoch_start_overdue()) return report_failure("epoch_start did not reach a quorum of log replicas");
  pacer_.record_tick(renewer_.get_tick_interval());
  renewer_.start_periodic_round();
  schedule_flush();
}

void LogWriter::report_failure(std::string reason) {
  failure_reason_ = std::move(reason);
  event_timer_->start(Duration::zero());
}

void LogWriter::report_events() {
  const Handlers handlers = handlers_;
  if (!failure_reason_.empty()) return handlers.handle_failure(std::string(failure_reason_));
  if (log_.is_established()) handlers.handle_progress();
}

}  // namespace tillerkv

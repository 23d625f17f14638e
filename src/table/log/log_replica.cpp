#include "table/log/log_replica.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/borrowed_strings.h"
#include "protocol/fork_detection.h"
#include "protocol/restore_state.h"
#include "table/log/record_expansion.h"
#include "table/log/request_validation.h"

namespace tillerkv {
namespace {

// Each trim delays the appends by several syncs, so the log first grows beyond its retention by up to this much.
constexpr std::uint64_t kMaxTrimStepBytes = std::uint64_t{128} << 20;
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kTickInterval = 100ms;
// Each append stores the commit point. Without one, a save takes two syncs, during which appends wait.
constexpr Duration kSaveDelay = 50ms;
constexpr Duration kMinSaveInterval = 100ms;
constexpr int kMinSyncsPerSaveInterval = 20;
// One lease holder's window is far smaller; this bounds what successive holders queue on a stalled disk.
constexpr std::size_t kMaxPendingBytes = std::size_t{128} << 20;

std::uint64_t recover_commit_index(const LogIndex& index, const proto::CommitPoint& saved_point) {
  const bool is_stored = index.contains_position(saved_point.epoch(), saved_point.index());
  return std::max({index.get_base().index, std::min(index.get_last().index, kGenesisPoint.index),
                   is_stored ? saved_point.index() : 0});
}

}  // namespace

LogReplica::LogReplica(Host& host, EventLoop& loop, const Identity& identity, const LogOptions& options,
                       RecoveredLog log)
    : loop_(loop),
      identity_(identity),
      cache_bytes_(options.cache_bytes),
      retention_bytes_(options.retention_bytes),
      relayed_chunk_bytes_(options.relayed_chunk_bytes),
      state_(std::move(log.state)),
      index_(std::move(log.index)),
      commit_index_(recover_commit_index(index_, state_.commit_point())),
      durable_commit_index_(commit_index_),
      saved_commit_index_(commit_index_),
      is_verified_(log.is_verified),
      has_saved_fork_(!state_.fork_reason().empty()),
      has_saved_divergence_(!state_.divergence_reason().empty()),
      disk_(host, loop, std::move(log.storage), std::move(log.marker), identity.incarnation, log.is_verified, state_),
      channels_(host, loop, Service::log, identity, kIdleTimeout, Role::admin,
                {.handle_message = std::bind_front(&LogReplica::handle_message, this),
                 .handle_close = std::bind_front(&LogReplica::handle_close, this)}),
      follower_hub_(
          host, loop, identity, kIdleTimeout,
          // A repeated request changes nothing.
          {.handle_request = [this](ChannelId id,
                                    const auto& request) { std::ignore = publisher_.add_follower(id, request); },
           .handle_progress =
               [this](ChannelId id, const proto::FollowProgress& progress) {
                 handle_commit_hint(progress.commit_hint());
                 publisher_.handle_progress(id, progress);
               },
           .handle_close = [this](ChannelId id) { publisher_.remove_follower(id); }}),
      publisher_(
          loop,
          [this](ChannelId id, const proto::Message& message) {
            FollowerHub::is_hub_channel(id) ? follower_hub_.send_message(id, message)
                                            : channels_.send_message(id, message);
          },
          index_, disk_, commit_index_),
      page_server_(host, loop, identity, std::bind_front(&LogReplica::load_chunk, this)),
      scrubber_(loop, identity_, index_, disk_, publisher_, durable_commit_index_,
                {.find_member_topology = [this] { return find_member_topology(); },
                 .handle_trimmed_record = [this](std::uint64_t index) { trim_through(std::min(index, trim_index_)); }}),
      tick_timer_(loop.create_timer([this] { handle_tick(); })),
      lease_(loop, channels_, identity.incarnation, options,
             {.handle_change = [this] { broadcaster_.schedule_notice(); },
              // The reply tells the holder that its append is arriving.
              .handle_partial_append = [this] { reply_timer_->start(Duration::zero()); },
              .get_sync_duration = [this] { return disk_.get_recent_sync_duration(); }}),
      broadcaster_(loop, channels_, *identity.context,
                   [this](proto::LogNotice& notice) { return describe_notice(notice); }),
      save_timer_(loop.create_timer([this] { save_commit_point(); })),
      reply_timer_(loop.create_timer(
          [this] { channels_.send_message(lease_.get_channel_id(), create_append_reply(state_.promised_epoch())); })) {
  if (has_saved_divergence_) identity_.context->record_divergence(state_.divergence_reason());
  report_undecided_records();
  tick_timer_->start(kTickInterval);
}

Result<void> LogReplica::handle_message(ChannelId id, Channel& channel, proto::Message& message) {
  RETURN_IF_ERROR(validate_log_request(message, channel, identity_.cluster_id, state_.promised_epoch()));
  if (tunnels_.has_tunnel(id) && !message.has_ping()) return tunnels_.forward_message(id, message);
  switch (message.body_case()) {
    case proto::Message::kAppendRequest:
      if (is_stopped() || !has_joined()) return {};
      if (message.append_request().is_renewal()) {
        handle_renewal(id, channel, message.append_request());
        return {};
      }
      if (message.append_request().is_relayed()) {
        RETURN_IF_ERROR(expand_records(*message.mutable_append_request()));
        handle_relayed_append(*message.mutable_append_request());
        return {};
      }
      if (message.append_request().epoch() == state_.promised_epoch()) relay_sender_.relay_append(message);
      RETURN_IF_ERROR(expand_records(*message.mutable_append_request()));
      return handle_append(id, *message.mutable_append_request());
    case proto::Message::kVoteRequest:
      handle_vote(id, message.vote_request());
      return {};
    case proto::Message::kReleaseRequest:
      if (is_granted_to(message.release_request().epoch(), message.release_request().holder())) {
        lease_.release_lease(message.release_request().successor());
      }
      return {};
    case proto::Message::kFetchRequest:
      message.fetch_request().relay_address().empty() ? handle_fetch(id, message.fetch_request())
                                                      : relay_stored_records(id, message.fetch_request());
      return {};
    case proto::Message::kFollowRequest:
      return publisher_.add_follower(id, message.follow_request());
    case proto::Message::kFollowProgress:
      if (channel.get_peer_role() == Role::server) handle_commit_hint(message.follow_progress().commit_hint());
      publisher_.handle_progress(id, message.follow_progress());
      return {};
    case proto::Message::kNoticeRequest:
      broadcaster_.add_subscriber(id, channel.get_peer(), message.notice_request().is_node());
      return {};
    case proto::Message::kHistoryReport:
      if (channel.get_peer().instance_id() == identity_.context->get_instance_id()) {
        handle_history_report(message.history_report());
      }
      return {};
    case proto::Message::kPing:
      lease_.handle_probe_reply(message.ping().id());
      return {};
    case proto::Message::kInitializeRequest:
      return handle_initialize(id, message.initialize_request().topology());
    case proto::Message::kTunnelRequest:
      if (lease_.is_vacant()) return make_error(ErrorCode::no_leader, "the lease is vacant at {}", identity_.name);
      tunnels_.open_tunnel(id, state_.holder().address());
      return {};
    case proto::Message::kTrimRequest:
      if (disk_.get_error() && !is_stopped() &&
          channel.get_peer().instance_id() == identity_.context->get_instance_id()) {
        trim_index_ = std::max(trim_index_, std::min(message.trim_request().index(), commit_index_));
      }
      return {};
    case proto::Message::kPurgeRequest:
      return handle_purge(id, message.purge_request());
    case proto::Message::kHealthRequest:
      channel.send_message(health_.create_reply(message.health_request(), loop_.get_time()));
      return {};
    case proto::Message::kTrustRequest:
      handle_trust(id);
      return {};
    default:
      return reject_message(message);
  }
}

void LogReplica::handle_close(ChannelId id) {
  publisher_.remove_follower(id);
  tunnels_.close_tunnel(id);
  broadcaster_.remove_subscriber(id);
  lease_.handle_channel_close(id);
}

void LogReplica::handle_tick() {
  tick_timer_->start(kTickInterval);
  save_cluster_context();
  trim_log();
  scrubber_.handle_tick();
  update_lag();
  relay_sender_.close_unused_links();
  publisher_.schedule_publication();
  broadcaster_.send_periodic_notice();
  reported_seed_addresses_.clear();
}

bool LogReplica::is_granted_to(std::uint64_t epoch, const proto::Holder& holder) const {
  return !is_stopped() && epoch == state_.promised_epoch() && holder.incarnation() == state_.holder().incarnation();
}

void LogReplica::handle_vote(ChannelId id, const proto::VoteRequest& request) {
  switch (request.phase()) {
    case proto::VoteRequest::PRE_VOTE: {
      const bool is_available = lease_.is_vacant() || is_granted_to(state_.promised_epoch(), request.holder());
      return send_status(id, request.request_id(), is_available && disk_.can_write() && !is_stopped() && has_joined(),
                         false);
    }
    case proto::VoteRequest::GRANT:
      return handle_grant(id, request);
    case proto::VoteRequest::RECHECK: {
      const bool is_granted = is_granted_to(request.epoch(), request.holder());
      is_granted ? renew_grant(id, request) : lease_.handle_fenced_request(id);
      return send_status(id, request.request_id(), is_granted, false);
    }
    default:
      if (!request.scrubs_log()) return send_full_status(id, request.request_id(), {});
      return scrubber_.start_scrub(std::bind_front(&LogReplica::send_full_status, this, id, request.request_id()));
  }
}

void LogReplica::handle_grant(ChannelId id, const proto::VoteRequest& request) {
  if (has_joined() && request.epoch() > state_.promised_epoch() &&
      request.observed_epoch() >= state_.promised_epoch()) {
    record_bindings(request);
    report_undecided_records();
    promise_epoch(request.epoch(), request.holder());
  }
  if (!is_granted_to(request.epoch(), request.holder())) return send_status(id, request.request_id(), false, false);
  renew_grant(id, request);
  disk_.wait_until_durable([this, id, request] {
    send_status(id, request.request_id(), is_granted_to(request.epoch(), request.holder()), true);
  });
}

void LogReplica::record_bindings(const proto::VoteRequest& request) {
  auto& bindings = *state_.mutable_bindings();
  for (const proto::DiskBinding& binding : request.bindings()) {
    const auto entry = std::ranges::find_if(bindings, [&](const proto::DiskBinding& stored) {
      return stored.name() == binding.name() && stored.disk_id() == binding.disk_id();
    });
    if (entry == bindings.end()) {
      *bindings.Add() = binding;
      continue;
    }
    // The entry then stands for both elections.
    const auto [low_epoch, high_epoch] = std::minmax({entry->max_adopted_epoch(), binding.max_adopted_epoch()});
    *entry = binding;
    entry->set_max_adopted_epoch(low_epoch == 0 ? 0 : high_epoch);
  }
}

void LogReplica::renew_grant(ChannelId id, const proto::VoteRequest& request) {
  lease_.set_holder_duration(std::chrono::milliseconds(request.lease_ms()));
  lease_.renew_lease(id);
  lease_.set_idle(false);
}

void LogReplica::promise_epoch(std::uint64_t epoch, const proto::Holder& holder) {
  state_.set_promised_epoch(epoch);
  *state_.mutable_holder() = holder;
  save_state();
  match_ = {};
  reorder_buffer_.clear_appends();
  ++failed_epoch_count_;
  lease_.start_epoch();
}

Result<void> LogReplica::handle_append(ChannelId id, proto::AppendRequest& request) {
  const std::uint64_t epoch = request.epoch();
  if (epoch < state_.promised_epoch()) {
    count_probe("append_fenced");
    lease_.handle_fenced_request(id, std::chrono::milliseconds(request.silence_ms()));
    if (is_safeguard_enabled("fence")) {
      channels_.send_message(id, create_append_reply(epoch));
      return {};
    }
    promise_epoch(epoch, request.holder());
  }
  // Only the winner of an epoch appends, even if this replica granted that epoch to another candidate.
  if (epoch > state_.promised_epoch() || (request.has_holder() && !is_granted_to(epoch, request.holder()))) {
    promise_epoch(epoch, request.holder());
  }
  if (request.has_holder()) {
    lease_.set_holder_duration(std::chrono::milliseconds(request.lease_ms()));
    lease_.set_holder_delay(std::chrono::microseconds(request.scheduling_delay_us()));
  }
  lease_.renew_lease(id, std::chrono::milliseconds(request.silence_ms()));
  // Heartbeats continue in a one-way partition, and records do not.
  if (!request.records().empty()) lease_.record_progress();
  if (request.has_holder()) {
    lease_.set_idle(request.is_idle());
    lease_.set_standbys(request.standbys());
  }

  bool is_refused = false;
  if (request.follows_relayed_records() && request.previous_index() > match_.matched_index && !request.has_base()) {
    is_refused = !reorder_buffer_.add_append(request);
  } else if (!request.needs_status()) {
    if (request.has_base()) RETURN_IF_ERROR(install_base(request.base()));
    const Result<bool> is_stored = store_records(request);
    RETURN_IF_ERROR(is_stored);
    is_refused = !*is_stored;
  }
  match_.commit_index = std::max(match_.commit_index, request.commit_index());
  advance_match();
  if (request.commit_index() > announced_point_.index) announced_point_ = {.index = request.commit_index()};
  trim_index_ = std::max(trim_index_, request.trim_index());
  if (request.verify_incarnation() == identity_.incarnation) match_.verify_index = request.verify_index();
  verify_if_caught_up();
  if (!is_refused && request.round() == 0) return {};
  proto::Message message = create_append_reply(epoch);
  proto::AppendReply& reply = *message.mutable_append_reply();
  reply.set_round(request.round());
  reply.set_is_refused(is_refused);
  if (request.needs_status()) {
    describe_replica(*reply.mutable_status());
    reply.mutable_status()->clear_topology();
  }
  channels_.send_message(id, message);
  return {};
}

void LogReplica::handle_renewal(ChannelId id, Channel& channel, const proto::AppendRequest& request) {
  if (request.epoch() == state_.promised_epoch() && channel.get_peer().incarnation() == state_.holder().incarnation() &&
      lease_.renew_lease_separately(id, std::chrono::milliseconds(request.silence_ms()))) {
    channel.send_message(create_append_reply(request.epoch()));
  }
}

// To the protocol, a relayed append is a delayed copy of one that the holder could have sent to this replica.
void LogReplica::handle_relayed_append(proto::AppendRequest& request) {
  if (request.epoch() != state_.promised_epoch() || match_.matched_index == 0) return;
  match_.commit_index = std::max(match_.commit_index, request.commit_index());
  // A dropped request leaves a gap.
  if (reorder_buffer_.add_append(request)) advance_match();
}

// Stores the buffered appends that now extend the log, and commits what the holder has announced.
void LogReplica::advance_match() {
  while (std::optional<proto::AppendRequest> request = reorder_buffer_.take_append(match_.matched_index)) {
    if (request->previous_index() + request->records_size() <= match_.matched_index) continue;
    count_probe("relayed_append_stored");
    lease_.record_progress();
    const Result<bool> is_stored = store_records(*request);
    if (is_stored.value_or(false)) continue;
    if (!is_stored) LOG_WARNING("a relayed append is invalid: {}", is_stored.error().message);
    proto::Message message = create_append_reply(request->epoch());
    message.mutable_append_reply()->set_is_refused(true);
    channels_.send_message(lease_.get_channel_id(), message);
  }
  advance_commit(std::min(match_.commit_index, match_.matched_index));
  report_undecided_records();
}

void LogReplica::report_gap() {
  proto::Message message = create_append_reply(state_.promised_epoch());
  message.mutable_append_reply()->set_has_gap(true);
  channels_.send_message(lease_.get_channel_id(), message);
}

Result<void> LogReplica::install_base(const proto::LogBase& base) {
  RETURN_IF_ERROR(validate_base_position(base, state_.promised_epoch()));
  const CommitPoint point = decode_point(base.point());
  if (point.index <= commit_index_ || index_.contains_position(point.epoch, point.index)) return {};
  RETURN_IF_ERROR(validate_topology(base.topology()));
  RETURN_IF_ERROR(check_divergence(base.topology()));
  count_probe("log_reset_to_base");
  LOG_INFO("log restarts after index {}, which the other replicas have trimmed", point.index);
  // On a full disk, the base record needs the space of the records that it replaces.
  trim_index_ = std::max(trim_index_, point.index);
  trim_through(durable_commit_index_);
  index_.reset_to_base(base);
  commit_index_ = point.index;
  disk_.append_records({create_base_record(base)});
  *state_.mutable_base() = base;
  save_state();
  publisher_.schedule_publication();
  page_server_.notify_commit();
  return {};
}

// Returns false if the records do not extend this replica's log.
Result<bool> LogReplica::store_records(proto::AppendRequest& request) {
  std::uint64_t last_index = request.previous_index();
  if (last_index > commit_index_ && !index_.contains_position(request.previous_epoch(), last_index)) return false;
  if (!request.records().empty() && disk_.get_pending_bytes() > kMaxPendingBytes) return false;
  std::vector<LogRecordPtr> records;
  std::vector<TopologyPtr> topologies;  // After each of `records`.
  for (std::string& bytes : *request.mutable_records()) {
    Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    RETURN_IF_ERROR(record);
    const RecordHeader& header = (*record)->get_header();
    if (header.index != ++last_index || header.epoch > request.epoch() ||
        (header.index == kGenesisPoint.index && !(*record)->get_whole_topology())) {
      return make_error(ErrorCode::protocol_error, "record ({}, {}) is invalid at index {} of epoch {}", header.epoch,
                        header.index, last_index, request.epoch());
    }
    if (records.empty()) {
      if (header.index <= index_.get_base().index || index_.contains_position(header.epoch, header.index)) continue;
      if (header.index <= commit_index_) {
        return make_error(ErrorCode::corruption, "record ({}, {}) would replace a committed record; commit_index={}",
                          header.epoch, header.index, commit_index_);
      }
      if (header.index <= index_.get_last().index) count_probe("log_suffix_replaced");
    }
    Result<TopologyPtr> topology =
        (*record)->apply_topology(records.empty() ? index_.find_topology(header.index - 1) : topologies.back());
    RETURN_IF_ERROR(topology);
    if (records.empty() && header.index <= index_.get_last().index && *topology) {
      RETURN_IF_ERROR(check_divergence(**topology));
    }
    topologies.push_back(std::move(*topology));
    records.push_back(std::move(*record));
  }
  if (!records.empty()) {
    for (std::size_t index = 0; index < records.size(); ++index) index_.put_record(records[index], topologies[index]);
    const std::uint64_t announced_index = std::max(match_.commit_index, request.commit_index());
    saved_commit_index_ = std::max(commit_index_, std::min(announced_index, last_index));
    append_time_ = loop_.get_time();
    disk_.append_records(std::move(records), index_.get_header(saved_commit_index_).get_point());
    // Before the acknowledgement, so that the state still reports a change if damage removes its record. After the
    // record, because no recovery election could adopt a change that only a state has.
    if (const TopologyPtr& topology = topologies.back();
        topology && topology->log_generation() > state_.witness_record().log_generation()) {
      witness_log_generation(topology->log_generation(), index_.get_last().epoch);
    }
  }
  record_match(last_index);
  return true;
}

void LogReplica::record_match(std::uint64_t index) {
  if (index <= match_.matched_index) return;
  match_.matched_index = index;
  disk_.wait_until_durable([this, index, epoch = state_.promised_epoch()] {
    if (epoch != state_.promised_epoch() || index > match_.matched_index) return;
    match_.durable_index = std::max(match_.durable_index, index);
    index_.evict_records(index, cache_bytes_);
    verify_if_caught_up();
    if (!reply_timer_->is_pending()) reply_timer_->start(Duration::zero());
  });
}

void LogReplica::handle_commit_hint(const proto::CommitPoint& hint) {
  if (!index_.contains_position(hint.epoch(), hint.index())) return;
  if (hint.index() > commit_index_) count_probe("commit_advanced_by_read");
  advance_commit(hint.index());
}

void LogReplica::advance_commit(std::uint64_t index) {
  if (index <= commit_index_) return;
  const std::uint64_t previous_index = std::exchange(commit_index_, index);
  if (index_.has_topology_change(previous_index, index)) {
    // After a restart, this replica then still announces the membership that old copies of other disks lack.
    save_state();
    broadcaster_.schedule_notice();
  }
  if (!save_timer_->is_pending()) save_timer_->start(kSaveDelay);
  failed_epoch_count_ = 0;
  publisher_.schedule_publication();
  page_server_.notify_commit();
}

void LogReplica::save_state() {
  // A restart undoes the appends after a provisional truncation, so their commit must not erase a binding.
  if (!state_.is_truncation_provisional()) {
    encode_point(index_.get_header(commit_index_).get_point(), *state_.mutable_commit_point());
  }
  // No later topology binds an earlier ID of this disk, unless that ID then belongs to the original of this copy.
  const TopologyPtr topology = index_.find_topology(commit_index_);
  const proto::Server* server = topology ? find_server(*topology, identity_.name) : nullptr;
  if (auto& ids = *state_.mutable_disk_ids(); server && server->disk_id() == *ids.rbegin()) {
    ids.erase(ids.begin(), ids.end() - 1);
  }
  auto& bindings = *state_.mutable_bindings();
  const auto is_decided = [this](const proto::DiskBinding& entry) {
    return entry.epoch() <= state_.commit_point().epoch();
  };
  bindings.erase(std::remove_if(bindings.begin(), bindings.end(), is_decided), bindings.end());
  saved_commit_index_ = commit_index_;
  save_time_ = loop_.get_time();
  disk_.save_state(state_);
}

// After a restart, the records above the saved point pass for uncommitted, and the leader of a fork would replace them.
void LogReplica::save_commit_point() {
  if (commit_index_ <= saved_commit_index_) return;
  const Duration interval = std::max(kMinSaveInterval, kMinSyncsPerSaveInterval * disk_.get_recent_sync_duration());
  const Duration delay = std::max(append_time_ + kSaveDelay, save_time_ + interval) - loop_.get_time();
  if (delay > Duration::zero()) return save_timer_->start(std::min(delay, kSaveDelay));
  save_state();
}

void LogReplica::handle_history_report(const proto::HistoryReport& report) {
  if (!report.fork_reason().empty()) identity_.context->record_fork(report.fork_reason());
  const CommitPoint point = decode_point(report.known_point());
  detect_fork(point);
  reported_point_.advance_to(point);
  reported_seed_addresses_.insert(report.seed_addresses().begin(), report.seed_addresses().end());
  save_cluster_context();
}

void LogReplica::detect_fork(const CommitPoint& point) {
  const std::uint64_t index = std::clamp(point.index, index_.get_base().index, commit_index_);
  const CommitPoint own_point = index_.get_header(index).get_point();
  if (are_points_forked(point, own_point)) identity_.context->record_fork(describe_fork(point, own_point));
}

Result<void> LogReplica::check_divergence(const proto::Topology& topology) {
  report_undecided_records();
  if (!identity_.context->detect_divergence(topology)) return {};
  return make_error(ErrorCode::unavailable, "{}", identity_.context->get_divergence_reason());
}

void LogReplica::report_undecided_records() const {
  const TopologyPtr topology = index_.find_topology(commit_index_);
  if (!topology || !contains_name(topology->log_members(), identity_.name)) {
    return identity_.context->set_undecided_records({});
  }
  UndecidedRecords records{commit_index_, index_.get_last().index, index_.get_last().epoch};
  for (const proto::DiskBinding& binding : state_.bindings()) {
    records.voted_epoch = std::max(records.voted_epoch, binding.epoch());
  }
  identity_.context->set_undecided_records(records);
}

TopologyPtr LogReplica::find_member_topology() const {
  TopologyPtr topology = index_.find_topology(index_.get_last().index);
  // The log of a former member lacks the record that removed it.
  if (announced_topology_ && (!topology || announced_topology_->index() > topology->index())) {
    topology = announced_topology_;
  }
  return topology && is_log_assigned(*topology, identity_.name) && !is_stopped() ? topology : nullptr;
}

// The shard replica changes the context too.
void LogReplica::save_cluster_context() {
  const ClusterContext& context = *identity_.context;
  const bool is_fork_new = has_fork() && !std::exchange(has_saved_fork_, true);
  const bool is_divergence_new = context.has_diverged() && !std::exchange(has_saved_divergence_, true);
  if (!is_fork_new && !is_divergence_new && state_.instance_id() == context.get_instance_id()) return;
  if (is_divergence_new) state_.set_divergence_reason(context.get_divergence_reason());
  if (is_fork_new) state_.set_fork_reason(context.get_fork_reason());
  state_.set_instance_id(context.get_instance_id());
  save_state();
  broadcaster_.schedule_notice();
}

proto::Message LogReplica::create_append_reply(std::uint64_t epoch) const {
  proto::Message message;
  proto::AppendReply& reply = *message.mutable_append_reply();
  reply.set_epoch(epoch);
  reply.set_promised_epoch(state_.promised_epoch());
  reply.set_durable_index(match_.durable_index);
  reply.set_unix_time_ms(loop_.get_unix_time_ms());
  reply.set_received_index(match_.matched_index);
  reply.set_can_relay(relay_sender_.can_relay());
  reply.set_is_verified(is_verified_ && !is_trusted());
  reply.set_needs_verification((is_trusted() || (!is_verified_ && !is_verifying_)) && match_.verify_index == 0);
  if (disk_.get_error()) encode_error(*disk_.get_error(), *reply.mutable_disk_error());
  return message;
}

void LogReplica::load_chunk(Version after_version, LogPageServer::ChunkCallback callback) {
  LogPageServer::Chunk chunk{.newest_committed = index_.get_header(commit_index_)};
  if (const TopologyPtr topology = index_.find_topology(commit_index_)) {
    chunk.restore = decode_restore_state(topology->restore());
  }
  if (std::max(after_version, kGenesisPoint.version) < index_.get_base().last_version &&
      is_safeguard_enabled("feed_gap")) {
    chunk.records = make_error(ErrorCode::transaction_too_old,
                               "after_version={} is too old: the log retains only the commits after version {}",
                               after_version, index_.get_base().last_version);
  }
  const std::uint64_t first_index = index_.find_record_after(after_version);
  if (!chunk.records || chunk.newest_committed.last_version <= after_version || first_index > commit_index_)
    return callback(std::move(chunk));
  publisher_.load_records(
      first_index, commit_index_,
      [first_index, chunk, callback = std::move(callback)](std::span<const LogRecordPtr> records) mutable {
        chunk.records->assign(records.begin(), records.end());
        if (records.empty())
          chunk.records = make_error(ErrorCode::unavailable, "log record {} is unreadable", first_index);
        callback(std::move(chunk));
      });
}

void LogReplica::handle_fetch(ChannelId id, const proto::FetchRequest& request) {
  publisher_.load_records(request.first_index(), index_.get_last().index,
                          [this, id, request](std::span<const LogRecordPtr> records) {
                            proto::Message message;
                            proto::FetchReply& reply = *message.mutable_fetch_reply();
                            reply.set_request_id(request.request_id());
                            reply.set_promised_epoch(state_.promised_epoch());
                            for (const LogRecordPtr& record : records) reply.add_records(record->get_bytes());
                            if (request.first_index() <= index_.get_base().index) *reply.mutable_base() = state_.base();
                            channels_.send_message(id, message);
                          });
}

// These records are in the log of the promised epoch's holder, so that holder could have sent the same append.
void LogReplica::relay_stored_records(ChannelId id, const proto::FetchRequest& request) {
  const std::uint64_t last_index = std::min(commit_index_, match_.matched_index);
  auto relay_records = [this, id, request, last_index,
                        epoch = state_.promised_epoch()](std::span<const LogRecordPtr> records) {
    proto::Message reply_message;
    proto::FetchReply& reply = *reply_message.mutable_fetch_reply();
    reply.set_request_id(request.request_id());
    reply.set_promised_epoch(epoch);
    if (records.empty() || request.first_index() <= index_.get_base().index) {
      return channels_.send_message(id, reply_message);
    }
    proto::Message message;
    proto::AppendRequest& append = *message.mutable_append_request();
    append.set_epoch(epoch);
    append.set_previous_index(request.first_index() - 1);
    append.set_previous_epoch(index_.get_header(append.previous_index()).epoch);
    append.set_commit_index(last_index);
    append.add_relay_addresses(request.relay_address());
    BorrowedStrings strings(*append.mutable_records());
    for (const LogRecordPtr& record : records) {
      strings.add_string(record->get_bytes());
      reply.set_relayed_bytes(reply.relayed_bytes() + record->get_bytes().size());
      if (reply.relayed_bytes() >= relayed_chunk_bytes_) break;
    }
    reply.set_relayed_count(append.records_size());
    // The reply leaves first, so that the holder asks another member for the next chunk during this transfer.
    channels_.send_message(id, reply_message);
    relay_sender_.relay_append(message);
  };
  if (request.first_index() > last_index || is_stopped()) return relay_records({});
  publisher_.load_records(request.first_index(), last_index, std::move(relay_records));
}

void LogReplica::trim_log() {
  durable_commit_index_ = std::max(durable_commit_index_, std::min(commit_index_, match_.durable_index));
  // The records in memory stay, so that a node that takes over without having been a standby finds a tail to replay.
  // A failing disk needs their space: it is full, or each failed append retires a whole segment.
  const std::uint64_t max_index =
      std::min({trim_index_, commit_index_,
                std::max(index_.get_first_cached_index() - 1, disk_.get_error() ? durable_commit_index_ : 0)});
  if (disk_.take_space_shortage(index_.get_base().index)) release_oldest_segment(max_index);
  const std::uint64_t max_bytes = retention_bytes_ + std::min<std::uint64_t>(retention_bytes_ / 2, kMaxTrimStepBytes);
  if (index_.find_tail_start(index_.get_last().index, max_bytes) == index_.get_base().index) return;
  trim_through(std::min(max_index, index_.find_tail_start(index_.get_last().index, retention_bytes_)));
}

// Only a lack of space overrides the retention, by one segment for each failed allocation.
void LogReplica::release_oldest_segment(std::uint64_t max_index) {
  const std::optional<IndexRange> segment = disk_.find_segment_records(index_.get_base().index + 1);
  if (!segment || segment->last > max_index) return;
  count_probe("log_trimmed_for_space");
  trim_through(segment->last);
}

void LogReplica::trim_through(std::uint64_t index) {
  if (index <= index_.get_base().index) return;
  count_probe("log_trimmed");
  *state_.mutable_base() = index_.describe_base(index);
  index_.trim_to_base(state_.base());
  disk_.trim_records(state_.base());
}

Result<void> LogReplica::handle_initialize(ChannelId id, const proto::Topology& topology) {
  RETURN_IF_ERROR(validate_topology(topology));
  const bool is_empty = index_.get_last().index == 0;
  if (is_empty) {
    if (!identity_.context->bind_instance(get_instance_id(topology))) {
      return make_error(ErrorCode::wrong_cluster, "{} belongs to cluster instance {:016x}, not to instance {:016x}",
                        quote_key(identity_.name), identity_.context->get_instance_id(), get_instance_id(topology));
    }
    LOG_INFO("creating cluster {}", quote_key(identity_.cluster_id));
    const LogRecordPtr genesis =
        LogRecord::create({kGenesisPoint.epoch, kGenesisPoint.index, kGenesisPoint.version, 0}, "", &topology);
    index_.put_record(genesis, genesis->get_whole_topology());
    // The record comes first, because recover_log derives the state from it.
    disk_.append_records({genesis});
    // The first election may have reached this replica already, and then verifies it.
    if (state_.promised_epoch() == 0) {
      state_.set_has_lost_state(false);
      promise_epoch(kGenesisPoint.epoch, {});
    }
  }
  disk_.wait_until_durable([this, id, is_empty] {
    // The servers that join at this notice keep the instance ID, so a repeated `init` must find the record.
    if (is_empty) advance_commit(kGenesisPoint.index);
    send_status(id, 0, is_empty, true);
  });
  return {};
}

void LogReplica::handle_trust(ChannelId id) {
  if (!has_joined()) return send_status(id, 0, true, true);
  LOG_WARNING("an operator declared the disk trusted at last_index={}", index_.get_last().index);
  const TopologyPtr topology = index_.find_topology(index_.get_last().index);
  state_.set_trusted_topology_index(
      std::max(topology ? topology->index() : kGenesisPoint.index, identity_.context->get_topology_index()));
  // The service stays stopped until the next start: the other processes would report the fork again.
  state_.clear_fork_reason();
  state_.clear_divergence_reason();
  save_state();
  mark_verified();
  disk_.wait_until_durable([this, id] { send_status(id, 0, true, true); });
}

void LogReplica::verify_if_caught_up() {
  if (match_.verify_index == 0 || match_.durable_index < match_.verify_index) return;
  if (is_trusted()) {
    state_.clear_trusted_topology_index();
    save_state();
  }
  mark_verified();
}

void LogReplica::mark_verified() {
  if (is_verified_ || std::exchange(is_verifying_, true)) return;
  if (state_.has_lost_state() || state_.is_truncation_provisional()) {
    state_.set_has_lost_state(false);
    state_.clear_is_truncation_provisional();
    state_.clear_expected_write_count();
    save_state();
  }
  disk_.enable_marker();
  disk_.wait_until_durable([this] {
    LOG_INFO("log replica is verified at epoch {}", state_.promised_epoch());
    is_verified_ = true;
    reply_timer_->start(Duration::zero());
  });
}

void LogReplica::report_committed_state(TopologyPtr topology, const CommitPoint& point) {
  loop_.post([this, topology = std::move(topology), point] {
    if (point.index >= announced_point_.index) announced_point_ = point;
    if (topology) witness_log_generation(topology->log_generation(), point.epoch);
    announced_topology_ = topology;
  });
}

// The generation falls only in a later epoch, after `trust` has discarded a change. Old disks announce no such epoch.
void LogReplica::witness_log_generation(std::uint64_t generation, std::uint64_t epoch) {
  proto::WitnessRecord& record = *state_.mutable_witness_record();
  if (generation == record.log_generation() ||
      std::pair(epoch, generation) < std::pair(record.epoch(), record.log_generation()))
    return;
  record.set_log_generation(generation);
  record.set_epoch(epoch);
  save_state();
}

void LogReplica::update_lag() {
  const bool is_member = announced_topology_ && contains_name(announced_topology_->log_members(), identity_.name);
  lag_.add_sample(announced_point_, loop_.get_time(), [&](const CommitPoint& point) {
    return !is_member || point.index <= commit_index_ || index_.contains_position(point.epoch, point.index);
  });
}

void LogReplica::describe_replica(proto::LogStatus& status) const {
  index_.describe_log(status);
  status.set_unix_time_ms(loop_.get_unix_time_ms());
  status.set_promised_epoch(state_.promised_epoch());
  *status.mutable_holder() = state_.holder();
  *status.mutable_witness_record() = state_.witness_record();
  status.set_is_verified(is_verified_);
  status.set_is_trusted(is_trusted());
  status.set_trusted_topology_index(state_.trusted_topology_index());
  *status.mutable_bindings() = state_.bindings();
  if (state_.disk_ids_size() > std::ssize(identity_.disk_ids)) *status.mutable_disk_ids() = state_.disk_ids();
  status.set_suspicion_timeout_us(lease_.get_suspicion_timeout() / 1us);
  if (has_fork()) status.set_fork_reason(identity_.context->get_fork_reason());
  status.set_divergence_reason(identity_.context->get_divergence_reason());
  status.set_damaged_index(scrubber_.get_damaged_index());
  status.set_has_lost_state(state_.has_lost_state() || state_.is_truncation_provisional());
  status.set_commit_index(commit_index_);
  status.set_lag_ms(to_milliseconds(lag_.get_lag(loop_.get_time())));
  status.set_is_disk_stalled(disk_.is_stalled());
  status.set_sync_pending_ms(to_milliseconds(disk_.get_pending_duration()));
  if (disk_.get_error()) encode_error(*disk_.get_error(), *status.mutable_disk_error());
}

void LogReplica::set_health_summary(proto::HealthSummary summary) {
  loop_.post(
      [this, summary = std::move(summary)]() mutable { health_.set_summary(std::move(summary), loop_.get_time()); });
}

void LogReplica::collect_status(std::function<void(proto::LogStatus)> handle_status) {
  loop_.post([this, handle_status = std::move(handle_status)] {
    proto::LogStatus status;
    describe_replica(status);
    // The log of a former member lacks the record that removed it.
    if (announced_topology_ && announced_topology_->index() > status.topology().index()) {
      *status.mutable_topology()->mutable_log_members() = announced_topology_->log_members();
    }
    disk_.get_sync_latency().encode_histogram(*status.mutable_sync_latency());
    handle_status(std::move(status));
  });
}

void LogReplica::send_full_status(ChannelId id, std::uint64_t request_id, const proto::LogScrubCounts& scrub_counts) {
  proto::Message message;
  proto::LogStatus& status = *message.mutable_log_status();
  describe_replica(status);
  status.set_request_id(request_id);
  *status.mutable_presence() = broadcaster_.get_presence();
  *status.mutable_scrub_counts() = scrub_counts;
  channels_.send_message(id, message);
}

void LogReplica::send_status(ChannelId id, std::uint64_t request_id, bool is_granted, bool needs_shards) {
  proto::Message message;
  proto::LogStatus& status = *message.mutable_log_status();
  describe_replica(status);
  status.set_request_id(request_id);
  status.set_is_granted(is_granted);
  if (!needs_shards && status.has_topology()) status.mutable_topology()->clear_shards();
  channels_.send_message(id, message);
}

TopologyPtr LogReplica::describe_notice(proto::LogNotice& notice) const {
  notice.set_promised_epoch(state_.promised_epoch());
  notice.set_holder_address(state_.holder().address());
  notice.set_is_vacant(lease_.is_vacant());
  notice.set_lease_extension_ms(to_milliseconds(lease_.get_extension()));
  notice.set_can_vote(is_verified_ && !is_trusted() && disk_.can_write() && !is_stopped());
  notice.set_has_disk_error(disk_.get_error().has_value());
  notice.set_failed_epoch_count(failed_epoch_count_);
  for (const std::string& address : lease_.get_standbys()) notice.add_standbys(address);
  encode_point(index_.get_header(commit_index_).get_point(), *notice.mutable_commit_point());
  encode_point(reported_point_, *notice.mutable_history()->mutable_known_point());
  if (has_fork()) notice.mutable_history()->set_fork_reason(identity_.context->get_fork_reason());
  for (const std::string& address : reported_seed_addresses_) notice.mutable_history()->add_seed_addresses(address);
  notice.set_base_index(index_.get_base().index);
  notice.set_trim_index(trim_index_);
  notice.set_retention_bytes(retention_bytes_);
  notice.set_unreadable_index(publisher_.get_unreadable_index());
  notice.set_last_index(index_.get_last().index);
  const TopologyPtr newest_topology = index_.find_topology(index_.get_last().index);
  if (newest_topology) notice.set_newest_topology_index(newest_topology->index());
  notice.set_is_member(newest_topology && contains_name(newest_topology->log_members(), identity_.name));
  return index_.find_topology(commit_index_);
}

}  // namespace tillerkv

#include "table/client/quorum_lease.h"

#include "common/logging.h"
#include "protocol/lease_extension.h"
#include "protocol/log_quorum.h"

namespace tillerkv {
namespace {

LeaseView compute_lease_view(const ReplicaDiscovery& discovery, StoreAccess& access) {
  access = {};
  LeaseView view;
  const TopologyPtr& topology = discovery.get_topology();
  if (!topology || discovery.get_identity().context->has_fork()) return view;
  std::vector<std::string_view> reachable_names;
  std::vector<std::string_view> vacant_names;
  std::vector<std::string_view> writable_names;
  std::tuple<std::uint64_t, bool, std::uint64_t> newest_standbys_rank;
  for (const auto& [address, replica] : discovery.get_replicas()) {
    const proto::LogNotice& notice = replica.notice;
    if (!replica.has_notice || !discovery.is_log_member(replica)) continue;
    reachable_names.push_back(replica.name);
    const auto& members = topology->log_members();
    access.endpoint_mask |= 1U << (std::ranges::find(members, replica.name) - members.begin());
    if (notice.is_vacant()) vacant_names.push_back(replica.name);
    const proto::Server* server = find_server(*topology, replica.name);
    if (notice.can_vote() && server && is_disk_bound(*server, replica.link->get_peer()))
      writable_names.push_back(replica.name);
    if (!notice.is_vacant() && !contains_name(view.holder_addresses, notice.holder_address())) {
      view.holder_addresses.push_back(notice.holder_address());
    }
    // A release names the successor, so a vacant lease's list is the newest of its epoch.
    const std::tuple rank(notice.promised_epoch(), notice.is_vacant(), notice.commit_point().index());
    if (!notice.standbys().empty() && rank > newest_standbys_rank) {
      newest_standbys_rank = rank;
      view.standbys.assign(notice.standbys().begin(), notice.standbys().end());
    }
  }
  const LogQuorum quorum(*topology);
  // A member of a newer topology than the committed one stands in for any other. The election counts exactly.
  const auto may_be_quorum = [&](const std::vector<std::string_view>& names) {
    const auto is_new = [&](std::string_view name) { return !contains_name(topology->log_members(), name); };
    const int spare_count =
        quorum.count_spare_members([&](const std::string& name) { return contains_name(names, name); });
    return spare_count + std::ranges::count_if(names, is_new) >= 0;
  };
  view.is_reachable = may_be_quorum(reachable_names);
  view.is_vacant = may_be_quorum(vacant_names);
  access.can_write = may_be_quorum(writable_names);
  access.may_other_node_write = access.can_write || quorum.is_reached([&](const std::string& name) {
    return contains_name(writable_names, name) || !contains_name(reachable_names, name);
  });
  return view;
}

proto::Holder describe_process(const std::string& address, std::uint64_t incarnation) {
  proto::Holder process;
  process.set_incarnation(incarnation);
  process.set_address(address);
  return process;
}

}  // namespace

QuorumLease::QuorumLease(EventLoop& loop, HolderThreads* threads, ReplicaDiscovery& discovery, QuorumLogReader& reader,
                         const StoreOptions& options)
    : loop_(loop),
      threads_(threads),
      discovery_(discovery),
      reader_(reader),
      options_(options),
      process_(describe_process(discovery.get_identity().address, discovery.get_identity().incarnation)) {}

void QuorumLease::update_view() {
  if (discovery_.get_topology()) shard_ages_.set_topology(discovery_.get_topology(), loop_.get_time());
  const StoreAccess previous_access = access_;
  LeaseView view = compute_lease_view(discovery_, access_);
  if (view == view_ && access_ == previous_access) return;
  view_ = std::move(view);
  if (!view_.is_vacant) failure_reason_.clear();
  handle_view_change_();
}

StoreAccess QuorumLease::measure_access() const {
  StoreAccess access = access_;
  access.tested_bytes_per_second = link_tester_.get_tested_rate();
  if (probe_) {
    access.latency = probe_->get_latency();
    access.queued_latency = probe_->get_queued_latency();
  }
  return access;
}

LatencyProbe& QuorumLease::start_probe() {
  if (probe_) return *probe_;
  return probe_.emplace(loop_, discovery_, [this] { return log_ ? log_->get_writer().get_uncommitted_bytes() : 0; });
}

void QuorumLease::update_probe() {
  if (reader_.is_following()) {
    start_probe();
  } else if (!log_) {
    probe_.reset();
  }
}

std::uint64_t QuorumLease::acquire_lease(Holder& holder, bool is_successor) {
  CHECK(threads_ && !election_ && !log_);
  holder_ = &holder;
  const std::uint64_t commit_index = discovery_.get_commit_point().index;
  if (std::exchange(election_commit_index_, commit_index) != commit_index) reply_timeout_ = {};
  reply_timeout_ = std::max(reply_timeout_, options_.lease_duration + discovery_.get_lease_extension());
  election_ = std::make_unique<Election>(loop_, discovery_, process_, options_, is_successor, reply_timeout_,
                                         std::bind_front(&QuorumLease::handle_election_result, this));
  reader_.start_tail_fetch(/*should_prefetch=*/election_->get_epoch() != 0);
  return election_->get_epoch();
}

void QuorumLease::handle_election_result(const Result<ElectionResult>& result) {
  if (!result) {
    LOG_DEBUG("election failed: {}", result.error().message);
    if (election_->has_timed_out()) reply_timeout_ = std::min(2 * reply_timeout_, kMaxExtendedLeaseDuration);
    return fail_lease(result.error().message);
  }
  election_.reset();
  reader_.adopt_tail(*result);
  auto writer = std::make_unique<LogWriter>(
      loop_, threads_->compression_loop, discovery_, process_, options_, *result, reader_.get_adopted_tail(),
      LogWriter::Handlers{.handle_progress = [this] { handle_writer_progress(); },
                          .handle_failure = [this](const std::string& reason) { handle_writer_failure(reason); }});
  log_ = std::make_unique<QuorumLog>(loop_, std::move(writer), start_probe());
  log_->set_standbys(view_.list_inherited_standbys(process_.address()));
  holder_->handle_lease_acquired(*log_);
  deliver_tail();
}

void QuorumLease::deliver_tail() {
  if (log_) reader_.deliver_tail(log_->get_epoch_start());
}

// Each call of the holder may release the lease.
void QuorumLease::handle_writer_progress() {
  if (!log_->get_manager()) {
    log_->start_management(threads_->placement, discovery_, options_.management, shard_ages_);
    reader_.add_commit_hint(log_->get_commit_point());
  }
  log_->get_manager()->handle_commit();
  discovery_.merge_point(log_->get_commit_point());
  if (log_) holder_->handle_commit(log_->get_commit_point());
  if (log_) holder_->handle_confirmation(log_->get_writer().get_confirmed_round());
}

void QuorumLease::handle_writer_failure(const std::string& reason) {
  LOG_WARNING("giving up epoch {}: {}", log_->get_epoch_start().epoch, reason);
  wrong_suspicion_count_ += log_->get_writer().is_wrongly_suspected();
  fail_lease(reason);
}

void QuorumLease::fail_lease(std::string reason) {
  failure_reason_ = std::move(reason);
  release_lease("");
  holder_->handle_lease_end();
}

void QuorumLease::release_lease(const std::string& successor) {
  const std::uint64_t epoch = log_ ? log_->get_epoch_start().epoch : election_ ? election_->get_epoch() : 0;
  log_.reset();
  election_.reset();
  reader_.discard_tail();
  update_probe();
  if (epoch != 0) send_release(epoch, process_, successor);
}

void QuorumLease::forward_release(std::uint64_t epoch, const std::string& address, std::uint64_t incarnation) {
  send_release(epoch, describe_process(address, incarnation), process_.address());
}

void QuorumLease::send_release(std::uint64_t epoch, const proto::Holder& process, const std::string& successor) const {
  proto::Message message;
  proto::ReleaseRequest& request = *message.mutable_release_request();
  request.set_epoch(epoch);
  request.set_successor(successor);
  *request.mutable_holder() = process;
  for (const auto& [address, replica] : discovery_.get_replicas()) replica.link->send_message(message);
}

void QuorumLease::handle_link_reset(const std::string& name) {
  if (election_) election_->handle_link_reset(name);
  if (log_) log_->get_writer().handle_link_reset(name);
}

Result<void> QuorumLease::handle_message(const std::string& name, proto::Message& message) {
  switch (message.body_case()) {
    case proto::Message::kAppendReply:
      if (log_) log_->get_writer().handle_append_reply(name, message.append_reply());
      return {};
    case proto::Message::kFetchReply:
      RETURN_IF_ERROR(reader_.handle_fetch_reply(*message.mutable_fetch_reply()));
      deliver_tail();
      return log_ ? log_->get_writer().handle_fetch_reply(*message.mutable_fetch_reply()) : Result<void>();
    case proto::Message::kLogStatus:
      if (!election_) return {};
      election_->handle_status(name, *message.mutable_log_status());
      if (const ElectionResult* result = election_->find_granted_result()) reader_.adopt_tail(*result);
      return {};
    case proto::Message::kPing:
      if (probe_) probe_->handle_reply(name, message.ping());
      link_tester_.handle_reply(name, message.ping());
      return {};
    default:
      return reject_message(message);
  }
}

}  // namespace tillerkv

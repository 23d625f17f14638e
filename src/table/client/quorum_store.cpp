#include "table/client/quorum_store.h"

#include <xxhash.h>

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/join_refusal.h"
#include "protocol/sequences.h"
#include "table/client/lease/address_recorder.h"
#include "table/client/lease/election.h"
#include "table/client/lease/latency_probe.h"
#include "table/client/lease/log_writer.h"
#include "table/client/lease/tail_fetcher.h"
#include "table/client/log_follower.h"
#include "table/client/reads/read_router.h"
#include "table/client/subscription_router.h"
#include "table/client/watch_router.h"
#include "table/placement/full_log_trimmer.h"
#include "table/placement/table_manager.h"

namespace tillerkv {
namespace {

// The restore of an earlier release stored no floor. This one is in the range from which a first restore draws it, is
// the same for all leaders, and differs between cluster instances.
std::uint64_t derive_session_sequence_floor(const proto::Topology& topology) {
  constexpr std::uint64_t kMinSkippedCount = std::uint64_t{1} << 52;
  const std::uint64_t instance_id = topology.instance_id();
  const std::uint64_t hash = XXH3_64bits_withSeed(&instance_id, sizeof(instance_id), topology.restore().backup_id());
  return kSessionSequenceBase + kMinSkippedCount + hash % (15 * kMinSkippedCount);
}

LeaseView compute_lease_view(const ReplicaDiscovery& directory) {
  LeaseView view;
  const TopologyPtr& topology = directory.get_topology();
  if (!topology || directory.get_identity().context->has_fork()) return view;
  int reachable_count = 0;
  int vacant_count = 0;
  int writable_count = 0;
  std::tuple<std::uint64_t, bool, std::uint64_t> newest_standbys_rank;
  for (const auto& [address, replica] : directory.get_replicas()) {
    const proto::LogNotice& notice = replica.notice;
    if (!replica.has_notice || !directory.is_log_member(replica)) continue;
    ++reachable_count;
    const auto& members = topology->log_members();
    view.reached_log_member_mask |= 1U << (std::ranges::find(members, replica.name) - members.begin());
    vacant_count += notice.is_vacant();
    const proto::Server* server = find_server(*topology, replica.name);
    writable_count += notice.can_vote() && server && is_disk_bound(*server, replica.link->get_peer());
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
  view.is_reachable = reachable_count >= get_quorum_size(*topology);
  view.has_writable_quorum = writable_count >= get_quorum_size(*topology);
  view.may_have_writable_quorum =
      writable_count + topology->log_members_size() - reachable_count >= get_quorum_size(*topology);
  view.is_vacant = vacant_count >= get_quorum_size(*topology);
  return view;
}

class QuorumStore : public Store {
 public:
  QuorumStore(EventLoop& loop, EventLoop& planning_loop, const Identity& identity,
              const std::vector<std::string>& seed_addresses, const StoreOptions& options, Listener& listener)
      : loop_(loop),
        planning_loop_(planning_loop),
        options_(options),
        listener_(listener),
        directory_(loop, identity, /*is_node=*/true, seed_addresses,
                   {.handle_change = [this] { update_view(); },
                    .handle_link_reset = std::bind_front(&QuorumStore::handle_link_reset, this),
                    .handle_message = std::bind_front(&QuorumStore::handle_message, this)}) {
    holder_.set_incarnation(identity.incarnation);
    holder_.set_address(identity.address);
  }

  const LeaseView& get_lease_view() const override { return view_; }
  std::vector<std::string> get_node_addresses() const override { return directory_.get_node_addresses(); }
  CommitPoint get_commit_point() const override { return directory_.get_commit_point(); }

  void add_known_point(const CommitPoint& point) override { directory_.add_known_point(point); }

  std::uint64_t acquire_lease(bool is_successor) override {
    if (election_ || writer_) return 0;
    election_ = std::make_unique<Election>(loop_, directory_, holder_, options_, is_successor,
                                           std::bind_front(&QuorumStore::handle_election_result, this));
    if (follower_ && next_index_ != 0) tail_.emplace(loop_, directory_, next_index_);
    if (tail_ && election_->get_epoch() != 0) tail_->prefetch_records();
    return election_->get_epoch();
  }

  void release_lease(const std::string& successor) override {
    const std::uint64_t epoch = writer_ ? writer_->get_epoch_start().epoch : election_ ? election_->get_epoch() : 0;
    address_recorder_.reset();
    manager_.reset();
    writer_.reset();
    election_.reset();
    tail_.reset();
    update_probe();
    if (epoch != 0) send_release(epoch, holder_, successor);
  }

  void forward_release(std::uint64_t epoch, const proto::Hello& hello) override {
    proto::Holder holder;
    holder.set_incarnation(hello.incarnation());
    holder.set_address(hello.address());
    send_release(epoch, holder, holder_.address());
  }

  void append_batch(std::string_view entries, Version last_version, std::uint64_t history_time_ms) override {
    writer_->append_batch(entries, last_version, history_time_ms);
  }
  std::uint64_t confirm_lease() override { return writer_->request_round(); }
  void set_standbys(std::vector<std::string> addresses) override { writer_->set_standbys(std::move(addresses)); }
  const std::string& get_throttle_reason() const override {
    if (probe_->is_holding_batches()) return probe_throttle_reason_;
    const CommitPacer& pacer = writer_->get_pacer();
    return pacer.should_wait(loop_.get_time()) || !manager_ ? pacer.get_reason() : manager_->get_throttle_reason();
  }
  bool is_throttled_by_tables() const override {
    return !writer_->get_pacer().get_reason().empty() || (manager_ && !manager_->get_throttle_reason().empty());
  }
  bool has_unserved_shard() const override { return manager_ && manager_->has_unserved_shard(); }
  bool is_throttled_without_replica() const override { return manager_ && manager_->is_throttled_without_replica(); }
  bool needs_history_time() const override { return manager_ && manager_->needs_history_time(); }
  bool needs_deletions() const override {
    return manager_ && manager_->find_write_error() && !writer_->find_write_error();
  }
  std::optional<Error> find_write_error() const override {
    if (!writer_) return std::nullopt;
    const std::optional<Error> error = writer_->find_write_error();
    return error || !manager_ ? error : manager_->find_write_error();
  }
  Result<void> execute_admin(const proto::AdminRequest& request) override {
    if (!manager_) return make_error(ErrorCode::overloaded, "epoch_start is being committed");
    return manager_->execute_admin(request);
  }

  const proto::RestoreState& get_restore_state() const override {
    const TopologyPtr& topology = writer_ ? writer_->get_topology() : directory_.get_topology();
    const proto::RestoreState& state = topology ? topology->restore() : proto::RestoreState::default_instance();
    if (!state.is_complete() || state.session_sequence_floor() != 0) return state;
    upgraded_restore_state_ = state;
    upgraded_restore_state_.set_session_sequence_floor(derive_session_sequence_floor(*topology));
    return upgraded_restore_state_;
  }

  void follow_log(std::uint64_t next_index, std::size_t tail_bytes) override {
    get_router();
    tail_.reset();
    next_index_ = next_index;
    follower_ = std::make_unique<LogFollower>(
        loop_, directory_,
        LogFollower::Options{.next_index = next_index, .tail_bytes = tail_bytes, .omits_user_values = true},
        LogFollower::Handlers{.handle_gap = std::bind_front(&QuorumStore::handle_log_gap, this),
                              .handle_records = std::bind_front(&QuorumStore::handle_log_records, this)});
    if (manager_) follower_->add_commit_hint(writer_->get_commit_point());
    update_probe();
  }

  void stop_following() override {
    follower_.reset();
    tail_.reset();
    update_probe();
  }

  Duration get_latency() const override { return probe_ ? probe_->get_latency() : Duration::zero(); }
  Duration get_queued_latency() const override { return probe_ ? probe_->get_queued_latency() : Duration::zero(); }

  void read_rows(proto::ReadRequest request, ReadCallback callback) override {
    get_router().read_rows(std::move(request), std::move(callback));
  }
  void pin_version(Version version, std::uint64_t holder_id) override { get_router().pin_version(version, holder_id); }
  void release_pin(Version version, std::uint64_t holder_id) override { get_router().release_pin(version, holder_id); }
  std::size_t count_shards(const KeyRange& range) const override { return watches_.count_shards(range); }
  Result<std::uint64_t> add_watch(const KeyRange& range, WatchCallback callback) override {
    return watches_.add_watch(range, std::move(callback));
  }
  void cancel_watch(std::uint64_t id) override { watches_.cancel_watch(id); }
  std::unique_ptr<SubscriptionSource> create_subscription_source(SubscriptionSource::ReplySender sender) override {
    return std::make_unique<SubscriptionRouter>(loop_, directory_, std::move(sender));
  }

  void describe_store(proto::NodeStatus& status) const override {
    status.set_election_obstacle(election_obstacle_);
    (*status.mutable_counters())["wrong_suspicions_total"] = wrong_suspicion_count_;
    (*status.mutable_counters())["shard_unreachable_seconds"] = router_ ? router_->get_unreachable_duration() / 1s : 0;
    if (manager_) {
      const std::string& reason = manager_->get_throttle_reason();
      status.set_throttle_reason(reason.empty() ? writer_->get_pacer().get_reason() : reason);
      if (!view_.has_writable_quorum)
        status.set_throttle_reason("the leader reaches no quorum of log replicas that can write");
    }
    const TopologyPtr& topology = directory_.get_topology();
    if (!topology) {
      status.set_election_obstacle("no reachable table server holds a log; `tillerkv init` creates a cluster");
      describe_identity(status);
      if (!directory_.get_join_obstacle().empty()) status.set_election_obstacle(directory_.get_join_obstacle());
      for (const proto::Server& server : directory_.get_present_servers()) *status.add_servers() = server;
      return;
    }
    if (!view_.is_reachable) status.set_election_obstacle("this node reaches no quorum of the log replicas");
    describe_identity(status);
    *status.mutable_topology() = *topology;
    *status.mutable_servers() = topology->servers();
    for (proto::Server& server : *status.mutable_servers()) server.set_address(directory_.find_address(server.name()));
  }

 private:
  // Created on demand: a node that never follows the log needs no second set of connections to the shard replicas.
  ReadRouter& get_router() { return router_ ? *router_ : router_.emplace(loop_, directory_); }

  void send_release(std::uint64_t epoch, const proto::Holder& holder, const std::string& successor) const {
    proto::Message message;
    proto::ReleaseRequest& request = *message.mutable_release_request();
    request.set_epoch(epoch);
    request.set_successor(successor);
    *request.mutable_holder() = holder;
    for (const auto& [address, replica] : directory_.get_replicas()) replica.link->send_message(message);
  }

  void describe_identity(proto::NodeStatus& status) const {
    for (const proto::Server& server : directory_.get_ignored_servers()) *status.add_ignored_servers() = server;
    for (const auto& [address, replica] : directory_.get_replicas()) {
      if (view_.is_reachable || replica.link->is_open() ||
          replica.link->get_last_error_code() != ErrorCode::wrong_cluster)
        continue;
      status.set_election_obstacle(fmt::format(
          "table server {} belongs to another cluster; if the cluster was created again, restart this node", address));
    }
    const ClusterContext& context = *directory_.get_identity().context;
    if (context.has_left_cluster()) {
      status.set_election_obstacle(fmt::format(
          "{} {} in --tables: this node had joined another cluster, and has stopped its service; restart it with "
          "the table servers of the intended cluster in --tables",
          kJoinRefusalPrefix, context.get_foreign_seed_address()));
    }
    status.set_fork_reason(context.get_fork_reason());
    if (!status.fork_reason().empty()) status.set_election_obstacle(status.fork_reason());
  }

  void update_view() {
    if (directory_.get_topology()) shard_ages_.set_topology(directory_.get_topology(), loop_.get_time());
    LeaseView view = compute_lease_view(directory_);
    update_trimmer(view);
    if (view == view_) return;
    view_ = std::move(view);
    if (!view_.is_vacant) election_obstacle_.clear();
    listener_.handle_view_change();
  }

  void update_trimmer(const LeaseView& view) {
    const auto has_disk_error = [](const auto& entry) {
      return entry.second.has_notice && entry.second.notice.has_disk_error();
    };
    if (manager_ || !view.is_reachable || view.has_writable_quorum ||
        std::ranges::none_of(directory_.get_replicas(), has_disk_error)) {
      trimmer_.reset();
    } else if (!trimmer_) {
      trimmer_.emplace(loop_, directory_, options_.management);
    }
  }

  void update_probe() {
    if (!follower_ && !writer_) {
      probe_.reset();
    } else if (!probe_) {
      probe_ = std::make_unique<LatencyProbe>(loop_, directory_,
                                              [this] { return writer_ ? writer_->get_uncommitted_bytes() : 0; });
    }
  }

  void handle_log_gap(const proto::LogBase& base) {
    tail_.reset();
    next_index_ = base.point().index() + 1;
    listener_.handle_log_gap(get_base_header(base));
  }

  void handle_log_records(std::span<const LogRecordPtr> records) {
    next_index_ = records.back()->get_header().index + 1;
    directory_.merge_point(records.back()->get_header().get_point());
    listener_.handle_log_records(records, /*is_committed=*/true);
  }

  void adopt_tail(const ElectionResult& result) {
    // The `epoch_start` of a recovery has a topology, which deliver_tail omits.
    if (result.is_recovery()) tail_.reset();
    if (tail_) tail_->adopt_log(result.adopted_name, result.voters.at(result.adopted_name));
  }

  void deliver_tail() {
    if (!writer_ || !tail_ || !tail_->is_complete() || next_index_ > writer_->get_epoch_start().index) return;
    count_probe("adopted_tail_replayed");
    std::vector<LogRecordPtr> records = tail_->get_records();
    std::erase_if(records, [this](const LogRecordPtr& record) { return record->get_header().index < next_index_; });
    records.push_back(LogRecord::create(writer_->get_epoch_start(), "", nullptr));
    stop_following();
    listener_.handle_log_records(records, /*is_committed=*/false);
  }

  void handle_link_reset(const std::string& name) {
    if (election_) election_->handle_link_reset(name);
    if (writer_) writer_->handle_link_reset(name);
  }

  Result<void> handle_message(const std::string& name, proto::Message& message) {
    switch (message.body_case()) {
      case proto::Message::kAppendReply:
        if (writer_) writer_->handle_append_reply(name, message.append_reply());
        return {};
      case proto::Message::kFetchReply:
        if (tail_) RETURN_IF_ERROR(tail_->handle_reply(*message.mutable_fetch_reply()));
        deliver_tail();
        return writer_ ? writer_->handle_fetch_reply(*message.mutable_fetch_reply()) : Result<void>();
      case proto::Message::kLogStatus:
        if (!election_) return {};
        election_->handle_status(name, *message.mutable_log_status());
        if (const ElectionResult* result = election_->find_granted_result()) adopt_tail(*result);
        return {};
      case proto::Message::kPing:
        if (probe_) probe_->handle_reply(message.ping());
        return {};
      default:
        return reject_message(message);
    }
  }

  void handle_election_result(const Result<ElectionResult>& result) {
    if (!result) {
      election_obstacle_ = result.error().message;
      LOG_DEBUG("election failed: {}", election_obstacle_);
      release_lease("");
      return listener_.handle_lease_end();
    }
    election_.reset();
    adopt_tail(*result);
    writer_ = std::make_unique<LogWriter>(
        loop_, directory_, holder_, options_, *result,
        tail_ && tail_->is_complete() ? tail_->get_records() : std::span<const LogRecordPtr>(),
        LogWriter::Handlers{.handle_progress = [this] { handle_writer_progress(); },
                            .handle_failure = [this](const std::string& reason) { handle_writer_failure(reason); }});
    writer_->set_standbys(view_.list_inherited_standbys(holder_.address()));
    update_probe();
    listener_.handle_lease_acquired(RecordHeader(writer_->get_epoch_start()));
    deliver_tail();
  }

  // Each listener call may release the lease.
  void handle_writer_progress() {
    if (!manager_) {
      manager_ =
          std::make_unique<TableManager>(loop_, planning_loop_, directory_, *writer_, options_.management, shard_ages_);
      address_recorder_.emplace(loop_, directory_, *writer_);
      if (follower_) follower_->add_commit_hint(writer_->get_commit_point());
    }
    directory_.merge_point(writer_->get_commit_point());
    listener_.handle_commit(writer_->get_commit_point());
    if (writer_) listener_.handle_confirmation(writer_->get_confirmed_round());
  }

  void handle_writer_failure(const std::string& reason) {
    LOG_WARNING("giving up epoch {}: {}", writer_->get_epoch_start().epoch, reason);
    election_obstacle_ = reason;
    wrong_suspicion_count_ += writer_->is_wrongly_suspected();
    release_lease("");
    listener_.handle_lease_end();
  }

  EventLoop& loop_;
  EventLoop& planning_loop_;
  StoreOptions options_;
  Listener& listener_;
  proto::Holder holder_;
  ShardAgeTracker shard_ages_;
  ReplicaDiscovery directory_;
  std::optional<ReadRouter> router_;
  mutable proto::RestoreState upgraded_restore_state_;
  WatchRouter watches_{loop_, directory_};
  LeaseView view_;
  std::string election_obstacle_;
  std::uint64_t wrong_suspicion_count_ = 0;
  const std::string probe_throttle_reason_ = "the leader measures its round trip to the log replicas";
  std::unique_ptr<Election> election_;
  std::unique_ptr<LogWriter> writer_;
  std::unique_ptr<TableManager> manager_;
  std::optional<AddressRecorder> address_recorder_;
  std::optional<FullLogTrimmer> trimmer_;
  std::unique_ptr<LogFollower> follower_;
  std::uint64_t next_index_ = 0;  // Of the record that follower_ delivers next; 0 before its first base.
  std::optional<TailFetcher> tail_;
  std::unique_ptr<LatencyProbe> probe_;
};

}  // namespace

std::unique_ptr<Store> create_quorum_store(EventLoop& loop, EventLoop& planning_loop, const Identity& identity,
                                           const std::vector<std::string>& seed_addresses, const StoreOptions& options,
                                           Store::Listener& listener) {
  return std::make_unique<QuorumStore>(loop, planning_loop, identity, seed_addresses, options, listener);
}

}  // namespace tillerkv

#include "table/client/log_follower.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "protocol/message_intervals.h"
#include "runtime/failure_detector.h"
#include "runtime/peer_backoff.h"

namespace tillerkv {
namespace {

constexpr Duration kTickInterval = 25ms;
constexpr Duration kHintDelay = 2ms;
constexpr Duration kIdleTimeout = 3s;
// A source owes the next record once that is known to be committed.
constexpr FailureDetector::Options kDetection{.min_timeout = 9ms, .max_timeout = 1600ms};
// What a replacement costs beyond its round trips, unless a read waits for a remote source. It doubles with each
// replacement until a record arrives, since every source may have to read the record from a slow disk.
constexpr Duration kReplacementCost = 50ms;
constexpr int kMaxCostFactor = 32;
// A replica is current if it announces what was committed one notice interval and this long ago.
constexpr Duration kSourceCheckMargin = 150ms;
// After leaving a source, the follower does not return to its preferred one for this long.
constexpr PeerBackoff::Options kBackoff{.min_duration = 2s, .max_duration = 8s, .repetition_interval = 500ms};
constexpr Duration kHintLifetime = 1s;
constexpr std::uint64_t kProgressIntervalBytes = std::uint64_t{1} << 20;
constexpr Duration kWindowDoublingInterval = 500ms;
constexpr std::int64_t kMaxWindowDoublings = 16;
// A FollowerHub serves each follower within three intervals, and has half as many followers again while a member is
// down.
constexpr int kFollowIntervalsPerTimeout = 5;
// Of a source that has trimmed the next record.
constexpr int kGapScore = 2;

// A source starts the tail near its own commit point, and the follower then has to receive all records that the source
// lacks. The median leaves a choice among the current sources.
void remove_stale_sources(std::vector<const ReplicaDiscovery::Replica*>& sources) {
  if (sources.empty()) return;
  const auto get_commit_index = [](const auto* replica) { return replica->notice.commit_point().index(); };
  std::ranges::stable_sort(sources, {}, get_commit_index);
  const std::uint64_t median_index = get_commit_index(sources[sources.size() / 2]);
  std::erase_if(sources, [&](const auto* replica) { return get_commit_index(replica) < median_index; });
}

}  // namespace

class LogFollower::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(EventLoop& loop, const ReplicaDiscovery& directory, Options options, Handlers handlers)
      : loop_(loop),
        directory_(directory),
        options_(std::move(options)),
        handlers_(std::move(handlers)),
        next_index_(options_.next_index),
        delivery_time_(loop.get_time()),
        tick_timer_(loop.create_timer([this] { handle_tick(); })),
        hint_timer_(loop.create_timer([this] { handle_hint_timer(); })),
        delivery_timer_(loop.create_timer([this] {
          if (!is_paused_) deliver_records();
        })) {
    tick_timer_->start(Duration::zero());
  }

  void stop_following() {
    is_stopped_ = true;
    close_channel();
    for (Timer* timer : {tick_timer_.get(), hint_timer_.get(), delivery_timer_.get()}) timer->cancel();
  }

  void add_commit_hint(const CommitPoint& point) {
    if (point.index < next_index_) return;
    // The lowest outstanding hint is kept beside the newest, so that a wrong one cannot displace it.
    if (lowest_hint_.index < next_index_ || point.index < lowest_hint_.index) {
      lowest_hint_ = point;
      hint_time_ = loop_.get_time();
    }
    newest_hint_ = point;
    if (!hint_timer_->is_pending()) {
      timed_hint_index_ = point.index;
      hint_timer_->start(kHintDelay);
    }
  }

  void set_paused(bool is_paused) {
    if (std::exchange(is_paused_, is_paused) && !is_paused) delivery_timer_->start(Duration::zero());
  }

 private:
  using Replica = ReplicaDiscovery::Replica;

  void handle_tick() {
    const Instant now = loop_.get_time();
    if (now - hint_time_ > kHintLifetime) lowest_hint_ = {};
    tick_timer_->start(kTickInterval);
    expect_record();
    if (channel_ && now >= source_check_time_) check_source(now);
    // Each connection adds a window to the buffer.
    if (channel_ || is_paused_ || !can_follow()) return;
    if (const Replica* source = select_source()) connect_source(*source);
  }

  // Records of another cluster instance or of the other side of a fork must not reach the rows.
  bool can_follow() const {
    const ClusterContext& context = *directory_.get_identity().context;
    return directory_.get_topology() && !context.has_fork() && !context.has_diverged();
  }
  ClusterSize get_cluster_size() const { return directory_.get_identity().context->get_size(); }
  bool needs_hub() const {
    return options_.filter && !is_source_local() && get_cluster_size().server_count >= kMinServerCountForHub;
  }
  Duration get_follow_interval() const {
    return is_source_hub_ ? compute_follow_interval(get_cluster_size()) : Duration::zero();
  }
  bool is_record_awaited() const { return lowest_hint_.index >= next_index_; }
  bool is_source_local() const { return source_name_ == options_.server_name; }

  bool owes_record() const {
    return channel_ && !is_paused_ && (directory_.get_commit_point().index >= next_index_ || is_record_awaited());
  }

  void expect_record() {
    if (owes_record()) detector_.record_request();
  }

  Duration get_replacement_cost() const {
    const bool is_urgent = is_record_awaited() && !is_source_local() && channel_ && channel_->is_open();
    return (is_urgent ? kDetection.min_timeout : kReplacementCost) * cost_factor_ - kDetection.min_timeout +
           kFollowIntervalsPerTimeout * get_follow_interval();
  }

  void handle_suspicion_change() {
    if (!detector_.is_suspected()) return;
    count_probe("follower_source_stalled");
    cost_factor_ = std::min(2 * cost_factor_, kMaxCostFactor);
    avoid_source();
    close_channel();
    tick_timer_->start(Duration::zero());
  }

  void avoid_source() {
    if (source_name_ == get_preferred_name()) backoff_.record_failure(loop_.get_time());
  }

  void close_channel() {
    channel_.reset();
    detector_.stop_monitoring();
  }

  std::string_view get_preferred_name() const {
    const TopologyPtr& topology = directory_.get_topology();
    return topology ? choose_log_source(*topology, options_.server_name, directory_.get_identity().zone)
                    : options_.server_name;
  }

  // Returns to the preferred replica, leaves a remote one that delivers records but lags, or follows the cluster's
  // size.
  void check_source(Instant now) {
    const auto is_current = [&](const Replica* replica) {
      return replica && directory_.is_log_member(*replica) && !has_trimmed(*replica) &&
             replica->notice.commit_point().index() >= commit_index_at_check_;
    };
    const Replica* preferred = directory_.find_replica(get_preferred_name());
    const Replica* source = directory_.find_replica(source_name_);
    if (preferred != source && now >= backoff_.get_end_time() && is_current(preferred)) {
      count_probe("follower_returned_to_preferred_source");
      connect_source(*preferred);
    } else if (source && !is_source_local() && !is_current(source) &&
               source->notice.commit_point().index() < next_index_) {
      count_probe("follower_source_lagged");
      if (now >= backoff_.get_end_time()) avoid_source();
      if (const Replica* other = select_source(); is_current(other)) connect_source(*other);
    } else if (source && is_source_hub_ != needs_hub()) {
      connect_source(*source);
    }
    schedule_source_check();
  }

  void schedule_source_check() {
    source_check_time_ = loop_.get_time() + compute_notice_interval(get_cluster_size()) + kSourceCheckMargin;
    commit_index_at_check_ = directory_.get_commit_point().index;
  }

  bool has_trimmed(const Replica& replica) const {
    return next_index_ != 0 && std::max(replica.notice.base_index(), replica.notice.unreadable_index()) >= next_index_;
  }

  // Returns 0 for a replica that cannot serve, and otherwise a higher score for a better one.
  int score_source(const Replica& replica, bool allows_gap) const {
    if (!replica.has_notice || replica.notice.last_index() == 0) return 0;
    if (has_trimmed(replica)) {
      if (replica.notice.base_index() >= next_index_) {
        // A stream after a gap skips the source's unreadable record and all before it.
        const bool is_intact = replica.notice.unreadable_index() <= replica.notice.base_index();
        return !allows_gap ? 0 : is_intact ? kGapScore : 1;
      }
      // The records before its unreadable one may be intact, and the only copies.
      return 1;
    }
    // A removed replica never learns that the rest of its log is committed.
    const bool is_member = directory_.is_log_member(replica);
    const std::uint64_t end_index = is_member && options_.awaits_uncommitted_records
                                        ? replica.notice.last_index()
                                        : replica.notice.commit_point().index();
    if (end_index >= next_index_ && next_index_ != 0) return 3;
    return is_member ? 1 : 0;
  }

  const Replica* select_source() {
    const auto& replicas = directory_.get_replicas();
    const bool has_all_notices = std::ranges::all_of(replicas, [](auto& entry) { return entry.second.has_notice; });
    const bool allows_gap = has_all_notices || loop_.get_time() - delivery_time_ >= options_.gap_delay;
    std::vector<const Replica*> best;
    int best_score = 1;
    for (const auto& [address, replica] : replicas) {
      const int score = score_source(replica, allows_gap);
      if (score > best_score) best.clear();
      best_score = std::max(best_score, score);
      if (score == best_score) best.push_back(&replica);
    }
    if (next_index_ == 0 || best_score == kGapScore) remove_stale_sources(best);
    if (best.size() > 1) std::erase_if(best, [&](const Replica* replica) { return replica->name == source_name_; });
    if (best.empty()) return nullptr;
    const auto preferred = std::ranges::find(best, get_preferred_name(), &Replica::name);
    return preferred != best.end() && source_name_.empty() ? *preferred : best[loop_.draw_random() % best.size()];
  }

  void connect_source(const Replica& replica) {
    schedule_source_check();
    source_name_ = replica.name;
    close_channel();
    consumed_bytes_ = reported_bytes_ = pending_bytes_ = 0;
    is_source_hub_ = needs_hub();
    next_hint_time_ = {};
    const Service service = is_source_hub_ ? Service::follower : Service::log;
    channel_ = std::make_unique<Channel>(
        loop_, loop_.connect(replica.link->get_address(), service), directory_.get_identity(), kIdleTimeout,
        Role::server,
        Channel::Handlers{
            .handle_open = [this] { detector_.record_arrival(); },
            .handle_message = std::bind_front(&Implementation::handle_message, this),
            .handle_close = [this](const Error&) { handle_close(); },
            .get_min_idle_timeout = [this] { return compute_notice_idle_timeout(get_cluster_size()); },
        });
    proto::Message message;
    proto::FollowRequest& request = *message.mutable_follow_request();
    request.set_next_index(next_index_);
    request.set_tail_bytes(options_.tail_bytes);
    request.set_window_bytes(update_window());
    request.set_omits_user_values(options_.omits_user_values);
    request.set_accepts_watermarks(options_.accepts_watermarks);
    request.set_has_filter(options_.filter.has_value());
    for (const KeyRange& range : options_.filter.value_or(std::vector<KeyRange>())) {
      proto::KeyRange& added = *request.add_filter();
      added.set_begin(range.begin);
      added.set_end(range.end);
    }
    channel_->send_message(message);
    send_hints();
    expect_record();
  }

  void handle_close() {
    close_channel();
    tick_timer_->start(kHintDelay + loop_.draw_jitter(kHintDelay));
  }

  Result<void> handle_message(proto::Message& message) {
    if (message.has_ping()) {
      // A source that answers may still be cut off from the leader, so this only measures the round trip.
      detector_.record_round_trip(message.ping().id());
      return {};
    }
    if (!message.has_follow_batch()) return reject_message(message);
    detector_.record_arrival();
    next_hint_time_ = {};
    if (!can_follow()) return make_error(ErrorCode::wrong_cluster, "the history has forked");
    proto::FollowBatch& batch = *message.mutable_follow_batch();
    if (batch.has_base() && batch.base().point().index() >= next_index_) {
      RETURN_IF_ERROR(validate_topology(batch.base().topology()));
      const auto self = shared_from_this();
      deliver_records();
      if (is_stopped_) return {};
      next_index_ = batch.base().point().index() + 1;
      handlers_.handle_gap(batch.base());
      return {};
    }
    for (std::string& bytes : *batch.mutable_records()) {
      const std::size_t size = bytes.size();
      Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
      RETURN_IF_ERROR(record);
      const std::uint64_t index = (*record)->get_header().index;
      if (index < next_index_) continue;
      if (index > next_index_ && !(options_.accepts_watermarks && options_.filter)) {
        return make_error(ErrorCode::protocol_error, "received record {}, expected {}", index, next_index_);
      }
      if (index > next_index_) count_probe("follower_skipped_records");
      next_index_ = index + 1;
      pending_bytes_ += size;
      pending_records_.push_back(std::move(*record));
      cost_factor_ = 1;
      if (!delivery_timer_->is_pending()) delivery_timer_->start(Duration::zero());
    }
    return {};
  }

  void deliver_records() {
    if (pending_records_.empty()) return;
    const auto self = shared_from_this();
    const std::vector<LogRecordPtr> records = std::exchange(pending_records_, {});
    consumed_bytes_ += std::exchange(pending_bytes_, 0);
    delivery_time_ = loop_.get_time();
    handlers_.handle_records(records);
    const std::uint64_t unreported_bytes = consumed_bytes_ - reported_bytes_;
    if (unreported_bytes >= kProgressIntervalBytes || (window_bytes_ != 0 && 4 * unreported_bytes >= window_bytes_)) {
      send_progress({});
    }
  }

  std::uint64_t update_window() {
    const std::int64_t doubling_count = (loop_.get_time() - start_time_) / kWindowDoublingInterval;
    return window_bytes_ = options_.initial_window_bytes << std::min(doubling_count, kMaxWindowDoublings);
  }

  void handle_hint_timer() {
    if (timed_hint_index_ < next_index_ && newest_hint_.index >= next_index_) return add_commit_hint(newest_hint_);
    expect_record();
    // One hint for each batch is enough to get priority at a FollowerHub.
    if (loop_.get_time() < next_hint_time_) return hint_timer_->start(kHintDelay);
    send_hints();
  }

  void send_hints() {
    if (newest_hint_.index >= next_index_) next_hint_time_ = loop_.get_time() + get_follow_interval();
    if (lowest_hint_.index >= next_index_) send_progress(lowest_hint_);
    if (newest_hint_.index >= next_index_ && newest_hint_.index != lowest_hint_.index) send_progress(newest_hint_);
  }

  void send_progress(const CommitPoint& hint) {
    if (!channel_) return;
    proto::Message message;
    message.mutable_follow_progress()->set_consumed_bytes(reported_bytes_ = consumed_bytes_);
    message.mutable_follow_progress()->set_window_bytes(update_window());
    encode_point(hint, *message.mutable_follow_progress()->mutable_commit_hint());
    channel_->send_message(message);
  }

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  Options options_;
  Handlers handlers_;
  bool is_stopped_ = false;
  bool is_paused_ = false;
  std::uint64_t next_index_;
  std::vector<LogRecordPtr> pending_records_;

  std::unique_ptr<Channel> channel_;
  std::string source_name_;
  bool is_source_hub_ = false;
  Instant next_hint_time_;
  Instant source_check_time_;
  std::uint64_t commit_index_at_check_ = 0;
  PeerBackoff backoff_{kBackoff};
  Instant delivery_time_;
  std::uint64_t pending_bytes_ = 0;
  std::uint64_t consumed_bytes_ = 0;
  std::uint64_t reported_bytes_ = 0;
  std::uint64_t window_bytes_ = 0;  // As last sent to the source.
  Instant start_time_ = loop_.get_time();

  int cost_factor_ = 1;
  FailureDetector detector_{loop_,
                            kDetection,
                            {.send_probe = [this](std::uint64_t id) { channel_->send_message(create_ping(id)); },
                             .handle_change = [this] { handle_suspicion_change(); },
                             .is_receiving = [this] { return channel_->take_transfer_progress(); },
                             .get_fixed_cost = [this] { return get_replacement_cost(); },
                             .owes_reply = [this] { return owes_record(); }}};

  CommitPoint lowest_hint_;
  CommitPoint newest_hint_;
  Instant hint_time_;
  std::uint64_t timed_hint_index_ = 0;

  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> hint_timer_;
  std::unique_ptr<Timer> delivery_timer_;
};

LogFollower::LogFollower(EventLoop& loop, const ReplicaDiscovery& directory, Options options, Handlers handlers)
    : implementation_(std::make_shared<Implementation>(loop, directory, std::move(options), std::move(handlers))) {}

LogFollower::~LogFollower() { implementation_->stop_following(); }

void LogFollower::add_commit_hint(const CommitPoint& point) { implementation_->add_commit_hint(point); }

void LogFollower::set_paused(bool is_paused) { implementation_->set_paused(is_paused); }

}  // namespace tillerkv

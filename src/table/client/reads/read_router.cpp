#include "table/client/reads/read_router.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <queue>

#include "common/test_hooks.h"
#include "protocol/connection_budget.h"
#include "protocol/lost_ranges.h"
#include "protocol/pins.h"
#include "table/client/reads/endpoint_pool.h"
#include "table/client/reads/split_read.h"

namespace tillerkv {
namespace {

constexpr Duration kDefaultTimeout = 10s;
constexpr Duration kCheckInterval = 2ms;
constexpr Duration kMaintenanceInterval = 20ms;
constexpr int kTicksPerAddressRefresh = 10;
constexpr Duration kMaxRetryDelay = 100ms;
constexpr std::size_t kMaxSmallReplyBytes = 4096;
constexpr std::int64_t kMinBacklogCount = 32;
// How long a definite refusal by some replicas waits for the reply of a silent one.
constexpr Duration kRefusalDelay = 100ms;
// A pin is lost only if none of these servers reaches the leader. Each renewal goes to another selection.
constexpr std::size_t kPinServerCount = 5;

// Limits hedges to a share of the reads. The capacity covers the reads that are in flight when a replica pauses.
class HedgeBudget {
 public:
  void add_read() { add_tokens(kTokensPerRead); }
  void add_tick() { add_tokens(kTokensPerTick); }
  // A large reply that lost against another costs as much as many small ones.
  void charge_unused_reply(std::size_t reply_bytes) {
    tokens_ = std::max(0.0, tokens_ - static_cast<double>(reply_bytes) / kBytesPerToken);
  }
  bool take_token() {
    if (tokens_ < 1) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  static constexpr double kCapacity = 4096;
  static constexpr double kTokensPerRead = 0.05;
  static constexpr double kTokensPerTick = 2;
  static constexpr double kBytesPerToken = 16'384;

  void add_tokens(double count) { tokens_ = std::min(kCapacity, tokens_ + count); }

  double tokens_ = kCapacity;
};

std::size_t count_request_bytes(const proto::ReadRequest& request) {
  std::size_t bytes = request.keys().size();
  for (const auto& range : request.ranges()) bytes += range.begin().size() + range.end().size();
  return bytes;
}

proto::ReadReply create_error_reply(const Error& error) {
  proto::ReadReply reply;
  encode_error(error, *reply.mutable_error());
  return reply;
}

}  // namespace

class ReadRouter::Implementation {
 public:
  Implementation(EventLoop& loop, const ReplicaDiscovery& directory, const ReadRouterOptions& options)
      : loop_(loop),
        directory_(directory),
        options_(options),
        pool_(loop, directory, options,
              {.handle_reply = [this](ShardEndpoint& source, proto::ReadReply& reply) { handle_reply(source, reply); },
               .handle_loss = [this](ShardEndpoint& source, std::uint64_t id) { handle_loss(source, id); },
               .handle_suspicion =
                   [this](std::uint64_t id) {
                     if (Read* read = find_read(id)) schedule_check(*read, loop_.get_time());
                   }}),
        check_timer_(loop.create_timer([this] { check_due_reads(); })),
        rejection_timer_(loop.create_timer([this] { deliver_rejections(); })),
        maintenance_timer_(loop.create_timer([this] { run_maintenance(); })) {
    maintenance_timer_->start(Duration::zero());
  }

  void read_rows(proto::ReadRequest&& request, Callback&& callback, std::uint64_t connection_id,
                 bool allows_mixed_versions) {
    const auto evict_read = [this](std::uint64_t /*connection_id*/, std::uint64_t id) {
      reject_read(std::move(remove_read(*find_read(id))->callback));
    };
    if (!budget_.admit_request(connection_id, count_request_bytes(request), evict_read)) {
      return reject_read(std::move(callback));
    }
    hedge_budget_.add_read();
    const Instant now = loop_.get_time();
    const Duration timeout = request.timeout_ms() ? std::chrono::milliseconds(request.timeout_ms()) : kDefaultTimeout;
    start_read(std::move(request), std::move(callback), connection_id, now + timeout, now, allows_mixed_versions);
  }

  void pin_version(Version version) {
    unsent_pins_.insert(version);
    if (unsent_pins_.size() > kMaxPinsPerNode) unsent_pins_.erase(std::prev(unsent_pins_.end()));
    if (unsent_pins_.size() == kMaxPinsPerNode) send_pins();
  }

  Duration get_unreachable_duration() const { return unreachable_duration_; }
  const EndpointPool& get_pool() const { return pool_; }

 private:
  using Endpoints = absl::InlinedVector<ShardEndpoint*, 4>;

  struct Read {
    std::uint64_t id = 0;
    proto::Message message;
    Callback callback;
    std::uint64_t connection_id = 0;
    bool allows_mixed_versions = false;
    Instant start_time;
    Instant deadline;
    Instant check_time;
    // group_index is valid for this topology.
    std::uint64_t topology_index = 0;
    std::size_t group_index = 0;
    Endpoints awaited;  // They have the request and have not replied.
    Endpoints tried;    // Those, and the ones that refused it in this round.
    Endpoints lacking;  // They have replied that they do not hold the version.
    Duration retry_delay = kCheckInterval;
    std::unique_ptr<Error> refusal;  // The most definite one so far.
    Instant refusal_time;
  };

  void reject_read(Callback&& callback) {
    count_probe("read_router_overloaded");
    rejected_callbacks_.push_back(std::move(callback));
    rejection_timer_->start(Duration::zero());
  }

  void start_read(proto::ReadRequest&& request, Callback&& callback, std::uint64_t connection_id, Instant deadline,
                  Instant now, bool allows_mixed_versions = false) {
    const std::uint64_t id = ++last_id_;
    Read& read = *(reads_[id] = std::make_unique<Read>());
    read.id = id;
    read.callback = std::move(callback);
    read.start_time = now;
    read.deadline = deadline;
    read.connection_id = connection_id;
    read.allows_mixed_versions = allows_mixed_versions;
    budget_.add_request(connection_id, id, count_request_bytes(request));
    request.set_id(id);
    *read.message.mutable_read_request() = std::move(request);
    if (route_read(read, now) && !send_read(read, now)) schedule_retry(read, now);
  }

  std::unique_ptr<Read> remove_read(const Read& read) {
    budget_.remove_request(read.connection_id, read.id);
    return std::move(reads_.extract(read.id).mapped());
  }

  void fail_read(const Read& read, const Error& error) {
    proto::ReadReply reply = create_error_reply(error);
    encode_point(newest_point_, *reply.mutable_known_point());
    remove_read(read)->callback(reply);
  }

  // Finds the group of `read` in the newest topology. Returns false if `read` was postponed or replaced by its parts.
  bool route_read(Read& read, Instant now) {
    const RouteTable* routes = pool_.refresh_routes();
    if (!routes || (read.message.read_request().is_pin_probe() && !pool_.reaches_all_shards())) {
      schedule_retry(read, now);
      return false;
    }
    if (read.topology_index == pool_.get_topology_index()) return true;
    const std::optional<std::size_t> group_index = routes->find_single_group(read.message.read_request());
    if (!group_index) {
      split_read(remove_read(read), *routes, now);
      return false;
    }
    read.topology_index = pool_.get_topology_index();
    read.group_index = *group_index;
    read.lacking.clear();
    return true;
  }

  void split_read(std::unique_ptr<Read> read, const RouteTable& routes, Instant now) {
    proto::ReadRequest& request = *read->message.mutable_read_request();
    const Instant deadline = read->deadline;
    if (request.version() == 0 && !read->allows_mixed_versions) {
      advance_known_point(request);
      if (request.known_point().version() == 0) return discover_version(std::move(read), now);
      request.set_version(request.known_point().version());
    }
    struct Merge {
      SplitRead split;
      Callback callback;  // Null after a part has failed.
      std::size_t reply_bytes = 0;
    };
    const auto merge = std::make_shared<Merge>(Merge{SplitRead(routes, request), std::move(read->callback)});
    std::size_t part_index = 0;
    for (proto::ReadRequest& part : merge->split.take_parts()) {
      Callback callback = [this, merge, index = part_index++](proto::ReadReply& reply) {
        if (!merge->callback) return;
        const std::size_t reply_bytes = reply.ByteSizeLong();
        // Otherwise every read that has a part on a slow shard would keep its other parts until its timeout.
        if (held_reply_bytes_ > options_.max_pending_bytes && merge->reply_bytes + reply_bytes > kMaxSmallReplyBytes) {
          reply = create_error_reply(
              format_error(ErrorCode::overloaded, "{} reply bytes wait for other shards", held_reply_bytes_));
        }
        if (!reply.has_error() && !merge->split.add_reply(index, reply)) {
          merge->reply_bytes += reply_bytes;
          held_reply_bytes_ += reply_bytes;
          return;
        }
        held_reply_bytes_ -= merge->reply_bytes;
        proto::ReadReply result = reply.has_error() ? std::move(reply) : merge->split.merge_replies();
        merge->split.discard_replies();
        std::exchange(merge->callback, nullptr)(result);
      };
      start_read(std::move(part), std::move(callback), read->connection_id, deadline, now);
    }
  }

  void advance_known_point(proto::ReadRequest& request) {
    newest_point_.advance_to(directory_.get_commit_point());
    if (newest_point_.index > request.known_point().index())
      encode_point(newest_point_, *request.mutable_known_point());
  }

  bool is_version_committed(const Read& read) const {
    const proto::ReadRequest& request = read.message.read_request();
    return request.version() <= std::max(request.known_point().version(), newest_point_.version);
  }

  // Whether the topology includes every change that the sender of `read` may know of.
  bool is_topology_current(const Read& read) const {
    const proto::ReadRequest& request = read.message.read_request();
    return std::max(request.version(), request.known_point().version()) <= directory_.get_commit_point().version;
  }

  // Obtains a version for the parts of `read` from an empty read.
  void discover_version(std::unique_ptr<Read> read, Instant now) {
    count_probe("read_version_discovered");
    const Instant deadline = read->deadline;
    const std::uint64_t connection_id = read->connection_id;
    Callback callback = [this, read = std::move(read)](proto::ReadReply& reply) {
      if (reply.has_error()) return read->callback(reply);
      *read->message.mutable_read_request()->mutable_known_point() = reply.known_point();
      start_read(std::move(*read->message.mutable_read_request()), std::move(read->callback), read->connection_id,
                 read->deadline, loop_.get_time());
    };
    start_read({}, std::move(callback), connection_id, deadline, now);
  }

  // Returns false if every open endpoint was tried in this round.
  bool send_read(Read& read, Instant now) {
    ShardEndpoint* endpoint = pool_.select_endpoint(read.group_index, read.tried, now);
    if (!endpoint) return false;
    proto::ReadRequest& request = *read.message.mutable_read_request();
    if (request.version() > request.known_point().version()) advance_known_point(request);
    request.set_timeout_ms(std::max<std::int64_t>(1, to_milliseconds(read.deadline - now)));
    read.tried.push_back(endpoint);
    read.awaited.push_back(endpoint);
    endpoint->send_read(read.message, now);
    schedule_check(read, now + pool_.get_hedge_delay());
    return true;
  }

  void schedule_check(Read& read, Instant time) {
    read.check_time = std::min(time, read.deadline);
    checks_.emplace(read.check_time, read.id);
    if (!check_timer_->is_pending()) check_timer_->start(kCheckInterval);
  }

  // Starts a new round after a delay, in which the replicas that refused are asked again.
  void schedule_retry(Read& read, Instant now) {
    read.tried = read.awaited;
    schedule_check(read, now + read.retry_delay);
    read.retry_delay = std::min(2 * read.retry_delay, kMaxRetryDelay);
  }

  Read* find_read(std::uint64_t id) const {
    const auto entry = reads_.find(id);
    return entry == reads_.end() ? nullptr : entry->second.get();
  }

  void handle_reply(ShardEndpoint& source, proto::ReadReply& reply) {
    newest_point_.advance_to(decode_point(reply.known_point()));
    const std::size_t reply_bytes = reply.ByteSizeLong();
    pool_.record_reply_size(reply_bytes);
    Read* read = find_read(reply.id());
    if (!read) return hedge_budget_.charge_unused_reply(reply_bytes);
    if (!reply.has_error()) return remove_read(*read)->callback(reply);
    count_probe("read_refused");
    const Instant now = loop_.get_time();
    // Each replica may lack the version for other keys, so that only the parts can be served.
    if (!reply.split_keys().empty()) {
      count_probe("read_split_at_copy");
      return split_read(remove_read(*read), RouteTable(reply.split_keys()), now);
    }
    const Error error = decode_error(reply.error());
    if (error.code == ErrorCode::transaction_too_old) return fail_read(*read, error);
    if (reply.lacks_version() && read->message.read_request().version() != 0) {
      if (std::ranges::count(read->lacking, &source) == 0) read->lacking.push_back(&source);
      if (is_topology_current(*read) && read->topology_index == directory_.get_topology()->index() &&
          pool_.covers_group(read->group_index, read->lacking)) {
        return fail_read(
            *read, format_error(ErrorCode::transaction_too_old, "no replica holds the version: {}", error.message));
      }
    }
    if (!reply.lacks_version() && error.code != ErrorCode::future_version) source.start_backoff(now);
    if (!read->refusal || rank_refusal(*read, error) > rank_refusal(*read, *read->refusal)) {
      read->refusal = std::make_unique<Error>(error);
      read->refusal_time = now;
    }
    replace_attempt(*read, source, now);
  }

  void handle_loss(ShardEndpoint& source, std::uint64_t id) {
    count_probe("read_connection_lost");
    if (Read* read = find_read(id)) replace_attempt(*read, source, loop_.get_time());
  }

  void replace_attempt(Read& read, ShardEndpoint& source, Instant now) {
    read.awaited.erase(std::remove(read.awaited.begin(), read.awaited.end(), &source), read.awaited.end());
    if (route_read(read, now) && !send_read(read, now)) end_round(read, now);
  }

  // Returns 0 for a refusal that the caller never sees, and more for a more definite one.
  int rank_refusal(const Read& read, const Error& error) const {
    if (error.code == ErrorCode::future_version) return is_version_committed(read) ? 0 : 2;
    return error.code == ErrorCode::overloaded ? 1 : 0;
  }

  // Called when no endpoint is left to try.
  void end_round(Read& read, Instant now) {
    if (!read.refusal || rank_refusal(read, *read.refusal) == 0) return schedule_retry(read, now);
    const Instant failure_time = read.refusal_time + kRefusalDelay;
    if (read.awaited.empty() || now >= failure_time) return fail_read(read, *read.refusal);
    schedule_check(read, failure_time);
  }

  void check_read(Read& read, Instant now) {
    if (now >= read.deadline) {
      if (read.refusal && rank_refusal(read, *read.refusal) > 0) return fail_read(read, *read.refusal);
      return fail_read(read,
                       format_error(ErrorCode::timeout, "no shard replica served the read at version {} in time{}{}",
                                    read.message.read_request().version(), read.refusal ? ": " : "",
                                    read.refusal ? read.refusal->message : ""));
    }
    if (!route_read(read, now)) return;
    if (const int index = pool_.refresh_routes()->get_groups()[read.group_index].lost_shard_index; index >= 0) {
      // A later topology may have refilled the range.
      if (!is_topology_current(read)) return schedule_retry(read, now);
      return fail_read(read, make_lost_range_error(get_shard_range(*directory_.get_topology(), index)));
    }
    if (read.refusal) {
      const Result<void> refill = check_refilled_ranges(*directory_.get_topology(), read.message.read_request());
      if (!refill) return fail_read(read, refill.error());
    }
    if (!read.awaited.empty()) {
      const ShardEndpoint* other = pool_.select_endpoint(read.group_index, read.tried, now);
      // Avoiding a replica whose alternative is as overloaded would only leave its capacity unused.
      const bool is_backlogged = other && other->get_in_flight_count() > kMinBacklogCount &&
                                 pool_.estimate_delay(*other, now) > now - read.start_time;
      // Every replica delays a version that is not known to exist.
      if (is_version_committed(read) && !is_backlogged) read.awaited.back()->start_backoff(now);
      if (other) {
        // A copy behind a backlog that is longer than the wait so far would only add to the unsent replies.
        const bool is_replacement =
            !other->is_suspected() && std::ranges::all_of(read.awaited, &ShardEndpoint::is_suspected);
        if (!is_replacement && (is_backlogged || !hedge_budget_.take_token())) return schedule_retry(read, now);
        count_probe("read_hedged");
      }
    }
    if (!send_read(read, now)) end_round(read, now);
  }

  void check_due_reads() {
    const Instant now = loop_.get_time();
    while (!checks_.empty()) {
      const auto [time, id] = checks_.top();
      Read* read = find_read(id);
      const bool is_current = read && read->check_time == time;
      if (is_current && time > now) break;
      checks_.pop();
      if (is_current) check_read(*read, now);
    }
    if (!checks_.empty()) check_timer_->start(kCheckInterval);
  }

  void deliver_rejections() {
    for (Callback& callback : std::exchange(rejected_callbacks_, {})) {
      proto::ReadReply reply = create_error_reply(
          format_error(ErrorCode::overloaded, "pending reads exceed max_pending_count={} or max_pending_bytes={}",
                       options_.max_pending_count, options_.max_pending_bytes));
      callback(reply);
    }
  }

  void run_maintenance() {
    maintenance_timer_->start(kMaintenanceInterval);
    hedge_budget_.add_tick();
    if (!pool_.refresh_routes()) return;
    if (tick_count_++ % kTicksPerAddressRefresh == 0) pool_.refresh_addresses();
    unreachable_duration_ =
        pool_.reaches_all_shards() ? Duration::zero() : unreachable_duration_ + kMaintenanceInterval;
    pool_.send_probes(newest_point_, loop_.get_time());
    send_pins();
  }

  void send_pins() {
    if (unsent_pins_.empty()) return;
    proto::Message message;
    message.mutable_pin_request()->mutable_versions()->Add(unsent_pins_.begin(), unsent_pins_.end());
    if (pool_.send_to_random_servers(message, kPinServerCount)) unsent_pins_.clear();
  }

  using Check = std::pair<Instant, std::uint64_t>;

  EventLoop& loop_;
  const ReplicaDiscovery& directory_;
  ReadRouterOptions options_;
  EndpointPool pool_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Read>> reads_;
  // An entry is obsolete unless its time is the check_time of a pending read.
  std::priority_queue<Check, std::vector<Check>, std::greater<>> checks_;
  std::vector<Callback> rejected_callbacks_;
  ConnectionBudget budget_{{.count = options_.max_pending_count, .bytes = options_.max_pending_bytes}};
  std::size_t held_reply_bytes_ = 0;  // Of the parts of unfinished split reads.
  std::uint64_t last_id_ = 0;
  std::uint64_t tick_count_ = 0;
  CommitPoint newest_point_;  // From table servers only: a request's point may come from a client.
  HedgeBudget hedge_budget_;
  Duration unreachable_duration_{};
  std::set<Version> unsent_pins_;
  std::unique_ptr<Timer> check_timer_;
  std::unique_ptr<Timer> rejection_timer_;
  std::unique_ptr<Timer> maintenance_timer_;
};

ReadRouter::ReadRouter(EventLoop& loop, const ReplicaDiscovery& directory, const ReadRouterOptions& options)
    : implementation_(std::make_unique<Implementation>(loop, directory, options)) {}

ReadRouter::~ReadRouter() = default;

void ReadRouter::read_rows(proto::ReadRequest request, Callback callback, std::uint64_t connection_id,
                           bool allows_mixed_versions) {
  implementation_->read_rows(std::move(request), std::move(callback), connection_id, allows_mixed_versions);
}

void ReadRouter::pin_version(Version version) { implementation_->pin_version(version); }

Duration ReadRouter::get_unreachable_duration() const { return implementation_->get_unreachable_duration(); }

std::vector<std::string> ReadRouter::list_unreached_replicas() const {
  return implementation_->get_pool().list_unreached_replicas();
}

}  // namespace tillerkv

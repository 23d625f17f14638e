#include "client/connection/node_selector.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

// Above the IDs of the dispatcher's requests.
constexpr std::uint64_t kFirstProbeId = std::uint64_t{1} << 63;
constexpr Duration kMaxDelayThreshold = 10s;
// This many rounds follow each other at the initial timeout. Each further one needs a new report and quadruples the
// timeout, which limits the rate of connections while all nodes fail, and finds a working node that is slow.
constexpr std::size_t kFastRoundCount = 3;
constexpr std::size_t kMaxTimeoutDoublings = 4;
// The other nodes that a fast round probes. The last one for reads is wide, because nodes relay only commits.
constexpr std::size_t kSpareCount = 3;
constexpr std::size_t kWideSpareCount = 64;
// The first probe of the leader outlasts the expiry of an idle leader's lease.
constexpr int kElectionTimeoutPercent = 225;
constexpr Duration kFailureCountLifetime = 5s;
constexpr Duration kMinDurationBeforeWatchFailure = 1s;
constexpr Duration kReturnInterval = 2s;
constexpr PeerBackoff::Options kBackoff{
    .min_duration = kReturnInterval, .max_duration = 60s, .repetition_interval = 60s};

// The node delays the first read of a transaction while its commits are backlogged.
bool needs_leader(const proto::Message& request) {
  return request.has_commit_request() || request.read_request().starts_transaction();
}

proto::Message create_leader_probe() {
  proto::Message probe;
  probe.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
  probe.mutable_commit_request()->set_is_probe(true);
  return probe;
}

// The probe needs the same shards as `request`.
proto::Message create_read_probe(const proto::ReadRequest& request) {
  proto::Message probe;
  proto::ReadRequest& read = *probe.mutable_read_request();
  read.set_keys(request.keys());
  *read.mutable_ranges() = request.ranges();
  for (proto::RangeRequest& range : *read.mutable_ranges()) range.set_limit(1);
  return probe;
}

}  // namespace

NodeSelector::NodeSelector(EventLoop& loop, NodeConnections& connections, const proto::CommitPoint& known_point,
                           Duration idle_timeout)
    : loop_(loop),
      connections_(connections),
      known_point_(known_point),
      delay_threshold_(std::min(idle_timeout / 3, kMaxDelayThreshold)),
      last_probe_id_(kFirstProbeId),
      backoff_(kBackoff),
      return_timer_(loop.create_timer([this] { start_return(); })) {
  for (Check& check : checks_) {
    check.round_timer = loop.create_timer([this, &check] { handle_round_timer(check); });
  }
}

void NodeSelector::report_delay(const proto::Message& request) {
  if (request.has_read_request() && can_start_check(read_check_)) {
    start_check(read_check_, create_read_probe(request.read_request()), false);
  }
  if (needs_leader(request) && can_start_check(leader_check_)) start_check(leader_check_, create_leader_probe(), false);
}

void NodeSelector::report_late_success(const proto::Message& request) {
  if (request.has_read_request()) read_check_.late_success_time = pin_check_.late_success_time = loop_.get_time();
  if (needs_leader(request)) leader_check_.late_success_time = loop_.get_time();
}

// No probe tests a watch, so the node's report takes the role of the active node's probe.
void NodeSelector::report_watch_failure(std::string_view key) {
  if (!can_start_check(read_check_) || loop_.get_time() - activation_time_ < kMinDurationBeforeWatchFailure) return;
  proto::Message probe;
  append_string(*probe.mutable_read_request()->mutable_keys(), key);
  start_check(read_check_, std::move(probe), true);
}

// A read is no test here: a stale replica would serve it.
void NodeSelector::report_isolation() {
  if (can_start_check(leader_check_)) start_check(leader_check_, create_leader_probe(), true);
}

void NodeSelector::check_pin_delivery() {
  if (!can_start_check(pin_check_)) return;
  proto::Message probe;
  probe.mutable_read_request()->set_is_pin_probe(true);
  start_check(pin_check_, std::move(probe), false);
}

bool NodeSelector::can_start_check(const Check& check) const {
  return connections_.get_active_id() != 0 && !check.is_running && !check.round_timer->is_pending() &&
         check.late_success_time < loop_.get_time() - delay_threshold_;
}

void NodeSelector::start_check(Check& check, proto::Message request, bool has_active_failed) {
  if (loop_.get_time() - check.start_time > get_probe_timeout(check) + kFailureCountLifetime) check.failure_count = 0;
  check.request = std::move(request);
  start_round(check, has_active_failed);
}

Duration NodeSelector::get_probe_timeout(const Check& check) const {
  if (check.failure_count == 0 && &check == &leader_check_) return delay_threshold_ * kElectionTimeoutPercent / 100;
  const std::size_t slow_round_count = check.failure_count - std::min(check.failure_count, kFastRoundCount - 1);
  return delay_threshold_ * (1 << std::min(2 * slow_round_count, kMaxTimeoutDoublings));
}

void NodeSelector::start_round(Check& check, bool has_active_failed) {
  if (connections_.get_active_id() == 0) return;
  check.is_running = true;
  check.start_time = loop_.get_time();
  check.active = {.connection_id = connections_.get_active_id()};
  check.round_timer->start(get_probe_timeout(check));
  if (check.failure_count == 0 && !has_active_failed) {
    count_probe("client_probes_active_node");
    return send_probe(check.active, check.request, get_probe_timeout(check));
  }
  count_probe("client_probes_other_node");
  check.active.is_sent = has_active_failed;
  const std::size_t other_count = std::min(get_spare_count(check), connections_.get_address_count() - 1);
  // The active address may be a load balancer's, where a new connection reaches another node.
  const bool reconnects =
      other_count == 0 || (check.failure_count >= kFastRoundCount - 1 && !connections_.is_active_address_listed());
  check.spares.resize(other_count + reconnects);
  for (std::size_t index = 0; index < check.spares.size(); ++index) {
    Probe& spare = check.spares[index];
    const std::string& address =
        index < other_count ? connections_.select_next_address() : connections_.get_active_address();
    spare.connection_id = connections_.open_spare(address, [this, &check, &spare] {
      if (!check.active.is_sent) send_probe(check.active, check.request, get_probe_timeout(check));
      // The shorter timeout keeps the client from moving between equally slow nodes, or at the end of an election.
      send_probe(spare, check.request, get_probe_timeout(check) / 2);
    });
  }
}

std::size_t NodeSelector::get_spare_count(const Check& check) const {
  if (check.failure_count == 0 || check.failure_count >= kFastRoundCount) return 1;
  // A node that fails right after a move shows that the partition affects more than one node.
  const bool follows_move = check.start_time - activation_time_ < static_cast<int>(kFastRoundCount) * delay_threshold_;
  const bool is_wide = check.failure_count == kFastRoundCount - 1 || follows_move;
  return is_wide && check.request.has_read_request() ? kWideSpareCount : kSpareCount;
}

void NodeSelector::handle_round_timer(Check& check) {
  if (check.is_running) return evaluate_round(check);
  if (check.failure_count > 0 && check.failure_count < kFastRoundCount) start_round(check, false);
}

void NodeSelector::send_probe(Probe& probe, proto::Message request, Duration timeout) {
  probe.id = send_request(probe.connection_id, std::move(request), timeout);
  probe.is_sent = true;
}

// The node enforces `timeout`, so time in the connection's queues does not count against it.
std::uint64_t NodeSelector::send_request(ConnectionId connection_id, proto::Message request, Duration timeout) {
  const std::uint64_t id = ++last_probe_id_;
  if (request.has_read_request()) {
    request.mutable_read_request()->set_id(id);
    request.mutable_read_request()->set_timeout_ms(to_milliseconds(timeout));
    *request.mutable_read_request()->mutable_known_point() = known_point_;
  } else {
    request.mutable_commit_request()->set_id(id);
    request.mutable_commit_request()->set_timeout_ms(to_milliseconds(timeout));
  }
  connections_.send_message(connection_id, request);
  return id;
}

void NodeSelector::cancel_probe(Probe& probe) { connections_.close_spare(std::exchange(probe, {}).connection_id); }

void NodeSelector::cancel_probes(Check& check) {
  cancel_probe(check.active);
  for (Probe& spare : std::exchange(check.spares, {})) cancel_probe(spare);
}

void NodeSelector::handle_reply(std::uint64_t id, bool is_served) {
  if (id <= kFirstProbeId) return;
  if (id == return_probe_.id) return finish_return(is_served);
  for (Check& check : checks_) {
    if (const auto spare = std::ranges::find(check.spares, id, &Probe::other_id); spare != check.spares.end()) {
      spare->other_id = 0;
      spare->has_other_failed = !is_served;
      return evaluate_round(check);
    }
    const auto spare = std::ranges::find(check.spares, id, &Probe::id);
    Probe& probe = spare == check.spares.end() ? check.active : *spare;
    if (probe.id != id) continue;
    probe.id = 0;
    probe.is_served = is_served;
    // A client whose reads have never been late has no read probe.
    if (is_served && &probe != &check.active && check.spares.size() > 1 && read_check_.request.has_read_request()) {
      probe.other_id =
          send_request(probe.connection_id, &check == &read_check_ ? create_leader_probe() : read_check_.request,
                       get_probe_timeout(check) / 2);
    }
    return evaluate_round(check);
  }
}

void NodeSelector::evaluate_round(Check& check) {
  if (check.active.is_served || check.late_success_time >= check.start_time) return finish_round(check, false);
  if (check.active.id != 0) return;
  const auto healthy = std::ranges::find_if(check.spares, [](const Probe& spare) {
    return spare.is_served && spare.other_id == 0 && !spare.has_other_failed;
  });
  if (healthy != check.spares.end()) return leave_active_node(check, *healthy);
  // A fast round does not wait for a node that the client cannot reach.
  const bool awaits_handshakes = check.round_timer->is_pending() || check.failure_count >= kFastRoundCount;
  const auto is_pending = [&](const Probe& spare) {
    return spare.is_sent ? spare.id != 0 || (spare.is_served && spare.other_id != 0)
                         : spare.connection_id != 0 && awaits_handshakes;
  };
  if (std::ranges::any_of(check.spares, is_pending)) return;
  const auto served = std::ranges::find_if(check.spares, &Probe::is_served);
  served != check.spares.end() ? leave_active_node(check, *served) : finish_round(check, true);
}

void NodeSelector::finish_round(Check& check, bool has_failed) {
  const Instant next_round_time = check.start_time + get_probe_timeout(check);
  cancel_probes(check);
  check.is_running = false;
  check.failure_count = has_failed ? check.failure_count + 1 : 0;
  check.round_timer->start(std::max(Duration::zero(), next_round_time - loop_.get_time()));
}

void NodeSelector::leave_active_node(Check& check, Probe& spare) {
  count_probe("client_leaves_unhealthy_node");
  if (connections_.is_first_address_active()) {
    backoff_.record_failure(loop_.get_time());
    return_request_ = check.request;
    return_probe_timeout_ = get_probe_timeout(check) / 2;
  }
  connections_.activate_spare(std::exchange(spare, {}).connection_id, /*closes_previous=*/true);
}

void NodeSelector::reset_checks() {
  for (Check& check : checks_) {
    cancel_probes(check);
    check.is_running = false;
    check.failure_count = 0;
    check.late_success_time.reset();
    check.round_timer->cancel();
  }
  cancel_probe(return_probe_);
  return_timer_->cancel();
}

void NodeSelector::handle_activation() {
  reset_checks();
  activation_time_ = loop_.get_time();
  if (!connections_.is_first_address_active()) return schedule_return();
  return_request_.reset();
}

void NodeSelector::handle_loss(ConnectionId connection_id) {
  if (connections_.get_active_id() == 0) return reset_checks();
  if (connection_id == return_probe_.connection_id) return finish_return(false);
  for (Check& check : checks_) {
    const auto spare = std::ranges::find(check.spares, connection_id, &Probe::connection_id);
    if (spare == check.spares.end()) continue;
    *spare = {};
    return evaluate_round(check);
  }
}

void NodeSelector::schedule_return() {
  return_timer_->start(std::max(kReturnInterval, backoff_.get_end_time() - loop_.get_time()) +
                       loop_.draw_jitter(kReturnInterval));
}

void NodeSelector::start_return() {
  return_probe_.connection_id = connections_.open_spare(connections_.get_first_address(), [this] {
    return_request_ ? send_probe(return_probe_, *return_request_, return_probe_timeout_) : finish_return(true);
  });
}

void NodeSelector::finish_return(bool is_served) {
  // A move would discard the running check, although the same partition may affect the first node.
  if (is_served && !read_check_.is_running) {
    return connections_.activate_spare(std::exchange(return_probe_, {}).connection_id, /*closes_previous=*/false);
  }
  cancel_probe(return_probe_);
  schedule_return();
}

void NodeSelector::close() {
  for (Check& check : checks_) check.round_timer.reset();
  return_timer_.reset();
}

}  // namespace tillerkv::client

#include "client/connection/node_selector.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

// Above the IDs of the dispatcher's requests.
constexpr std::uint64_t kFirstProbeId = std::uint64_t{1} << 63;
constexpr Duration kMaxDelayThreshold = 10s;
// This many rounds follow each other at the initial timeout. Each further one needs a new report and doubles the
// timeout, which limits the rate of connections while all nodes fail, and finds a working node that is slow.
constexpr std::size_t kFastRoundCount = 4;
constexpr std::size_t kMaxTimeoutDoublings = 3;
constexpr Duration kFailureCountLifetime = 5s;
constexpr Duration kMinDurationBeforeWatchFailure = 1s;
constexpr Duration kReturnInterval = 2s;
// The time away from the first address doubles up to this limit, while its node fails again within this time.
constexpr Duration kMaxAvoidanceDuration = 60s;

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
      delay_threshold_(std::min(idle_timeout * 2 / 3, kMaxDelayThreshold)),
      last_probe_id_(kFirstProbeId),
      return_timer_(loop.create_timer([this] { start_return(); })) {
  for (Check& check : checks_) {
    check.round_timer = loop.create_timer([this, &check] {
      if (check.failure_count > 0 && check.failure_count < kFastRoundCount) start_round(check, false);
    });
  }
}

void NodeSelector::report_delay(const proto::Message& request) {
  if (request.has_read_request() && can_start_check(read_check_)) {
    start_check(read_check_, create_read_probe(request.read_request()), false);
  }
  if (needs_leader(request) && can_start_check(leader_check_)) start_check(leader_check_, create_leader_probe(), false);
}

void NodeSelector::report_late_success(const proto::Message& request) {
  if (request.has_read_request()) read_check_.late_success_time = loop_.get_time();
  if (needs_leader(request)) leader_check_.late_success_time = loop_.get_time();
}

// No probe tests a watch, so the node's report takes the role of the active node's probe.
void NodeSelector::report_watch_failure(std::string_view key) {
  if (!can_start_check(read_check_) || loop_.get_time() - activation_time_ < kMinDurationBeforeWatchFailure) return;
  proto::Message probe;
  append_string(*probe.mutable_read_request()->mutable_keys(), key);
  start_check(read_check_, std::move(probe), true);
}

bool NodeSelector::can_start_check(const Check& check) const {
  return connections_.has_alternative() && !check.is_running && !check.round_timer->is_pending() &&
         check.late_success_time < loop_.get_time() - delay_threshold_;
}

void NodeSelector::start_check(Check& check, proto::Message request, bool has_active_failed) {
  if (loop_.get_time() - check.start_time > get_probe_timeout(check) + kFailureCountLifetime) check.failure_count = 0;
  check.request = std::move(request);
  start_round(check, has_active_failed);
}

Duration NodeSelector::get_probe_timeout(const Check& check) const {
  const std::size_t slow_round_count = check.failure_count - std::min(check.failure_count, kFastRoundCount - 1);
  return delay_threshold_ * (1 << std::min(slow_round_count, kMaxTimeoutDoublings));
}

void NodeSelector::start_round(Check& check, bool has_active_failed) {
  if (!connections_.has_alternative()) return;
  check.is_running = true;
  check.start_time = loop_.get_time();
  check.active = {.connection_id = connections_.get_active_id()};
  if (check.failure_count == 0 && !has_active_failed) {
    count_probe("client_probes_active_node");
    return send_probe(check.active, check.request, get_probe_timeout(check));
  }
  count_probe("client_probes_other_node");
  check.spare.connection_id = connections_.open_spare(connections_.select_next_address(), [=, this, &check] {
    if (!has_active_failed) send_probe(check.active, check.request, get_probe_timeout(check));
    // The shorter timeout keeps the client from moving between equally slow nodes, or at the end of an election.
    send_probe(check.spare, check.request, get_probe_timeout(check) / 2);
  });
}

// The node enforces `timeout`, so time in the connection's queues does not count against it.
void NodeSelector::send_probe(Probe& probe, proto::Message request, Duration timeout) {
  probe.id = ++last_probe_id_;
  if (request.has_read_request()) {
    request.mutable_read_request()->set_id(probe.id);
    request.mutable_read_request()->set_timeout_ms(to_milliseconds(timeout));
    *request.mutable_read_request()->mutable_known_point() = known_point_;
  } else {
    request.mutable_commit_request()->set_id(probe.id);
    request.mutable_commit_request()->set_timeout_ms(to_milliseconds(timeout));
  }
  connections_.send_message(probe.connection_id, request);
}

void NodeSelector::cancel_probe(Probe& probe) { connections_.close_spare(std::exchange(probe, {}).connection_id); }

void NodeSelector::handle_reply(std::uint64_t id, bool is_served) {
  if (id <= kFirstProbeId) return;
  if (id == return_probe_.id) return finish_return(is_served);
  for (Check& check : checks_) {
    for (Probe* probe : {&check.active, &check.spare}) {
      if (probe->id != id) continue;
      probe->id = 0;
      probe->is_served = is_served;
      return evaluate_round(check);
    }
  }
}

void NodeSelector::evaluate_round(Check& check) {
  if (check.active.is_served || check.late_success_time >= check.start_time) return finish_round(check, false);
  if (check.active.id != 0 || check.spare.id != 0) return;
  check.spare.is_served ? leave_active_node(check) : finish_round(check, true);
}

void NodeSelector::finish_round(Check& check, bool has_failed) {
  const Instant next_round_time = check.start_time + get_probe_timeout(check);
  cancel_probe(check.active);
  cancel_probe(check.spare);
  check.is_running = false;
  check.failure_count = has_failed ? check.failure_count + 1 : 0;
  check.round_timer->start(std::max(Duration::zero(), next_round_time - loop_.get_time()));
}

void NodeSelector::leave_active_node(Check& check) {
  count_probe("client_leaves_unhealthy_node");
  if (connections_.is_first_address_active()) {
    const Instant now = loop_.get_time();
    const bool is_repeated_failure = now - earliest_return_time_ < kMaxAvoidanceDuration;
    avoidance_duration_ = std::clamp(is_repeated_failure ? 2 * avoidance_duration_ : Duration::zero(), kReturnInterval,
                                     kMaxAvoidanceDuration);
    earliest_return_time_ = now + avoidance_duration_;
    return_request_ = check.request;
    return_probe_timeout_ = get_probe_timeout(check) / 2;
  }
  connections_.activate_spare(std::exchange(check.spare, {}).connection_id, /*closes_previous=*/true);
}

void NodeSelector::reset_checks() {
  for (Check& check : checks_) {
    cancel_probe(check.active);
    cancel_probe(check.spare);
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
    if (connection_id == check.spare.connection_id) finish_round(check, true);
  }
}

void NodeSelector::schedule_return() {
  return_timer_->start(std::max(kReturnInterval, earliest_return_time_ - loop_.get_time()) +
                       loop_.draw_jitter(kReturnInterval));
}

void NodeSelector::start_return() {
  return_probe_.connection_id = connections_.open_spare(connections_.get_first_address(), [this] {
    return_request_ ? send_probe(return_probe_, *return_request_, return_probe_timeout_) : finish_return(true);
  });
}

void NodeSelector::finish_return(bool is_served) {
  if (is_served) {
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

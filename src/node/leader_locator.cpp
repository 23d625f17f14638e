#include "node/leader_locator.h"

#include "common/test_hooks.h"
#include "protocol/message_intervals.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 1s;
constexpr Duration kTickInterval = 100ms;
constexpr Duration kUnusedLinkLifetime = 1500ms;
// A wrong suspicion resends all commits in flight, and the log replicas replace a dead leader sooner.
constexpr FailureDetector::Options kDetection{.min_timeout = 100ms, .max_timeout = kIdleTimeout};
// After a failover, another node may reach the new leader slightly earlier; that is no reason to relay.
constexpr Duration kRelayDelay = 100ms;
// Without a route for this long although the lease is not vacant, the node tries another peer as a relay.
constexpr Duration kRelaySearchInterval = 400ms;
// A tunnel loads the thread of a log replica, so the node first tries this many peers.
constexpr int kRelaySearchesBeforeTunnel = 3;
constexpr std::uint64_t kReportsPerMeasurement = 10;
// A node without commits suspects nothing, but receives a keepalive within fewer report intervals than this.
constexpr int kMinSilentReportCount = 4;
// In flight from one node. At 250 MB/s, it delays the other nodes of its proxy by 1 ms.
constexpr std::size_t kMaxProxiedBytes = std::size_t{256} << 10;
// Above the IDs of all other pings.
constexpr std::uint64_t kRecoveryPingId = ~std::uint64_t{0};

}  // namespace

LeaderLocator::LeaderLocator(EventLoop& loop, const Identity& identity, Store& store, CommitForwarder& forwarder,
                             CommitPoint& known_point, std::function<void(const proto::Announcement&)> handle_change)
    : loop_(loop),
      identity_(identity),
      store_(store),
      forwarder_(forwarder),
      known_point_(known_point),
      handle_change_(std::move(handle_change)),
      detector_(loop, kDetection,
                {.send_probe = [this](std::uint64_t id) { route_link_->send_message(create_ping(id)); },
                 .handle_change = [this] { handle_suspicion_change(); },
                 .owes_reply = [this] { return route_link_ && forwarder_.get_held_count() > 0; }}),
      sender_(loop, identity_,
              {.handle_path_change =
                   [this] {
                     forwarder_.resend_requests();
                     update_limits();
                   },
               .handle_proxied_replies = std::bind_front(&LeaderLocator::handle_proxied_replies, this),
               .get_direct_round_trip = [this] { return detector_.get_round_trip(); },
               .is_reply_expected = [this] { return forwarder_.get_in_flight_bytes() > 0; },
               .has_bulk_traffic = [this] { return forwarder_.get_in_flight_bytes() > kMaxProxiedBytes; }}),
      routed_time_(loop.get_time()),
      tick_timer_(loop.create_timer([this] { handle_tick(); })) {
  tick_timer_->start(kTickInterval);
}

void LeaderLocator::connect_holders_and_standbys() {
  const LeaseView& view = store_.get_lease().get_view();
  for (const auto* addresses : {&view.holder_addresses, &view.standbys}) {
    for (const std::string& address : *addresses) connect_peer(address);
  }
}

void LeaderLocator::handle_view_change() {
  connect_holders_and_standbys();
  for (const std::string& address : store_.get_lease().get_view().holder_addresses) {
    if (const auto peer = peers_.find(address); peer != peers_.end()) peer->second.link->connect_now();
  }
}

void LeaderLocator::connect_peer(const std::string& address, bool is_tunnel) {
  if (address.empty()) return;
  Peer& peer = peers_[address];
  peer.last_use_time = loop_.get_time();
  if (peer.link) return;
  peer.is_tunnel = is_tunnel;
  peer.link = std::make_unique<Link>(
      loop_, identity_, address, is_tunnel ? Service::log : Service::peer, kIdleTimeout,
      Channel::Handlers{
          .handle_open =
              [&peer] {
                if (!peer.is_tunnel) return;
                proto::Message message;
                message.mutable_tunnel_request();
                peer.link->send_message(message);
              },
          .handle_message = [this, &peer](proto::Message& message) { return handle_message(peer, message); },
          .handle_close =
              [this, &peer](const Error&) {
                peer.announcement.Clear();
                peer.is_suspected = false;
                update_route();
              },
          .handle_acknowledgement =
              [this, &peer] {
                if (peer.link.get() != route_link_) return;
                acknowledgement_time_ = loop_.get_time();
                detector_.record_arrival();
              },
          .get_min_idle_timeout =
              [this, &peer] {
                const bool is_used = peer.is_tunnel || (peer.link.get() == route_link_ && !sender_.is_proxied());
                return is_used ? Duration::zero() : compute_peer_idle_timeout(identity_.context->get_size());
              }});
}

void LeaderLocator::connect_tunnel() {
  std::vector<std::string> addresses = store_.get_node_registry().get_tunnel_addresses();
  // An existing tunnel must expire, because it may lead to an earlier holder.
  std::erase_if(addresses, [this](const std::string& address) { return peers_.contains(address); });
  if (addresses.empty()) return;
  count_probe("tunnel_requested");
  connect_peer(addresses[loop_.draw_random() % addresses.size()], /*is_tunnel=*/true);
}

Result<void> LeaderLocator::handle_message(Peer& peer, proto::Message& message) {
  if (message.has_reply_batches() || message.has_commit_reply() || message.has_ping()) {
    if (message.has_commit_reply()) forwarder_.handle_reply(*message.mutable_commit_reply());
    if (message.has_reply_batches()) {
      for (proto::ReplyBatch& batch : *message.mutable_reply_batches()->mutable_batches())
        forwarder_.handle_replies(batch);
    }
    if (peer.link.get() == route_link_) record_answer(message);
    if (std::exchange(peer.is_suspected, false)) update_route();
  } else if (message.has_announcement()) {
    known_point_.advance_to(decode_point(message.announcement().known_point()));
    if (const std::uint64_t epoch = message.announcement().released_epoch(); epoch != 0) {
      const proto::Hello& holder = peer.link->get_peer();
      store_.get_lease().forward_release(epoch, holder.address(), holder.incarnation());
    }
    if (message.announcement().is_broadcast()) return {};
    peer.announcement = std::move(*message.mutable_announcement());
    peer.announcement.clear_known_point();
    update_route();
  } else {
    return reject_message(message);
  }
  return {};
}

// Announcements do not count: they also arrive from a peer that receives nothing.
void LeaderLocator::record_answer(const proto::Message& message) {
  acknowledgement_time_.reset();
  const bool is_probe_reply = message.has_ping() && !sender_.handle_ping_reply(message.ping().id());
  is_probe_reply ? detector_.record_probe_reply(message.ping().id()) : detector_.record_arrival();
}

void LeaderLocator::handle_proxied_replies(proto::ReplyBatch& batch) {
  forwarder_.handle_replies(batch);
  if (batch.replies().empty() && batch.probe_id() == 0) return;
  ++proxied_answer_count_;
  record_answer(proto::Message::default_instance());
}

// The next tick changes the route. The ping makes the peer answer once it can, wherever the requests have gone.
void LeaderLocator::handle_suspicion_change() {
  Peer& peer = peers_.at(route_.address);
  peer.is_suspected = detector_.is_suspected();
  if (!peer.is_suspected) return;
  count_probe("route_suspected");
  peer.link->send_message(create_ping(kRecoveryPingId));
  tick_timer_->start(Duration::zero());
}

void LeaderLocator::send_report(const proto::PeerReport& report) {
  proto::Message heartbeat;
  heartbeat.mutable_node_heartbeat()->set_address(identity_.address);
  forwarder_.forward_heartbeat(heartbeat);
  const auto peer = peers_.find(route_.address);
  if (peer == peers_.end() || is_route_indirect()) return;
  proto::Message message;
  proto::PeerReport& copy = *message.mutable_peer_report() = report;
  const std::uint64_t progress = peer->second.link->get_received_bytes() + proxied_answer_count_;
  const bool is_silent = std::exchange(progress_at_report_, progress) == progress;
  silent_report_count_ = is_silent ? silent_report_count_ + 1 : 0;
  copy.set_is_leader_silent((is_silent && detector_.is_suspected()) || silent_report_count_ >= kMinSilentReportCount);
  copy.set_held_count(forwarder_.get_held_count() + forwarder_.get_waiting_transaction_count());
  copy.set_machine_delay_us(report.machine_delay_us() + detector_.get_round_trip() / 1us);
  sender_.send_message(message);
  // Otherwise a node without commits would look like the fastest machine.
  if (report_count_++ % kReportsPerMeasurement == 0) detector_.measure_round_trip();
}

void LeaderLocator::handle_tick() {
  tick_timer_->start(kTickInterval);
  const Instant now = loop_.get_time();
  connect_holders_and_standbys();
  connect_peer(route_.address);
  const bool has_route = !route_.address.empty() && !peers_.at(route_.address).is_suspected;
  if (has_route || store_.get_lease().get_view().is_vacant) routed_time_ = now;
  if (has_route && !peers_.at(route_.address).is_tunnel) relay_search_count_ = 0;
  if (now - routed_time_ >= kRelaySearchInterval) {
    routed_time_ = now;
    const std::vector<std::string> addresses = store_.get_node_registry().get_node_addresses();
    if (!addresses.empty()) connect_peer(addresses[loop_.draw_random() % addresses.size()]);
    if (++relay_search_count_ > kRelaySearchesBeforeTunnel) connect_tunnel();
  }
  std::erase_if(peers_, [&](const auto& entry) { return now - entry.second.last_use_time > kUnusedLinkLifetime; });
  update_route();
  if (store_.get_lease().get_view().holder_addresses.empty()) publish_known_point();
}

// A leader that died may have told only this node of its last commit. A read carries the point to the store, so that
// other nodes can read that version even if no election succeeds. The report prevents one by old copies.
void LeaderLocator::publish_known_point() {
  if (known_point_.index <= store_.get_log_reader().get_commit_point().index) return;
  store_.get_log_reader().add_known_point(known_point_);
  store_.get_row_reader().read_rows({.known_point = known_point_, .timeout = kTickInterval}, [](Result<RowSet>&) {});
}

const proto::Announcement& LeaderLocator::get_announcement(const std::string& address) const {
  const auto peer = peers_.find(address);
  return peer == peers_.end() ? proto::Announcement::default_instance() : peer->second.announcement;
}

LeaderLocator::Route LeaderLocator::select_route() {
  Route direct;
  Route relay{.is_relay = true};
  Route tunnel;
  for (const auto& [address, peer] : peers_) {
    if (address == identity_.address && !peer.announcement.is_leader()) continue;
    if (peer.is_suspected && !peer.announcement.is_leader()) continue;
    if (peer.is_tunnel && (peer.is_suspected || !peer.announcement.is_leader())) continue;
    Route& best = peer.is_tunnel ? tunnel : peer.announcement.is_leader() ? direct : relay;
    const std::uint64_t epoch = peer.announcement.epoch();
    if (epoch > best.epoch || (epoch == best.epoch && epoch != 0 && address == route_.address)) {
      best.address = address;
      best.epoch = epoch;
    }
  }
  const bool is_direct_suspected = direct.epoch != 0 && peers_.at(direct.address).is_suspected;
  const std::uint64_t min_epoch = direct.epoch + !is_direct_suspected;
  const bool needs_tunnel = tunnel.epoch >= min_epoch && tunnel.epoch > relay.epoch;
  if (needs_tunnel || relay.epoch < min_epoch) {
    relay_wait_start_.reset();
    return needs_tunnel ? tunnel : direct;
  }
  if (!relay_wait_start_) {
    // An acknowledgement may be for bytes from before a one-way partition. It has then delayed the suspicion already.
    relay_wait_start_ = is_direct_suspected && acknowledgement_time_ ? *acknowledgement_time_ : loop_.get_time();
    tick_timer_->start(kRelayDelay);
  }
  return loop_.get_time() - *relay_wait_start_ >= kRelayDelay ? relay : direct;
}

void LeaderLocator::connect_relay() {
  count_probe("route_through_relay");
  relay_link_ =
      std::make_unique<Link>(loop_, identity_, route_.address, Service::client, kIdleTimeout,
                             Channel::Handlers{.handle_open = [this] { set_sender(relay_link_.get()); },
                                               .handle_message = [this](proto::Message& message) -> Result<void> {
                                                 if (message.has_commit_reply())
                                                   forwarder_.handle_reply(*message.mutable_commit_reply());
                                                 if (message.has_commit_reply() || message.has_ping())
                                                   record_answer(message);
                                                 return {};
                                               },
                                               .handle_close = [this](const Error&) { set_sender(nullptr); },
                                               .handle_acknowledgement = [this] { detector_.record_arrival(); }});
}

void LeaderLocator::set_sender(Link* link) {
  route_link_ = link;
  acknowledgement_time_.reset();
  detector_.stop_monitoring();
  sender_.set_link(link);
  const auto send_message = [this](const proto::Message& message, std::uint32_t connection_id) {
    sender_.send_message(message, connection_id);
    if (!message.has_node_heartbeat()) detector_.record_request();
  };
  forwarder_.set_route(link ? CommitForwarder::Sender(send_message) : nullptr);
  update_limits();
}

void LeaderLocator::update_limits() { forwarder_.set_limits(get_announcement(route_.address), sender_.is_proxied()); }

bool LeaderLocator::is_route_indirect() const {
  return route_.is_relay || (route_link_ && peers_.at(route_.address).is_tunnel);
}

void LeaderLocator::update_route() {
  if (Route route = select_route(); route != route_ || (route.is_relay && detector_.is_suspected())) {
    route_ = std::move(route);
    relay_link_.reset();
    if (route_.is_relay) connect_relay();
    set_sender(route_.is_relay || route_.address.empty() ? nullptr : peers_.at(route_.address).link.get());
  }
  const proto::Announcement& announcement = get_announcement(route_.address);
  if (announcement.has_batch_rules() && !is_route_indirect()) sender_.set_rules(announcement.batch_rules());
  update_limits();
  if (!is_route_indirect() && !detector_.is_suspected()) return handle_change_(announcement);
  // This node relays nothing then, but must learn why it is to take over.
  proto::Announcement handover;
  if (announcement.successor_address() == identity_.address) {
    handover.set_successor_address(identity_.address);
    handover.set_unreadable_key(announcement.unreadable_key());
  }
  handle_change_(handover);
}

void LeaderLocator::describe_route(proto::NodeStatus& status) const {
  // A leader reports the epoch of its own lease. The route and the known point can be older or newer.
  if (status.role() != "leader") status.set_epoch(route_.epoch);
  status.set_leader_address(get_announcement(route_.address).leader_address());
  status.set_is_relayed(is_route_indirect());
  (*status.mutable_counters())["uses_proxy"] = sender_.is_proxied();
  (*status.mutable_counters())["path_changes_total"] = sender_.get_path_change_count();
}

}  // namespace tillerkv

#include "node/lease_host.h"

namespace tillerkv {
namespace {

constexpr Duration kShutdownPollInterval = 1ms;

}  // namespace

LeaseHost::LeaseHost(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options, Store& store,
                     ReportSender send_report)
    : loop_(loop),
      identity_(identity),
      options_(options),
      store_(store),
      send_report_(std::move(send_report)),
      candidacy_(loop, host.create_loop("index"), identity.address, store, options,
                 {.handle_leadership_change = [this] { handle_leadership_change(); },
                  .send_reply = [this](OriginId origin,
                                       PendingReply& reply) { peers_.send_reply(origin, std::move(reply)); }}),
      peers_(host, loop, identity, options,
             {.handle_open = [this] { announcer_.handle_open(); },
              .handle_close = std::bind_front(&LeaseHost::handle_peer_close, this),
              .handle_heartbeat = std::bind_front(&LeaseHost::handle_heartbeat, this),
              .handle_request = std::bind_front(&LeaseHost::handle_request, this)}),
      announcer_(loop, identity.address, options, store.get_node_registry(), store.get_lease().get_view(), candidacy_,
                 peers_),
      health_(host, loop, identity, options, store, candidacy_, peers_),
      tick_timer_(loop.create_timer([this] { handle_tick(); })),
      shutdown_timer_(loop.create_timer([this] { finish_shutdown(); })) {
  tick_timer_->start(kReportInterval);
}

void LeaseHost::handle_leadership_change() {
  peers_.reset_peers();
  announcer_.handle_leadership_change();
  health_.handle_leadership_change();
  succession_.reset();
  if (!candidacy_.get_pipeline()) return;
  succession_.emplace(loop_, identity_, options_, store_.get_lease().get_view(), candidacy_, peers_, announcer_,
                      health_);
}

void LeaseHost::handle_heartbeat(const std::string& node_address) {
  CommitPipeline* pipeline = candidacy_.get_pipeline();
  if (!pipeline) return;
  if (const auto step = contact_clock_.record_heartbeat(node_address, loop_.get_time()))
    pipeline->advance_contact_clock(*step);
}

void LeaseHost::handle_request(const PeerService::Peer& peer, PendingRequest&& pending) {
  announcer_.handle_request(peer);
  candidacy_.submit_request(std::move(pending));
}

void LeaseHost::handle_peer_close(ChannelId id) {
  announcer_.handle_close(id);
  if (succession_) succession_->update_standbys();
}

void LeaseHost::handle_tick() {
  tick_timer_->start(kReportInterval);
  health_.take_samples(announcer_.get_relay_announcement());
  contact_clock_.handle_tick(store_.get_node_registry().get_node_addresses().size(),
                             !succession_ && announcer_.get_relay_announcement().epoch() != 0, loop_.get_time());
  // The leader reports to itself too, because its node adds the commits that it holds.
  send_report_(health_.create_report());
  if (!succession_) return;
  if (CommitPipeline* pipeline = candidacy_.get_pipeline()) {
    pipeline->end_orphaned_reservations([this](OriginId origin) { return peers_.get_peers().contains(origin); });
  }
  succession_->handle_tick();
  peers_.advance_ages();
  announcer_.set_log_bytes_per_second(health_.get_log_bytes_per_second());
  announcer_.update_announcements();
}

void LeaseHost::set_relay_announcement(proto::Announcement announcement) {
  const std::string& successor = announcement.successor_address();
  if (!successor.empty() && successor != identity_.address &&
      successor != announcer_.get_relay_announcement().successor_address()) {
    candidacy_.defer_election(std::chrono::milliseconds(announcement.successor_head_start_ms()));
  }
  if (successor == identity_.address && announcement.epoch() == 0 && !announcement.unreadable_key().empty()) {
    health_.record_handover(create_failed_reach_handover(store_.get_log_reader().get_commit_point().epoch));
  }
  announcer_.set_relay_announcement(std::move(announcement));
  health_.test_link(announcer_.get_relay_announcement());
}

void LeaseHost::shut_down(Task handle_done) {
  handle_shutdown_done_ = std::move(handle_done);
  candidacy_.withdraw_candidacy();
  if (succession_) {
    succession_->hand_over_to_first_standby();
  } else {
    send_report_(health_.create_report());
  }
  shutdown_timer_->start(kShutdownPollInterval);
}

void LeaseHost::finish_shutdown() {
  if (candidacy_.get_pipeline()) return shutdown_timer_->start(kShutdownPollInterval);
  handle_shutdown_done_();
}

void LeaseHost::describe_lease(proto::NodeStatus& status) const {
  candidacy_.describe_candidacy(status);
  if (succession_) succession_->describe_succession(status);
}

}  // namespace tillerkv

#include "node/lease_host.h"

namespace tillerkv {
namespace {

constexpr Duration kShutdownPollInterval = 1ms;

}  // namespace

LeaseHost::LeaseHost(Host& host, EventLoop& loop, const Identity& identity, const LeaderOptions& options, Store& store,
                     PeerService::ReportSender send_report)
    : candidacy_(loop, host.create_loop("index"), identity.address, store, options,
                 {.handle_leadership_change = [this] { peers_.handle_leadership_change(); },
                  .send_reply = [this](OriginId origin, PendingReply& reply) { peers_.send_reply(origin, reply); }}),
      peers_(host, loop, identity, options, store, candidacy_, std::move(send_report)),
      shutdown_timer_(loop.create_timer([this] { finish_shutdown(); })) {}

void LeaseHost::set_relay_announcement(proto::Announcement announcement) {
  peers_.set_relay_announcement(std::move(announcement));
}

void LeaseHost::shut_down(Task handle_done) {
  handle_shutdown_done_ = std::move(handle_done);
  peers_.shut_down();
  shutdown_timer_->start(kShutdownPollInterval);
}

void LeaseHost::finish_shutdown() {
  if (candidacy_.get_pipeline()) return shutdown_timer_->start(kShutdownPollInterval);
  handle_shutdown_done_();
}

void LeaseHost::describe_lease(proto::NodeStatus& status) const {
  candidacy_.describe_candidacy(status);
  peers_.describe_succession(status);
}

}  // namespace tillerkv

#include "node/lease_host.h"

#include "table/client/quorum_store.h"

namespace tillerkv {
namespace {

constexpr Duration kShutdownPollInterval = 1ms;

}  // namespace

LeaseHost::LeaseHost(Host& host, EventLoop& loop, const Identity& identity, const NodeOptions& options,
                     PeerService::ReportSender send_report)
    : store_(create_quorum_store(loop, host.create_loop("planner"), identity, options.table_addresses, options.store,
                                 *this)),
      candidacy_(loop, host.create_loop("index"), options.address, *store_, options.leader,
                 {.handle_leadership_change = [this] { peers_.handle_leadership_change(); },
                  .send_reply = [this](OriginId origin, PendingReply& reply) { peers_.send_reply(origin, reply); }}),
      peers_(host, loop, identity, options.leader, *store_, candidacy_, std::move(send_report)),
      shutdown_timer_(loop.create_timer([this] { finish_shutdown(); })) {}

void LeaseHost::set_relay_announcement(proto::Announcement announcement) {
  peers_.set_relay_announcement(std::move(announcement));
}

void LeaseHost::handle_confirmation(std::uint64_t round) {
  if (CommitPipeline* pipeline = candidacy_.get_pipeline()) pipeline->handle_confirmation(round);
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
  store_->describe_store(status);
  candidacy_.describe_candidacy(status);
  peers_.describe_succession(status);
  if (const CommitPipeline* pipeline = candidacy_.get_pipeline()) {
    encode_point(pipeline->get_commit_point(), *status.mutable_known_point());
  }
}

}  // namespace tillerkv

#include "client/ownership/renewer_proxy.h"

namespace tillerkv::client {
namespace {

constexpr Duration kUpdateInterval = 100ms;

}  // namespace

RenewerProxy::RenewerProxy(EventLoop& loop, EventLoop& renewal_loop, const NodeConnections& connections)
    : renewal_loop_(renewal_loop),
      connections_(connections),
      update_timer_(loop.create_timer([this] { update_nodes(); })) {}

void RenewerProxy::add_lease(std::uint64_t token, Duration ttl, LeaseRenewer::ConfirmedTime confirmed_time) {
  if (!renewer_) renewer_ = std::make_unique<LeaseRenewer>(renewal_loop_);
  tokens_.insert(token);
  update_nodes();
  renewal_loop_.post(std::bind_front(&LeaseRenewer::add_lease, renewer_.get(), token, ttl, std::move(confirmed_time)));
}

void RenewerProxy::require_calls(std::uint64_t token, LeaseRenewer::CallCount call_count) {
  if (!tokens_.contains(token)) return;
  renewal_loop_.post(std::bind_front(&LeaseRenewer::require_calls, renewer_.get(), token, std::move(call_count)));
}

void RenewerProxy::remove_lease(std::uint64_t token) {
  if (tokens_.erase(token) == 0) return;
  if (!tokens_.empty()) return renewal_loop_.post(std::bind_front(&LeaseRenewer::remove_lease, renewer_.get(), token));
  update_timer_->cancel();
  renewal_loop_.post([renewer = std::move(renewer_)]() mutable { renewer.reset(); });
}

void RenewerProxy::close() {
  while (!tokens_.empty()) remove_lease(*tokens_.begin());
  update_timer_.reset();
}

void RenewerProxy::update_nodes() {
  update_timer_->start(kUpdateInterval);
  LeaseRenewer::Nodes nodes{
      connections_.get_identity(), connections_.get_addresses(),
      connections_.get_active_id() != 0 ? connections_.get_active_address() : connections_.get_first_address()};
  renewal_loop_.post(std::bind_front(&LeaseRenewer::set_nodes, renewer_.get(), std::move(nodes)));
}

}  // namespace tillerkv::client

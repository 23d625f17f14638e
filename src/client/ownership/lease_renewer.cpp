#include "client/ownership/lease_renewer.h"

#include <algorithm>
#include <ranges>

#include "common/test_hooks.h"
#include "protocol/ownership_rows.h"

namespace tillerkv::client {
namespace {

constexpr std::size_t kWorkingPathCount = 2;
// A TTL passes only while the leader hears most nodes, so few rounds of this many random ones find one of those.
constexpr std::size_t kSearchPathCount = 4;
// Of those, to the address of one proxy, where each connection may reach another node.
constexpr std::size_t kProxyPathCount = 2;
constexpr std::size_t kMaxPathCount = 14;
// Also how long a path is kept before it may give way to another one.
constexpr Duration kIdleTimeout = 1s;

}  // namespace

void LeaseRenewer::add_lease(std::uint64_t token, Duration ttl, ConfirmedTime confirmed_time) {
  if (!round_timer_) round_timer_ = loop_.create_timer([this] { start_round(); });
  leases_.emplace(token, Lease{ttl, std::move(confirmed_time)});
  if (loop_.get_time() + compute_renewal_interval(ttl) < round_time_) start_round();
}

void LeaseRenewer::require_calls(std::uint64_t token, CallCount call_count) {
  leases_.at(token).call_count = std::move(call_count);
}

void LeaseRenewer::start_round() {
  const bool is_first_round = round_time_ == Instant::max();
  const std::size_t working_count = select_paths();
  if (working_count == 0) reopen_proxy_paths();
  if (is_first_round || is_safeguard_enabled("lease_path_search")) {
    open_paths(working_count == 0 && !is_first_round ? kSearchPathCount : kWorkingPathCount - working_count);
  }
  Duration min_ttl = Duration::max();
  for (auto& [token, lease] : leases_) {
    min_ttl = std::min(min_ttl, lease.ttl);
    for (Path& path : paths_) send_renewal(path, token, lease);
  }
  round_time_ = loop_.get_time() + compute_renewal_interval(min_ttl);
  round_timer_->start(compute_renewal_interval(min_ttl));
}

std::size_t LeaseRenewer::select_paths() {
  // By incarnation, because one node may have several addresses.
  std::map<std::uint64_t, const Path*> selected;
  for (const Path& path : paths_) {
    if (path.is_working() && selected.size() < kWorkingPathCount) {
      selected.emplace(path.channel->get_peer().incarnation(), &path);
    }
  }
  std::erase_if(paths_, [&](const Path& path) {
    const auto selected_paths = std::views::values(selected);
    return std::ranges::count(selected_paths, &path) == 0 &&
           (selected.size() == kWorkingPathCount ||
            std::ranges::count(selected_paths, path.address, &Path::address) > 0);
  });
  return selected.size();
}

void LeaseRenewer::reopen_proxy_paths() {
  std::erase_if(proxy_addresses_,
                [this](const std::string& address) { return std::ranges::count(nodes_.addresses, address) == 0; });
  std::vector<std::string> addresses(proxy_addresses_.begin(), proxy_addresses_.end());
  for (std::size_t count = 0; count < kProxyPathCount && !addresses.empty(); ++count) {
    // The nodes' own addresses may all be unreachable, and their paths must not keep these out.
    const auto unopened = std::ranges::find_if(paths_, [this](const Path& path) {
      return !path.channel->is_open() && !proxy_addresses_.contains(path.address);
    });
    if (paths_.size() >= kMaxPathCount && unopened != paths_.end()) paths_.erase(unopened);
    if (!reserve_path()) return;
    open_path(addresses[loop_.draw_random() % addresses.size()]);
  }
}

bool LeaseRenewer::reserve_path() {
  if (paths_.size() < kMaxPathCount) return true;
  const auto oldest = std::ranges::find(paths_, false, &Path::is_working);
  if (oldest == paths_.end() || loop_.get_time() - oldest->start_time < kIdleTimeout) return false;
  paths_.erase(oldest);
  return true;
}

void LeaseRenewer::open_paths(std::size_t count) {
  if (count == 0) return;
  std::vector<std::string> addresses = nodes_.addresses;
  for (const Path& path : paths_) std::erase(addresses, path.address);
  for (; count > 0 && !addresses.empty() && reserve_path(); --count) {
    auto address = std::ranges::find(addresses, nodes_.preferred_address);
    if (address == addresses.end()) {
      address = addresses.begin() + static_cast<std::ptrdiff_t>(loop_.draw_random() % addresses.size());
    }
    open_path(*address);
    addresses.erase(address);
  }
}

void LeaseRenewer::open_path(const std::string& address) {
  const auto path = paths_.emplace(paths_.end(), address, loop_.get_time());
  path->channel = std::make_unique<Channel>(
      loop_, loop_.connect(address, Service::client), nodes_.identity, kIdleTimeout, Role::server,
      Channel::Handlers{.handle_open =
                            [this, path] {
                              if (path->channel->get_peer().address() != path->address) {
                                proxy_addresses_.insert(path->address);
                              }
                              for (auto& [token, lease] : leases_) send_renewal(*path, token, lease);
                            },
                        .handle_message =
                            [this, path](const proto::Message& message) {
                              if (message.has_commit_reply()) handle_reply(*path, message.commit_reply());
                              return Result<void>();
                            },
                        .handle_close = [this, path](const Error& /*error*/) { paths_.erase(path); }});
}

void LeaseRenewer::send_renewal(Path& path, std::uint64_t token, Lease& lease) {
  if (!path.channel->is_open()) return;
  const Instant now = loop_.get_time();
  if (lease.call_count != nullptr) {
    const std::uint64_t call_count = *lease.call_count;
    if (std::exchange(lease.sent_call_count, call_count) != call_count) lease.first_send_time = now;
    // A leader also counts the renewals whose confirmations are lost or late.
    if (call_count == lease.confirmed_call_count || now - lease.first_send_time >= lease.ttl) return;
  }
  proto::Message message;
  proto::CommitRequest& request = *message.mutable_commit_request();
  request.set_id(token);
  request.set_kind(proto::CommitRequest::RENEW_LEASE);
  request.set_timeout_ms(to_milliseconds(lease.ttl));
  request.mutable_ownership()->set_token(token);
  request.mutable_ownership()->set_send_time_us(now.time_since_epoch() / 1us);
  path.is_awaiting_confirmation = true;
  path.unanswered_renewals.emplace_back(token, now);
  path.channel->send_message(message);
}

void LeaseRenewer::handle_reply(Path& path, const proto::CommitReply& reply) {
  const auto renewal =
      std::ranges::find(path.unanswered_renewals, reply.id(), &std::pair<std::uint64_t, Instant>::first);
  if (renewal == path.unanswered_renewals.end()) return;
  const Instant send_time = renewal->second;
  path.unanswered_renewals.erase(renewal);
  if (reply.has_error()) return;
  path.is_awaiting_confirmation = false;
  if (const auto lease = leases_.find(reply.id()); lease != leases_.end()) {
    lease->second.confirmed_call_count = lease->second.sent_call_count;
    if (!reply.lease_row().empty()) return;
    *lease->second.confirmed_time = std::max(lease->second.confirmed_time->load(), send_time);
  }
}

}  // namespace tillerkv::client

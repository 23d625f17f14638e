#include "client/connection/node_connections.h"

#include <algorithm>
#include <set>
#include <span>

#include "common/keys.h"
#include "runtime/address.h"

namespace tillerkv::client {
namespace {

constexpr Duration kMinBackoff = 4ms;
constexpr std::size_t kMaxBackoffDoublings = 6;
constexpr std::size_t kMaxIdleTimeoutDoublings = 3;
// A connection must last this long to reset the backoff.
constexpr Duration kStableDuration = 1s;
// Each interval without an answer multiplies the number of candidates.
constexpr int kSearchIntervalsPerIdleTimeout = 8;
constexpr std::size_t kSearchGrowthFactor = 4;
constexpr std::size_t kMaxCandidateCount = 64;
constexpr std::size_t kMaxAddressCount = 4096;
constexpr std::size_t kMaxFormerAddressCount = 64;
constexpr std::size_t kMaxDescribedFailures = 3;

bool is_permanent_refusal(ErrorCode code) {
  return code == ErrorCode::wrong_cluster || code == ErrorCode::protocol_error || code == ErrorCode::permission_denied;
}

}  // namespace

Result<std::vector<std::string>> parse_addresses(std::string_view text) {
  std::vector<std::string> addresses;
  for (std::size_t begin = 0; begin <= text.size();) {
    const std::size_t end = std::min(text.find(',', begin), text.size());
    std::string_view address = text.substr(begin, end - begin);
    while (address.starts_with(' ')) address.remove_prefix(1);
    while (address.ends_with(' ')) address.remove_suffix(1);
    const Result<Address> parsed = parse_address(address);
    if (!parsed) return std::unexpected(parsed.error());
    if (parsed->port == 0) return make_error(ErrorCode::invalid_argument, "address {} has port 0", quote_key(address));
    if (std::ranges::find(addresses, address) == addresses.end()) addresses.emplace_back(address);
    begin = end + 1;
  }
  return addresses;
}

NodeConnections::NodeConnections(EventLoop& loop, std::weak_ptr<void> owner, std::vector<std::string> addresses,
                                 const ConnectOptions& options, const proto::CommitPoint& known_point,
                                 const NodeConnections* parent, Handlers handlers)
    : loop_(loop),
      owner_(std::move(owner)),
      handlers_(std::move(handlers)),
      known_point_(known_point),
      idle_timeout_(options.idle_timeout),
      addresses_(std::move(addresses)),
      given_address_count_(addresses_.size()),
      reconnect_timer_(loop.create_timer([this] { open_candidate(); })),
      search_timer_(loop.create_timer([this] { widen_search(); })) {
  cluster_id_.set_value(parent ? parent->cluster_id_.get_value() : options.cluster_id);
  if (parent) {
    identity_.context->bind_instance(parent->identity_.context->get_instance_id());
    update_addresses(parent->listed_addresses_.get_value());
  }
  open_candidate();
}

bool NodeConnections::is_active_address_listed() const {
  const std::vector<std::string>& listed = listed_addresses_.get_value();
  return std::ranges::find(listed, active_->address) != listed.end();
}

void NodeConnections::send_message(ConnectionId id, const proto::Message& message) {
  if (const auto entry = entries_.find(id); entry != entries_.end()) entry->second.channel->send_message(message);
}

void NodeConnections::send_request(const proto::Message& message) {
  ++active_->request_count;
  active_->channel->send_message(message);
  handlers_.handle_sent_request();
}

void NodeConnections::finish_request(ConnectionId id) {
  const auto entry = entries_.find(id);
  if (entry != entries_.end() && --entry->second.request_count == 0 && id != active_id_) entries_.erase(entry);
}

void NodeConnections::cancel_request(ConnectionId id, const proto::Message& cancellation) {
  send_message(id, cancellation);
  finish_request(id);
}

std::string NodeConnections::describe_failures() const {
  std::string text;
  std::size_t described_count = 0;
  for (const std::string& address : addresses_) {
    const auto error = last_errors_.find(address);
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", address,
                        error == last_errors_.end() ? "no answer yet" : escape_bytes(error->second.message));
    if (++described_count == kMaxDescribedFailures) break;
  }
  return text;
}

void NodeConnections::close() {
  active_ = nullptr;
  active_id_ = 0;
  candidate_ids_.clear();
  search_timer_.reset();
  entries_.clear();
  reconnect_timer_.reset();
}

const std::string& NodeConnections::select_next_address() {
  if (active_ && addresses_[next_address_index_ % addresses_.size()] == active_->address) ++next_address_index_;
  const std::string& address = addresses_[next_address_index_++ % addresses_.size()];
  next_address_index_ %= addresses_.size();
  return address;
}

void NodeConnections::search_spare(std::function<void(ConnectionId)> handle_open) {
  start_search();
  handle_search_result_ = std::move(handle_open);
  open_candidate();
}

void NodeConnections::cancel_spare_search() {
  if (handle_search_result_) end_search();
}

void NodeConnections::start_search() {
  end_search();
  untried_count_ = addresses_.size();
  search_timer_->start(std::max(idle_timeout_ / kSearchIntervalsPerIdleTimeout, 2 * handshake_duration_));
}

void NodeConnections::widen_search() {
  if (untried_count_ == 0) return;
  search_timer_->start(std::max(idle_timeout_ / kSearchIntervalsPerIdleTimeout, 2 * handshake_duration_));
  // A node in a TLS handshake has answered, and is busy with the other clients of the failed node.
  const auto has_answered = [this](ConnectionId id) { return entries_.at(id).channel->is_in_tls_handshake(); };
  if (std::ranges::any_of(candidate_ids_, has_answered)) return;
  const std::size_t target_count = std::min(candidate_ids_.size() * kSearchGrowthFactor, kMaxCandidateCount);
  while (untried_count_ > 0 && candidate_ids_.size() < target_count) open_candidate();
}

void NodeConnections::end_search() {
  for (const ConnectionId id : std::exchange(candidate_ids_, {})) entries_.erase(id);
  handle_search_result_ = nullptr;
  untried_count_ = 0;
  search_timer_->cancel();
  reconnect_timer_->cancel();
}

void NodeConnections::open_candidate() {
  // The active node comes last: the fault may affect only the connection to it.
  const std::string& address = active_ && untried_count_ == 1 ? active_->address : select_next_address();
  untried_count_ -= untried_count_ > 0;
  candidate_ids_.push_back(open_spare(address, [this, id = last_id_ + 1] { handle_candidate_open(id); }));
}

void NodeConnections::handle_candidate_open(ConnectionId id) {
  handshake_duration_ = loop_.get_time() - entries_.at(id).start_time;
  std::erase(candidate_ids_, id);
  const auto handle_result = std::move(handle_search_result_);
  end_search();
  handle_result ? handle_result(id) : activate_connection(id);
}

// Replaces the active connection or a candidate.
void NodeConnections::continue_search(const Error& error) {
  if (active_) {
    if (untried_count_ > 0) open_candidate();
    return;
  }
  if (error.code == ErrorCode::timeout) ++timeout_count_;
  const bool has_tried_all = ++failure_count_ % addresses_.size() == 0;
  if (has_tried_all && search_former_addresses()) return;
  if (!candidate_ids_.empty() && (has_tried_all || untried_count_ == 0)) return;
  if (!has_tried_all) return open_candidate();
  const Duration backoff = kMinBackoff * (1 << std::min(failure_count_ / addresses_.size() - 1, kMaxBackoffDoublings));
  reconnect_timer_->start(backoff / 2 + loop_.draw_jitter(backoff / 2));
}

// A node lists only those that are running, so the others may have restarted since the last list.
bool NodeConnections::search_former_addresses() {
  if (former_addresses_.empty() || addresses_.size() > current_address_count_) return false;
  next_address_index_ = failure_count_ = addresses_.size();
  addresses_.insert(addresses_.end(), former_addresses_.begin(), former_addresses_.end());
  start_search();
  open_candidate();
  return true;
}

ConnectionId NodeConnections::open_spare(const std::string& address, std::function<void()> handle_open) {
  const ConnectionId id = ++last_id_;
  // If every node times out, the network or the machines are slow, and a short timeout would only add load.
  const Duration idle_timeout =
      idle_timeout_ * (1 << std::min(timeout_count_ / addresses_.size(), kMaxIdleTimeoutDoublings));
  Channel::Handlers handlers{
      .handle_open =
          [this, handle_open = std::move(handle_open)] {
            const std::shared_ptr<void> owner = owner_.lock();
            handle_open();
          },
      .handle_message = [this, id](proto::Message& message) { return handle_message(id, message); },
      .handle_close = [this, id](const Error& error) { handle_close(id, error); },
      .handle_acknowledgement =
          [this, id] {
            if (id == active_id_) handlers_.handle_answer(0);
          }};
  identity_.cluster_id = cluster_id_.get_value();
  identity_.known_point = known_point_;
  entries_[id] = {.channel = std::make_unique<Channel>(loop_, loop_.connect(address, Service::client), identity_,
                                                       idle_timeout, Role::server, std::move(handlers)),
                  .address = address,
                  .start_time = loop_.get_time(),
                  .idle_timeout = idle_timeout};
  return id;
}

void NodeConnections::close_spare(ConnectionId id) {
  if (const auto entry = entries_.find(id); entry != entries_.end() && entry->second.is_spare) entries_.erase(entry);
}

void NodeConnections::activate_spare(ConnectionId id, bool closes_previous) {
  const std::shared_ptr<void> owner = owner_.lock();
  const ConnectionId previous_id = active_id_;
  reset_timeouts_if_stable(*active_);
  if (closes_previous || active_->request_count == 0) entries_.erase(previous_id);
  active_ = nullptr;
  active_id_ = 0;
  // The lost requests are older than the unsent ones, and must be queued before the activation sends any.
  if (closes_previous) handlers_.handle_loss(previous_id);
  activate_connection(id);
}

// Timeouts that a working connection separates are failures of single nodes, and must not add up to a longer timeout.
void NodeConnections::reset_timeouts_if_stable(const Entry& entry) {
  if (loop_.get_time() - entry.start_time >= kStableDuration + entry.idle_timeout) timeout_count_ = 0;
}

void NodeConnections::activate_connection(ConnectionId id) {
  active_id_ = id;
  active_ = &entries_.at(id);
  active_->is_spare = false;
  last_errors_.erase(active_->address);
  cluster_id_.set_value(active_->channel->get_peer().cluster_id());
  handlers_.handle_activation();
}

Result<void> NodeConnections::handle_message(ConnectionId id, proto::Message& message) {
  if (message.has_node_list()) {
    update_addresses({message.node_list().addresses().begin(), message.node_list().addresses().end()});
    return {};
  }
  // A message that the node sends by itself does not show that it receives.
  const bool is_answer =
      message.has_ping() || message.has_read_reply() || message.has_commit_reply() || message.has_log_page_reply();
  if (is_answer && id == active_id_) handlers_.handle_answer(message.ping().id());
  if (message.has_ping()) return {};
  const std::shared_ptr<void> owner = owner_.lock();
  return handlers_.handle_reply(id, message);
}

void NodeConnections::handle_close(ConnectionId id, const Error& error) {
  const std::shared_ptr<void> owner = owner_.lock();
  const Entry entry = std::move(entries_.extract(id).mapped());
  last_errors_[entry.address] = error;
  const bool needs_replacement = std::erase(candidate_ids_, id) > 0 || id == active_id_;
  if (id == active_id_) {
    active_id_ = 0;
    active_ = nullptr;
    const Duration lifetime = loop_.get_time() - entry.start_time;
    if (lifetime >= kStableDuration) failure_count_ = 0;
    reset_timeouts_if_stable(entry);
    if (entry.address == addresses_[next_address_index_ % addresses_.size()]) ++next_address_index_;
    start_search();
  }

  if (needs_replacement) continue_search(error);
  handlers_.handle_loss(id);
  if (!active_ && is_refused_everywhere()) {
    handlers_.handle_refusal(format_error(last_errors_.at(addresses_.front()).code, "no node accepts this client ({})",
                                          describe_failures()));
  }
}

void NodeConnections::update_addresses(const std::vector<std::string>& listed) {
  // A node that has never reached a table server lists none. An unchanged list keeps its order, so that a search tries
  // each address once.
  if (listed.empty()) return;
  addresses_.resize(current_address_count_);
  if (listed == listed_addresses_.get_value()) return;
  listed_addresses_.set_value(listed);
  former_addresses_.insert(former_addresses_.begin(),
                           addresses_.begin() + static_cast<std::ptrdiff_t>(given_address_count_), addresses_.end());
  addresses_.resize(given_address_count_);
  std::set<std::string> known_addresses(addresses_.begin(), addresses_.end());
  for (const std::string& address : listed) {
    if (addresses_.size() >= kMaxAddressCount) break;
    if (!parse_address(address) || !known_addresses.insert(address).second) continue;
    // A random order spreads the clients of a failed node over the others.
    addresses_.push_back(address);
    const std::size_t offset = loop_.draw_random() % (addresses_.size() - given_address_count_);
    addresses_.back().swap(addresses_[given_address_count_ + offset]);
  }
  current_address_count_ = addresses_.size();
  std::erase_if(former_addresses_, [&](const std::string& address) { return known_addresses.contains(address); });
  former_addresses_.resize(std::min(former_addresses_.size(), kMaxFormerAddressCount));
  std::erase_if(last_errors_, [&](const auto& entry) { return !known_addresses.contains(entry.first); });
}

bool NodeConnections::is_refused_everywhere() const {
  return std::ranges::all_of(std::span(addresses_).first(current_address_count_), [this](const std::string& address) {
    const auto error = last_errors_.find(address);
    return error != last_errors_.end() && is_permanent_refusal(error->second.code);
  });
}

}  // namespace tillerkv::client

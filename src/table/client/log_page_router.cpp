#include "table/client/log_page_router.h"

#include "common/test_hooks.h"
#include "protocol/failure_domains.h"

namespace tillerkv {
namespace {

// Detects a member that is paused or cut off.
constexpr Duration kIdleTimeout = 600ms;
// Detects one whose disk has stalled.
constexpr Duration kReplyTimeout = 2s;
// For this long after a failure, a member in the node's zone ranks behind those in other zones.
constexpr Duration kFailureBackoff = 10s;

}  // namespace

void LogPageRouter::read_page(LogPageQuery query, LogReader::PageCallback callback) {
  send_request({.query = std::move(query), .callback = std::move(callback)});
}

const ReplicaDiscovery::Replica* LogPageRouter::select_replica(const Request& request) {
  const TopologyPtr& topology = discovery_.get_topology();
  if (!topology || discovery_.get_identity().context->has_fork()) return nullptr;
  const ReplicaDiscovery::Replica* best = nullptr;
  std::tuple<Instant, bool, std::uint64_t> best_rank;
  for (const std::string& name : topology->log_members()) {
    const ReplicaDiscovery::Replica* replica = discovery_.find_replica(name);
    if (!replica || !replica->has_notice || request.asked_names.contains(name)) continue;
    Source& source = sources_[name];
    if (source.random_rank == 0) source.random_rank = loop_.draw_random();
    const std::tuple rank(std::max(source.failure_time, loop_.get_time() - kFailureBackoff),
                          !is_same_zone(discovery_.get_identity().zone, replica->link->get_peer().zone()),
                          source.random_rank);
    if (best && rank >= best_rank) continue;
    best = replica;
    best_rank = rank;
  }
  return best;
}

void LogPageRouter::send_request(Request request) {
  const ReplicaDiscovery::Replica* replica = select_replica(request);
  if (!replica) return refuse_request(std::move(request));
  Source& source = sources_[replica->name];
  if (!source.channel) {
    source.channel = std::make_unique<Channel>(
        loop_, loop_.connect(replica->link->get_address(), Service::feed), discovery_.get_identity(), kIdleTimeout,
        Role::server,
        Channel::Handlers{
            .handle_open = [] {},
            .handle_message = [this, &source](proto::Message& message) { return handle_message(source, message); },
            .handle_close = [this, &source](const Error& /*cause*/) { handle_failure(source); }});
  }
  proto::Message message;
  proto::LogPageRequest& encoded = *message.mutable_log_page_request();
  encoded.set_id(++last_id_);
  encoded.mutable_range()->set_begin(request.query.begin);
  encoded.mutable_range()->set_end(request.query.end);
  encoded.set_after_version(request.query.after_version);
  encoded.set_until_version(request.query.until_version);
  source.channel->send_message(message);
  request.asked_names.insert(replica->name);
  request.send_time = loop_.get_time();
  request.committed_version = discovery_.get_commit_point().version;
  source.requests.emplace(last_id_, std::move(request));
  if (!timeout_timer_->is_pending()) timeout_timer_->start(kReplyTimeout / 2);
}

void LogPageRouter::refuse_request(Request request) {
  // A minority may consist of new members, whose logs are short.
  const bool is_trimmed =
      request.trimmed_count > 0 && 2 * request.trimmed_count > discovery_.get_topology()->log_members_size();
  Result<EncodedLogPage> refusal = std::unexpected(
      is_trimmed ? request.trimmed_error
                 : format_error(ErrorCode::unavailable, "no reachable log member has the commits after version {}",
                                request.query.after_version));
  loop_.post([callback = std::move(request.callback), refusal = std::move(refusal)]() mutable { callback(refusal); });
}

Result<void> LogPageRouter::handle_message(Source& source, proto::Message& message) {
  proto::LogPageReply& reply = *message.mutable_log_page_reply();
  auto entry = source.requests.extract(reply.id());
  if (!entry) return reject_message(message);
  Request& request = entry.mapped();
  if (reply.has_error()) {
    count_probe("log_page_refused_by_member");
    if (Error error = decode_error(reply.error()); error.code == ErrorCode::transaction_too_old) {
      ++request.trimmed_count;
      request.trimmed_error = std::move(error);
    }
    send_request(std::move(request));
    return {};
  }
  if (reply.known_point().version() < request.committed_version) {
    count_probe("log_page_source_lagged");
    source.failure_time = loop_.get_time();
  }
  Result<EncodedLogPage> page = EncodedLogPage{.version = reply.version(),
                                               .commit_time_ms = reply.commit_time_ms(),
                                               .known_point = decode_point(reply.known_point())};
  for (std::string& record : *reply.mutable_records()) page->records.push_back(std::move(record));
  request.callback(page);
  return {};
}

void LogPageRouter::handle_failure(Source& source) {
  source.channel.reset();
  source.failure_time = loop_.get_time();
  for (auto& [id, request] : std::exchange(source.requests, {})) {
    count_probe("log_page_source_failed");
    send_request(std::move(request));
  }
}

void LogPageRouter::check_timeouts() {
  for (auto& [name, source] : sources_) {
    if (source.requests.empty()) continue;
    timeout_timer_->start(kReplyTimeout / 2);
    const bool is_late = loop_.get_time() - source.requests.begin()->second.send_time >= kReplyTimeout;
    if (!source.channel->take_transfer_progress() && is_late) handle_failure(source);
  }
}

}  // namespace tillerkv

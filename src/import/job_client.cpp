#include "import/job_client.h"

#include <algorithm>

#include "client/client_core.h"

namespace tillerkv {
namespace {

// Enough to keep a server's link and disk busy, and few enough that a slow server does not collect all requests.
constexpr int kMaxServerSlotCount = 4;
constexpr int kMaxClientSlotCount = 128;
constexpr Duration kRefreshInterval = 500ms;
// A server reports a stalled disk early, so that the import can continue without it. Two such replicas are awaited.
constexpr Duration kDiskStallAllowance = 50s;

bool is_permanent(ErrorCode code) { return client::is_request_error(code) || code == ErrorCode::cancelled; }

std::unexpected<Error> make_cancellation() { return make_error(ErrorCode::cancelled, "the import was interrupted"); }

}  // namespace

Future<void> wait_for_all(std::vector<Future<void>> futures) {
  Result<void> first_result;
  for (Future<void>& future : futures) {
    Result<void> result = co_await std::move(future);
    if (first_result) first_result = std::move(result);
  }
  co_return first_result;
}

Future<proto::ImportReply> query_imports(client::RawClient client, std::string job_name) {
  proto::CommitRequest query;
  query.set_kind(proto::CommitRequest::ADMIN);
  query.mutable_admin()->mutable_import_step()->set_step(proto::ImportRequest::QUERY);
  query.mutable_admin()->mutable_import_step()->mutable_job()->set_name(std::move(job_name));
  Result<proto::CommitReply> reply = co_await client.send_commit(std::move(query));
  CO_RETURN_IF_ERROR(reply);
  co_return std::move(*reply->mutable_import_state());
}

bool overlaps_lost_range(const proto::ImportReply& state, const KeyRange& range) {
  return std::ranges::any_of(state.lost_ranges(), [&](const proto::KeyRange& lost) {
    return lost.begin() < range.end && range.begin < lost.end();
  });
}

Future<std::vector<KeyRange>> list_readable_ranges(client::RawClient client, KeyRange range) {
  Result<proto::ImportReply> state = co_await query_imports(std::move(client));
  CO_RETURN_IF_ERROR(state);
  std::vector<KeyRange> ranges = {range};
  for (const proto::KeyRange& lost : state->lost_ranges()) {
    if (lost.end() <= range.begin || lost.begin() >= range.end) continue;
    ranges.back().end = lost.begin();
    ranges.push_back({lost.end(), range.end});
  }
  std::erase_if(ranges, [](const KeyRange& part) { return part.begin >= part.end; });
  co_return ranges;
}

JobClient::JobClient(const Database& database, proto::ImportJob job, Duration timeout,
                     std::optional<proto::CursorCondition> cursor_condition)
    : client_(database, timeout),
      core_(client_.get_core()),
      job_(std::move(job)),
      timeout_(timeout),
      cursor_condition_(std::move(cursor_condition)) {}

void JobClient::post_task(const std::function<void(const Result<void>&)>& task) {
  if (!core_->post_task([task] { task({}); })) task(std::unexpected(core_->get_closed_error()));
}

Future<void> JobClient::close_client() {
  const Promise<void> promise;
  post_task([this, promise](Result<void> status) {
    is_closed_ = true;
    if (connections_) connections_->close_connections(make_cancellation().error());
    promise.set_result(std::move(status));
  });
  return promise.get_future();
}

Future<void> JobClient::send_step(proto::ImportRequest::Step step, proto::ImportRequest request) {
  if (is_closed_) co_return make_cancellation();
  request.set_step(step);
  request.set_job_id(job_id_);
  *request.mutable_job() = job_;
  CO_RETURN_IF_ERROR(validate_import_request(request));
  proto::CommitRequest commit;
  commit.set_kind(proto::CommitRequest::ADMIN);
  *commit.mutable_admin()->mutable_import_step() = std::move(request);
  if (cursor_condition_) *commit.mutable_admin()->mutable_cursor_condition() = *cursor_condition_;
  // This object may be destroyed during the wait of a background step.
  const std::shared_ptr<LeaderState> leader = leader_;
  Result<proto::CommitReply> reply = co_await client_.send_commit(std::move(commit));
  CO_RETURN_IF_ERROR(reply);
  if (reply->known_point().index() >= leader->index) {
    leader->index = reply->known_point().index();
    leader->reply = std::make_shared<proto::ImportReply>(std::move(*reply->mutable_import_state()));
  }
  co_return {};
}

bool JobClient::start_refresh_interval() {
  if (get_time() < refresh_time_) return false;
  refresh_time_ = get_time() + kRefreshInterval;
  return true;
}

Future<void> JobClient::refresh_state() {
  if (!start_refresh_interval()) co_return {};
  co_return co_await send_step(proto::ImportRequest::QUERY);
}

void JobClient::start_refresh() {
  if (leader_->is_refreshing || !start_refresh_interval()) return;
  leader_->is_refreshing = true;
  send_step(proto::ImportRequest::QUERY).then([leader = leader_](Result<void> result) {
    leader->is_refreshing = false;
    if (!result && !client::is_refusal(result.error().code)) leader->refresh_error = std::move(result.error());
  });
}

Result<void> JobClient::check_job() const {
  if (leader_->refresh_error) return std::unexpected(*leader_->refresh_error);
  if (!get_state()->has_job()) {
    return make_error(ErrorCode::outcome_discarded, "import job {} has ended, and the cluster no longer records how",
                      quote_key(job_.name()));
  }
  if (get_state()->job().state() != proto::ImportJob::ABORTED) return {};
  return make_error(ErrorCode::aborted, "import job {} was aborted, and has imported nothing: {}",
                    quote_key(job_.name()), escape_bytes(get_state()->job().abort_reason()));
}

Future<proto::StagingReply> JobClient::send_staging_request(std::string server_name,
                                                            std::shared_ptr<proto::Message> message) {
  if (is_closed_ || core_->is_closed()) co_return make_cancellation();
  if (staging_error_) co_return std::unexpected(*staging_error_);
  const auto address = get_state()->server_addresses().find(server_name);
  if (address == get_state()->server_addresses().end()) {
    co_return make_error(ErrorCode::unavailable, "table server {} has no address", server_name);
  }
  if (!connections_) connections_.emplace(core_->get_loop(), core_->get_dispatcher().get_connections().get_identity());
  message->mutable_staging_request()->set_job_id(job_id_);
  message->mutable_staging_request()->set_server_name(server_name);
  // The error of a WRITE may be that of a relay server. The FIND of the next attempt identifies it.
  const bool is_direct = message->staging_request().kind() != proto::StagingRequest::WRITE;
  const Instant send_time = get_time();
  const Promise<proto::StagingReply> promise;
  connections_->send_request(address->second, std::move(message),
                             [promise](Result<proto::StagingReply> reply) { promise.set_result(std::move(reply)); });
  Result<proto::StagingReply> reply = co_await promise.get_future();
  if (staging_error_) co_return std::unexpected(*staging_error_);
  if (is_direct && reply) {
    failed_server_detector_.add_success(server_name, get_time());
  } else if (is_direct && failed_server_detector_.add_error(server_name, reply.error().code, send_time, get_time())) {
    report_slow_server(server_name);
  }
  if (!reply && !is_permanent(reply.error().code)) {
    reply.error().message = fmt::format("table server {}: {}", server_name, reply.error().message);
  }
  co_return reply;
}

void JobClient::report_slow_server(const std::string& server_name) {
  if (job_.name().empty() || contains_name(get_state()->job().slow_servers(), server_name)) return;
  if (!leader_->reported_names.insert(server_name).second) return;
  proto::ImportRequest request;
  request.set_slow_server(server_name);
  // After a failure the import continues with that server, and reports it again.
  send_step(proto::ImportRequest::REPORT_SLOW_SERVER, std::move(request))
      .then([leader = leader_, server_name](const Result<void>& /*result*/) {
        leader->reported_names.erase(server_name);
      });
}

Future<void> JobClient::stop_staging(Error error) {
  if (staging_error_) co_return std::unexpected(*staging_error_);
  staging_error_ = error;
  // The caller may be inside a handler of a connection.
  std::ignore = co_await run_on_loop<void>([this]() -> Future<void> {
    if (connections_) connections_->close_connections(*staging_error_);
    co_return {};
  });
  co_return std::unexpected(std::move(error));
}

Future<void> JobClient::acquire_slot(Slots& slots, int max_count) {
  if (slots.used_count == max_count) co_return co_await slots.waiters.emplace_back().get_future();
  ++slots.used_count;
  co_return {};
}

void JobClient::release_slot(Slots& slots) {
  if (slots.waiters.empty()) {
    --slots.used_count;
    return;
  }
  // A direct call would nest as deeply as the queue is long while requests fail at once.
  post_task([waiter = slots.waiters.front()](const Result<void>& /*status*/) { waiter.set_result({}); });
  slots.waiters.pop_front();
}

Future<void> JobClient::acquire_slots(std::vector<std::string> server_names) {
  for (const std::string& name : server_names)
    std::ignore = co_await acquire_slot(server_slots_[name], kMaxServerSlotCount);
  co_return co_await acquire_slot(client_slots_, kMaxClientSlotCount);
}

void JobClient::release_slots(const std::vector<std::string>& server_names) {
  release_slot(client_slots_);
  for (const std::string& name : server_names) release_slot(server_slots_[name]);
}

Instant JobClient::get_time() const { return core_->get_loop().get_time(); }

Instant JobClient::compute_deadline(const Error& cause) const {
  return core_->compute_deadline(timeout_) + (cause.code == ErrorCode::io_error ? kDiskStallAllowance : 0s);
}

Future<void> JobClient::wait_for_retry(Error cause, Instant deadline, Duration delay) {
  if (is_closed_ || core_->is_closed()) co_return make_cancellation();
  if (staging_error_) co_return std::unexpected(*staging_error_);
  if (is_permanent(cause.code)) co_return std::unexpected(std::move(cause));
  const Instant now = core_->get_loop().get_time();
  if (now >= deadline) {
    co_return make_error(ErrorCode::timeout, "no progress for {} s: {}", to_seconds(timeout_), cause.message);
  }
  const Promise<void> promise;
  core_->get_delays().schedule_task(now + delay / 2 + core_->get_loop().draw_jitter(delay),
                                    [promise] { promise.set_result({}); });
  co_return co_await promise.get_future();
}

}  // namespace tillerkv

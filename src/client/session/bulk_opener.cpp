#include "client/session/bulk_opener.h"

#include <deque>

#include "client/session/session_opening.h"
#include "client/session/session_services.h"
#include "protocol/activation.h"

namespace tillerkv::client {
namespace {

// See journal/activation.md. A step takes the client's thread about 0.5 ms, and its requests share one packet.
constexpr std::size_t kOpeningsPerStep = 256;
constexpr Duration kStepInterval = 1ms;

}  // namespace

class BulkOpener::Call final : public LoopStream<SessionResult> {
 public:
  Call(const std::shared_ptr<ClientCore>& core, std::vector<SessionRequest> requests, const SessionOptions& options)
      : LoopStream(core),
        requests_(std::move(requests)),
        options_(options),
        deadline_(core->compute_deadline(options.timeout)) {}

  Instant get_deadline() const { return deadline_; }
  bool has_unstarted_requests() const { return !is_closed() && started_count_ < requests_.size(); }

  void start_opening(BulkOpener& opener) {
    SessionRequest& request = requests_[started_count_++];
    request.cache_ranges.insert(request.cache_ranges.end(), options_.cache_ranges.begin(), options_.cache_ranges.end());
    Result<void> valid = validate_session_arguments(*get_core(), request.client_id, request.cache_ranges, options_);
    if (valid && get_core()->get_loop().get_time() >= deadline_) {
      valid = make_error(ErrorCode::timeout, "the timeout of open_sessions expired before this opening started");
    }
    if (!valid) return add_result(request, std::unexpected(classify_unapplied_error(std::move(valid.error()))));
    opener.start_times_.insert(opener.start_times_.end(), opener.step_time_);
    auto finish_opening = [this, self = shared_from_this(), &opener, &request,
                           start_time = opener.step_time_](Result<Session> result) {
      opener.finish_opening(start_time, result.has_value());
      add_result(request, std::move(result));
    };
    open_session({.core = get_core(),
                  .deadline = deadline_,
                  .callback = std::move(finish_opening),
                  .stop_token = stop_source_.get_token(),
                  .is_in_bulk = true},
                 request.client_id, std::move(request.cache_ranges), options_);
  }

 private:
  void add_result(SessionRequest& request, Result<Session> result) {
    ++finished_count_;
    results_.push_back({std::move(request.client_id), std::move(result)});
    if (is_closed()) handle_close();
    notify_readers();
  }

  std::optional<Result<Batch>> take_batch() override {
    if (results_.empty() && finished_count_ < requests_.size()) return std::nullopt;
    const auto end = results_.begin() + static_cast<std::ptrdiff_t>(std::min(results_.size(), kMaxBatchSize));
    Batch batch(std::move_iterator(results_.begin()), std::move_iterator{end});
    results_.erase(results_.begin(), end);
    return batch;
  }

  void restore_batch(Batch batch) override {
    results_.insert(results_.begin(), std::move_iterator(batch.begin()), std::move_iterator(batch.end()));
  }

  void handle_close() override {
    // An opening that continued could fence a session that the application opens next.
    stop_source_.request_stop();
    for (const SessionResult& result : std::exchange(results_, {})) {
      if (result.session) std::ignore = result.session->close();
    }
  }

  std::vector<SessionRequest> requests_;
  const SessionOptions options_;
  const Instant deadline_;
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
  std::deque<SessionResult> results_;
  std::stop_source stop_source_;
};

void BulkOpener::add_call(std::shared_ptr<Call> call) {
  core_.get_delays().schedule_task(call->get_deadline(), [this] { schedule_step(); });
  if (calls_.empty() && start_times_.empty()) window_ = {};
  calls_.push_back(std::move(call));
  schedule_step();
}

void BulkOpener::finish_opening(Instant start_time, bool is_successful) {
  start_times_.erase(start_times_.find(start_time));
  if (core_.is_closed()) return;
  if (is_successful) window_.record_opening(core_.get_loop().get_time() - start_time, get_node_count());
  schedule_step();
}

void BulkOpener::schedule_step() {
  if (calls_.empty() || std::exchange(is_step_scheduled_, true)) return;
  core_.get_delays().schedule_task(std::max(core_.get_loop().get_time(), step_time_ + kStepInterval), [this] {
    is_step_scheduled_ = false;
    if (!core_.is_closed()) start_openings();
  });
}

std::size_t BulkOpener::get_window_size() const {
  // An engine that is still starting gets the whole initial window of the cluster. Either it starts alone, or the
  // others have no commits either.
  const bool is_starting = core_.get_counters().commit_attempt_count == 0;
  const std::size_t size = window_.get_size(is_starting ? 1 : get_node_count());
  const bool is_overdue = !start_times_.empty() && step_time_ >= *start_times_.begin() + kActivationOverdueDelay;
  return is_overdue ? std::max(size, OpeningWindow::get_overdue_size(get_node_count())) : size;
}

void BulkOpener::start_openings() {
  step_time_ = core_.get_loop().get_time();
  const std::size_t window_size = get_window_size();
  std::size_t started_count = 0;
  for (auto position = calls_.begin(); position != calls_.end();) {
    Call& call = **position;
    while (call.has_unstarted_requests() && (start_times_.size() < window_size || call.get_deadline() <= step_time_)) {
      if (++started_count > kOpeningsPerStep) return schedule_step();
      call.start_opening(*this);
    }
    position = call.has_unstarted_requests() ? std::next(position) : calls_.erase(position);
  }
  core_.get_delays().cancel_task(overdue_task_);
  if (calls_.empty()) return;
  if (const Instant overdue_time = *start_times_.begin() + kActivationOverdueDelay; overdue_time > step_time_) {
    overdue_task_ = core_.get_delays().schedule_task(overdue_time, [this] { schedule_step(); });
  }
}

}  // namespace tillerkv::client

namespace tillerkv {

Stream<SessionResult> Database::open_sessions(std::vector<SessionRequest> requests,
                                              const SessionOptions& options) const {
  const std::shared_ptr<client::ClientCore>& core = owner_->get_core();
  const auto call = std::make_shared<client::BulkOpener::Call>(core, std::move(requests), options);
  // If the client is closed, so is every read of the stream.
  (void)core->start_operation<void, client::Ordering::ordered>([core, call](const Promise<void>& promise) {
    core->get_session_services().bulk_opener.add_call(call);
    promise.set_result({});
  });
  return Stream<SessionResult>(call);
}

}  // namespace tillerkv

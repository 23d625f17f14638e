#include "checker/workload/workload.h"

#include <algorithm>

#include "checker/workload/actions.h"
#include "checker/workload/feeds.h"
#include "checker/workload/imports.h"

namespace tillerkv::checker {
namespace {

constexpr Duration kMinTimerDelay = 200us;
// Arrivals that a stalled loop has missed by more than this are dropped.
constexpr Duration kMaxArrivalLag = 100ms;
constexpr Duration kMaxPollDelay = 50ms;
constexpr double kFeedStartsPerSecond = 50;
constexpr double kEngineGroupStartsPerSecond = 10;

// Starts actions at random times with a given mean rate.
class ArrivalProcess {
 public:
  ArrivalProcess(EventLoop& loop, double rate, std::size_t max_concurrency, std::function<Future<void>()> start_action)
      : loop_(loop),
        rate_(rate),
        max_concurrency_(max_concurrency),
        start_action_(std::move(start_action)),
        timer_(loop.create_timer([this] { start_due_actions(); })) {}

  void start_arrivals() {
    arrival_time_ = loop_.get_time();
    if (rate_ > 0) timer_->start(kMinTimerDelay);
  }
  void stop_arrivals() { timer_->cancel(); }
  std::size_t get_active_count() const { return active_count_; }

 private:
  void start_due_actions() {
    const Instant now = loop_.get_time();
    const Duration max_interval(static_cast<std::int64_t>(std::clamp(2e9 / rate_, 2.0, 1e15)));
    arrival_time_ = std::max(arrival_time_, now - kMaxArrivalLag);
    for (; arrival_time_ <= now; arrival_time_ += loop_.draw_jitter(max_interval)) {
      if (active_count_ >= max_concurrency_) continue;
      ++active_count_;
      start_action_().then([this](const Result<void>&) { --active_count_; });
    }
    timer_->start(std::max(arrival_time_ - now, kMinTimerDelay));
  }

  EventLoop& loop_;
  double rate_;
  std::size_t max_concurrency_;
  std::function<Future<void>()> start_action_;
  std::unique_ptr<Timer> timer_;
  Instant arrival_time_;
  std::size_t active_count_ = 0;
};

}  // namespace

class Workload::Implementation {
 public:
  Implementation(EventLoop& loop, std::vector<Database> databases, WorkloadOptions options, History& history)
      : loop_(loop),
        options_(std::move(options)),
        recorder_(loop, std::move(databases), options_, history),
        game_(recorder_, options_),
        actions_(recorder_, game_, options_),
        action_arrivals_(loop, options_.actions_per_second, options_.max_concurrency,
                         [this] { return actions_.execute_random_action(); }),
        snapshot_arrivals_(loop, options_.leaderless_snapshots_per_second, options_.max_concurrency,
                           [this] { return actions_.read_leaderless_snapshot(); }),
        import_arrivals_(loop, options_.imports_per_second, /*max_concurrency=*/1,
                         [this] { return run_import(recorder_, options_); }),
        feed_arrivals_(loop, options_.feed_count > 0 ? kFeedStartsPerSecond : 0, options_.feed_count,
                       [this] { return run_feed(recorder_, options_, game_.draw_feed_range()); }),
        engine_arrivals_(loop, options_.engine_group_count > 0 ? kEngineGroupStartsPerSecond : 0,
                         options_.engine_group_count, [this] { return actions_.run_engine_group(); }),
        host_arrivals_(loop, options_.actor_set_count > 0 ? kEngineGroupStartsPerSecond : 0, options_.actor_set_count,
                       [this] { return actions_.run_actor_set(); }) {
    if (!options_.get_time) options_.get_time = [&loop] { return loop.get_time().time_since_epoch().count(); };
  }

  void start_actions() {
    action_arrivals_.start_arrivals();
    snapshot_arrivals_.start_arrivals();
    import_arrivals_.start_arrivals();
    feed_arrivals_.start_arrivals();
    engine_arrivals_.start_arrivals();
    host_arrivals_.start_arrivals();
  }

  Future<void> stop_actions(Duration timeout) {
    action_arrivals_.stop_arrivals();
    snapshot_arrivals_.stop_arrivals();
    import_arrivals_.stop_arrivals();
    feed_arrivals_.stop_arrivals();
    engine_arrivals_.stop_arrivals();
    host_arrivals_.stop_arrivals();
    recorder_.set_deadline(loop_.get_time() + timeout);
    while (get_active_count() > 0 && !recorder_.is_expired()) co_await recorder_.sleep_up_to(kMaxPollDelay);
    if (const std::optional<Error>& error = recorder_.get_unexpected_error()) co_return std::unexpected(*error);
    if (!recorder_.is_expired()) co_return {};
    co_return make_error(ErrorCode::timeout, "{} actions did not end within timeout_ms={}", get_active_count(),
                         to_milliseconds(timeout));
  }

  Future<void> finish_actions(Duration timeout) {
    const Result<void> stop_result = co_await stop_actions(timeout);
    Result<void> read_result;
    while (!recorder_.is_expired()) {
      read_result = co_await recorder_.read_snapshot(recorder_.draw_source(), "final_read",
                                                     {.timeout = std::max(options_.timeout, timeout / 4)},
                                                     std::bind_front(&Game::audit_players, &game_));
      if (read_result || read_result.error().code == ErrorCode::application_error) break;
      co_await recorder_.sleep_up_to(kMaxPollDelay);
    }
    co_return stop_result ? read_result : stop_result;
  }

  std::uint64_t get_commit_count() const { return recorder_.get_commit_count(); }

 private:
  std::size_t get_active_count() const {
    return action_arrivals_.get_active_count() + snapshot_arrivals_.get_active_count() +
           import_arrivals_.get_active_count() + feed_arrivals_.get_active_count() +
           engine_arrivals_.get_active_count() + host_arrivals_.get_active_count();
  }

  EventLoop& loop_;
  WorkloadOptions options_;
  Recorder recorder_;
  Game game_;
  Actions actions_;
  ArrivalProcess action_arrivals_;
  ArrivalProcess snapshot_arrivals_;
  ArrivalProcess import_arrivals_;
  ArrivalProcess feed_arrivals_;
  ArrivalProcess engine_arrivals_;
  ArrivalProcess host_arrivals_;
};

Workload::Workload(EventLoop& loop, std::vector<Database> databases, WorkloadOptions options, History& history)
    : implementation_(std::make_unique<Implementation>(loop, std::move(databases), std::move(options), history)) {}

Workload::~Workload() = default;

void Workload::start_actions() { implementation_->start_actions(); }

Future<void> Workload::finish_actions(Duration timeout) { return implementation_->finish_actions(timeout); }

Future<void> Workload::stop_actions(Duration timeout) { return implementation_->stop_actions(timeout); }

std::uint64_t Workload::get_commit_count() const { return implementation_->get_commit_count(); }

}  // namespace tillerkv::checker

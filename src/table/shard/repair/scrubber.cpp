#include "table/shard/repair/scrubber.h"

#include "common/logging.h"

namespace tillerkv {
namespace {

// The first pass, and the one after a failure, starts after one to two of these fractions of the interval.
constexpr int kStartDelayDivisor = 32;
// Before the first repetition of an expedited pass. It doubles up to the interval.
constexpr Duration kMinExpeditedRetryDelay = 10s;

}  // namespace

Scrubber::Scrubber(ScrubPass::Context context, Duration interval, std::function<void()> handle_confirmation)
    : context_(std::move(context)),
      interval_(interval),
      handle_confirmation_(std::move(handle_confirmation)),
      timer_(context_.loop.create_timer([this] { start_background_pass(); })) {
  const Duration delay = interval / kStartDelayDivisor;
  if (interval > Duration::zero()) timer_->start(delay + context_.loop.draw_jitter(delay));
}

void Scrubber::start_pass(ChannelId id, const KeyRange& range, ScrubPass::Callback callback) {
  passes_[id] = std::make_shared<ScrubPass>(context_, std::vector{range}, Duration::zero(), std::move(callback));
}

void Scrubber::expedite_background_pass() {
  if (interval_ == Duration::zero() || expedited_retry_delay_) return;
  timer_->cancel();
  expedited_retry_delay_ = kMinExpeditedRetryDelay;
  start_background_pass();
}

// It starts at a random shard, so that passes that restarts interrupt still cover all keys.
void Scrubber::start_background_pass() {
  const Duration duration = expedited_retry_delay_ ? Duration::zero() : interval_;
  const TopologyPtr topology = context_.state.view.get_value()->layout.topology;
  const std::string start_key =
      topology ? topology->shards(static_cast<int>(context_.loop.draw_random() % topology->shards_size())).begin() : "";
  const auto handle_report = [this, end_time = context_.loop.get_time() + duration,
                              copy_count = context_.state.unconfirmed_copy_count](const proto::ScrubReport& report) {
    const Duration min_delay = interval_ / kStartDelayDivisor;
    timer_->start(report.has_error() ? min_delay : std::max(min_delay, end_time - context_.loop.get_time()));
    if (report.has_error()) LOG_WARNING("the background scrub has ended early: {}", report.error().message());
    if (!report.has_error() && report.counts().skipped_range_count() == 0 &&
        report.counts().disputed_range_count() == 0 && context_.state.unconfirmed_copy_count == copy_count) {
      expedited_retry_delay_.reset();
      handle_confirmation_();
    } else if (expedited_retry_delay_) {
      const Duration delay = std::min(*expedited_retry_delay_, interval_);
      expedited_retry_delay_ = 2 * delay;
      timer_->start(delay);
    }
  };
  background_pass_ = std::make_shared<ScrubPass>(
      context_, std::vector<KeyRange>{{"", start_key}, {start_key, std::string(kKeySpaceEnd)}}, duration,
      handle_report);
}

}  // namespace tillerkv

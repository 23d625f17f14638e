#include "table/shard/repair/scrubber.h"

#include "common/logging.h"

namespace tillerkv {
namespace {

// The first pass, and the one after a failure, starts after one to two of these fractions of the interval.
constexpr int kStartDelayDivisor = 32;

}  // namespace

Scrubber::Scrubber(ScrubPass::Context context, Duration interval)
    : context_(std::move(context)),
      interval_(interval),
      timer_(context_.loop.create_timer([this] { start_background_pass(); })) {
  const Duration delay = interval / kStartDelayDivisor;
  if (interval > Duration::zero()) timer_->start(delay + context_.loop.draw_jitter(delay));
}

void Scrubber::start_pass(ChannelId id, const KeyRange& range, ScrubPass::Callback callback) {
  passes_[id] = std::make_shared<ScrubPass>(context_, std::vector{range}, Duration::zero(), std::move(callback));
}

// It starts at a random shard, so that passes that restarts interrupt still cover all keys.
void Scrubber::start_background_pass() {
  const TopologyPtr topology = context_.state.view.get_value()->layout.topology;
  const std::string start_key =
      topology ? topology->shards(static_cast<int>(context_.loop.draw_random() % topology->shards_size())).begin() : "";
  const auto handle_report = [this, end_time = context_.loop.get_time() + interval_](const proto::ScrubReport& report) {
    const Duration min_delay = interval_ / kStartDelayDivisor;
    timer_->start(report.has_error() ? min_delay : std::max(min_delay, end_time - context_.loop.get_time()));
    if (report.has_error()) LOG_WARNING("the background scrub has ended early: {}", report.error().message());
  };
  background_pass_ = std::make_shared<ScrubPass>(
      context_, std::vector<KeyRange>{{"", start_key}, {start_key, std::string(kKeySpaceEnd)}}, interval_,
      handle_report);
}

}  // namespace tillerkv

#include "client/subscription/range_cache.h"

#include <set>

#include "client/client_core.h"
#include "client/host/actor_names.h"
#include "client/subscription/range_loader.h"
#include "client/subscription/range_subscriber.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

using State = CachedRange::State;

constexpr Duration kStepInterval = 1ms;
constexpr Duration kMinRetryDelay = 4ms;
constexpr int kMaxRetryDoublings = 8;
// After this many failures, about 60 ms of retry delays, nobody should wait for the range.
constexpr int kMaxLoadingFailureCount = 5;
// A resumption that fails sooner was refused, which is no reason to discard the rows.
constexpr Duration kStalledResumeDuration = 500ms;
constexpr Duration kSlowLoadDuration = 250ms;
// Each slow load occupies the link. From this many on, the next one waits, twice as long each time.
constexpr int kMaxSlowLoadCount = 3;
constexpr Duration kSlowLoadRetryDelay = 8s;
// Only another load shows whether an evicted range has shrunk. The delay doubles with each eviction.
constexpr Duration kMinEvictionDelay = 8s;
constexpr Duration kMaxEvictionDelay = 512s;
// The state of a range, its bounds' allocations, and its entries in the tables.
constexpr std::size_t kRangeOverheadBytes = sizeof(RangeState) + 64;
// Loads leave this fraction of the limit free, so that the ranges in use can grow.
constexpr std::size_t kGrowthReserveDivisor = 16;

}  // namespace

// A range subscribes, loads its rows unless every subscription has resumed from its version, and then applies writes.
// Any failure ends its attempt: it keeps its rows at their version, and starts again.
class RangeCache::Implementation final : private RangeSubscriber::Listener, private RangeLoader::Listener {
 public:
  Implementation(const std::shared_ptr<ClientCore>& core, std::size_t limit_bytes)
      : core_(*core),
        owner_(core),
        limit_bytes_(limit_bytes),
        step_timer_(core_.get_loop().create_timer([this] { run_step(); })) {}

  std::size_t get_used_bytes() const { return used_bytes_; }
  bool is_nearly_full() const { return used_bytes_ > limit_bytes_ - 2 * (limit_bytes_ / kGrowthReserveDivisor); }

  RangeState& add_range(KeyRange bounds, Version min_version, CachedRange::Listener& listener) {
    RangeState* equal_range = ranges_.find_equal_range(bounds);
    RangeState& range = equal_range ? *equal_range : ranges_.add_range(std::move(bounds), min_version);
    ++range.reference_count;
    range.listeners.add_listener(&listener);
    if (equal_range) {
      count_probe("cached_range_shared");
    } else if (core_.is_closed()) {
      range.state = State::uncached;
    } else {
      subscriber_.enqueue_range(range);
      schedule_step();
    }
    return range;
  }

  void await_version(RangeState& range, Version version, CachedRange::Listener& listener) {
    if (core_.is_closed()) return;
    waiters_[range.attempt_id % RangeTable::kIdStep].emplace(version, &listener);
    subscriber_.request_version(range, version);
    schedule_step();
  }

  void release_range(RangeState& range) {
    if (--range.reference_count > 0) return;
    waiters_.erase(range.attempt_id % RangeTable::kIdStep);
    subscriber_.cancel_subscriptions(range);
    used_bytes_ -= range.charged_bytes;
    if (range.is_change_queued) *std::ranges::find(changed_ranges_, &range) = nullptr;
    evicted_ids_.erase({range.evicted_bytes, range.suspension_id});
    ranges_.remove_range(range);
    readmit_ranges();
    schedule_step();
  }

  Result<void> handle_reply(ConnectionId connection_id, const proto::SubscriptionReply& reply) {
    Result<void> result = subscriber_.handle_reply(connection_id, reply);
    for (const AttemptId id : std::exchange(buffering_ids_, {})) {
      if (RangeState* range = ranges_.find_range(id)) apply_buffered_writes(*range);
    }
    finish_task();
    return result;
  }

  void schedule_step() {
    if (core_.is_closed() || step_timer_->is_pending() || (!subscriber_.has_work() && !loader_.has_work())) return;
    step_timer_->start(std::max(Duration::zero(), step_time_ + kStepInterval - core_.get_loop().get_time()));
  }

  void close() {
    step_timer_.reset();
    for (std::uint32_t slot = 0; slot < ranges_.get_slot_count(); ++slot) {
      RangeState* range = ranges_.find_slot_range(slot);
      if (!range) continue;
      subscriber_.cancel_subscriptions(*range);
      range->state = State::uncached;
      range->rows.clear_rows();
      std::string().swap(range->buffered_writes);
      update_charge(*range);
    }
  }

 private:
  void run_step() {
    const std::shared_ptr<ClientCore> owner = owner_.lock();
    step_time_ = core_.get_loop().get_time();
    subscriber_.run_step();
    finish_task();
  }

  // Runs once all ranges are consistent again, because a listener may read any of them.
  void finish_task() {
    loader_.start_reads();
    while (!changed_ranges_.empty() && !core_.is_closed()) {
      RangeState* range = changed_ranges_.front();
      changed_ranges_.pop_front();
      if (!range) continue;
      range->is_change_queued = false;
      ++range->reference_count;
      range->listeners.visit_listeners([&](CachedRange::Listener& listener) {
        if (!core_.is_closed()) listener.handle_range_change(*range);
      });
      release_range(*range);
    }
    notify_waiters();
    schedule_step();
  }

  void notify_waiters() {
    std::vector<std::pair<std::uint64_t, CachedRange::Listener*>> ready_waiters;
    for (auto entry = waiters_.begin(); entry != waiters_.end();) {
      auto& [slot, waiters] = *entry;
      const RangeState& range = *ranges_.find_slot_range(slot);
      const Version version = range.is_interrupted() ? std::numeric_limits<Version>::max()
                              : range.is_usable()    ? range.get_version()
                                                     : 0;
      while (!waiters.empty() && waiters.begin()->first <= version) {
        ready_waiters.emplace_back(slot, waiters.extract(waiters.begin()).mapped());
      }
      entry = waiters.empty() ? waiters_.erase(entry) : std::next(entry);
    }
    for (const auto& [slot, listener] : ready_waiters) {
      RangeState* range = ranges_.find_slot_range(slot);
      if (!core_.is_closed() && range && range->listeners.has_listener(listener)) listener->handle_range_change(*range);
    }
  }

  void queue_change(RangeState& range) {
    if (!std::exchange(range.is_change_queued, true)) changed_ranges_.push_back(&range);
  }

  void set_state(RangeState& range, State state) {
    range.is_new = false;
    if (std::exchange(range.state, state) != state) queue_change(range);
  }

  void apply_write(RangeState& range, const SubscribedWrite& write) {
    range.listeners.visit_listeners(
        [&](CachedRange::Listener& listener) { listener.handle_range_write(write.version, write.mutation); });
    if (range.is_usable()) range.rows.apply_mutation(write.mutation);
    range.change_version = std::max(range.change_version, write.version);
    queue_change(range);
  }

  void handle_write(RangeState& range, const SubscribedWrite& write) override {
    if (write.version <= range.base_version) return;
    if (range.is_suspended) return apply_write(range, write);
    if (range.is_usable() && range.subscriptions.size() == 1 && range.is_confirmed()) {
      apply_write(range, write);
    } else if (range.is_usable() || is_safeguard_enabled("cache_writes_during_load")) {
      append_subscribed_write(range.buffered_writes, write);
      if (range.is_usable()) buffering_ids_.insert(range.attempt_id);
    }
    enforce_limit(range);
  }

  void apply_buffered_writes(RangeState& range) {
    if (range.buffered_writes.empty() || !range.is_usable() || !range.is_confirmed()) return;
    const Version version = range.get_version();
    std::string later_writes;
    visit_subscribed_writes(range.buffered_writes, [&](const SubscribedWrite& write) {
      if (write.version <= range.base_version) return;
      if (write.version > version) return append_subscribed_write(later_writes, write);
      apply_write(range, write);
    });
    range.buffered_writes.swap(later_writes);
    if (!range.buffered_writes.empty()) buffering_ids_.insert(range.attempt_id);
    enforce_limit(range);
  }

  void handle_gap(RangeState& range, Version version) override {
    range.base_version = std::max(range.base_version, version);
    if (!range.is_usable()) return;
    count_probe("cached_range_reloaded");
    set_state(range, State::loading);
    range.rows.clear_rows();
    update_charge(range);
  }

  void handle_confirmation(RangeState& range) override {
    if (const auto entry = waiters_.find(range.attempt_id % RangeTable::kIdStep); entry != waiters_.end()) {
      subscriber_.request_version(range, entry->second.rbegin()->first);
    }
    if (range.is_suspended) {
      range.failure_count = 0;
      return range.listeners.visit_listeners([](CachedRange::Listener& listener) { listener.handle_range_load(); });
    }
    if (!range.is_usable()) return loader_.enqueue_range(range);
    count_probe("cached_range_resumed");
    range.failure_count = range.stalled_resume_count = 0;
    apply_buffered_writes(range);
  }

  void handle_loaded_rows(RangeState& range, Version version, bool is_complete) override {
    if (!enforce_limit(range) || !is_complete) return;
    range.base_version = range.change_version = version;
    range.failure_count = range.stalled_resume_count = range.slow_load_count = 0;
    set_state(range, State::usable);
    range.listeners.visit_listeners([](CachedRange::Listener& listener) { listener.handle_range_load(); });
    apply_buffered_writes(range);
    // A range without rows is charged from here on.
    enforce_limit(range);
  }

  void handle_load_failure(RangeState& range, bool is_refused) override {
    if (is_refused) range.load_time = Instant::max();
    handle_interruption(range, /*is_failure=*/true);
  }

  void handle_load_reply() override { finish_task(); }

  void handle_interruption(RangeState& range, bool is_failure) override {
    if (!range.is_usable() && range.load_time <= core_.get_loop().get_time() - kSlowLoadDuration) {
      range.slow_load_count = std::min(range.slow_load_count + 1, kMaxRetryDoublings);
      if (range.slow_load_count >= kMaxSlowLoadCount) {
        return suspend_range(range, kSlowLoadRetryDelay * (1 << (range.slow_load_count - kMaxSlowLoadCount)));
      }
    }
    if (range.can_resume() && !range.is_confirmed() &&
        core_.get_loop().get_time() - range.subscription_time >= kStalledResumeDuration) {
      ++range.stalled_resume_count;
    }
    end_attempt(range);
    if (is_failure) {
      range.split_keys.clear();
      range.failure_count = std::min(range.failure_count + 1, kMaxRetryDoublings + 2);
    }
    if (range.failure_count >= kMaxLoadingFailureCount && !range.is_usable()) set_state(range, State::uncached);
    if (!is_failure || range.failure_count == 1) return subscriber_.enqueue_range(range);
    schedule_retry(range, kMinRetryDelay * (1 << (range.failure_count - 2)));
  }

  void schedule_retry(const RangeState& range, Duration delay) {
    core_.get_delays().schedule_task(core_.get_loop().get_time() + delay, [this, id = range.attempt_id] {
      if (const RangeState* waiting_range = ranges_.find_range(id)) subscriber_.enqueue_range(*waiting_range);
      schedule_step();
    });
  }

  void end_attempt(RangeState& range) {
    range.base_version = range.get_version();
    range.load_time = Instant::max();
    if (!range.is_usable()) range.rows.clear_rows();
    std::string().swap(range.buffered_writes);
    subscriber_.cancel_subscriptions(range);
    range.attempt_id = ranges_.allocate_id(range);
    update_charge(range);
  }

  void update_charge(RangeState& range) {
    std::size_t byte_count = range.rows.get_allocated_bytes();
    if (!range.buffered_writes.empty()) byte_count += range.buffered_writes.capacity();
    if (byte_count > 0 || range.is_usable()) {
      byte_count += kRangeOverheadBytes + range.bounds.begin.size() + range.bounds.end.size();
    }
    used_bytes_ += byte_count - std::exchange(range.charged_bytes, byte_count);
  }

  std::size_t get_load_limit() const { return limit_bytes_ - limit_bytes_ / kGrowthReserveDivisor; }

  // Evicts `range`, and returns false, if it has grown beyond the limit.
  bool enforce_limit(RangeState& range) {
    const std::size_t old_bytes = range.charged_bytes;
    update_charge(range);
    const std::size_t limit = range.is_usable() ? limit_bytes_ : get_load_limit();
    if (used_bytes_ <= limit || range.charged_bytes <= old_bytes) return true;
    // The library's own ranges have no other way to be read.
    if (range.bounds.begin >= kSystemKeyBegin || range.bounds.begin.starts_with(kActorDirectoryPrefix)) return true;
    count_probe("cached_range_evicted");
    range.evicted_bytes = range.charged_bytes;
    range.eviction_delay = std::clamp(2 * range.eviction_delay, kMinEvictionDelay, kMaxEvictionDelay);
    suspend_range(range, range.eviction_delay);
    evicted_ids_.emplace(range.evicted_bytes, range.suspension_id);
    return false;
  }

  // Frees the rows of `range`, and loads them again after `delay`.
  void suspend_range(RangeState& range, Duration delay) {
    set_state(range, State::uncached);
    end_attempt(range);
    range.is_suspended = true;
    range.suspension_id = range.attempt_id;
    subscriber_.enqueue_range(range);
    core_.get_delays().schedule_task(core_.get_loop().get_time() + delay, [this, id = range.suspension_id] {
      if (core_.is_closed()) return;
      end_suspension(id);
      schedule_step();
    });
  }

  void end_suspension(AttemptId suspension_id) {
    RangeState* range = ranges_.find_slot_range(suspension_id);
    if (!range || range->suspension_id != suspension_id || !std::exchange(range->is_suspended, false)) return;
    evicted_ids_.erase({range->evicted_bytes, suspension_id});
    end_attempt(*range);
    subscriber_.enqueue_range(*range);
  }

  // A range that was evicted during its load may need much more than it had. Doubling bounds the wasted reads.
  void readmit_ranges() {
    std::size_t expected_bytes = used_bytes_;
    while (!evicted_ids_.empty() && (expected_bytes += 2 * evicted_ids_.begin()->first) <= get_load_limit()) {
      end_suspension(evicted_ids_.extract(evicted_ids_.begin()).value().second);
    }
  }

  ClientCore& core_;
  std::weak_ptr<ClientCore> owner_;
  std::size_t limit_bytes_;
  std::size_t used_bytes_ = 0;
  RangeTable ranges_;
  RangeSubscriber subscriber_{core_, ranges_, *this};
  RangeLoader loader_{core_, ranges_, *this};
  std::set<AttemptId> buffering_ids_;                        // Usable ranges with buffered writes.
  std::set<std::pair<std::size_t, AttemptId>> evicted_ids_;  // Of suspensions, by evicted_bytes.
  std::deque<RangeState*> changed_ranges_;                   // Their listeners are to be called. Null: removed.
  std::map<std::uint64_t, std::multimap<Version, CachedRange::Listener*>> waiters_;  // By slot.
  Instant step_time_{};
  std::unique_ptr<Timer> step_timer_;
};

RangeCache::RangeCache(const std::shared_ptr<ClientCore>& core, std::size_t limit_bytes)
    : implementation_(std::make_unique<Implementation>(core, limit_bytes)) {}

RangeCache::~RangeCache() = default;

CachedRange& RangeCache::add_range(KeyRange bounds, Version min_version, CachedRange::Listener& listener) {
  return implementation_->add_range(std::move(bounds), min_version, listener);
}

void RangeCache::remove_range(CachedRange& range, CachedRange::Listener& listener) {
  static_cast<RangeState&>(range).listeners.remove_listener(&listener);
  implementation_->release_range(static_cast<RangeState&>(range));
}

bool RangeCache::pause_listener(CachedRange& range, CachedRange::Listener& listener) {
  auto& state = static_cast<RangeState&>(range);
  // A notification holds one reference.
  if (state.reference_count <= 2) return false;
  state.listeners.remove_listener(&listener);
  return true;
}

void RangeCache::resume_listener(CachedRange& range, CachedRange::Listener& listener) {
  static_cast<RangeState&>(range).listeners.add_listener(&listener);
}

void RangeCache::await_version(CachedRange& range, Version version, CachedRange::Listener& listener) {
  implementation_->await_version(static_cast<RangeState&>(range), version, listener);
}

void CachedRange::prefetch_state() const { prefetch_bytes(this, sizeof(RangeState)); }

std::size_t RangeCache::get_used_bytes() const { return implementation_->get_used_bytes(); }
bool RangeCache::is_nearly_full() const { return implementation_->is_nearly_full(); }
void RangeCache::close() { implementation_->close(); }
void RangeCache::handle_activation() { implementation_->schedule_step(); }

Result<void> RangeCache::handle_reply(std::uint64_t connection_id, const proto::SubscriptionReply& reply) {
  return implementation_->handle_reply(connection_id, reply);
}

}  // namespace tillerkv::client

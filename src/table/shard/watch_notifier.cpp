#include "table/shard/watch_notifier.h"

#include <array>

#include "common/test_hooks.h"
#include "protocol/ownership_rows.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 10s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;
// Without registrations, the loop is woken for this many bytes of records.
constexpr std::size_t kWakeupBytes = std::size_t{256} << 10;
constexpr std::size_t kReportsPerStep = 2048;
constexpr Duration kReportInterval = 1ms;

}  // namespace

WatchNotifier::WatchNotifier(Host& host, EventLoop& loop, ShardState& state, const Identity& identity)
    : loop_(loop),
      state_(state),
      server_(host, loop, Service::watch, identity, kIdleTimeout, Role::server,
              {.handle_message = std::bind_front(&WatchNotifier::handle_message, this),
               .handle_close = std::bind_front(&WatchNotifier::handle_close, this)}),
      subscriptions_(loop, server_, *identity.context, point_) {}

void WatchNotifier::publish_records(std::span<const LogRecordPtr> records) {
  const std::lock_guard lock(mutex_);
  if (queued_bytes_ > kMaxQueuedBytes) {
    count_probe("watch_queue_overflowed");
    std::erase_if(events_, [](const Event& event) { return !std::holds_alternative<Revocation>(event); });
    events_.emplace_back(records.back()->get_header().get_point());
    queued_bytes_ = 0;
    return;
  }
  for (const LogRecordPtr& record : records) {
    events_.emplace_back(record);
    queued_bytes_ += record->get_bytes().size();
  }
  if (has_registrations_ || queued_bytes_ >= kWakeupBytes) wake_loop();
}

void WatchNotifier::publish_restart(const CommitPoint& point) { push_event(point); }

void WatchNotifier::notify_change() {
  const std::uint64_t revocation_count = state_.revocation_count;
  if (std::exchange(notified_revocation_count_, revocation_count) == revocation_count) return;
  // The ranges of this moment: a later view may hold a range again, after writes that were copied and not applied.
  push_event(Revocation{revocation_count, state_.view.get_value()->layout.available});
}

void WatchNotifier::push_event(Event event) {
  const std::lock_guard lock(mutex_);
  events_.push_back(std::move(event));
  wake_loop();
}

void WatchNotifier::wake_loop() {
  if (!std::exchange(is_wakeup_posted_, true)) loop_.post([this] { handle_events(); });
}

void WatchNotifier::handle_events() {
  std::vector<Event> events;
  {
    const std::lock_guard lock(mutex_);
    events.swap(events_);
    queued_bytes_ = 0;
    is_wakeup_posted_ = false;
  }
  for (const Event& event : events) std::visit([this](const auto& value) { handle_event(value); }, event);
}

void WatchNotifier::handle_event(const LogRecordPtr& record) {
  const Result<CommitPoint> point = record->get_header().get_point();
  if (const proto::ImportJob* job = record->find_publication()) {
    subscriptions_.add_write(point->version, {MutationType::set, job->begin(), ""}, job->end());
    end_watches(job->begin(), job->end(), point);
    point_ = *point;
    return;
  }
  std::array<std::pair<Version, Mutation>, RangeIndex::kPrefetchKeyCount> writes;
  std::array<std::string_view, RangeIndex::kPrefetchKeyCount> keys;
  std::size_t write_count = 0;
  const auto match_writes = [&] {
    index_.prefetch_paths(std::span(keys).first(write_count));
    subscriptions_.prefetch_paths(std::span(keys).first(write_count));
    for (const auto& [version, mutation] : std::span(writes).first(std::exchange(write_count, 0))) {
      match_write(version, mutation, point);
    }
  };
  record->visit_entries([&](Version version, std::string_view mutations) {
    visit_mutations(mutations, [&](const Mutation& mutation) {
      writes[write_count] = {version, mutation};
      keys[write_count] = mutation.key;
      if (++write_count == writes.size()) match_writes();
    });
  });
  match_writes();
  point_ = *point;
  subscriptions_.handle_point_change();
}

void WatchNotifier::match_write(Version version, const Mutation& mutation, const Result<CommitPoint>& point) {
  const bool is_range = mutation.type == MutationType::clear_range;
  if (is_range && mutation.key >= mutation.operand) return;
  const std::string_view end = is_range ? mutation.operand : "";
  if (!mutation.key.starts_with(kSystemKeyBegin) || mutation.key.starts_with(kSessionIndexPrefix)) {
    subscriptions_.add_write(version, mutation, end);
  }
  if (!index_.is_empty()) end_watches(mutation.key, end, point);
}

void WatchNotifier::handle_event(const CommitPoint& restart_point) {
  end_registrations({"", std::string(kKeySpaceEnd)},
                    format_error(ErrorCode::wrong_shard, "the replica did not match the records through index {}",
                                 restart_point.index));
  point_ = restart_point;
  subscriptions_.clear_history();
}

void WatchNotifier::handle_event(const Revocation& revocation) {
  revocation_count_ = revocation.count;
  const Error error = format_error(ErrorCode::wrong_shard, "the replica no longer holds the watched keys");
  for (auto missing = revocation.remaining.find_missing("", kKeySpaceEnd); missing;
       missing = revocation.remaining.find_missing(missing->end, kKeySpaceEnd)) {
    end_registrations(*missing, error);
  }
}

void WatchNotifier::end_registrations(const KeyRange& range, const Error& error) {
  end_watches(range.begin, range.end, std::unexpected(error));
  if (is_safeguard_enabled("cache_revocation")) subscriptions_.end_subscriptions(range);
}

// A range enters the view after the records through its copy's version are published, so `point_` includes them.
ShardViewPtr WatchNotifier::synchronize_view() {
  // This store precedes taking the events, so that each later one wakes the loop.
  has_registrations_ = true;
  while (true) {
    ShardViewPtr view = state_.view.get_value();
    handle_events();
    if (point_.index == 0) return std::make_shared<ShardView>();
    if (view->revocation_count >= revocation_count_) return view;
  }
}

Result<void> WatchNotifier::handle_message(ChannelId channel_id, Channel& /*channel*/, proto::Message& message) {
  if (!message.has_watch_request() && !message.has_subscription_request()) return reject_message(message);
  Result<void> result = message.has_watch_request()
                            ? handle_watch_request(channel_id, message.watch_request())
                            : subscriptions_.handle_request(channel_id, message.subscription_request(),
                                                            synchronize_view()->layout.available);
  has_registrations_ = !watches_.empty() || subscriptions_.has_streams();
  return result;
}

Result<void> WatchNotifier::handle_watch_request(ChannelId channel_id, const proto::WatchRequest& request) {
  const WatchId id{channel_id, request.id()};
  if (const auto entry = watches_.find(id); entry != watches_.end()) remove_watch(entry);
  if (request.id() == 0) {
    send_reply(id, state_.applied_point.load_point(), /*is_registered=*/false);
  } else if (!request.is_cancellation()) {
    RETURN_IF_ERROR(validate_watched_range(request.begin(), request.end()));
    if (request.begin() == request.end()) return make_error(ErrorCode::invalid_argument, "the watched range is empty");
    const Result<CommitPoint> point = register_watch(id, {request.begin(), request.end()});
    send_reply(id, point, point.has_value());
  }
  return {};
}

Result<CommitPoint> WatchNotifier::register_watch(WatchId id, KeyRange range) {
  RETURN_IF_ERROR(quota_.check_capacity(count_bound_bytes(range)));
  if (!synchronize_view()->layout.available.find_range(range.begin, range.end)) {
    return make_error(ErrorCode::wrong_shard, "the replica does not hold all watched keys");
  }
  quota_.add_watch(count_bound_bytes(range));
  index_.add_range(watches_[id] = {{std::move(range), ++registration_count_}, id});
  return point_;
}

void WatchNotifier::handle_close(ChannelId channel_id) {
  auto entry = watches_.lower_bound({channel_id, 0});
  while (entry != watches_.end() && entry->first.first == channel_id) entry = remove_watch(entry);
  subscriptions_.handle_close(channel_id);
  has_registrations_ = !watches_.empty() || subscriptions_.has_streams();
}

void WatchNotifier::end_watches(std::string_view begin, std::string_view end, const Result<CommitPoint>& result) {
  std::vector<Watch*> matches;
  index_.remove_ranges(begin, end, [&](IndexedRange& match) {
    matches.push_back(static_cast<Watch*>(&match));
    return true;
  });
  if (matches.empty()) return;
  const auto shared_result = std::make_shared<const Result<CommitPoint>>(result);
  for (Watch* watch : matches) {
    if (!result) count_probe("watch_revoked");
    watch->result = shared_result;
    ended_ids_.push_back(watch->id);
  }
  if (!report_timer_->is_pending()) report_timer_->start(Duration::zero());
}

void WatchNotifier::report_ended_watches() {
  for (std::size_t count = 0; count < kReportsPerStep && !ended_ids_.empty(); ++count, ended_ids_.pop_front()) {
    const auto entry = watches_.find(ended_ids_.front());
    if (entry == watches_.end() || !entry->second.result) continue;
    send_reply(entry->first, *entry->second.result, /*is_registered=*/false);
    remove_watch(entry);
  }
  if (!ended_ids_.empty()) report_timer_->start(kReportInterval);
}

WatchNotifier::Watches::iterator WatchNotifier::remove_watch(Watches::iterator entry) {
  if (!entry->second.result) index_.remove_range(entry->second);
  quota_.remove_watch(count_bound_bytes(entry->second.bounds));
  return watches_.erase(entry);
}

void WatchNotifier::send_reply(WatchId id, const Result<CommitPoint>& point, bool is_registered) {
  proto::Message message;
  proto::WatchReply& reply = *message.mutable_watch_reply();
  reply.set_id(id.second);
  reply.set_is_registered(is_registered);
  point ? encode_point(*point, *reply.mutable_point()) : encode_error(point.error(), *reply.mutable_error());
  server_.send_message(id.first, message);
}

}  // namespace tillerkv

#include "table/shard/watch_notifier.h"

#include "common/test_hooks.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr Duration kIdleTimeout = 10s;
constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;

std::size_t count_bound_bytes(const KeyRange& range) { return range.begin.size() + range.end.size(); }

}  // namespace

WatchNotifier::WatchNotifier(Host& host, EventLoop& loop, ShardState& state, const Identity& identity)
    : loop_(loop),
      state_(state),
      server_(host, loop, Service::watch, identity, kIdleTimeout, Role::server,
              {.handle_message = std::bind_front(&WatchNotifier::handle_message, this),
               .handle_close = std::bind_front(&WatchNotifier::handle_close, this)}) {}

void WatchNotifier::publish_records(std::span<const LogRecordPtr> records) {
  if (!has_watches_) return;
  if (queued_bytes_ > kMaxQueuedBytes) {
    count_probe("watch_queue_overflowed");
    if (is_reset_posted_.exchange(true)) return;
    return loop_.post([this] {
      is_reset_posted_ = false;
      retain_watches({}, format_error(ErrorCode::overloaded, "more than {} log bytes await matching", kMaxQueuedBytes));
    });
  }
  std::size_t record_bytes = 0;
  for (const LogRecordPtr& record : records) record_bytes += record->get_bytes().size();
  queued_bytes_ += record_bytes;
  loop_.post([this, record_bytes, queued_records = std::vector(records.begin(), records.end())] {
    for (const LogRecordPtr& record : queued_records) match_record(*record);
    queued_bytes_ -= record_bytes;
  });
}

void WatchNotifier::notify_change() {
  const std::uint64_t revocation_count = state_.revocation_count;
  if (std::exchange(notified_revocation_count_, revocation_count) == revocation_count) return;
  // The ranges of this moment: a later view may hold a range again, after writes that were copied and not applied.
  loop_.post([this, available = state_.view.get_value()->layout.available] {
    retain_watches(available, format_error(ErrorCode::wrong_shard, "the replica no longer holds the watched keys"));
  });
}

Result<void> WatchNotifier::handle_message(ChannelId channel_id, Channel& /*channel*/, proto::Message& message) {
  if (!message.has_watch_request()) return reject_message(message);
  const proto::WatchRequest& request = message.watch_request();
  const WatchId id{channel_id, request.id()};
  if (const auto entry = watches_.find(id); entry != watches_.end()) remove_watch(entry);
  if (request.id() == 0) {
    send_reply(id, state_.applied_point.load_point(), /*is_registered=*/false);
  } else if (!request.is_cancellation()) {
    RETURN_IF_ERROR(validate_watched_range(request.begin(), request.end()));
    const Result<CommitPoint> point = register_watch(id, {request.begin(), request.end()});
    send_reply(id, point, point.has_value());
  }
  return {};
}

Result<CommitPoint> WatchNotifier::register_watch(WatchId id, KeyRange range) {
  RETURN_IF_ERROR(quota_.check_capacity(count_bound_bytes(range)));
  if (!state_.view.get_value()->layout.available.find_range(range.begin, range.end)) {
    return make_error(ErrorCode::wrong_shard, "the replica does not hold all watched keys");
  }
  // This store precedes the load of the applied point, and the apply loop does the reverse: a record is either
  // included in `point` or published.
  has_watches_ = true;
  const CommitPoint point = state_.applied_point.load_point();
  quota_.add_watch(count_bound_bytes(range));
  index_.add_watch(watches_[id] = {id, std::move(range), point.version});
  return point;
}

void WatchNotifier::handle_close(ChannelId channel_id) {
  auto entry = watches_.lower_bound({channel_id, 0});
  while (entry != watches_.end() && entry->first.first == channel_id) entry = remove_watch(entry);
}

void WatchNotifier::match_record(const LogRecord& record) {
  std::vector<const RegisteredWatch*> matches;
  record.visit_entries([&](Version version, std::string_view mutations) {
    visit_mutations(mutations, [&](const Mutation& mutation) {
      matches.clear();
      index_.find_watches(mutation.key, mutation.type == MutationType::clear_range ? mutation.operand : "", matches);
      for (const RegisteredWatch* watch : matches) {
        if (version <= watch->version) continue;
        send_reply(watch->id, record.get_header().get_point(), /*is_registered=*/false);
        remove_watch(watches_.find(watch->id));
      }
    });
  });
}

void WatchNotifier::retain_watches(const AvailableRanges& available, const Error& error) {
  for (auto entry = watches_.begin(); entry != watches_.end();) {
    if (available.find_range(entry->second.range.begin, entry->second.range.end)) {
      ++entry;
      continue;
    }
    count_probe("watch_revoked");
    send_reply(entry->first, std::unexpected(error), /*is_registered=*/false);
    entry = remove_watch(entry);
  }
}

WatchNotifier::Watches::iterator WatchNotifier::remove_watch(Watches::iterator entry) {
  index_.remove_watch(entry->second);
  quota_.remove_watch(count_bound_bytes(entry->second.range));
  if (watches_.size() == 1) has_watches_ = false;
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

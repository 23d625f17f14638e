#include "table/client/lease/replica_progress.h"

#include <algorithm>
#include <utility>

namespace tillerkv {
namespace {

constexpr double kWindowGrowthPerTick = 1.05;

}  // namespace

void ReplicaProgress::match_log(const proto::LogStatus& status, std::span<const proto::EpochSpan> epochs) {
  is_matched = true;
  unacknowledged.clear();
  unacknowledged_bytes = 0;
  sent_commit_index = 0;
  relayed_index = 0;
  fetch_id = 0;
  catch_up.reset();
  feed.reset();
  // A committed prefix always matches, and a replica ignores the epoch that accompanies it.
  sent_index = status.commit_index();
  sent_epoch = 0;
  // An epoch has one writer, so two logs that both hold records of it agree up to the shorter run.
  std::uint64_t replica_end = status.last_index();
  for (auto span = status.epochs().rbegin(); span != status.epochs().rend(); ++span) {
    const auto own = std::ranges::find(epochs, span->epoch(), &proto::EpochSpan::epoch);
    if (own != epochs.end()) {
      const std::uint64_t end = own + 1 == epochs.end() ? replica_end : std::min(replica_end, own[1].first_index() - 1);
      if (end > sent_index) {
        sent_index = end;
        sent_epoch = span->epoch();
      }
      break;
    }
    replica_end = span->first_index() - 1;
  }
  matched_index = sent_index;
}

void ReplicaProgress::record_send(const LogRecord& record, std::string_view source_name) {
  sent_index = record.get_header().index;
  sent_epoch = record.get_header().epoch;
  unacknowledged.push_back({sent_index, record.get_bytes().size(), std::string(source_name)});
  unacknowledged_bytes += record.get_bytes().size();
  if (!source_name.empty()) relayed_index = sent_index;
}

std::string ReplicaProgress::get_awaited_source() const {
  const auto record = std::ranges::find(unacknowledged, received_index + 1, &SentRecord::index);
  return record == unacknowledged.end() ? "" : record->source_name;
}

// sent_epoch stays, because only records after `epoch_start` are relayed.
void ReplicaProgress::rewind_relayed_records() {
  const auto first = std::ranges::find_if(unacknowledged, [this](const SentRecord& record) {
    return record.index > received_index && !record.source_name.empty();
  });
  if (first == unacknowledged.end()) return;
  sent_index = first->index - 1;
  sent_commit_index = relayed_index = 0;
  // Its stream starts after the old position.
  catch_up.reset();
  feed.reset();
  for (auto record = first; record != unacknowledged.end(); ++record) unacknowledged_bytes -= record->bytes;
  unacknowledged.erase(first, unacknowledged.end());
}

void ReplicaProgress::record_reply(const proto::AppendReply& reply, Instant now, std::uint64_t tick_count) {
  durable_index = std::max(durable_index, reply.durable_index());
  while (!unacknowledged.empty() && unacknowledged.front().index <= durable_index) {
    unacknowledged_bytes -= unacknowledged.front().bytes;
    acknowledged_bytes += unacknowledged.front().bytes;
    unacknowledged.pop_front();
  }
  if (feed) feed->record_durable_index(durable_index, now);
  acknowledged_round = std::max(acknowledged_round, reply.round());
  received_index = std::max(received_index, reply.received_index());
  can_relay = reply.can_relay();
  clock.record_reading(reply.unix_time_ms(), now);
  reply_time = now;
  reply_tick = tick_count;
  is_verified = reply.is_verified();
  needs_verification = reply.needs_verification();
  disk_error = reply.has_disk_error() ? std::optional(decode_error(reply.disk_error())) : std::nullopt;
}

bool ReplicaProgress::check_window(std::size_t uncommitted_bytes, const StoreOptions& options) {
  const auto catch_up_bytes =
      static_cast<std::size_t>(catch_up_window_factor * static_cast<double>(options.catch_up_window_bytes));
  const bool is_full =
      unacknowledged_bytes >= std::min(uncommitted_bytes + catch_up_bytes, options.replica_window_bytes);
  was_window_full |= is_full;
  return !is_full;
}

void ReplicaProgress::resize_window(const StoreOptions& options, Instant now) {
  const bool is_limiting = std::exchange(was_window_full, false) && is_responsive(options, now);
  const double factor = catch_up_window_factor * (is_limiting ? kWindowGrowthPerTick : 1 / kWindowGrowthPerTick);
  const double max_factor =
      static_cast<double>(options.replica_window_bytes) / static_cast<double>(options.catch_up_window_bytes);
  catch_up_window_factor = std::max(1.0, std::min(factor, max_factor));
}

}  // namespace tillerkv

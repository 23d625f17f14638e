#include "store/lease/replica_progress.h"

#include <algorithm>

namespace tillerkv {

void ReplicaProgress::align_with(const proto::LogStatus& status, std::span<const proto::EpochSpan> epochs) {
  is_aligned = true;
  unacknowledged.clear();
  unacknowledged_bytes = 0;
  sent_commit_index = 0;
  fetch_id = 0;
  refill.reset();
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
  aligned_index = sent_index;
}

void ReplicaProgress::add_record(const LogRecord& record, proto::AppendRequest& request) {
  request.add_records(record.get_bytes());
  sent_index = record.get_header().index;
  sent_epoch = record.get_header().epoch;
  unacknowledged.push_back({sent_index, record.get_bytes().size()});
  unacknowledged_bytes += record.get_bytes().size();
}

void ReplicaProgress::acknowledge_records(std::uint64_t index) {
  durable_index = std::max(durable_index, index);
  while (!unacknowledged.empty() && unacknowledged.front().index <= durable_index) {
    unacknowledged_bytes -= unacknowledged.front().bytes;
    acknowledged_bytes += unacknowledged.front().bytes;
    unacknowledged.pop_front();
  }
}

}  // namespace tillerkv

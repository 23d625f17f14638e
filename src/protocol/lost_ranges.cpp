#include "protocol/lost_ranges.h"

#include "common/bytes.h"
#include "protocol/import_jobs.h"

namespace tillerkv {

std::vector<KeyRange> list_lost_ranges(const proto::Topology& topology) {
  std::vector<KeyRange> ranges;
  for (int index = 0; index < topology.shards_size(); ++index) {
    const proto::Shard& shard = topology.shards(index);
    if (!shard.is_lost()) continue;
    if (ranges.empty() || ranges.back().end != shard.begin()) ranges.push_back({shard.begin(), ""});
    ranges.back().end = get_shard_end(topology, index);
  }
  return ranges;
}

Error make_lost_range_error(const KeyRange& range) {
  return format_error(ErrorCode::range_lost, "the rows in {} are lost: `drain --force` has given up all their replicas",
                      quote_range(range));
}

Result<void> check_refilled_ranges(const proto::Topology& topology, const proto::ReadRequest& request) {
  const auto is_read = [&](const proto::KeyRange& range) {
    for (ByteReader keys(request.keys()); !keys.is_at_end();) {
      if (const std::string_view key = keys.read_string(); range.begin() <= key && key < range.end()) return true;
    }
    return std::ranges::any_of(request.ranges(), [&](const proto::RangeRequest& scan) {
      return scan.begin() < range.end() && range.begin() < scan.end();
    });
  };
  for (const proto::ImportJob& job : topology.imports()) {
    if (request.version() == 0 || request.version() >= job.version()) continue;
    const auto range = std::ranges::find_if(job.refilled_ranges(), is_read);
    if (range == job.refilled_ranges().end()) continue;
    return make_error(ErrorCode::transaction_too_old, "version {} is below {}, at which the lost range {} was refilled",
                      request.version(), job.version(), quote_range({range->begin(), range->end()}));
  }
  return {};
}

BlockedRangesPtr create_blocked_ranges(const proto::Topology& topology) {
  std::vector<BlockedRanges::Entry> entries;
  for (const proto::ImportJob& job : topology.imports()) {
    if (!is_job_active(job)) continue;
    entries.push_back(
        {get_job_range(job), format_error(ErrorCode::range_reserved,
                                          "the keys in {} are reserved until the import job {} is published or aborted",
                                          quote_range(get_job_range(job)), quote_key(job.name()))});
  }
  for (int index = 0; index < topology.shards_size(); ++index) {
    if (!topology.shards(index).is_lost() || is_shard_reserved(topology, index)) continue;
    const KeyRange range = get_shard_range(topology, index);
    entries.push_back({range, make_lost_range_error(range)});
  }
  if (entries.empty()) return nullptr;
  std::ranges::sort(entries, {}, [](const BlockedRanges::Entry& entry) { return std::string_view(entry.range.begin); });
  auto blocked_ranges = std::make_shared<BlockedRanges>();
  for (BlockedRanges::Entry& entry : entries) blocked_ranges->add_range(std::move(entry));
  return blocked_ranges;
}

}  // namespace tillerkv

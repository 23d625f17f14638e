// The part of ShardWriter that applies the publication of an import.
#include "protocol/operations.h"
#include "table/import/shard_files.h"
#include "table/shard/shard_writer.h"

namespace tillerkv {

// The record's own entry, which clears the range, is not applied. Its topology takes no shard from this server.
Result<void> ShardWriter::apply_publication(const LogRecord& record, TopologyPtr topology) {
  const Version version = record.get_header().last_version;
  const auto is_available = [this](const KeyRange& range) {
    return view_.layout.available.find_range(range.begin, range.end).has_value();
  };
  const Result<PublicationPlan> planned =
      plan_publication(*topology, *record.find_publication(), server_name_, *view_.store, is_available);
  RETURN_IF_ERROR(planned);
  const PublicationPlan& plan = *planned;
  std::string mutations;
  for (const KeyRange& range : plan.unstaged_ranges) {
    // A clear of the missing parts would keep their copy from starting at an earlier version.
    for (const AvailableRanges::Entry& part : view_.layout.available.list_parts(range)) {
      discard_range({part.begin, part.end}, version);
      append_mutation(mutations, {MutationType::clear_range, part.begin, part.end});
    }
  }
  for (const KeyRange& range : plan.cleared_ranges) {
    for (const AvailableRanges::Entry& part : view_.layout.available.list_parts(range)) {
      append_mutation(mutations, {MutationType::clear_range, part.begin, part.end});
    }
  }
  // The files complete a shard that was lost, or was being copied.
  std::vector<KeyRange> completed_ranges = plan.ingestion.ranges;
  std::erase_if(completed_ranges, is_available);
  for (const KeyRange& range : completed_ranges) discard_range(range, version);
  for (const KeyRange& range : completed_ranges) {
    view_.layout.distrusted.remove_range(range);
    view_.layout.available.add_range(range, {version, ++position_.copy_sequence, version}, range.begin);
  }
  position_.point = record.get_header().get_point();
  position_.history_time_ms = record.get_header().history_time_ms;
  assigned_ = get_assigned_ranges(*topology, server_name_);
  view_.layout.topology = std::move(topology);
  append_topology_row(mutations, *view_.layout.topology);
  entries_.push_back({version, mutations});
  RETURN_IF_ERROR(write_entries(plan.ingestion.ranges.empty() ? nullptr : &plan.ingestion));
  if (!plan.ingestion.ranges.empty()) state_.shard_measurements.set_value(std::make_shared<ShardMeasurements>());
  publish_view();
  notify_readers_();
  return {};
}

}  // namespace tillerkv

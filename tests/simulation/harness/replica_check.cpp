#include "tests/simulation/harness/replica_check.h"

#include "common/test_hooks.h"
#include "table/shard/repair/row_page.h"
#include "table/shard/shard_format.h"
#include "tests/simulation/harness/simulation.h"

namespace tillerkv::simulation {
namespace {

std::unique_ptr<RowStore> open_store(MemoryRowState& state) {
  constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();
  return make_memory_row_store_factory(state, {.reply_bytes = kNoLimit, .max_scanned_keys = kNoLimit})(false).value();
}

// The rows of a table server or of the model, and the versions at which each range is readable.
struct RowSource {
  std::string name;
  MemoryRowState state{};
  std::unique_ptr<RowStore> store = open_store(state);
  AvailableRanges available = AvailableRanges::create_whole();
  Version newest_version = 0;
};

// Compares the oldest and the newest version that both hold of each range, and removes it from `uncompared_ranges`.
Result<void> compare_rows(const RowSource& first, const RowSource& second, AvailableRanges& uncompared_ranges) {
  const Version newest_version = std::min(first.newest_version, second.newest_version);
  for (const AvailableRanges::Entry& part : first.available.list_parts({"", std::string(kKeySpaceEnd)})) {
    for (const auto& [begin, end, availability] : second.available.list_parts({part.begin, part.end})) {
      const Version oldest_version = std::max({part.availability.readable_from, availability.readable_from,
                                               first.state.gc_watermark, second.state.gc_watermark});
      if (newest_version == 0 || newest_version < oldest_version) continue;
      for (const Version version : {oldest_version, newest_version}) {
        if (read_page(*first.store, {begin, end}, version).value().rows ==
            read_page(*second.store, {begin, end}, version).value().rows) {
          continue;
        }
        return make_error(ErrorCode::corruption, "I19 VIOLATED: the rows of {} at version {} differ between {} and {}",
                          quote_range({begin, end}), version, first.name, second.name);
      }
      uncompared_ranges.remove_range({begin, end});
    }
  }
  return {};
}

void replay_log(const ClusterMonitor& monitor, RowSource& model) {
  CommitPoint point;
  for (const auto& [index, record] : monitor.get_committed_records()) {
    // The log was trimmed before the monitor had read it.
    if (index != point.index + 1) break;
    point = record->get_header().get_point();
    // The log does not hold imported rows.
    if (const proto::ImportJob* job = record->find_publication())
      model.available.remove_range({job->begin(), job->end()});
    record->visit_entries([&](Version version, std::string_view mutations) {
      const VersionedMutations entry{version, mutations};
      model.store->write_mutations({&entry, 1}, "").value();
    });
  }
  count_probe(point.index == monitor.get_commit_index() ? "model_complete" : "model_incomplete");
  model.newest_version = point.version;
}

}  // namespace

Result<void> check_replicas(SimulatedCluster& cluster, const ClusterMonitor& monitor) {
  std::deque<RowSource> sources;  // Each store refers to its state, so the elements must not move.
  replay_log(monitor, sources.emplace_back("the log"));
  AvailableRanges uncompared_ranges = AvailableRanges::create_whole();
  for (const Machine& table : cluster.get_tables()) {
    RowSource& replica =
        sources.emplace_back(table.name, MemoryRowState{table.rows.rows, table.rows.metadata, table.rows.gc_watermark});
    const ShardPosition position = decode_position(replica.state.metadata).value();
    replica.available = read_layout(*replica.store, position).value().available;
    replica.newest_version = position.point.version;
    for (const RowSource& source : sources) {
      if (&source != &replica) RETURN_IF_ERROR(compare_rows(source, replica, uncompared_ranges));
    }
    const proto::ScrubCounts& counts = monitor.get_shard_status(table).scrub_counts();
    if (counts.divergent_range_count() + counts.disputed_range_count() > 0) {
      return make_error(ErrorCode::corruption, "I19 VIOLATED: a scrub of {} has found differing rows", table.name);
    }
  }
  if (const std::vector<KeyRange> ranges = uncompared_ranges.get_ranges(); !ranges.empty()) {
    return make_error(kNoProgress, "no replica of {} shares a version with another one or with the log",
                      quote_range(ranges.front()));
  }
  return {};
}

}  // namespace tillerkv::simulation

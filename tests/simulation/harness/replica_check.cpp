#include "tests/simulation/harness/replica_check.h"

#include "common/test_hooks.h"
#include "table/shard/repair/row_page.h"
#include "table/shard/shard_format.h"

namespace tillerkv::simulation {
namespace {

std::unique_ptr<RowStore> open_store(MemoryRowState& state) {
  constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();
  return make_memory_row_store_factory(state, {.reply_bytes = kNoLimit, .max_scanned_keys = kNoLimit})(false).value();
}

Result<void> compare_rows(const Machine& table, RowStore& model, Version model_version,
                          const std::vector<KeyRange>& imported_ranges) {
  MemoryRowState state{table.rows.rows, table.rows.metadata, table.rows.gc_watermark};
  const std::unique_ptr<RowStore> store = open_store(state);
  const ShardPosition position = decode_position(state.metadata).value();
  ShardLayout layout = read_layout(*store, position).value();
  for (const KeyRange& range : imported_ranges) layout.available.remove_range(range);
  for (const auto& [begin, end, availability] : layout.available.list_parts({"", std::string(kKeySpaceEnd)})) {
    const Version oldest_version = std::max(availability.readable_from, state.gc_watermark);
    const Version newest_version = std::min(position.point.version, model_version);
    if (newest_version < oldest_version) continue;
    for (const Version version : {oldest_version, newest_version}) {
      count_probe("replica_compared_with_model");
      if (read_page(*store, {begin, end}, version).value().rows ==
          read_page(model, {begin, end}, version).value().rows) {
        continue;
      }
      return make_error(ErrorCode::corruption, "I19 VIOLATED: the rows of {} on {} at version {} differ from the log's",
                        quote_range({begin, end}), table.name, version);
    }
  }
  return {};
}

}  // namespace

Result<void> check_replicas(SimulatedCluster& cluster, const ClusterMonitor& monitor) {
  MemoryRowState model_state;
  const std::unique_ptr<RowStore> model = open_store(model_state);
  std::vector<KeyRange> imported_ranges;  // The log does not hold their rows.
  CommitPoint point;
  for (const auto& [index, record] : monitor.get_committed_records()) {
    // The log was trimmed before the monitor had read it.
    if (index != point.index + 1) break;
    point = record->get_header().get_point();
    if (const proto::ImportJob* job = record->find_publication()) imported_ranges.push_back({job->begin(), job->end()});
    record->visit_entries([&](Version version, std::string_view mutations) {
      const VersionedMutations entry{version, mutations};
      model->write_mutations({&entry, 1}, "").value();
    });
  }
  count_probe(point.index == monitor.get_commit_index() ? "model_complete" : "model_incomplete");
  for (const Machine& table : cluster.get_tables()) {
    RETURN_IF_ERROR(compare_rows(table, *model, point.version, imported_ranges));
    const proto::ScrubCounts& counts = monitor.get_shard_status(table).scrub_counts();
    if (counts.divergent_range_count() + counts.disputed_range_count() > 0) {
      return make_error(ErrorCode::corruption, "I19 VIOLATED: a scrub of {} has found differing rows", table.name);
    }
  }
  return {};
}

}  // namespace tillerkv::simulation

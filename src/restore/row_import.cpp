#include "restore/row_import.h"

#include <xxhash.h>

#include <ranges>
#include <set>

#include "common/bytes.h"
#include "protocol/rows.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

using Block = RowLayout::Block;

constexpr std::uint64_t kSampleKeyCount = 30'000;
// A block ends with the first row beyond this size, so that it fits in one staged file.
constexpr std::uint64_t kTargetBlockBytes = std::uint64_t{14} << 20;

bool is_readable(const ArchivePartition& partition) { return !partition.is_lost && partition.lost_version == 0; }

void sample_blocks(const RowLayout& layout, ImportPlan& plan) {
  plan.sampled_bytes = layout.sum_totals().byte_count + 1;
  const std::uint64_t bytes_per_key = plan.sampled_bytes / std::min(kSampleKeyCount, 16 * layout.blocks.size()) + 1;
  std::uint64_t end_offset = 0;
  for (const Block& block : layout.blocks) {
    end_offset += block.totals.byte_count;
    plan.sample_keys.resize(end_offset / bytes_per_key, block.range.begin);
  }
}

Result<void> scan_partition(const RangeReader& read_range, const KeyRange& range, Transfer& transfer,
                            std::vector<Block>& blocks) {
  blocks = {{range}};
  RETURN_IF_ERROR(read_range(range, [&](std::string_view key, std::string_view value) -> Result<void> {
    if (blocks.back().totals.byte_count >= kTargetBlockBytes) {
      RETURN_IF_ERROR(transfer.add_progress(blocks.back().totals));
      blocks.back().range.end = key;
      blocks.push_back({{std::string(key), range.end}});
    }
    ++blocks.back().totals.row_count;
    blocks.back().totals.byte_count += count_string_bytes(key) + count_string_bytes(value);
    return {};
  }));
  return transfer.add_progress(blocks.back().totals);
}

}  // namespace

RangeReader create_range_reader(const ArchiveReader& archive, Version version) {
  return [&archive, version](const KeyRange& range, const ArchiveReader::RowVisitor& visit_row) {
    return archive.read_rows(range, version, visit_row);
  };
}

TransferTotals RowLayout::sum_totals() const {
  TransferTotals totals;
  for (const Block& block : blocks) {
    totals.row_count += block.totals.row_count;
    totals.byte_count += block.totals.byte_count;
  }
  return totals;
}

Result<RowLayout> scan_partitions(const RangeReader& read_range, std::span<const ArchivePartition> partitions,
                                  TransferOptions options, const RestorePart& part, LostRanges lost_ranges) {
  // The rate limit protects the cluster, which this pass does not use.
  options.max_bytes_per_second = 0;
  Transfer transfer(options, "verified", /*expected_bytes=*/0);
  std::vector<std::vector<Block>> blocks_by_partition(partitions.size());
  RETURN_IF_ERROR(transfer.run_tasks(partitions.size(), [&](std::size_t index) -> Result<void> {
    const ArchivePartition& partition = partitions[index];
    std::vector<Block>& blocks = blocks_by_partition[index];
    const bool is_skipped = partition.is_lost && lost_ranges == LostRanges::skip;
    if (index % part.count == part.index && !is_skipped) {
      return scan_partition(read_range, partition.range, transfer, blocks);
    }
    blocks = {{partition.range, {partition.row_count, partition.byte_count}, /*is_in_part=*/false}};
    return {};
  }));
  RowLayout layout{part};
  for (std::vector<Block>& blocks : blocks_by_partition) std::ranges::move(blocks, std::back_inserter(layout.blocks));
  return layout;
}

Result<Version> import_rows(const Database& database, ImportPlan plan, const RangeReader& read_range,
                            const RowLayout& layout, const TransferOptions& options,
                            const std::function<Result<void>()>& check_reservation) {
  plan.range = {layout.blocks.front().range.begin, layout.blocks.back().range.end};
  plan.first_key = plan.range.begin;
  plan.last_key = plan.range.end;
  plan.part_index = layout.part.index;
  plan.part_count = layout.part.count;
  sample_blocks(layout, plan);
  RETURN_IF_ERROR(abort_outdated_job(database, plan, options.request_timeout));

  std::vector<std::size_t> block_indexes;
  std::uint64_t part_bytes = 0;
  for (std::size_t index = 0; index < layout.blocks.size(); ++index) {
    if (!layout.blocks[index].is_in_part) continue;
    block_indexes.push_back(index);
    part_bytes += layout.blocks[index].totals.byte_count;
  }
  // In key order, all threads would write to the same three servers.
  std::ranges::sort(block_indexes, {}, [](std::size_t index) { return XXH3_64bits(&index, sizeof(index)); });

  const auto produce_sorted_runs = [&](Transfer& transfer, const SortedRunSink& sink) -> Result<void> {
    if (check_reservation) RETURN_IF_ERROR(check_reservation());
    return transfer.run_tasks(block_indexes.size(), [&](std::size_t task_index) -> Result<void> {
      const Block& block = layout.blocks[block_indexes[task_index]];
      std::string rows;
      rows.reserve(block.totals.byte_count);
      RETURN_IF_ERROR(read_range(block.range, [&](std::string_view key, std::string_view value) {
        append_row(rows, key, value);
        return Result<void>();
      }));
      return sink(block_indexes[task_index], std::move(rows));
    });
  };
  Result<ImportResult> result = import_part(database, plan, {part_bytes, produce_sorted_runs}, options);
  RETURN_IF_ERROR(result);
  return result->version;
}

Result<void> abort_outdated_job(const Database& database, const ImportPlan& plan, Duration timeout) {
  Result<proto::ImportReply> imports = blocking::wait_for(query_imports({database, timeout}, plan.job_name));
  RETURN_IF_ERROR(imports);
  const proto::ImportJob& job = imports->job();
  const bool is_resumable = get_job_range(job) == plan.range && plan.has_source_of(job) &&
                            (job.parts().empty() || job.parts(0).fingerprint() == plan.fingerprint);
  if (job.id() != 0 && is_job_active(job) && !is_resumable) {
    RETURN_IF_ERROR(abort_import(database, job.name(), get_job_range(job), timeout));
  }
  return {};
}

std::vector<ArchivePartition> list_lost_partitions(std::span<const ArchivePartition> partitions) {
  std::vector<ArchivePartition> lost;
  for (const ArchivePartition& partition : partitions) {
    if (!partition.is_lost) continue;
    if (lost.empty() || lost.back().range.end != partition.range.begin ||
        lost.back().is_uncopied_import != partition.is_uncopied_import) {
      lost.push_back(partition);
    }
    lost.back().range.end = partition.range.end;
  }
  return lost;
}

Result<std::optional<Version>> find_intact_version(const ArchiveReader& archive, const KeyRange& range) {
  const ArchiveSummary summary = archive.get_summary();
  for (const RestorableInterval& interval : std::views::reverse(summary.partial_intervals)) {
    for (Version end_version = interval.max_version + 1; end_version > interval.min_version;) {
      const Version version = end_version - 1;
      const Result<std::vector<ArchivePartition>> partitions = archive.list_partitions(range, version);
      RETURN_IF_ERROR(partitions);
      for (const ArchivePartition& partition : *partitions) {
        if (!is_readable(partition)) end_version = std::min({end_version, version, partition.lost_version});
      }
      if (end_version > version) return version;
    }
  }
  return std::nullopt;
}

Result<std::vector<IntactRange>> divide_by_intact_version(const ArchiveReader& archive, const KeyRange& range) {
  std::set<std::string> bounds{range.begin, range.end};
  const ArchiveSummary summary = archive.get_summary();
  for (const RestorableInterval& interval : summary.partial_intervals) {
    for (Version end_version = interval.max_version + 1; end_version > interval.min_version;) {
      const Result<std::vector<ArchivePartition>> partitions = archive.list_partitions(range, --end_version);
      RETURN_IF_ERROR(partitions);
      // Continues with the newest version that may hold one of the lost partitions.
      Version next_end_version = 0;
      for (const ArchivePartition& partition : *partitions) {
        if (is_readable(partition)) continue;
        bounds.insert({partition.range.begin, partition.range.end});
        next_end_version = std::max(next_end_version, partition.lost_version);
      }
      end_version = std::min(end_version, next_end_version);
    }
  }
  std::vector<IntactRange> parts;
  for (auto end = std::next(bounds.begin()); end != bounds.end(); ++end) {
    const KeyRange part{*std::prev(end), *end};
    const Result<std::optional<Version>> version = find_intact_version(archive, part);
    RETURN_IF_ERROR(version);
    if (parts.empty() || parts.back().version != *version) parts.push_back({part, *version});
    parts.back().range.end = part.end;
  }
  return parts;
}

Result<std::vector<ArchivePartition>> list_intact_partitions(const ArchiveReader& archive, const KeyRange& range,
                                                             Version version) {
  Result<std::vector<ArchivePartition>> partitions = archive.list_partitions(range, version);
  RETURN_IF_ERROR(partitions);
  const std::vector<ArchivePartition> lost = list_lost_partitions(*partitions);
  if (lost.empty()) return partitions;
  const Result<std::optional<Version>> intact_version = find_intact_version(archive, range);
  RETURN_IF_ERROR(intact_version);
  const bool is_import = lost.front().is_uncopied_import;
  return make_error(ErrorCode::range_lost, "the range {} {} before version {} of the backup{}; {}",
                    quote_range(lost.front().range), is_import ? "was imported" : "was lost", version,
                    is_import ? ", and the writer has not copied the rows of that version" : "",
                    *intact_version ? fmt::format("the newest intact version is {}", **intact_version)
                                    : "none of its versions is intact");
}

}  // namespace tillerkv

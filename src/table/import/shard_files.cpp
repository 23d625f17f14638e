#include "table/import/shard_files.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {

ShardFiles::ShardFiles(std::span<const StagedFile> files, std::uint64_t job_id, const KeyRange& range) {
  for (const StagedFile& file : files) {
    if (file.first_key < range.begin || file.last_key >= range.end) continue;
    const std::optional<StagedName> name = StagedName::parse_name(file.name);
    if (!name || name->job_id != job_id) continue;
    Group& group = name->source == StagedName::kMergedSource ? merged : received;
    group.files.push_back(file);
    group.totals += name->totals;
  }
  for (Group* group : {&received, &merged}) std::ranges::sort(group->files, {}, &StagedFile::first_key);
}

const ShardFiles::Group* ShardFiles::find_sealed_group(const RowTotals& totals) const {
  const auto overlap = [](const StagedFile& left, const StagedFile& right) { return left.last_key >= right.first_key; };
  for (const Group* group : {&merged, &received}) {
    if (group->totals == totals && std::ranges::adjacent_find(group->files, overlap) == group->files.end())
      return group;
  }
  return nullptr;
}

bool is_staging_server(const proto::Shard& shard, std::string_view server_name) {
  return is_shard_assigned(shard, server_name) || contains_name(shard.refill_servers(), server_name);
}

Result<PublicationPlan> plan_publication(const proto::Topology& topology, const proto::ImportJob& job,
                                         std::string_view server_name, RowStore& store,
                                         absl::FunctionRef<bool(const KeyRange&)> is_available) {
  const std::vector<RowTotals> totals = decode_shard_totals(job.shard_totals());
  const auto [first_index, end_index] = find_shard_indexes(topology, get_job_range(job));
  CHECK_EQ(std::ssize(totals), end_index - first_index);
  const Result<std::vector<StagedFile>> files = store.get_staged_files().list_files();
  RETURN_IF_ERROR(files);
  PublicationPlan plan{{.version = job.version()}};
  for (int index = first_index; index < end_index; ++index) {
    if (!is_shard_assigned(topology.shards(index), server_name)) continue;
    const KeyRange range = get_shard_range(topology, index);
    // Every server matches the totals of an empty shard, even after the loss of its disk. An ingestion would complete
    // the shard without its earlier versions.
    if (totals[index - first_index].row_count == 0 && job.has_copy_sources() && !is_available(range)) {
      count_probe("import_shard_cleared");
      plan.cleared_ranges.push_back(range);
      continue;
    }
    const ShardFiles shard_files(*files, job.id(), range);
    const ShardFiles::Group* group = shard_files.find_sealed_group(totals[index - first_index]);
    if (!group && !is_safeguard_enabled("import_totals")) group = &shard_files.merged;
    if (group) {
      count_probe("import_shard_ingested");
      plan.ingestion.ranges.push_back(range);
      std::ranges::transform(group->files, std::back_inserter(plan.ingestion.file_names), &StagedFile::name);
    } else {
      count_probe("import_shard_unstaged");
      LOG_WARNING("the staged files of import job {} for {} are missing; copying those rows from other replicas",
                  quote_key(job.name()), quote_range(range));
      plan.unstaged_ranges.push_back(range);
    }
  }
  return plan;
}

}  // namespace tillerkv

// The staged files of one shard, and their ingestion at a publication.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "protocol/import_jobs.h"
#include "table/rows/row_store.h"

namespace tillerkv {

struct ShardFiles {
  struct Group {
    std::vector<StagedFile> files;  // Ascending by first key.
    RowTotals totals;
  };

  // Selects the files of `job_id` in `range` from `files`.
  ShardFiles(std::span<const StagedFile> files, std::uint64_t job_id, const KeyRange& range);

  // Returns the group whose files are disjoint and have `totals`, or null.
  const Group* find_sealed_group(const RowTotals& totals) const;

  // Each holds a subset of the shard's rows.
  Group received;
  Group merged;
};

bool is_staging_server(const proto::Shard& shard, std::string_view server_name);

// What a server does with its shards when it applies the publication of a job.
struct PublicationPlan {
  Ingestion ingestion;
  std::vector<KeyRange> unstaged_ranges;  // It must copy these from other replicas.
  // Shards without imported rows, of which it lacks a part. It clears the other parts, and copies the missing ones.
  std::vector<KeyRange> cleared_ranges;
};

// `topology` is the one that publishes `job`. After an error, the record must be applied again.
Result<PublicationPlan> plan_publication(const proto::Topology& topology, const proto::ImportJob& job,
                                         std::string_view server_name, RowStore& store,
                                         absl::FunctionRef<bool(const KeyRange&)> is_available);

}  // namespace tillerkv

#pragma once

#include <map>

#include "protocol/import_jobs.h"
#include "tests/simulation/harness/cluster_monitor.h"

namespace tillerkv::simulation {

using ModelRows = std::map<std::string, std::string, std::less<>>;

// The rows of a cluster at every version, from the committed records of its log and the inputs of its imports.
class SourceModel {
 public:
  explicit SourceModel(const ClusterMonitor& monitor) : monitor_(monitor) {}

  // A file import may publish these rows.
  void add_input(ModelRows rows);
  // False if the log was trimmed before the monitor had read it. The other methods require true.
  bool has_all_records() const;
  // Fails unless `rows` are the user rows and client rows at `version`, which ends a batch, outside `lost_ranges`.
  Result<void> check_rows(std::string_view subject, const ModelRows& rows, Version version,
                          std::span<const KeyRange> lost_ranges = {}) const;
  // Fails if a commit through `version` has written to `range` since the last import of it.
  Result<void> check_no_write_after_import(std::string_view subject, const KeyRange& range, Version version) const;

 private:
  ModelRows compute_rows(Version version) const;
  void apply_publication(const proto::ImportJob& job, ModelRows& rows) const;

  const ClusterMonitor& monitor_;
  std::map<RowTotals, ModelRows> inputs_;
  mutable std::map<Version, ModelRows> restored_rows_;  // At the source versions of prefix restores.
};

}  // namespace tillerkv::simulation

#pragma once

#include <optional>

#include "common/restore_state.h"
#include "leader/pipeline/resolver.h"

namespace tillerkv {

// Decides the requests of a standby cluster's followers, for one leadership. Each is conditional on the cursor, so
// copies of a request, and several followers, apply each archived commit once (I21). Performs no I/O.
class ArchiveReplay {
 public:
  explicit ArchiveReplay(Resolver& resolver) : resolver_(resolver) {}

  // Adds the mutations and the cursor of a valid REPLAY step to the open batch.
  Result<void> replay_mutations(const RequestView& request, const RestoreState& state);
  // Only a follower imports into a standby cluster, and it imports into no other cluster.
  Result<void> check_import_step(const proto::AdminRequest& request, const RestoreState& state) const;
  // Moves the cluster's version past that of the rows that a follower's `job` is loading. Every importer reads its job
  // before it publishes it, so no promotion can find those rows at a lower version.
  void handle_import_job(const proto::ImportJob& job, const RestoreState& state);
  // A publication moves the cursor without writing its row.
  void handle_publication() { cursor_.reset(); }
  // Absent unless the newest write is a REPLAY of this leadership.
  const std::optional<proto::StandbyCursor>& get_cursor() const { return cursor_; }

 private:
  Result<void> check_condition(const proto::CursorCondition& condition, const RestoreState& state) const;

  Resolver& resolver_;
  std::optional<proto::StandbyCursor> cursor_;
};

}  // namespace tillerkv

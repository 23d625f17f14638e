#pragma once

#include <functional>

#include "common/restore_state.h"
#include "leader/pipeline/archive_replay.h"

namespace tillerkv {

// Every new leader calls this, since its predecessor may have logged skipped versions and not the batch that skips
// them.
void complete_version_advance(const RestoreState& state, Resolver& resolver);

// Decides one valid restore request into the open batch; the result holds once that batch is committed.
// Every leader knows the restore state without a read. Copies of a request are harmless:
// until the restore is complete nothing else writes, and afterwards only conditional steps change anything.
// `is_loading_clients`: a client row that is being read could later replace a restored one in the cache. `append_state`
// logs the state that the request leads to.
Result<void> execute_restore_step(const RequestView& request, const RestoreState& state, bool is_loading_clients,
                                  Resolver& resolver, ArchiveReplay& replay,
                                  const std::function<Result<void>(const RestoreState&)>& append_state);

}  // namespace tillerkv

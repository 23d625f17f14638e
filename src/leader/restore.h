#pragma once

#include "leader/resolver.h"
#include "store/store.h"

namespace tillerkv {

// Decides one valid restore request into the open batch; the result holds once that batch is committed.
// The restore state is in the topology, so every leader knows it without a read. Copies of a request are harmless:
// until the restore is complete nothing else writes, and afterwards no step changes anything. `is_loading_clients`: a
// client row that is being read could later replace a restored one in the cache.
Result<void> execute_restore_step(const proto::CommitRequest& request, bool is_loading_clients, Resolver& resolver,
                                  Store& store);

}  // namespace tillerkv

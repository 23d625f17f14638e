#pragma once

#include <memory>

#include "store/administration.h"
#include "store/commit_log.h"
#include "store/lease.h"
#include "store/node_registry.h"
#include "store/row_reader.h"
#include "store/subscription_source.h"
#include "store/watch_source.h"

namespace tillerkv {

// A node has one store for each, so that its clients and the cluster's commits do not wait for each other.
enum class StoreUse {
  clients,  // It neither acquires the lease nor follows the log.
  lease,
};

// One event loop's access to the database that holds a cluster's durable state: a lease, a log of commits, and the
// multi-version rows that result from that log.
//
// These rules hold for all the interfaces, and tests/contract checks an implementation against them:
// - All calls and callbacks run on that loop. No method blocks.
// - No method calls a listener or a callback from inside itself, unless its comment says so.
// - The store is destroyed after its host's loops have stopped. That discards the pending callbacks, and releases no
// lease.
// - A getter answers from local state, which may be stale.
class Store {
 public:
  virtual ~Store() = default;

  // The results live as long as the store.
  virtual Lease& get_lease() = 0;
  virtual LogReader& get_log_reader() = 0;
  virtual RowReader& get_row_reader() = 0;
  virtual NodeRegistry& get_node_registry() = 0;
  virtual WatchSource& get_watch_source() = 0;
  virtual Administration& get_administration() = 0;
  // `point` is the newest that the node knows, and outlives the store. A store may poll it, to notice sooner that a
  // source of watches or subscriptions has stalled.
  virtual void observe_known_point(const CommitPoint& /*point*/) {}
  // The result must be destroyed before the store and `listener`.
  virtual std::unique_ptr<SubscriptionSource> create_subscription_source(SubscriptionSource::Listener& listener) = 0;
};

}  // namespace tillerkv

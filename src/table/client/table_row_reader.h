#pragma once

#include <optional>

#include "store/row_reader.h"
#include "table/client/reads/read_router.h"

namespace tillerkv {

// Converts queries to the messages of a ReadRouter and back. It moves the packed lists, and copies none.
class TableRowReader : public RowReader {
 public:
  TableRowReader(EventLoop& loop, const ReplicaDiscovery& discovery) : loop_(loop), discovery_(discovery) {}

  void read_rows(RowQuery query, Callback callback) override;
  void pin_version(Version version) override { open_router().pin_version(version); }

  // The first call connects to the shard replicas. A store that never reads needs no such connections.
  ReadRouter& open_router() { return router_ ? *router_ : router_.emplace(loop_, discovery_); }
  Duration get_unreachable_duration() const { return router_ ? router_->get_unreachable_duration() : Duration(); }
  std::vector<std::string> list_unreached_replicas() const {
    return router_ ? router_->list_unreached_replicas() : std::vector<std::string>();
  }

 private:
  EventLoop& loop_;
  const ReplicaDiscovery& discovery_;
  std::optional<ReadRouter> router_;
};

}  // namespace tillerkv

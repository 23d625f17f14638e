#pragma once

#include <map>
#include <memory>
#include <string>

#include "table/shard/shard_state.h"

namespace tillerkv {

// Keeps the statistics and shard_measurements of a ShardState current. It has its own loop, because the store's
// estimates may block.
class StoreMonitor {
 public:
  StoreMonitor(EventLoop& loop, ShardState& state, std::string server_name);

 private:
  void measure_store();
  void measure_shards(RowStore& store, const proto::Topology& topology);

  EventLoop& loop_;
  ShardState& state_;
  std::string server_name_;
  ShardMeasurements shards_;
  std::map<std::string, std::string> load_split_keys_;  // Of the last round, by `begin`, whether reported or not.
  Instant sample_time_;
  std::uint64_t round_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv

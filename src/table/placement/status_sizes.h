#pragma once

#include <string>
#include <string_view>
#include <unordered_map>

#include "protocol/topology.h"

namespace tillerkv {

// Predicts the size of each server's ShardStatus, which has both bounds of every assigned shard and must fit in a
// frame.
class StatusSizes {
 public:
  // The shard ranges of `topology` must not change while this object is in use.
  explicit StatusSizes(const proto::Topology& topology);

  bool can_add_shard(const std::string& server_name, int shard_index) const;
  void add_shard(const std::string& server_name, int shard_index);
  bool can_split_shard(const proto::Shard& shard) const;
  void add_split(const proto::Shard& shard, std::string_view split_key);

 private:
  struct Size {
    std::size_t bound_bytes = 0;
    std::size_t report_count = 0;
  };

  std::size_t get_bound_bytes(int shard_index) const;
  void add_report(const std::string& server_name, std::size_t bound_bytes);
  void add_reports(const proto::Shard& shard, std::size_t bound_bytes);

  const proto::Topology& topology_;
  std::unordered_map<std::string, Size> sizes_;  // By server name.
};

}  // namespace tillerkv

// Experiment: a node cache of point reads that the leader's broadcast of written keys invalidates.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <vector>

#include "protocol/conversions.h"
#include "protocol/operations.h"
#include "protocol/rows.h"
#include "wire.pb.h"

namespace tillerkv {

class ReadCache {
 public:
  void invalidate_keys(const proto::Announcement& broadcast) {
    const CommitPoint point = decode_point(broadcast.known_point());
    if (broadcast.previous_version() != point_.version) {
      rows_.clear();
      std::ranges::fill(write_versions_, point.version);
    }
    point_ = point;
    for (const std::uint64_t hash : broadcast.written_hashes()) {
      rows_.erase(hash);
      write_versions_[hash % write_versions_.size()] = point.version;
    }
  }

  void fill_row(std::string_view key, std::optional<std::string_view> value, Version version) {
    const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
    if (write_versions_[hash % write_versions_.size()] > version || rows_.size() > 2'000'000) return;
    Row& row = rows_[hash] = {std::string(key), "", version};
    append_optional_value(row.encoded_value, value);
  }

  bool try_read(const proto::ReadRequest& request, proto::ReadReply& reply) {
    if (request.version() != 0 || !request.ranges().empty() || request.known_point().index() > point_.index)
      return false;
    for (ByteReader keys(request.keys()); !keys.is_at_end();) {
      const std::string_view key = keys.read_string();
      const auto row = rows_.find(XXH3_64bits(key.data(), key.size()));
      if (row == rows_.end() || row->second.key != key || row->second.version > point_.version) return false;
      *reply.mutable_values() += row->second.encoded_value;
    }
    reply.set_version(point_.version);
    ++hit_count;
    return true;
  }

  std::uint64_t hit_count = 0;

 private:
  struct Row {
    std::string key;
    std::string encoded_value;
    Version version;
  };

  CommitPoint point_;
  absl::flat_hash_map<std::uint64_t, Row> rows_;
  std::vector<Version> write_versions_ = std::vector<Version>(1 << 16);
};

inline ReadCache read_cache;

}  // namespace tillerkv

#pragma once

#include <memory>

#include "tillerkv/reader.h"

namespace tillerkv {

namespace client {
struct SnapshotRows;
}  // namespace client

inline constexpr Timeout kDefaultCachedSnapshotTimeout = std::chrono::seconds(1);

// The rows of a session's cache_ranges; see Session::get_cached_snapshot. An immutable, thread-safe handle that
// outlives its session. Reads mean what they do in a Reader, and fail with invalid_argument outside cache_ranges.
class CachedSnapshot {
 public:
  explicit CachedSnapshot(std::shared_ptr<const client::SnapshotRows> rows) : rows_(std::move(rows)) {}

  // The rows include every commit through this version, and beyond it only those of the session.
  Version get_version() const;
  Result<std::optional<std::string>> get(std::string_view key) const;
  Result<std::vector<std::optional<std::string>>> get_many(std::span<const std::string> keys) const;
  Result<std::vector<KeyValue>> get_range(std::string_view begin, std::string_view end, std::uint32_t limit = 0,
                                          bool reverse = false) const;

 private:
  std::shared_ptr<const client::SnapshotRows> rows_;
};

}  // namespace tillerkv

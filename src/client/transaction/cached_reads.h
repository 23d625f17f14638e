#pragma once

#include <optional>
#include <vector>

#include "client/session/session_cache.h"
#include "client/transaction/read_ranges.h"

namespace tillerkv::client {

// What a read of a cached session needs before it can continue. A later one takes precedence.
enum class ReadDependency : std::uint8_t { none, servers, pending_commit };

// The reads of one attempt in a cached session, grouped by the version or sequence that they name (I12, L4).
class CachedReads {
 public:
  explicit CachedReads(SessionCache& cache) : cache_(cache) {}

  SessionCache& get_cache() const { return cache_; }
  // The result is valid until the next call.
  ReadRanges& get_group(const ReadOrigin& origin);
  // Unless the result is a dependency, records the read, and sets `value` until the current task ends.
  ReadDependency read_key(std::string_view key, std::optional<std::string_view>& value);

  // Returns the packed ranges of all groups.
  std::string concatenate_groups();
  // Puts the groups in the form that a request needs. Returns nothing if they are too many for one.
  std::optional<TransactionSize> normalize_groups();
  // Follows normalize_groups. `request` has its sequence.
  void encode_reads(proto::CommitRequest& request);

 private:
  struct Group {
    ReadOrigin origin;
    ReadRanges ranges;
  };

  SessionCache& cache_;
  std::vector<Group> groups_;
};

}  // namespace tillerkv::client

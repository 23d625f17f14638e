#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/session/session_cache.h"
#include "client/transaction/read_ranges.h"

namespace tillerkv::client {

// What a read of a cached session needs before it can continue. A later one takes precedence.
enum class ReadDependency : std::uint8_t { none, servers, pending_commit };

// Rows that were read before a call's turn. They lie beneath the overlay, like a cached range (H4).
struct PrefetchedRows {
  bool is_loading = true;
  bool is_awaited = false;  // The call has its turn.
  Version version = 0;
  std::map<std::string, std::optional<std::string>, std::less<>> values;
};

// The reads of one attempt in a cached session, grouped by the version or sequence that they name (I12, L4).
class CachedReads {
 public:
  explicit CachedReads(SessionCache& cache, std::shared_ptr<const PrefetchedRows> prefetched_rows = nullptr)
      : cache_(cache), prefetched_rows_(std::move(prefetched_rows)) {}

  SessionCache& get_cache() const { return cache_; }
  // Returns where a read at `origin` records its ranges, until the next call.
  ReadRanges& record_origin(const ReadOrigin& origin);
  // The same for a read that the function has not made, and which therefore affects no conflict range.
  ReadRanges& get_group(const ReadOrigin& origin);
  // Unless the result is a dependency, records the read, and sets `value` until the current task ends.
  ReadDependency read_key(std::string_view key, std::optional<std::string_view>& value);
  // The servers have answered a read without conflicts at `version` (R6).
  void set_snapshot_version(Version version);
  bool has_snapshot_version() const { return snapshot_version_ != 0; }
  // Makes `range` conflict with every write that any read so far may have missed, or without any read, with those after
  // `default_version`.
  void add_conflict_range(const ReadRange& range, Version default_version);

  // Call once the attempt reads nothing further.
  void free_prefetched_rows() { prefetched_rows_ = nullptr; }

  // Returns the packed ranges of all groups.
  std::string concatenate_groups();
  // Puts the groups in the form that a request needs. Returns nothing if no request can validate them.
  std::optional<TransactionSize> normalize_groups();
  // Follows normalize_groups. `request` has its sequence.
  void encode_reads(proto::CommitRequest& request);

 private:
  struct Group {
    ReadOrigin origin;
    ReadRanges ranges;
  };

  SessionCache& cache_;
  std::shared_ptr<const PrefetchedRows> prefetched_rows_;  // May be null.
  // The lowest version and the lowest sequence that a read has named, or 0.
  std::array<std::uint64_t, 2> oldest_origins_{};
  std::vector<Group> groups_;
  Version snapshot_version_ = 0;
  bool has_opaque_conflict_range_ = false;
};

}  // namespace tillerkv::client

// A commit is pending until the session handles its reply or discards it. A cached read names a version at which it was
// true (I13):
//
//   R1    A cached range holds the committed rows of one version, which its reads name.
//   R2    The session's pending writes overlay all rows, and its committed writes older rows. A read of the overlay
//         names that commit.
//   R3    A read waits for a pending add or versionstamped write to its keys, which could hide another client's write.
//   R4    After a rejection, a range that is behind the reply's version is read from the servers, without a reload
//         (I15).
//   R5    A cached snapshot has all ranges at one version, plus the commits that could have run directly after it.
//   R6    A read without conflicts is not validated, so it trusts neither the overlay nor a range. It waits for the
//         pending writes, and reads the servers at one version. The attempt's other reads name no later version.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "client/session/write_overlay.h"
#include "client/subscription/range_cache.h"
#include "tillerkv/database.h"

namespace tillerkv::client {

// What the reads of a cached session consult: its cached ranges, and the overlay of its own writes (I13).
// Use it only on the loop.
class SessionCache {
 public:
  // `bounds` are valid, and may overlap. Reads use at least `min_version`.
  void add_ranges(RangeCache& cache, std::vector<CacheRange> bounds, Version min_version,
                  CachedRange::Listener& listener);
  // Unless this is called, the ranges last as long as `cache`.
  void remove_ranges(RangeCache& cache, CachedRange::Listener& listener);
  // Also true while a range that another session has loaded is behind the `min_version` of add_ranges.
  bool is_loading() const;
  // True if reads may use every range.
  bool is_readable() const { return std::ranges::all_of(ranges_, &Range::is_readable); }
  // Notifies `listener` once for each shared range that is behind: when it has caught up, or is interrupted.
  void await_min_versions(RangeCache& cache, CachedRange::Listener& listener) const;
  void resume_listener(CachedRange::Listener& listener) const;
  std::size_t get_range_count() const { return ranges_.size(); }
  CachedRange& get_range(std::size_t index) const { return *ranges_[index].rows; }
  // Null if there is none.
  const CachedRange* get_first_range() const { return ranges_.empty() ? nullptr : ranges_.front().rows; }
  // Starts to load what prune_overlay needs.
  void prefetch_overlay() const;

  // Each returns a range that reads may use, or null: the one that contains `key`, or the keys immediately below `end`.
  const CachedRange* find_range(std::string_view key) const;
  const CachedRange* find_range_below(std::string_view end) const;
  WriteOverlay& get_overlay() { return overlay_; }
  // Rows that the servers return at this version or later include every commit of the session that has landed.
  Version get_min_server_version() const { return min_server_version_; }

  // Rows of this version or later, with the overlay's landed commits, are a consistent state (R5).
  Version get_min_snapshot_version() const { return min_snapshot_version_; }
  void raise_min_snapshot_version(Version version) { min_snapshot_version_ = std::max(min_snapshot_version_, version); }

  void add_commit(std::uint64_t sequence, std::string mutations);
  // The oldest pending commit has landed.
  void mark_landed(std::uint64_t sequence, Version version);
  // All further reads use at least `version`, and the session's last commit (R4).
  void raise_min_version(Version version);
  // Removes the landed commits that the cached ranges include. Call it between attempts, whose reads may name them.
  void prune_overlay();
  // The overlay also keeps the commits above `version`, which prefetched rows may lack. 0: none.
  void retain_overlay(Version version) { retained_version_ = version; }

  // A write at `version` has been applied to a range.
  void record_write(Version version);
  // Returns true once for the recorded writes that no commit of the session can explain.
  bool take_foreign_write(bool has_pending_commits);

 private:
  struct Range {
    bool is_readable() const { return rows->is_usable() && rows->get_version() >= min_version; }

    CachedRange* rows;
    Version min_version;  // Below it, the range may lack writes that the overlay no longer has.
  };

  absl::InlinedVector<Range, 2> ranges_;  // Disjoint and ascending.
  WriteOverlay overlay_;
  Version min_server_version_ = 0;
  Version min_snapshot_version_ = 0;
  Version retained_version_ = 0;
  absl::InlinedVector<Version, 2>
      unexplained_versions_;  // Of writes. The reply to a commit may arrive after its writes.
};

}  // namespace tillerkv::client

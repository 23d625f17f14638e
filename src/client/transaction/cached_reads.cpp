#include "client/transaction/cached_reads.h"

#include <limits>

#include "common/test_hooks.h"

namespace tillerkv::client {

ReadRanges& CachedReads::get_group(const ReadOrigin& origin) {
  // The attempt cannot commit any more.
  if (groups_.size() > kMaxReadGroupCount) return groups_.back().ranges;
  const auto group = std::ranges::find(groups_, origin, &Group::origin);
  return group != groups_.end() ? group->ranges : groups_.emplace_back(origin).ranges;
}

ReadRanges& CachedReads::record_origin(const ReadOrigin& origin) {
  std::uint64_t& oldest = oldest_origins_[origin.is_sequence ? 1 : 0];
  if (oldest == 0 || origin.number < oldest) oldest = origin.number;
  return get_group(origin);
}

void CachedReads::set_snapshot_version(Version version) {
  snapshot_version_ = version;
  if (oldest_origins_[0] == 0 || version < oldest_origins_[0]) oldest_origins_[0] = version;
}

// Like a scan, the range is split around the session's own writes, which would otherwise conflict with it (R2).
void CachedReads::add_conflict_range(const ReadRange& range, Version default_version) {
  auto [oldest_version, oldest_sequence] = oldest_origins_;
  if (oldest_version == 0 && oldest_sequence == 0) oldest_version = default_version;
  for (std::string begin(range.begin); begin < range.end;) {
    auto span = cache_.get_overlay().find_span(begin, range.end, /*is_reverse=*/false, oldest_version);
    if (const ReadRange gap{begin, span ? span->begin : range.end}; gap.begin < gap.end) {
      if (oldest_version != 0) get_group({oldest_version}).add_range(gap);
      if (oldest_sequence != 0) get_group({oldest_sequence, /*is_sequence=*/true}).add_range(gap);
    }
    if (!span) return;
    // An own atomic operation can hide a foreign write (R3).
    has_opaque_conflict_range_ |= span->write.kind == WriteOverlay::Write::Kind::opaque;
    get_group(span->write.get_origin()).add_range({span->begin, span->end});
    begin = std::move(span->end);
  }
}

ReadDependency CachedReads::read_key(std::string_view key, std::optional<std::string_view>& value) {
  using Kind = WriteOverlay::Write::Kind;
  const CachedRange* range = cache_.find_range(key);
  const std::optional<std::string>* prefetched_value = nullptr;
  if (range == nullptr && prefetched_rows_) {
    const auto row = prefetched_rows_->values.find(key);
    if (row != prefetched_rows_->values.end()) prefetched_value = &row->second;
  }
  const Version row_version = range != nullptr              ? range->get_version()
                              : prefetched_value != nullptr ? prefetched_rows_->version
                                                            : std::numeric_limits<Version>::max();
  const WriteOverlay::Write* write = cache_.get_overlay().find_write(key);
  if (write != nullptr && write->is_missing_at(row_version)) {
    if (write->kind == Kind::opaque)
      return write->is_pending() ? ReadDependency::pending_commit : ReadDependency::servers;
    value = write->kind == Kind::set ? std::optional(write->value) : std::nullopt;
    record_origin(write->get_origin()).add_range({key});
    return ReadDependency::none;
  }
  if (range == nullptr && prefetched_value == nullptr) return ReadDependency::servers;
  if (range != nullptr) {
    value = range->find_value(key);
  } else {
    count_probe("prefetched_row_read");
    value = *prefetched_value;
  }
  // Without the safeguard, the read names the session's last commit, as if the cache could not be behind.
  const bool is_exact = is_safeguard_enabled("cached_read_version");
  const ReadOrigin origin{is_exact ? row_version : std::max(row_version, cache_.get_min_server_version())};
  record_origin(origin).add_range({key});
  return ReadDependency::none;
}

std::string CachedReads::concatenate_groups() {
  std::string packed;
  for (Group& group : groups_) packed += group.ranges.get_packed();
  return packed;
}

std::optional<TransactionSize> CachedReads::normalize_groups() {
  if (groups_.size() > kMaxReadGroupCount || has_opaque_conflict_range_) return std::nullopt;
  const auto compute_size = [this] {
    TransactionSize size;
    for (const Group& group : groups_) size = size + group.ranges.get_size();
    return size;
  };
  if (const TransactionSize size = compute_size(); size.read_range_count <= kMaxUnsortedReadRangeCount) return size;
  for (Group& group : groups_) group.ranges.remove_duplicates();
  return compute_size();
}

void CachedReads::encode_reads(proto::CommitRequest& request) {
  std::string& reads = *request.mutable_reads();
  for (Group& group : groups_) {
    std::string& packed = group.ranges.get_packed();
    if (packed.empty()) continue;
    ReadOrigin origin = cache_.get_overlay().update_origin(group.origin);
    // R6: rows from a cache that is ahead must also hold at the version of the reads that are not validated.
    if (has_snapshot_version() && !origin.is_sequence) origin.number = std::min(origin.number, snapshot_version_);
    if (&group == &groups_.back() && !origin.is_sequence) {
      request.set_snapshot_version(origin.number);
    } else {
      append_read_group(*request.mutable_read_groups(), request.sequence(), origin, packed.size());
    }
    if (reads.empty()) {
      reads.swap(packed);
    } else {
      reads += packed;
    }
  }
}

}  // namespace tillerkv::client

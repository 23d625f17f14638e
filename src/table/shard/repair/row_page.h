// The unit in which replicas copy and compare rows.
#pragma once

#include <absl/types/span.h>

#include <vector>

#include "repair.pb.h"
#include "table/rows/row_store.h"

namespace tillerkv {

// Above every write, and never below the GC watermark.
inline constexpr Version kLocalReadVersion = ~Version{0} - 1;

// All rows of `range` at one version.
struct RowPage {
  // Removes the keys from `end` on.
  void truncate_range(std::string_view end);

  KeyRange range;
  std::string rows;  // Packed and ascending.
};

// Reads a non-empty prefix of `range`, which ends before any damage. A `row_limit` of 0 is no limit.
Result<RowPage> read_page(RowStore& store, const KeyRange& range, Version version, std::uint32_t row_limit = 0);
// Returns the row count, or protocol_error unless the packed `rows` are ascending and inside `range`.
Result<std::uint32_t> validate_rows(std::string_view rows, const KeyRange& range);
// Appends a `set` for each of the packed `rows`.
void append_row_mutations(std::string& mutations, std::string_view rows);
// Sets the end and the file_patch of `reply`, for a prefix of `range`; see CopyRequest::FILE_PATCH.
Result<void> read_file_patch(RowStore& store, const std::string& file_name, const KeyRange& range, Version version,
                             proto::CopyReply& reply);
// Parses RowChanges::entries, to which the result refers. Returns protocol_error unless they write only to `range`, at
// ascending versions after `base_version` and through `last_version`.
Result<std::vector<VersionedMutations>> parse_changes(std::string_view entries, const KeyRange& range,
                                                      Version base_version, Version last_version);

// A hash tree over a page. A bucket of level N holds the rows whose key hashes share their first 4 * N bits, so both
// replicas form the same buckets without exchanging keys. Its digest is the sum of the digests of its rows.
class PageDigests {
 public:
  using Buckets = absl::Span<const std::uint64_t>;

  static constexpr std::uint32_t kBitsPerLevel = 4;
  static constexpr std::uint32_t kMaxLevel = 8;

  // Requires: `page` is valid.
  PageDigests(RowPage page, std::uint64_t seed);
  PageDigests(const PageDigests&) = delete;
  PageDigests& operator=(const PageDigests&) = delete;

  const RowPage& get_page() const { return page_; }
  // Each `level` is at most kMaxLevel. Level 0 has one bucket, 0.
  std::uint64_t compute_digest(std::uint32_t level, std::uint64_t bucket) const;
  std::vector<std::uint64_t> list_row_digests(std::uint32_t level, Buckets buckets) const;
  // Answers a DIFFERENCE request.
  void compute_difference(const proto::CopyRequest& request, proto::CopyReply& reply) const;
  // Returns the mutations that turn this page into the one from which `reply` was computed.
  std::string build_mutations(const proto::CopyReply& reply) const;

 private:
  struct Row {
    std::uint64_t key_hash;
    std::uint64_t digest;
    std::string_view key;
    std::string_view value;
  };

  std::span<const Row> find_rows(std::uint32_t level, std::uint64_t bucket) const;

  const RowPage page_;
  // Sorted by key_hash at the first use of a level above 0, which equal pages never reach.
  mutable std::vector<Row> rows_;
  mutable bool is_sorted_ = false;
};

}  // namespace tillerkv

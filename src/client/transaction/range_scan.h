#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client.pb.h"
#include "client/transaction/cached_reads.h"
#include "client/transaction/write_index.h"
#include "tillerkv/reader.h"

namespace tillerkv::client {

// What a read consults and updates in its transaction.
struct ReadContext {
  WriteIndex* writes = nullptr;         // Null if nothing has been written.
  ReadRanges* read_ranges = nullptr;    // Null for a snapshot, and for a snapshot read.
  CachedReads* cached_reads = nullptr;  // Set in a cached session, where it replaces read_ranges.
  bool is_snapshot = false;             // See ReadOptions.
};

// One range read: merges stored rows with the transaction's writes, and records exactly the scanned part.
class RangeScan {
 public:
  RangeScan(std::string begin, std::string end, std::uint32_t limit, bool is_reverse, std::size_t max_bytes)
      : begin_(std::move(begin)), end_(std::move(end)), limit_(limit), is_reverse_(is_reverse), max_bytes_(max_bytes) {}

  // Scans as far as possible without stored rows. Returns true if a request is needed.
  bool advance_locally(const ReadContext& context);
  // The same with the cache and the overlay of a cached session.
  ReadDependency advance_in_cache(const ReadContext& context);
  void fill_request(proto::RangeRequest& request);
  // Returns false if `reply` is malformed.
  bool merge_reply(const proto::RangeReply& reply, Version version, const ReadContext& context);
  std::vector<KeyValue> take_rows() { return std::move(rows_); }

 private:
  bool is_full() const { return (limit_ != 0 && rows_.size() >= limit_) || byte_count_ >= max_bytes_; }
  void add_row(KeyValue row) {
    byte_count_ += row.key.size() + row.value.size();
    rows_.push_back(std::move(row));
  }
  // Returns the bound between `key` and the keys that follow it in scan order.
  std::string get_bound_after(std::string_view key) const;
  // Scans up to `bound`, given all the stored rows up to there.
  void scan_segment(std::string_view packed_rows, std::string bound, const ReadContext& context);
  // Scans towards `bound`, and records each part under its own origin (R2). Between the overlay's writes that rows of
  // `row_version` lack, `scan_rows(gap_bound)` scans such rows, or returns false if there are none to scan.
  template <typename ScanRows>
  ReadDependency scan_overlaid_rows(const std::string& bound, Version row_version, const ReadContext& context,
                                    ScanRows scan_rows);
  void scan_cached_rows(const CachedRange& range, const std::string& bound, const ReadContext& context);
  // Scans the part of `packed_rows` that precedes `bound`, and removes it.
  void scan_received_rows(std::string_view& packed_rows, Version version, const std::string& bound,
                          const ReadContext& context);
  // Returns the first stored key that is not masked.
  template <typename WriteIterator>
  std::optional<std::string_view> merge_rows(std::string_view packed_rows, WriteIterator write,
                                             const WriteIterator& last_write, const WriteIndex& index);

  // The part that has not been scanned.
  std::string begin_;
  std::string end_;
  std::uint32_t limit_;
  bool is_reverse_;
  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::uint32_t request_limit_ = 0;
  std::vector<KeyValue> rows_;
};

}  // namespace tillerkv::client

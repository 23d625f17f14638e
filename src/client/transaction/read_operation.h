#pragma once

#include <string>
#include <vector>

#include "client/transaction/range_scan.h"
#include "common/result.h"

namespace tillerkv::client {

// Turns one ReadSet into requests, and their possibly partial replies into its result. Performs no I/O.
// The context's writes must not change between start and the last reply, except by other reads.
class ReadOperation {
 public:
  static Result<void> validate_reads(const ReadSet& reads);

  explicit ReadOperation(ReadSet reads);

  // See ReadOptions.
  bool is_snapshot() const { return context_.is_snapshot; }
  // Answers what the transaction's own writes determine.
  void start_read(const ReadContext& context);
  // In a cached session, call this before each fill_request, unless is_snapshot(). Answers what the cache and the
  // overlay determine.
  ReadDependency read_from_cache();
  // Adds the next keys and ranges to `request`. Returns false if the result is complete.
  bool fill_request(proto::ReadRequest& request);
  Result<void> merge_reply(const proto::ReadReply& reply);
  ReadResult take_result();

 private:
  std::size_t get_value_index(std::size_t key_index) const {
    return value_indexes_.empty() ? key_index : value_indexes_[key_index];
  }
  void set_value(std::size_t value_index, std::string_view key, std::optional<std::string_view> stored_value);
  ReadDependency read_keys_from_cache();

  ReadContext context_;
  ReadResult result_;
  // The packed keys that need their stored value, and their indexes in the result (empty: 0, 1, ...).
  std::string keys_;
  std::vector<std::size_t> value_indexes_;
  std::size_t answered_key_bytes_ = 0;
  std::size_t answered_key_count_ = 0;
  bool needs_cache_lookup_ = true;  // Afterwards, the servers answer all remaining keys.
  std::vector<RangeScan> scans_;
  std::size_t finished_scan_count_ = 0;  // Of the scans at the front.
  std::vector<RangeScan*> requested_scans_;
};

}  // namespace tillerkv::client

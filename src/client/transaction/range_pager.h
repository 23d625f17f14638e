#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "client/transaction/transaction_state.h"

namespace tillerkv::client {

// The state of a RangeIterator. Its public methods are callable from any thread.
class RangePager : public std::enable_shared_from_this<RangePager> {
 public:
  using Rows = std::vector<KeyValue>;

  RangePager(std::shared_ptr<TransactionState> reader, KeyRange range, bool is_reverse, ReadOptions options);

  bool has_next_page() const { return has_next_page_; }
  Future<Rows> read_page();

 private:
  ReadSet make_reads(const KeyRange& range) const;
  void fetch_page();
  void handle_page(Result<ReadResult>&& result);
  void deliver_page();

  const std::shared_ptr<TransactionState> reader_;
  const KeyRange bounds_;
  const bool is_reverse_;
  const ReadOptions options_;
  std::atomic<bool> has_next_page_ = true;
  std::atomic<bool> is_awaited_ = false;

  // Used only on the loop.
  KeyRange unfetched_range_;
  std::uint32_t row_limit_;
  std::size_t page_count_ = 0;
  bool is_fetching_ = false;
  bool has_fetched_all_ = false;
  std::optional<Result<Rows>> page_;  // Fetched, and not yet delivered.
  // Of the last call of read_page.
  std::size_t mutation_offset_ = 0;
  std::optional<Promise<Rows>> promise_;
  std::shared_ptr<Transaction> handle_;  // Its continuation may have a reference to this.
};

}  // namespace tillerkv::client

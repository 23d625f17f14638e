#include "client/transaction/range_pager.h"

namespace tillerkv {
namespace client {
namespace {

constexpr std::size_t kPageBytes = std::size_t{1} << 20;
// Pages double from this size, so a caller that stops early has fetched, and conflicts on, few other rows.
constexpr std::uint32_t kFirstPageRowCount = 128;
constexpr std::uint32_t kMaxPageRowCount = 8192;

}  // namespace

RangePager::RangePager(std::shared_ptr<TransactionState> reader, KeyRange range, bool is_reverse, ReadOptions options)
    : reader_(std::move(reader)),
      bounds_(range),
      is_reverse_(is_reverse),
      options_(options),
      unfetched_range_(std::move(range)),
      row_limit_(kFirstPageRowCount) {}

ReadSet RangePager::make_reads(const KeyRange& range) const {
  ReadSet reads;
  reads.ranges_.push_back({range.begin, range.end, 0, is_reverse_, kPageBytes});
  reads.is_snapshot_ = options_.snapshot;
  return reads;
}

Future<RangePager::Rows> RangePager::read_page() {
  Result<std::size_t> offset = reader_->prepare_read(make_reads(bounds_));
  if (!offset) return make_failed_future<Rows>(std::move(offset.error()));
  if (is_awaited_.exchange(true)) {
    return make_failed_future<Rows>(reader_->record_invalid_call(
        format_error(ErrorCode::invalid_argument, "read_page was called before its previous call had succeeded")));
  }
  reader_->add_caller_read();
  return reader_->start_read_operation<Rows>([self = shared_from_this(), handle = reader_->get_handle(),
                                              offset = *offset](const auto&, Promise<Rows> promise) {
    self->mutation_offset_ = offset;
    self->promise_ = std::move(promise);
    self->handle_ = handle;
    if (self->page_ || self->has_fetched_all_) return self->deliver_page();
    if (!self->is_fetching_) self->fetch_page();
  });
}

void RangePager::fetch_page() {
  is_fetching_ = true;
  ReadSet reads = make_reads(unfetched_range_);
  reads.ranges_.front().limit = row_limit_;
  reader_->start_read(
      std::move(reads), mutation_offset_, reader_->compute_deadline(),
      [self = shared_from_this()](Result<ReadResult>&& result) { self->handle_page(std::move(result)); });
}

void RangePager::handle_page(Result<ReadResult>&& result) {
  is_fetching_ = false;
  if (result) {
    Rows& rows = result->ranges.front();
    std::size_t byte_count = 0;
    for (const KeyValue& row : rows) byte_count += row.key.size() + row.value.size();
    has_fetched_all_ = rows.size() < row_limit_ && byte_count < kPageBytes;
    if (!has_fetched_all_ && is_reverse_) unfetched_range_.end = rows.back().key;
    if (!has_fetched_all_ && !is_reverse_) unfetched_range_.begin = get_successor_key(rows.back().key);
    row_limit_ = std::min<std::size_t>(2 * rows.size(), kMaxPageRowCount);
    // A larger limit would make the servers send rows that the page has no space for.
    if (byte_count > kPageBytes / 2) row_limit_ = std::max<std::size_t>(1, rows.size() * kPageBytes / byte_count);
    page_.emplace(std::move(rows));
  } else {
    page_.emplace(std::unexpect, std::move(result.error()));
  }
  if (promise_) deliver_page();
}

void RangePager::deliver_page() {
  const Promise<Rows> promise = *std::exchange(promise_, std::nullopt);
  const std::shared_ptr<Transaction> handle = std::move(handle_);
  Result<Rows> page = !page_ ? Rows() : *page_ ? *std::exchange(page_, std::nullopt) : *page_;
  has_next_page_ = !has_fetched_all_;
  // Read-ahead starts once the caller has asked for a second page.
  if (page && !has_fetched_all_ && ++page_count_ > 1) fetch_page();
  reader_->remove_caller_read();
  is_awaited_ = false;
  promise.set_result(std::move(page));
}

}  // namespace client

bool RangeIterator::has_next_page() const { return pager_->has_next_page(); }
Future<std::vector<KeyValue>> RangeIterator::read_page() const { return pager_->read_page(); }

RangeIterator Reader::iterate_range(std::string_view begin, std::string_view end, bool reverse,
                                    ReadOptions options) const {
  return RangeIterator(
      std::make_shared<client::RangePager>(state_, KeyRange{std::string(begin), std::string(end)}, reverse, options));
}

}  // namespace tillerkv

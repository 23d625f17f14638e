#include "client/transaction/range_scan.h"

#include "common/keys.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr std::uint32_t kMaxGrownRequestLimit = 1 << 16;

}  // namespace

bool RangeScan::advance_locally(const ReadContext& context) {
  if (context.writes && !is_full() && begin_ < end_) {
    if (const auto* mask = is_reverse_ ? context.writes->find_mask_below(end_) : context.writes->find_mask(begin_)) {
      scan_segment({}, is_reverse_ ? std::max(begin_, mask->first) : std::min(end_, mask->second), context);
    }
  }
  return !is_full() && begin_ < end_;
}

void RangeScan::fill_request(proto::RangeRequest& request) {
  request.set_begin(begin_);
  request.set_end(end_);
  request.set_is_reverse(is_reverse_);
  if (limit_ != 0 && request_limit_ == 0) request_limit_ = limit_ - rows_.size();
  request.set_limit(request_limit_);
}

bool RangeScan::merge_reply(const proto::RangeReply& reply, const ReadContext& context) {
  ByteReader reader(reply.rows());
  std::string_view last_key;
  std::size_t row_count = 0;
  for (; !reader.is_at_end(); ++row_count) {
    last_key = reader.read_string();
    reader.read_string();
  }
  const bool has_reached_limit = request_limit_ != 0 && row_count >= request_limit_;
  std::string bound = reply.has_resume_key() ? reply.resume_key()
                      : has_reached_limit    ? get_bound_after(last_key)
                      : is_reverse_          ? begin_
                                             : end_;
  if (!reader.is_valid() || bound < begin_ || bound > end_) return false;
  if (rows_.empty()) rows_.reserve(row_count);
  scan_segment(reply.rows(), std::move(bound), context);
  // If the scan is not full although the request was, the transaction has cleared some rows, and may have more.
  request_limit_ = has_reached_limit ? std::min(request_limit_, kMaxGrownRequestLimit) * 2 : 0;
  return true;
}

std::string RangeScan::get_bound_after(std::string_view key) const {
  return is_reverse_ ? std::string(key) : get_successor_key(key);
}

template <typename WriteIterator>
std::optional<std::string_view> RangeScan::merge_rows(std::string_view packed_rows, WriteIterator write,
                                                      const WriteIterator& last_write, const WriteIndex& index) {
  std::optional<std::string_view> first_stored_key;
  const auto append_write = [&](std::string_view stored_value) {
    rows_.push_back({write->first, write->second.resolve_value(stored_value)});
    ++write;
  };
  for (ByteReader reader(packed_rows); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    const std::string_view value = reader.read_string();
    if (index.find_mask(key)) continue;
    while (!is_full() && write != last_write && (is_reverse_ ? write->first > key : write->first < key)) {
      append_write({});
    }
    if (is_full()) break;
    if (!first_stored_key) first_stored_key = key;
    if (write != last_write && write->first == key) {
      append_write(value);
    } else {
      rows_.push_back({std::string(key), std::string(value)});
    }
  }
  while (!is_full() && write != last_write) append_write({});
  return first_stored_key;
}

void RangeScan::scan_segment(std::string_view packed_rows, std::string bound, const ReadContext& context) {
  static const WriteIndex empty_index;
  const WriteIndex& index = context.writes ? *context.writes : empty_index;
  const std::string& begin = is_reverse_ ? bound : begin_;
  const std::string& end = is_reverse_ ? end_ : bound;
  const std::size_t old_row_count = rows_.size();
  const auto low = index.get_writes().lower_bound(begin);
  const auto high = index.get_writes().lower_bound(end);
  const std::optional<std::string_view> first_stored_key =
      is_reverse_ ? merge_rows(packed_rows, std::reverse_iterator(high), std::reverse_iterator(low), index)
                  : merge_rows(packed_rows, low, high, index);
  if (is_full()) bound = get_bound_after(rows_.back().key);

  if (context.read_ranges && is_safeguard_enabled("gap_conflicts")) {
    index.visit_stored_parts(begin, end, [&](std::string_view part_begin, std::string_view part_end) {
      context.read_ranges->add_range({part_begin, part_end});
    });
  } else if (context.read_ranges) {
    for (std::size_t row = old_row_count; row < rows_.size(); ++row) context.read_ranges->add_range({rows_[row].key});
  }

  // Masking the gap before the first row joins it to adjacent clears. A loop that reads and clears the first row then
  // skips all the rows that it has cleared in one step.
  if (context.writes && is_reverse_) {
    context.writes->add_mask(first_stored_key ? get_successor_key(*first_stored_key) : begin, end);
  } else if (context.writes) {
    context.writes->add_mask(begin, first_stored_key.value_or(end));
  }
  (is_reverse_ ? end_ : begin_) = std::move(bound);
}

}  // namespace tillerkv::client

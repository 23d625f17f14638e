#include "client/transaction/range_scan.h"

#include <limits>

#include "common/keys.h"
#include "common/test_hooks.h"
#include "protocol/rows.h"

namespace tillerkv::client {
namespace {

constexpr std::uint32_t kMaxGrownRequestLimit = 1 << 16;

// Returns the context in which the reads of a cached session name `origin`.
ReadContext name_origin(const ReadContext& context, const ReadOrigin& origin) {
  return {.writes = context.writes, .read_ranges = &context.cached_reads->record_origin(origin)};
}

}  // namespace

bool RangeScan::advance_locally(const ReadContext& context) {
  if (context.writes && !is_full() && begin_ < end_) {
    if (const auto* mask = is_reverse_ ? context.writes->find_mask_below(end_) : context.writes->find_mask(begin_)) {
      scan_segment({}, is_reverse_ ? std::max(begin_, mask->first) : std::min(end_, mask->second), context);
    }
  }
  return !is_full() && begin_ < end_;
}

template <typename ScanRows>
ReadDependency RangeScan::scan_overlaid_rows(const std::string& bound, Version row_version, const ReadContext& context,
                                             ScanRows scan_rows) {
  using Kind = WriteOverlay::Write::Kind;
  WriteOverlay& overlay = context.cached_reads->get_cache().get_overlay();
  const std::string& begin = is_reverse_ ? bound : begin_;
  const std::string& end = is_reverse_ ? end_ : bound;
  while (!is_full() && begin < end) {
    std::optional<WriteOverlay::Span> span = overlay.find_span(begin, end, is_reverse_, row_version);
    if (!span || (is_reverse_ ? span->end < end : begin < span->begin)) {
      if (!scan_rows(!span ? bound : is_reverse_ ? span->end : span->begin)) return ReadDependency::servers;
    } else if (span->write.kind == Kind::opaque) {
      return span->write.is_pending() ? ReadDependency::pending_commit : ReadDependency::servers;
    } else {
      std::string row;
      if (span->write.kind == Kind::set) append_row(row, span->begin, span->write.value);
      scan_segment(row, std::move(is_reverse_ ? span->begin : span->end),
                   name_origin(context, span->write.get_origin()));
    }
  }
  return ReadDependency::none;
}

ReadDependency RangeScan::advance_in_cache(const ReadContext& context) {
  const SessionCache& cache = context.cached_reads->get_cache();
  ReadDependency dependency = ReadDependency::none;
  while (dependency == ReadDependency::none && advance_locally(context)) {
    const CachedRange* range = is_reverse_ ? cache.find_range_below(end_) : cache.find_range(begin_);
    if (range == nullptr) {
      // The rows that the servers will return lack only pending writes.
      return scan_overlaid_rows(is_reverse_ ? begin_ : end_, std::numeric_limits<Version>::max(), context,
                                [](const std::string& /*gap_bound*/) { return false; });
    }
    const KeyRange& bounds = range->get_bounds();
    dependency = scan_overlaid_rows(is_reverse_ ? std::max(begin_, bounds.begin) : std::min(end_, bounds.end),
                                    range->get_version(), context, [&](const std::string& gap_bound) {
                                      scan_cached_rows(*range, gap_bound, context);
                                      return true;
                                    });
  }
  return dependency;
}

void RangeScan::scan_cached_rows(const CachedRange& range, const std::string& bound, const ReadContext& context) {
  struct {
    std::string packed_rows;
    std::size_t remaining_count;
    std::optional<std::string> bound;
  } segment{.remaining_count = limit_ != 0 ? limit_ - rows_.size() : std::numeric_limits<std::size_t>::max()};
  range.scan_rows(is_reverse_ ? bound : begin_, is_reverse_ ? end_ : bound, is_reverse_,
                  [this, &segment](std::string_view key, std::string_view value) {
                    append_row(segment.packed_rows, key, value);
                    if (--segment.remaining_count == 0 || segment.packed_rows.size() >= max_bytes_)
                      segment.bound = get_bound_after(key);
                    return !segment.bound;
                  });
  scan_segment(segment.packed_rows, std::move(segment.bound).value_or(bound),
               name_origin(context, {range.get_version()}));
}

void RangeScan::scan_received_rows(std::string_view& packed_rows, Version version, const std::string& bound,
                                   const ReadContext& context) {
  // Returns the leading rows that precede `limit` in scan order, and removes them.
  const auto take_rows_before = [&](std::string_view limit) {
    std::size_t size = 0;
    for (ByteReader reader(packed_rows); !reader.is_at_end();
         size = packed_rows.size() - reader.get_remaining().size()) {
      if ((reader.read_string() < limit) == is_reverse_) break;
      reader.read_string();
    }
    return std::exchange(packed_rows, packed_rows.substr(size)).substr(0, size);
  };
  // The overlay has replaced these.
  take_rows_before(is_reverse_ ? end_ : begin_);
  scan_segment(take_rows_before(bound), bound, name_origin(context, {version}));
}

void RangeScan::fill_request(proto::RangeRequest& request) {
  request.set_begin(begin_);
  request.set_end(end_);
  request.set_is_reverse(is_reverse_);
  if (limit_ != 0 && request_limit_ == 0) request_limit_ = limit_ - rows_.size();
  request.set_limit(request_limit_);
}

bool RangeScan::merge_reply(const proto::RangeReply& reply, Version version, const ReadContext& context) {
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
  if (context.cached_reads != nullptr) {
    // The rows after a write that only the servers can resolve are requested again.
    std::string_view packed_rows = reply.rows();
    scan_overlaid_rows(bound, version, context, [&](const std::string& gap_bound) {
      scan_received_rows(packed_rows, version, gap_bound, context);
      return true;
    });
  } else {
    scan_segment(reply.rows(), std::move(bound), context);
  }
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
  const auto append_write = [&](std::optional<std::string_view> stored_value) {
    add_row({write->first, write->second.resolve_value(stored_value)});
    ++write;
  };
  for (ByteReader reader(packed_rows); !reader.is_at_end();) {
    const std::string_view key = reader.read_string();
    const std::string_view value = reader.read_string();
    if (index.find_mask(key)) continue;
    while (!is_full() && write != last_write && (is_reverse_ ? write->first > key : write->first < key)) {
      append_write(std::nullopt);
    }
    if (is_full()) break;
    if (!first_stored_key) first_stored_key = key;
    if (write != last_write && write->first == key) {
      append_write(value);
    } else {
      add_row({std::string(key), std::string(value)});
    }
  }
  while (!is_full() && write != last_write) append_write(std::nullopt);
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
  // skips all the rows that it has cleared in one step. A later read adds no conflict range for a masked gap.
  if (context.writes && !context.is_snapshot && is_reverse_) {
    context.writes->add_mask(first_stored_key ? get_successor_key(*first_stored_key) : begin, end);
  } else if (context.writes && !context.is_snapshot) {
    context.writes->add_mask(begin, first_stored_key.value_or(end));
  }
  (is_reverse_ ? end_ : begin_) = std::move(bound);
}

}  // namespace tillerkv::client

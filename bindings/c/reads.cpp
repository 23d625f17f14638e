#include "futures.h"

namespace tillerkv::c_api {
namespace {

std::optional<TrackedTransaction> get_transaction(const TrackedTransaction& transaction) { return transaction; }
std::optional<TrackedTransaction> get_transaction(const Snapshot& /*snapshot*/) { return std::nullopt; }

// Wraps `read(cached_snapshot)` or `read(reader, ReadOptions)`.
template <typename Read, typename Convert = DefaultConversion>
tillerkv_future* start_read(tillerkv_handle reader, bool is_snapshot, Read read, Convert convert = {}) {
  return start_operation<TrackedTransaction, Snapshot, CachedSnapshot>(reader, [&]<typename T>(const T& object) {
    if constexpr (std::is_same_v<T, CachedSnapshot>) {
      return wrap_result(read(object), convert);
    } else {
      return track_read(wrap_future(read(object, ReadOptions{is_snapshot}), convert), get_transaction(object));
    }
  });
}

struct CombinedRead {
  Future<ReadResult> operator()(const Reader& reader, ReadOptions options) const {
    ReadSet reads;
    for (const tillerkv_bytes key : keys) reads.add_key(parse_bytes(key));
    for (const tillerkv_range& range : ranges) {
      reads.add_range(parse_bytes(range.begin), parse_bytes(range.end), range.limit, range.is_reverse);
    }
    return reader.read(std::move(reads), options);
  }

  Result<ReadResult> operator()(const CachedSnapshot& snapshot) const {
    ReadResult result;
    for (const tillerkv_bytes key : keys) {
      auto value = snapshot.get(parse_bytes(key));
      RETURN_IF_ERROR(value);
      result.values.push_back(std::move(*value));
    }
    for (const tillerkv_range& range : ranges) {
      auto rows = snapshot.get_range(parse_bytes(range.begin), parse_bytes(range.end), range.limit, range.is_reverse);
      RETURN_IF_ERROR(rows);
      result.ranges.push_back(std::move(*rows));
    }
    return result;
  }

  std::span<const tillerkv_bytes> keys;
  std::span<const tillerkv_range> ranges;
};

void convert_read_result(ResultBuilder& builder, const ReadResult& result) {
  const auto convert_rows = [&](const std::vector<KeyValue>& rows) {
    return tillerkv_rows{builder.create_views(rows), rows.size()};
  };
  builder.set_element(
      tillerkv_read_result{builder.create_views(result.values), builder.create_array(result.ranges, convert_rows)});
}

// Wraps `watch(reader, WatchOptions)`.
template <typename Watch>
tillerkv_future* start_watch(tillerkv_handle reader, tillerkv_timeout timeout, Watch watch) {
  return start_operation<TrackedTransaction, Snapshot>(reader, [&](const auto& object) {
    const std::stop_source stop_source;
    if (const std::optional<TrackedTransaction> transaction = get_transaction(object)) {
      const std::lock_guard lock(transaction->activity->mutex);
      transaction->activity->watches.push_back(stop_source);
    }
    return wrap_wait(timeout, [&](const WatchOptions& options) { return watch(object, options); }, {}, stop_source);
  });
}

}  // namespace

extern "C" {

tillerkv_future* tillerkv_get(tillerkv_handle reader, tillerkv_bytes key, bool is_snapshot) {
  return start_read(reader, is_snapshot,
                    [&](const auto& object, auto... options) { return object.get(parse_bytes(key), options...); });
}

tillerkv_future* tillerkv_get_range(tillerkv_handle reader, tillerkv_range range, bool is_snapshot) {
  return start_read(reader, is_snapshot, [&](const auto& object, auto... options) {
    return object.get_range(parse_bytes(range.begin), parse_bytes(range.end), range.limit, range.is_reverse,
                            options...);
  });
}

tillerkv_future* tillerkv_read(tillerkv_handle reader, const tillerkv_bytes* keys, size_t key_count,
                               const tillerkv_range* ranges, size_t range_count, bool is_snapshot) {
  return start_read(reader, is_snapshot, CombinedRead{{keys, key_count}, {ranges, range_count}}, &convert_read_result);
}

tillerkv_future* tillerkv_iterate_range(tillerkv_handle reader, tillerkv_bytes begin, tillerkv_bytes end,
                                        bool is_reverse, bool is_snapshot) {
  return start_operation<TrackedTransaction, Snapshot>(reader, [&](const auto& object) {
    return wrap_object(PageReader{object.iterate_range(parse_bytes(begin), parse_bytes(end), is_reverse, {is_snapshot}),
                                  get_transaction(object)});
  });
}

tillerkv_future* tillerkv_read_page(tillerkv_handle iterator) {
  return start_operation<PageReader>(iterator, [&](const PageReader& object) {
    if (!object.pages.has_next_page()) return wrap_result<void>({});
    tillerkv_future* future = track_read(wrap_future(object.pages.read_page()), object.transaction);
    future->reading_iterator = iterator;
    // A further read would skip the rows of the cancelled one.
    return set_cancellation(future, [future, iterator] {
      tillerkv_release_handle(iterator);
      future->completion->complete_as_cancelled();
    });
  });
}

tillerkv_future* tillerkv_watch(tillerkv_handle reader, tillerkv_bytes key, tillerkv_timeout timeout) {
  return start_watch(reader, timeout, [&](const Reader& object, const WatchOptions& options) {
    return object.watch(parse_bytes(key), options);
  });
}

tillerkv_future* tillerkv_watch_range(tillerkv_handle reader, tillerkv_bytes begin, tillerkv_bytes end,
                                      tillerkv_timeout timeout) {
  return start_watch(reader, timeout, [&](const Reader& object, const WatchOptions& options) {
    return object.watch_range(parse_bytes(begin), parse_bytes(end), options);
  });
}

uint64_t tillerkv_get_read_version(tillerkv_handle reader) {
  const Result<std::shared_ptr<const HandleEntry>> entry = find_entry(reader);
  const HandleEntry::Object* object = entry ? &(*entry)->object : nullptr;
  if (const auto* transaction = std::get_if<TrackedTransaction>(object)) return transaction->get_snapshot_version();
  if (const auto* snapshot = std::get_if<Snapshot>(object)) return snapshot->get_version();
  if (const auto* snapshot = std::get_if<CachedSnapshot>(object)) return snapshot->get_version();
  return 0;
}

tillerkv_future* tillerkv_get_prefix_end(tillerkv_bytes prefix) {
  return wrap_result<std::string>(get_prefix_end(parse_bytes(prefix)));
}

}  // extern "C"
}  // namespace tillerkv::c_api

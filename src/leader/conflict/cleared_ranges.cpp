#include "leader/conflict/cleared_ranges.h"

#include <span>

#include "leader/conflict/key_hash.h"

namespace tillerkv::conflict {
namespace {

constexpr std::size_t kFilterSize = 8192;
constexpr int kMaxReplacedIntervals = 256;
// A list node, a map node and the allocator's overhead.
constexpr std::size_t kIntervalOverheadBytes = 192;

}  // namespace

void ClearedRanges::add_range(std::string_view begin, std::string_view end, Version version) {
  Layer* layer = &layers_.front();
  // Most ranges overlap no interval, and then need only this search.
  auto next = layer->lower_bound(begin);
  if ((next != layer->end() && next->first < end) || (next != layer->begin() && std::prev(next)->second->end > begin)) {
    layer = &select_layer(begin, end);
    split_interval(*layer, begin);
    split_interval(*layer, end);
    for (next = layer->lower_bound(begin); next != layer->end() && next->first < end;)
      next = erase_interval(*layer, next);
  }
  insert_interval(*layer, next, intervals_.end(), {std::string(begin), std::string(end), version});
  filter_.resize(kFilterSize);
  const std::optional<std::uint64_t> hash = hash_range({begin, end});
  (hash ? filter_[*hash % kFilterSize] : last_wide_version_) = version;
  last_version_ = version;
}

std::optional<Version> ClearedRanges::get_oldest_version() const {
  if (intervals_.empty()) return std::nullopt;
  return intervals_.front().version;
}

void ClearedRanges::remove_oldest_interval() {
  for (Layer& layer : layers_) {
    const auto entry = layer.find(intervals_.front().begin);
    if (entry == layer.end() || entry->second != intervals_.begin()) continue;
    erase_interval(layer, entry);
    return;
  }
}

Version ClearedRanges::search_filter(std::string_view key, Version snapshot_version) const {
  Version upper_bound = last_wide_version_;
  hash_key(key,
           [&](std::size_t, std::uint64_t hash) { upper_bound = std::max(upper_bound, filter_[hash % kFilterSize]); });
  return upper_bound > snapshot_version ? search_layers(key, snapshot_version) : 0;
}

Version ClearedRanges::search_layers(std::string_view key, Version snapshot_version) const {
  for (const Layer& layer : layers_) {
    const auto next = layer.upper_bound(key);
    if (next == layer.begin()) continue;
    const Interval& interval = *std::prev(next)->second;
    if (interval.version > snapshot_version && key < interval.end) return interval.version;
  }
  return 0;
}

ClearedRanges::Layer& ClearedRanges::select_layer(std::string_view begin, std::string_view end) {
  for (Layer& layer : std::span(layers_).first(layers_.size() - 1)) {
    auto entry = layer.lower_bound(begin);
    for (int count = 0; count <= kMaxReplacedIntervals; ++count, ++entry) {
      if (entry == layer.end() || entry->first >= end) return layer;
    }
  }
  return layers_.back();
}

void ClearedRanges::split_interval(Layer& layer, std::string_view key) {
  const auto next = layer.lower_bound(key);
  if (next == layer.begin()) return;
  const IntervalList::iterator interval = std::prev(next)->second;
  if (interval->end <= key) return;
  memory_bytes_ -= estimate_bytes(*interval);
  insert_interval(layer, next, interval, {std::string(key), std::move(interval->end), interval->version});
  interval->end = key;
  memory_bytes_ += estimate_bytes(*interval);
}

void ClearedRanges::insert_interval(Layer& layer, Layer::iterator next, IntervalList::iterator position,
                                    Interval interval) {
  const auto inserted = intervals_.insert(position, std::move(interval));
  layer.emplace_hint(next, inserted->begin, inserted);
  memory_bytes_ += estimate_bytes(*inserted);
}

ClearedRanges::Layer::iterator ClearedRanges::erase_interval(Layer& layer, Layer::iterator entry) {
  const IntervalList::iterator interval = entry->second;
  memory_bytes_ -= estimate_bytes(*interval);
  const auto next = layer.erase(entry);
  intervals_.erase(interval);
  return next;
}

std::size_t ClearedRanges::estimate_bytes(const Interval& interval) {
  return kIntervalOverheadBytes + interval.begin.size() + interval.end.size();
}

}  // namespace tillerkv::conflict

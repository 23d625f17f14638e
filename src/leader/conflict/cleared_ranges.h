#pragma once

#include <array>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tillerkv/error.h"

namespace tillerkv::conflict {

// Finds the last clear_range that covers a key. That is enough for range reads too: two ranges overlap exactly if one
// covers the other's first key, and the index records the first key of a cleared range as a point write.
class ClearedRanges {
 public:
  // Requires begin < end. `version` must not decrease.
  void add_range(std::string_view begin, std::string_view end, Version version);

  // Returns a version above `snapshot_version` of a range that covers `key`, or 0.
  Version find_write(std::string_view key, Version snapshot_version) const {
    return has_write_after(snapshot_version) ? search_filter(key, snapshot_version) : 0;
  }
  bool has_write_after(Version version) const { return last_version_ > version; }

  std::optional<Version> get_oldest_version() const;
  // Removes one interval of the oldest version. Requires that there is one.
  void remove_oldest_interval();
  std::size_t get_memory_bytes() const { return memory_bytes_ + filter_.size() * sizeof(Version); }

 private:
  struct Interval {
    std::string begin;
    std::string end;
    Version version;
  };
  using IntervalList = std::list<Interval>;
  // Disjoint intervals, by a view of their `begin`.
  using Layer = std::map<std::string_view, IntervalList::iterator>;

  Version search_filter(std::string_view key, Version snapshot_version) const;
  Version search_layers(std::string_view key, Version snapshot_version) const;
  Layer& select_layer(std::string_view begin, std::string_view end);
  void split_interval(Layer& layer, std::string_view key);
  // The interval precedes `next` in `layer`, and `position` in intervals_.
  void insert_interval(Layer& layer, Layer::iterator next, IntervalList::iterator position, Interval interval);
  Layer::iterator erase_interval(Layer& layer, Layer::iterator entry);
  static std::size_t estimate_bytes(const Interval& interval);

  // The intervals of all layers, in version order.
  IntervalList intervals_;
  // A range that would replace many intervals of one layer goes into the next, which bounds the work of one call.
  std::array<Layer, 4> layers_;
  // Lets most reads skip the search of the layers: by the hash of the prefix that its keys share, the last version of a
  // range. Ranges without such a prefix set `last_wide_version_`.
  std::vector<Version> filter_;
  Version last_wide_version_ = 0;
  Version last_version_ = 0;
  std::size_t memory_bytes_ = 0;
};

}  // namespace tillerkv::conflict

#include "table/rows/history/change_collector.h"

#include <ranges>

namespace tillerkv {
namespace {

// Bounds the work for many small writes.
constexpr std::size_t kBytesPerWrite = 16;

using WritePosition = std::pair<std::string_view, Version>;

struct Write {
  WritePosition get_position() const { return {key, version}; }
  std::size_t count_bytes() const { return key.size() + operand.size() + kBytesPerWrite; }

  std::string key;
  Version version;
  MutationType type;
  std::string operand;
};

// Keeps the first `max_bytes` of the writes, in the order of keys and then versions.
class ChangeCollector {
 public:
  ChangeCollector(const WriteScan& scan, std::size_t max_bytes) : scan_(scan), max_bytes_(max_bytes) {}

  // Takes the layers oldest first, which orders the writes of one version.
  Result<void> add_layer(const RowLayer& layer) {
    remove_undone_writes(layer);
    layer.visit_cleared_ranges(scan_, [&](std::string_view begin, std::string_view end, Version version) {
      begin = std::max(begin, scan_.begin);
      if (version > scan_.base_version && version <= scan_.last_version && !is_beyond_limit({begin, version})) {
        writes_.push_back({std::string(begin), version, MutationType::clear_range, std::string(end)});
        kept_bytes_ += writes_.back().count_bytes();
        max_version_ = std::max(max_version_, version);
      }
    });
    layer_bytes_ = 0;
    previous_delta_.reset();
    RETURN_IF_ERROR(layer.visit_writes(scan_, std::bind_front(&ChangeCollector::add_write, this)));
    // Sorting after each layer would multiply the work by the number of flushes.
    if (kept_bytes_ > 2 * max_bytes_) lower_limit();
    return {};
  }

  RowChanges build_changes() {
    lower_limit();
    RowChanges changes{.end = std::string(scan_.end), .last_version = scan_.last_version};
    if (limit_ && limit_->first == scan_.begin) {
      changes = {.end = get_successor_key(scan_.begin), .last_version = limit_->second - 1};
    } else if (limit_) {
      changes.end = limit_->first;
    }
    std::ranges::stable_sort(writes_, {}, &Write::version);
    std::string mutation;
    for (const Write& write : writes_) {
      if (write.key >= changes.end) continue;
      mutation.clear();
      const bool is_range = write.type == MutationType::clear_range;
      append_mutation(mutation,
                      {write.type, write.key, is_range ? std::min(write.operand, changes.end) : write.operand});
      append_varint(changes.entries, write.version);
      append_string(changes.entries, mutation);
    }
    return changes;
  }

 private:
  bool is_beyond_limit(const WritePosition& position) const { return limit_ && position >= WritePosition(*limit_); }

  // Removes the writes of older layers to the keys that `layer` has cleared at a lower version.
  void remove_undone_writes(const RowLayer& layer) {
    std::vector<Write> clears;  // Ascending and disjoint.
    layer.visit_cleared_ranges(scan_, [&](std::string_view begin, std::string_view end, Version version) {
      if (version < max_version_)
        clears.push_back({std::string(begin), version, MutationType::clear_range, std::string(end)});
    });
    if (clears.empty()) return;
    // The removed bytes may be those after which add_write has ended the visit of a layer.
    lower_limit();
    for (Write& write : std::exchange(writes_, {})) {
      const bool is_range = write.type == MutationType::clear_range;
      const std::string end = is_range ? std::min(write.operand, std::string(scan_.end)) : get_successor_key(write.key);
      auto clear = std::ranges::upper_bound(clears, write.key, {}, &Write::operand);
      for (; clear != clears.end() && clear->key < end; ++clear) {
        if (clear->version >= write.version) continue;
        if (write.key < clear->key) writes_.push_back({write.key, write.version, write.type, clear->key});
        write.key = clear->operand;
      }
      if (write.key < end) writes_.push_back(std::move(write));
    }
    sum_kept_bytes();
  }

  bool add_write(std::string_view key, const RowVersion& row) {
    if (is_beyond_limit({key, row.version})) return false;
    const std::uint64_t addend = track_delta(key, row);
    if (row.version <= scan_.base_version || row.version > scan_.last_version) return true;
    const MutationType type = row.delta ? MutationType::add : row.value ? MutationType::set : MutationType::clear;
    Write& write = writes_.emplace_back(std::string(key), row.version, type);
    if (row.delta) {
      append_fixed64(write.operand, addend);
    } else {
      write.operand = row.value.value_or("");
    }
    kept_bytes_ += write.count_bytes();
    max_version_ = std::max(max_version_, row.version);
    // The last write of the layer must be one that lower_limit removes.
    return std::exchange(layer_bytes_, layer_bytes_ + write.count_bytes()) <= max_bytes_;
  }

  // Returns what `row` adds to the preceding version. A delta is the sum of all adds since its first_version.
  std::uint64_t track_delta(std::string_view key, const RowVersion& row) {
    const std::optional<Delta> previous = std::exchange(previous_delta_, row.delta);
    if (!row.delta) return 0;
    const bool is_continued = previous && previous->first_version == row.delta->first_version && previous_key_ == key;
    previous_key_ = key;
    return row.delta->sum - (is_continued ? previous->sum : 0);
  }

  void lower_limit() {
    if (kept_bytes_ > max_bytes_) {
      std::vector<const Write*> order(writes_.size());
      std::ranges::transform(writes_, order.begin(), [](const Write& write) { return &write; });
      std::ranges::sort(order, {}, &Write::get_position);
      std::size_t bytes = 0;
      const auto excess = std::ranges::find_if(order, [&](const Write* write) {
        return std::exchange(bytes, bytes + write->count_bytes()) > max_bytes_ &&
               write->get_position() != order.front()->get_position();
      });
      if (excess != order.end() && !is_beyond_limit((*excess)->get_position())) {
        limit_.emplace((*excess)->key, (*excess)->version);
      }
    }
    std::erase_if(writes_, [this](const Write& write) { return is_beyond_limit(write.get_position()); });
    sum_kept_bytes();
  }

  void sum_kept_bytes() {
    kept_bytes_ = 0;
    for (const Write& write : writes_) kept_bytes_ += write.count_bytes();
  }

  const WriteScan& scan_;
  const std::size_t max_bytes_;
  std::vector<Write> writes_;
  std::size_t kept_bytes_ = 0;                            // Of writes_.
  std::optional<std::pair<std::string, Version>> limit_;  // The first write that is omitted.
  Version max_version_ = 0;                               // Of all writes so far.
  std::size_t layer_bytes_ = 0;
  std::optional<Delta> previous_delta_;
  std::string previous_key_;
};

}  // namespace

Result<RowChanges> collect_changes(std::span<const RowLayer* const> layers, const WriteScan& scan,
                                   std::size_t max_bytes) {
  ChangeCollector collector(scan, max_bytes);
  for (const RowLayer* layer : std::views::reverse(layers)) RETURN_IF_ERROR(collector.add_layer(*layer));
  return collector.build_changes();
}

}  // namespace tillerkv

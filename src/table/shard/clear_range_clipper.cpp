#include "table/shard/clear_range_clipper.h"

#include <algorithm>

namespace tillerkv {

std::size_t ClearRangeClipper::find_range_index(std::string_view key) const {
  return std::ranges::upper_bound(ranges_, key, std::less<>(), &KeyRange::end) - ranges_.begin();
}

std::string_view ClearRangeClipper::filter_mutations(std::string_view mutations) {
  std::string output;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    const std::size_t index = find_range_index(mutation.key);
    if (index == ranges_.size()) return;
    const std::string& begin = ranges_[index].begin;
    if (mutation.type == MutationType::clear_range ? begin < mutation.operand : begin <= mutation.key) {
      append_mutation(output, mutation);
    }
  });
  return output.empty() ? std::string_view() : filtered_mutations_.emplace_back(std::move(output));
}

bool ClearRangeClipper::needs_clipping(std::string_view mutations) const {
  bool is_outside = false;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    if (mutation.type != MutationType::clear_range) return;
    const std::size_t index = find_range_index(mutation.key);
    is_outside |=
        index == ranges_.size() || mutation.key < ranges_[index].begin || mutation.operand > ranges_[index].end;
  });
  return is_outside;
}

std::string_view ClearRangeClipper::clip_mutations(std::string_view mutations) {
  if (outputs_.empty()) {
    if (!needs_clipping(mutations)) return mutations;
    for (std::size_t index = 0; index < ranges_.size(); ++index) occupied_ranges_.emplace(index, ranges_[index]);
  }
  std::string& output = outputs_.emplace_back();
  visit_mutations(mutations, [&](const Mutation& mutation) {
    if (mutation.type == MutationType::clear_range) return append_clears(output, mutation);
    add_written_key(mutation.key);
    append_mutation(output, mutation);
  });
  return output;
}

void ClearRangeClipper::append_clears(std::string& output, const Mutation& mutation) {
  auto entry = occupied_ranges_.lower_bound(find_range_index(mutation.key));
  while (entry != occupied_ranges_.end() && entry->second.begin < mutation.operand) {
    KeyRange& occupied = entry->second;
    const std::string_view begin = std::max<std::string_view>(mutation.key, occupied.begin);
    const std::string_view end = std::min<std::string_view>(mutation.operand, occupied.end);
    if (begin < end) {
      append_mutation(output, {MutationType::clear_range, begin, end});
      if (begin == occupied.begin) {
        occupied.begin = end;
      } else if (end == occupied.end) {
        occupied.end = begin;
      }
    }
    entry = occupied.begin == occupied.end ? occupied_ranges_.erase(entry) : std::next(entry);
  }
}

void ClearRangeClipper::add_written_key(std::string_view key) {
  const auto [entry, is_new] = occupied_ranges_.try_emplace(find_range_index(key));
  KeyRange& occupied = entry->second;
  if (is_new || key < occupied.begin) occupied.begin = key;
  if (key >= occupied.end) occupied.end = get_successor_key(key);
}

}  // namespace tillerkv

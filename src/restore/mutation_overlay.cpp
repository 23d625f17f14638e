#include "restore/mutation_overlay.h"

namespace tillerkv {
namespace {

Result<void> visit_mutated_row(std::string_view key, std::optional<std::string_view> value, std::string_view mutations,
                               const ArchiveReader::RowVisitor& visit_row) {
  std::string buffer;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    if (is_atomic(mutation.type)) {
      value = buffer = apply_atomic(value, mutation.type, mutation.operand);
    } else {
      value = mutation.type == MutationType::set ? std::optional(mutation.operand) : std::nullopt;
    }
  });
  return value ? visit_row(key, *value) : Result<void>();
}

}  // namespace

void MutationOverlay::add_mutation(const Mutation& mutation) {
  if (mutation.type != MutationType::clear_range) {
    std::string& mutations = key_mutations_[std::string(mutation.key)];
    if (!is_atomic(mutation.type)) mutations.clear();
    return append_mutation(mutations, {mutation.type, "", mutation.operand});
  }
  if (mutation.key >= mutation.operand) return;
  key_mutations_.erase(key_mutations_.lower_bound(mutation.key), key_mutations_.lower_bound(mutation.operand));
  KeyRange range{std::string(mutation.key), std::string(mutation.operand)};
  for (auto other = cleared_ranges_.lower_bound(range.begin);
       other != cleared_ranges_.end() && other->second <= range.end; other = cleared_ranges_.erase(other)) {
    range = {std::min(range.begin, other->second), std::max(range.end, other->first)};
  }
  cleared_ranges_.emplace(std::move(range.end), std::move(range.begin));
}

void MutationOverlay::replace_range(const KeyRange& range, RangeReader read_range) {
  // This merges the cleared ranges that overlap `range` into one, whose rest then stays cleared.
  add_mutation({MutationType::clear_range, range.begin, range.end});
  const auto cleared = cleared_ranges_.extract(cleared_ranges_.upper_bound(range.begin));
  if (cleared.mapped() < range.begin) cleared_ranges_.emplace(range.begin, cleared.mapped());
  if (range.end < cleared.key()) cleared_ranges_.emplace(cleared.key(), range.end);
  bases_.push_back({range, std::move(read_range)});
}

Result<void> MutationOverlay::read_base_rows(const RangeReader& read_base, std::size_t base_count,
                                             const KeyRange& range, const ArchiveReader::RowVisitor& visit_row) const {
  if (range.begin >= range.end) return {};
  const auto is_disjoint = [&](const KeyRange& other) { return other.end <= range.begin || range.end <= other.begin; };
  while (base_count > 0 && is_disjoint(bases_[base_count - 1].range)) --base_count;
  if (base_count == 0) return read_base(range, visit_row);
  const Base& base = bases_[base_count - 1];
  RETURN_IF_ERROR(read_base_rows(read_base, base_count - 1, {range.begin, base.range.begin}, visit_row));
  RETURN_IF_ERROR(
      base.read_range({std::max(range.begin, base.range.begin), std::min(range.end, base.range.end)}, visit_row));
  return read_base_rows(read_base, base_count - 1, {base.range.end, range.end}, visit_row);
}

bool MutationOverlay::is_cleared(std::string_view key) const {
  const auto range = cleared_ranges_.upper_bound(key);
  return range != cleared_ranges_.end() && range->second <= key;
}

Result<void> MutationOverlay::read_rows(const RangeReader& read_base, const KeyRange& range,
                                        const ArchiveReader::RowVisitor& visit_row) const {
  auto next = key_mutations_.lower_bound(range.begin);
  const auto visit_new_rows_below = [&](std::string_view end) -> Result<void> {
    for (; next != key_mutations_.end() && next->first < end; ++next) {
      RETURN_IF_ERROR(visit_mutated_row(next->first, std::nullopt, next->second, visit_row));
    }
    return {};
  };
  RETURN_IF_ERROR(read_base_rows(read_base, bases_.size(), range,
                                 [&](std::string_view key, std::string_view value) -> Result<void> {
                                   if (is_cleared(key)) return {};
                                   RETURN_IF_ERROR(visit_new_rows_below(key));
                                   if (next == key_mutations_.end() || next->first != key) return visit_row(key, value);
                                   return visit_mutated_row(key, value, (next++)->second, visit_row);
                                 }));
  return visit_new_rows_below(range.end);
}

}  // namespace tillerkv

#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/keys.h"
#include "protocol/operations.h"

namespace tillerkv::client {

// The effect of a transaction's mutations on its own reads.
class WriteIndex {
 public:
  struct Write {
    std::string value;
    // If there are any, `value` is unused, and these apply to the stored value in order.
    std::vector<std::pair<MutationType, std::string>> atomic_mutations;

    bool needs_stored_value() const { return !atomic_mutations.empty(); }
    std::string resolve_value(std::optional<std::string_view> stored_value) const;
  };
  using Writes = std::map<std::string, Write, std::less<>>;
  // Disjoint and non-adjacent ranges, from begin to end, whose stored rows need not be read: the transaction cleared
  // them, or has already read that there are none. `Writes` take precedence.
  using Masks = std::map<std::string, std::string, std::less<>>;

  void apply_mutation(const Mutation& mutation);
  void add_mask(std::string_view begin, std::string_view end);

  const Writes& get_writes() const { return writes_; }
  const Write* find_write(std::string_view key) const;
  // Returns the mask that contains `key`, or null.
  const Masks::value_type* find_mask(std::string_view key) const;
  // Returns the mask that contains the keys immediately below `end`, or null.
  const Masks::value_type* find_mask_below(std::string_view end) const;

  // Calls `visit(begin, end)` for each part of [begin, end) where a read depends on stored rows.
  template <typename Visitor>
  void visit_stored_parts(std::string_view begin, std::string_view end, Visitor&& visit) const {
    if (const Masks::value_type* mask = find_mask(begin)) begin = mask->second;
    for (auto mask = masks_.lower_bound(begin); begin < end; ++mask) {
      const bool is_last = mask == masks_.end() || mask->first >= end;
      visit_unwritten_parts(std::string(begin), is_last ? end : mask->first, visit);
      if (is_last) return;
      begin = mask->second;
    }
  }

  bool has_stored_part(std::string_view begin, std::string_view end) const {
    bool has_part = false;
    visit_stored_parts(begin, end, [&](std::string_view, std::string_view) { has_part = true; });
    return has_part;
  }

 private:
  template <typename Visitor>
  void visit_unwritten_parts(std::string begin, std::string_view end, Visitor& visit) const {
    for (auto write = writes_.lower_bound(begin); write != writes_.end() && write->first < end; ++write) {
      if (write->second.needs_stored_value()) continue;
      if (begin < write->first) visit(begin, write->first);
      begin = get_successor_key(write->first);
    }
    if (begin < end) visit(begin, end);
  }

  void apply_atomic_mutation(const Mutation& mutation);
  void clear_range(std::string_view begin, std::string_view end);

  Writes writes_;
  Masks masks_;
};

}  // namespace tillerkv::client

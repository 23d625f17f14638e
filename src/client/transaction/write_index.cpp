#include "client/transaction/write_index.h"

#include "common/keys.h"

namespace tillerkv::client {

void WriteIndex::apply_mutation(const Mutation& mutation) {
  switch (mutation.type) {
    case MutationType::set:
      writes_[std::string(mutation.key)] = {.value = std::string(mutation.operand)};
      return;
    case MutationType::clear:
      return clear_range(mutation.key, get_successor_key(mutation.key));
    case MutationType::clear_range:
      return clear_range(mutation.key, mutation.operand);
    case MutationType::add:
    case MutationType::set_max:
    case MutationType::set_min:
      return apply_atomic_mutation(mutation);
    case MutationType::set_versionstamped_key:
    case MutationType::truncating_add:
      return;
  }
}

void WriteIndex::apply_atomic_mutation(const Mutation& mutation) {
  const auto [entry, is_new] = writes_.try_emplace(std::string(mutation.key));
  Write& write = entry->second;
  if (is_new || (write.needs_stored_value() && write.atomic_mutations.back().first != mutation.type)) {
    write.atomic_mutations.emplace_back(mutation.type, mutation.operand);
    return;
  }
  // Each type is associative, so consecutive operands of one type combine.
  std::string& target = write.needs_stored_value() ? write.atomic_mutations.back().second : write.value;
  target = apply_atomic(target, mutation.type, mutation.operand);
}

std::string WriteIndex::Write::resolve_value(std::optional<std::string_view> stored_value) const {
  std::string result = value;
  for (const auto& [type, operand] : atomic_mutations) {
    result = apply_atomic(stored_value, type, operand);
    stored_value = result;
  }
  return result;
}

void WriteIndex::add_mask(std::string_view begin, std::string_view end) {
  if (begin >= end) return;
  auto first = masks_.upper_bound(begin);
  if (first != masks_.begin() && std::prev(first)->second >= begin) --first;
  const auto last = masks_.upper_bound(end);
  if (first != last) {
    begin = std::min<std::string_view>(begin, first->first);
    end = std::max<std::string_view>(end, std::prev(last)->second);
  }
  std::pair<std::string, std::string> merged(begin, end);
  masks_.insert(masks_.erase(first, last), std::move(merged));
}

const WriteIndex::Write* WriteIndex::find_write(std::string_view key) const {
  const auto entry = writes_.find(key);
  return entry == writes_.end() ? nullptr : &entry->second;
}

const WriteIndex::Masks::value_type* WriteIndex::find_mask(std::string_view key) const {
  const auto next = masks_.upper_bound(key);
  return next != masks_.begin() && key < std::prev(next)->second ? &*std::prev(next) : nullptr;
}

const WriteIndex::Masks::value_type* WriteIndex::find_mask_below(std::string_view end) const {
  const auto next = masks_.lower_bound(end);
  return next != masks_.begin() && end <= std::prev(next)->second ? &*std::prev(next) : nullptr;
}

void WriteIndex::clear_range(std::string_view begin, std::string_view end) {
  writes_.erase(writes_.lower_bound(begin), writes_.lower_bound(end));
  add_mask(begin, end);
}

}  // namespace tillerkv::client

#pragma once

#include <map>
#include <string>
#include <string_view>
#include <unordered_map>

namespace tillerkv::checker {

// The part of std::map that the model needs, with a hash index: most operations name one existing key, and a search of
// the tree misses the cache at each level.
template <typename Value>
class IndexedMap {
 public:
  using Entries = std::map<std::string, Value>;
  using Iterator = Entries::iterator;

  IndexedMap() = default;
  IndexedMap(const IndexedMap&) = delete;
  IndexedMap& operator=(const IndexedMap&) = delete;

  const Value* find_value(std::string_view key) const {
    const auto entry = index_.find(key);
    return entry == index_.end() ? nullptr : &entry->second->second;
  }
  const Entries& get_entries() const { return entries_; }
  Iterator lower_bound(const std::string& key) {
    const auto entry = index_.find(key);
    return entry == index_.end() ? entries_.lower_bound(key) : entry->second;
  }
  Iterator end() { return entries_.end(); }

  std::pair<Iterator, bool> try_emplace(const std::string& key) {
    if (const auto entry = index_.find(key); entry != index_.end()) return {entry->second, false};
    const Iterator entry = entries_.try_emplace(key).first;
    index_.emplace(entry->first, entry);
    return {entry, true};
  }
  Iterator erase(Iterator entry) {
    index_.erase(entry->first);
    return entries_.erase(entry);
  }

 private:
  Entries entries_;
  std::unordered_map<std::string_view, Iterator> index_;
};

}  // namespace tillerkv::checker

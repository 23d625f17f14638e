#pragma once

#include <array>
#include <mutex>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "common/cache_line.h"
#include "table/rows/adaptive_mutex.h"
#include "table/rows/buffer/arena.h"
#include "table/rows/key_prefix.h"
#include "table/rows/row_layer.h"

namespace tillerkv {

// A B+ tree of pointers to nodes that have `get_key()`. It searches for a batch of keys one level at a
// time, so that their cache misses overlap. If the nodes have `get_deleted_version()`, a search can skip the pages
// whose nodes are all deleted. Not thread-safe, except as insert_entries describes.
template <typename Node>
class KeyIndex {
 public:
  static constexpr std::size_t kMaxBatchSize = 32;

  struct Entry {
    std::string_view get_key() const { return node->get_key(); }

    KeyPrefix prefix;
    Node* node;
  };

  explicit KeyIndex(Arena& arena) : arena_(arena), root_(create_page<Leaf>()) {}

  std::size_t get_entry_count() const { return entry_count_; }

  // Requires: the keys are new and distinct, and there are at most kMaxBatchSize. Other threads may read under
  // `mutex`, which this call holds only while it writes.
  void insert_entries(std::span<const Entry> entries, AdaptiveMutex& mutex) {
    std::array<Page*, kMaxBatchSize> pages;
    std::ranges::fill_n(pages.begin(), std::ssize(entries), root_);
    for (std::size_t level = height_; level > 0; --level) {
      for (std::size_t index = 0; index < entries.size(); ++index) {
        pages[index] = find_child(*pages[index], entries[index]);
        prefetch_bytes(pages[index], level > 1 ? sizeof(Branch) : sizeof(Leaf));
      }
    }
    const std::lock_guard lock(mutex);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      Page& leaf = *pages[index];
      const std::size_t position = count_entries_below(leaf, entries[index]);
      // After a split in this batch, a key above all entries may belong to a following leaf.
      if (leaf.entry_count < kCapacity && leaf.deleted_version == kNewestVersion &&
          (position < leaf.entry_count || leaf.split_batch != batch_count_)) {
        insert_at(leaf, position, entries[index]);
      } else {
        insert_from_root(entries[index]);
      }
    }
    entry_count_ += entries.size();
    ++batch_count_;
  }

  // Requires: the key is new.
  void insert_node(Node* node) {
    insert_from_root({PrefixedKey(node->get_key()).prefix, node});
    ++entry_count_;
  }

  // Reuses empty pages, but merges none. Requires: `node` is in the index, and is not the only one.
  void erase_node(const Node& node) {
    erase_below(*root_, height_, PrefixedKey(node.get_key()));
    --entry_count_;
  }

  // Call after `node` was deleted or restored. Omitting it after a deletion only makes searches slower.
  void update_deleted_versions(const Node& node) { update_below(*root_, height_, PrefixedKey(node.get_key())); }

  // Like visit_entries, but omits pages whose nodes are all deleted at `version`. Returns whether it omitted any.
  bool visit_present_entries(const PrefixedKey& bound, bool is_reverse, Version version, auto&& visit) const {
    Search search{&bound, is_reverse, version};
    visit_page(*root_, height_, search, visit);
    return search.has_omitted_page;
  }

  // Returns the last node below `key`, or with `is_inclusive`, at or below it. Requires: one exists.
  Node* find_last_node(const PrefixedKey& key, bool is_inclusive) const {
    const Page* page = root_;
    for (std::size_t level = height_;; --level) {
      std::size_t position = count_entries_below(*page, key);
      if (is_inclusive && has_key_at(*page, position, key)) ++position;
      if (level == 0) return page->entries[position - 1].node;
      page = static_cast<const Branch*>(page)->children[position];
      prefetch_bytes(page, level > 1 ? sizeof(Branch) : sizeof(Leaf));
    }
  }

  // Calls `visit(const Entry&)` until it returns false: ascending from `bound`, or descending from below it.
  void visit_entries(const PrefixedKey& bound, bool is_reverse, auto&& visit) const {
    const Page* page = root_;
    for (std::size_t level = height_; level > 0; --level) {
      page = find_child(*page, bound);
      prefetch_bytes(page, level > 1 ? sizeof(Branch) : sizeof(Leaf));
    }
    const auto* leaf = static_cast<const Leaf*>(page);
    for (std::size_t position = count_entries_below(*leaf, bound);;) {
      const Leaf* following = is_reverse ? leaf->previous : leaf->next;
      while (position != (is_reverse ? 0 : leaf->entry_count)) {
        if (!visit(leaf->entries[is_reverse ? --position : position++])) return;
      }
      if (following == nullptr) return;
      leaf = following;
      if (const Leaf* ahead = is_reverse ? leaf->previous : leaf->next) prefetch_bytes(ahead, sizeof(Leaf));
      position = is_reverse ? leaf->entry_count : 0;
    }
  }

 private:
  static constexpr std::size_t kCapacity = 15;

  struct Page {
    std::uint16_t entry_count = 0;
    // Of a leaf. If false, none of its nodes is known to be deleted.
    bool has_deletions = false;
    // The last batch that split this page, modulo 2^32.
    std::uint32_t split_batch = 0;
    // All nodes below are deleted from this version on. It is at least that of each child.
    Version deleted_version = kNewestVersion;
    std::array<Entry, kCapacity> entries;
  };
  struct Leaf : Page {
    Leaf* previous = nullptr;
    Leaf* next = nullptr;
  };
  // Child N + 1 starts with entry N.
  struct Branch : Page {
    std::array<Page*, kCapacity + 1> children;
  };
  // The upper half of a page that was full.
  struct Split {
    Entry first_entry;
    Page* page = nullptr;
  };

  struct Search {
    // Null after the descent to the first page.
    const PrefixedKey* bound;
    bool is_reverse;
    Version version;
    bool has_omitted_page = false;
  };

  // Returns false if `visit` did.
  static bool visit_page(const Page& page, std::size_t level, Search& search, auto& visit) {
    const PrefixedKey* const bound = std::exchange(search.bound, nullptr);
    if (page.deleted_version <= search.version && page.deleted_version != kNewestVersion) {
      search.has_omitted_page = true;
      return true;
    }
    std::size_t position = bound ? count_entries_below(page, *bound) : search.is_reverse ? page.entry_count : 0;
    const std::size_t last_position = search.is_reverse ? 0 : page.entry_count;
    if (level == 0) {
      while (position != last_position) {
        if (!visit(page.entries[search.is_reverse ? --position : position++])) return false;
      }
      return true;
    }
    const auto& children = static_cast<const Branch&>(page).children;
    prefetch_bytes(children[position], level > 1 ? sizeof(Branch) : sizeof(Leaf));
    for (search.bound = bound; visit_page(*children[position], level - 1, search, visit);) {
      if (position == last_position) return true;
      search.is_reverse ? --position : ++position;
      if (position != last_position)
        prefetch_bytes(children[search.is_reverse ? position - 1 : position + 1], sizeof(Leaf));
    }
    return false;
  }

  static void compute_deleted_version(Page& page, std::size_t level) {
    if constexpr (requires(const Node& node) { node.get_deleted_version(); }) {
      if (level == 0 && !page.has_deletions) return;
      Version version = 0;
      for (std::size_t index = 0; index < page.entry_count + (level > 0 ? 1U : 0U) && version != kNewestVersion;
           ++index) {
        version = std::max(version, level > 0 ? static_cast<Branch&>(page).children[index]->deleted_version
                                              : page.entries[index].node->get_deleted_version());
      }
      page.deleted_version = version;
    }
  }

  // Returns whether the deleted version of `page` changed.
  static bool update_below(Page& page, std::size_t level, const PrefixedKey& key) {
    if (level == 0) {
      page.has_deletions = true;
    } else {
      const std::size_t position = count_entries_below(page, key);
      Page* child = static_cast<Branch&>(page).children[position + (has_key_at(page, position, key) ? 1 : 0)];
      prefetch_bytes(child, level > 1 ? sizeof(Branch) : sizeof(Leaf));
      if (!update_below(*child, level - 1, key)) return false;
    }
    const Version old_version = page.deleted_version;
    compute_deleted_version(page, level);
    return page.deleted_version != old_version;
  }

  template <typename Type>
  Type* create_page() {
    auto& free_pages = std::get<std::vector<Type*>>(free_pages_);
    if (free_pages.empty()) return new (arena_.allocate_bytes(sizeof(Type))) Type;
    Type* page = new (free_pages.back()) Type;
    free_pages.pop_back();
    return page;
  }

  // Has no unpredictable branch unless the prefixes are equal.
  static bool is_below(const Entry& entry, const auto& key) {
    const auto join_words = [](const KeyPrefix& prefix) {
      return static_cast<__uint128_t>(prefix[0]) << 64 | prefix[1];
    };
    const __uint128_t left = join_words(entry.prefix);
    const __uint128_t right = join_words(key.prefix);
    if (left == right) [[unlikely]] {
      return entry.prefix[2] != key.prefix[2] ? entry.prefix[2] < key.prefix[2] : entry.get_key() < key.get_key();
    }
    return left < right;
  }

  static std::size_t count_entries_below(const Page& page, const auto& key) {
    if (page.entry_count == 0) return 0;
    std::size_t first = 0;
    for (std::size_t count = page.entry_count; count > 1; count -= count / 2) {
      first += count / 2 * static_cast<std::size_t>(is_below(page.entries[first + count / 2 - 1], key));
    }
    return first + static_cast<std::size_t>(is_below(page.entries[first], key));
  }

  // Requires: `position` is count_entries_below(page, key).
  static bool has_key_at(const Page& page, std::size_t position, const PrefixedKey& key) {
    return position < page.entry_count && !PrefixedKeyOrder()(key, page.entries[position]);
  }

  // For a key that equals an entry, returns the child before it, whose entries are all below the key.
  static Page* find_child(const Page& page, const auto& key) {
    return static_cast<const Branch&>(page).children[count_entries_below(page, key)];
  }

  static void insert_at(Page& page, std::size_t position, const Entry& entry) {
    std::shift_right(page.entries.begin() + position, page.entries.begin() + ++page.entry_count, 1);
    page.entries[position] = entry;
  }

  static void insert_child(Branch& branch, std::size_t position, const Split& split) {
    insert_at(branch, position, split.first_entry);
    std::shift_right(branch.children.begin() + position + 1, branch.children.begin() + branch.entry_count + 1, 1);
    branch.children[position + 1] = split.page;
  }

  // Splits each full page on the path, so that its parent has room.
  void insert_from_root(const Entry& entry) {
    if (root_->entry_count == kCapacity) {
      auto* root = create_page<Branch>();
      root->children[0] = std::exchange(root_, root);
      ++height_;
    }
    Page* page = root_;
    for (std::size_t level = height_; level > 0; --level) {
      auto& branch = static_cast<Branch&>(*page);
      branch.deleted_version = kNewestVersion;
      const std::size_t position = count_entries_below(branch, entry);
      page = branch.children[position];
      if (page->entry_count < kCapacity) continue;
      const Split split = level > 1 ? split_branch(static_cast<Branch&>(*page)) : split_leaf(static_cast<Leaf&>(*page));
      insert_child(branch, position, split);
      split.page->has_deletions = page->has_deletions;
      compute_deleted_version(*page, level - 1);
      compute_deleted_version(*split.page, level - 1);
      if (is_below(split.first_entry, entry)) page = split.page;
    }
    page->deleted_version = kNewestVersion;
    insert_at(*page, count_entries_below(*page, entry), entry);
  }

  // Returns true if `page` became empty, and was freed.
  bool erase_below(Page& page, std::size_t level, const PrefixedKey& key) {
    const std::size_t position = count_entries_below(page, key);
    if (level == 0) {
      auto& leaf = static_cast<Leaf&>(page);
      std::shift_left(leaf.entries.begin() + position, leaf.entries.begin() + leaf.entry_count--, 1);
      if (leaf.entry_count > 0) return false;
      if (leaf.previous != nullptr) leaf.previous->next = leaf.next;
      if (leaf.next != nullptr) leaf.next->previous = leaf.previous;
      std::get<std::vector<Leaf*>>(free_pages_).push_back(&leaf);
      return true;
    }
    auto& branch = static_cast<Branch&>(page);
    const std::size_t child_index = position + (has_key_at(branch, position, key) ? 1 : 0);
    if (!erase_below(*branch.children[child_index], level - 1, key)) {
      if (child_index == position) return false;
      const Page* first_page = branch.children[child_index];
      while (--level > 0) first_page = static_cast<const Branch*>(first_page)->children[0];
      branch.entries[position] = first_page->entries[0];
      return false;
    }
    if (branch.entry_count == 0) {
      std::get<std::vector<Branch*>>(free_pages_).push_back(&branch);
      return true;
    }
    std::shift_left(branch.children.begin() + child_index, branch.children.begin() + branch.entry_count + 1, 1);
    const std::size_t entry_index = std::max<std::size_t>(child_index, 1) - 1;
    std::shift_left(branch.entries.begin() + entry_index, branch.entries.begin() + branch.entry_count--, 1);
    return false;
  }

  Split split_leaf(Leaf& leaf) {
    auto* upper = create_page<Leaf>();
    leaf.entry_count = kCapacity / 2 + 1;
    leaf.split_batch = batch_count_;
    upper->entry_count = kCapacity - leaf.entry_count;
    std::ranges::copy(std::span(leaf.entries).last(upper->entry_count), upper->entries.begin());
    upper->previous = &leaf;
    upper->next = std::exchange(leaf.next, upper);
    if (upper->next != nullptr) upper->next->previous = upper;
    return {upper->entries[0], upper};
  }

  Split split_branch(Branch& branch) {
    auto* upper = create_page<Branch>();
    branch.entry_count = kCapacity / 2;
    upper->entry_count = kCapacity - branch.entry_count - 1;
    std::ranges::copy(std::span(branch.entries).last(upper->entry_count), upper->entries.begin());
    std::ranges::copy(std::span(branch.children).last(upper->entry_count + 1), upper->children.begin());
    return {branch.entries[branch.entry_count], upper};
  }

  Arena& arena_;
  std::tuple<std::vector<Leaf*>, std::vector<Branch*>> free_pages_;
  Page* root_;
  // Levels of branches.
  std::size_t height_ = 0;
  std::size_t entry_count_ = 0;
  std::uint32_t batch_count_ = 1;
};

}  // namespace tillerkv

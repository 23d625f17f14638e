#include "common/range_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <limits>
#include <span>
#include <tuple>

#include "common/cache_line.h"
#include "common/logging.h"

namespace tillerkv {

// A node holds one word of each `begin` and `end`: the 8 bytes after the common prefix of its entries. A search loads a
// range only if such words are equal, so it costs about one cache miss per level.
class RangeIndex::Node {
 public:
  static constexpr int kCapacity = 32;

  struct Entry {
    IndexedRange* first = nullptr;          // The lowest range below this entry.
    const IndexedRange* highest = nullptr;  // The one with the highest `end`.
    std::unique_ptr<Node> child;            // Null in a leaf.
  };

  explicit Node(bool is_leaf) : is_leaf_(is_leaf) {}

  static Entry create_entry(std::unique_ptr<Node> child) {
    return {child->entries_[0].first, child->get_highest(), std::move(child)};
  }

  int get_count() const { return count_; }
  // Returns the only child, if there is exactly one.
  std::unique_ptr<Node> take_single_child() { return count_ == 1 ? std::move(entries_[0].child) : nullptr; }

  void insert_entry(int index, Entry entry) {
    std::shift_right(entries_.begin() + index, entries_.begin() + count_ + 1, 1);
    std::shift_right(begin_words_.begin() + index, begin_words_.begin() + count_ + 1, 1);
    std::shift_right(end_words_.begin() + index, end_words_.begin() + count_ + 1, 1);
    entries_[index] = std::move(entry);
    ++count_ == 1 ? compute_all_words() : update_words(index);
  }

  // Requires that this node is not full. It may be afterwards.
  void add_range(IndexedRange& range) {
    prefetch_words();
    const int position = count_entries_through(range);
    if (is_leaf_) return insert_entry(position, {&range, &range, nullptr});
    const int index = std::max(position - 1, 0);
    Node& child = *entries_[index].child;
    child.add_range(range);
    std::unique_ptr<Node> sibling = child.count_ == kCapacity ? child.split_node() : nullptr;
    update_child_entry(index);
    if (sibling) insert_entry(index + 1, create_entry(std::move(sibling)));
  }

  void remove_range(const IndexedRange& range) {
    prefetch_words();
    const int index = count_entries_through(range) - 1;
    CHECK(index >= 0 && (!is_leaf_ || entries_[index].first == &range));
    if (is_leaf_) return erase_entry(index);
    Node& child = *entries_[index].child;
    child.remove_range(range);
    if (child.count_ == 0) return erase_entry(index);
    update_child_entry(index);
    merge_small_child(index);
  }

  // Returns a node with the upper half of the entries.
  std::unique_ptr<Node> split_node() {
    auto sibling = std::make_unique<Node>(is_leaf_);
    sibling->take_entries(*this, count_ / 2);
    compute_all_words();
    return sibling;
  }

  // Calls `visit(int index)` for each entry that may hold a range which overlaps the write, in descending order.
  template <typename Visitor>
  void visit_entries(std::string_view begin, std::string_view end, Visitor visit) const {
    prefetch_words();
    const std::uint64_t word = compute_word(begin);
    const int position =
        end.empty() ? count_entries(word, [&](const IndexedRange& range) { return range.bounds.begin <= begin; })
                    : count_entries(compute_word(end), [&](const auto& range) { return range.bounds.begin < end; });
    const auto ends_after_begin = [&](int index) {
      return end_words_[index] != word ? end_words_[index] > word : entries_[index].highest->bounds.end > begin;
    };
    for (int index = position - 1; index >= 0 && ends_after_begin(highest_indexes_[index]); --index) {
      if (ends_after_begin(index)) visit(index);
    }
  }

  void find_ranges(std::string_view begin, std::string_view end, std::vector<IndexedRange*>& output) const {
    visit_entries(begin, end, [&](int index) {
      is_leaf_ ? output.push_back(entries_[index].first) : entries_[index].child->find_ranges(begin, end, output);
    });
  }

  // Returns whether it removed any range.
  bool remove_ranges(std::string_view begin, std::string_view end, const RangePredicate& should_remove) {
    std::bitset<kCapacity> is_changed;
    visit_entries(begin, end, [&](int index) {
      const Entry& entry = entries_[index];
      is_changed[index] =
          is_leaf_ ? should_remove(*entry.first) : entry.child->remove_ranges(begin, end, should_remove);
    });
    if (is_changed.none()) return false;
    for (int index = count_ - 1; index >= 0; --index) {
      if (!is_changed[index]) continue;
      is_leaf_ || entries_[index].child->count_ == 0 ? erase_entry(index) : update_child_entry(index);
    }
    for (int index = count_ - 1; !is_leaf_ && index >= 0; --index) merge_small_child(index);
    return true;
  }

  // Returns the entry that most likely leads to the ranges that contain `key`, or null.
  const Entry* predict_entry(std::string_view key) const {
    const int position = count_entries(compute_word(key), [&](const auto& range) { return range.bounds.begin <= key; });
    return position == 0 ? nullptr : &entries_[position - 1];
  }

  void prefetch_words() const { prefetch_bytes(this, sizeof(Node) - sizeof(entries_)); }

 private:
  const IndexedRange* get_highest() const { return entries_[highest_indexes_[count_ - 1]].highest; }

  // Unequal words order like their keys, whatever the prefix is.
  std::uint64_t compute_word(std::string_view key) const {
    const int order = key.substr(0, prefix_.size()).compare(prefix_);
    if (order != 0) return order < 0 ? 0 : std::numeric_limits<std::uint64_t>::max();
    std::uint64_t word = 0;
    key.copy(reinterpret_cast<char*>(&word), sizeof(word), prefix_.size());
    return std::byteswap(word);
  }

  // Counts the entries whose begin word is below `word`, or equal to it while `precedes(first range)` holds.
  template <typename Predicate>
  int count_entries(std::uint64_t word, Predicate precedes) const {
    int lower_count = 0;
    for (int index = 0; index < count_; ++index) lower_count += begin_words_[index] < word;
    int equal_end = lower_count;
    while (equal_end < count_ && begin_words_[equal_end] == word) ++equal_end;
    return static_cast<int>(std::partition_point(entries_.begin() + lower_count, entries_.begin() + equal_end,
                                                 [&](const Entry& entry) { return precedes(*entry.first); }) -
                            entries_.begin());
  }

  int count_entries_through(const IndexedRange& range) const {
    return count_entries(compute_word(range.bounds.begin), [&](const IndexedRange& other) {
      return std::tie(other.bounds.begin, other.tiebreaker) <= std::tie(range.bounds.begin, range.tiebreaker);
    });
  }

  void erase_entry(int index) {
    std::shift_left(entries_.begin() + index, entries_.begin() + count_, 1);
    std::shift_left(begin_words_.begin() + index, begin_words_.begin() + count_, 1);
    std::shift_left(end_words_.begin() + index, end_words_.begin() + count_, 1);
    entries_[--count_] = {};
    update_highest_indexes(index);
  }

  // Appends the entries of `source` from `first_index` on.
  void take_entries(Node& source, int first_index) {
    std::move(source.entries_.begin() + first_index, source.entries_.begin() + source.count_,
              entries_.begin() + count_);
    count_ += std::exchange(source.count_, first_index) - first_index;
    compute_all_words();
  }

  void merge_small_child(int index) {
    if (count_ > 1 && entries_[index].child->count_ <= kCapacity / 4) merge_children(std::max(index - 1, 0));
  }

  // Merges children `index` and `index + 1` if the result has room to grow.
  void merge_children(int index) {
    Node& left = *entries_[index].child;
    Node& right = *entries_[index + 1].child;
    if (left.count_ + right.count_ > kCapacity * 3 / 4) return;
    left.take_entries(right, 0);
    erase_entry(index + 1);
    update_child_entry(index);
  }

  void update_child_entry(int index) {
    Entry& entry = entries_[index];
    if (entry.first == entry.child->entries_[0].first && entry.highest == entry.child->get_highest()) return;
    entry = create_entry(std::move(entry.child));
    update_words(index);
  }

  void update_words(int index) {
    if (!entries_[index].first->bounds.begin.starts_with(prefix_)) return compute_all_words();
    compute_entry_words(index);
    update_highest_indexes(index);
  }

  void compute_all_words() {
    for (const Entry& entry : std::span(entries_).first(count_)) prefetch_bytes(entry.first, sizeof(KeyRange));
    const std::string& lowest = entries_[0].first->bounds.begin;
    prefix_.assign(lowest.begin(),
                   std::ranges::mismatch(lowest, std::as_const(entries_[count_ - 1].first->bounds.begin)).in1);
    for (int index = 0; index < count_; ++index) compute_entry_words(index);
    update_highest_indexes(0);
  }

  void compute_entry_words(int index) {
    begin_words_[index] = compute_word(entries_[index].first->bounds.begin);
    end_words_[index] = compute_word(entries_[index].highest->bounds.end);
  }

  void update_highest_indexes(int first_index) {
    for (int index = first_index; index < count_; ++index) {
      const int previous = index == 0 ? 0 : highest_indexes_[index - 1];
      const bool is_higher = end_words_[index] != end_words_[previous]
                                 ? end_words_[index] > end_words_[previous]
                                 : entries_[index].highest->bounds.end > entries_[previous].highest->bounds.end;
      highest_indexes_[index] = static_cast<std::uint8_t>(is_higher ? index : previous);
    }
  }

  bool is_leaf_;
  int count_ = 0;
  std::string prefix_;
  // Element i: the index of the entry with the highest `end` among the first i + 1.
  std::array<std::uint8_t, kCapacity> highest_indexes_{};
  std::array<std::uint64_t, kCapacity> begin_words_{};
  std::array<std::uint64_t, kCapacity> end_words_{};
  std::array<Entry, kCapacity> entries_;
};

RangeIndex::RangeIndex() = default;
RangeIndex::~RangeIndex() = default;

void RangeIndex::add_range(IndexedRange& range) {
  if (!root_) root_ = std::make_unique<Node>(/*is_leaf=*/true);
  root_->add_range(range);
  if (root_->get_count() < Node::kCapacity) return;
  std::unique_ptr<Node> right = root_->split_node();
  std::unique_ptr<Node> left = std::exchange(root_, std::make_unique<Node>(/*is_leaf=*/false));
  root_->insert_entry(0, Node::create_entry(std::move(left)));
  root_->insert_entry(1, Node::create_entry(std::move(right)));
}

void RangeIndex::remove_range(const IndexedRange& range) {
  root_->remove_range(range);
  shrink_root();
}

void RangeIndex::remove_ranges(std::string_view begin, std::string_view end, const RangePredicate& should_remove) {
  if (root_ && root_->remove_ranges(begin, end, should_remove)) shrink_root();
}

void RangeIndex::shrink_root() {
  while (std::unique_ptr<Node> child = root_->take_single_child()) root_ = std::move(child);
  if (root_->get_count() == 0) root_.reset();
}

void RangeIndex::find_ranges(std::string_view begin, std::string_view end, std::vector<IndexedRange*>& output) const {
  if (root_) root_->find_ranges(begin, end, output);
}

void RangeIndex::prefetch_paths(std::span<const std::string_view> keys) const {
  CHECK_LE(keys.size(), kPrefetchKeyCount);
  std::array<const Node*, kPrefetchKeyCount> nodes{};
  std::array<const Node::Entry*, kPrefetchKeyCount> entries{};
  nodes.fill(root_.get());
  for (bool has_nodes = root_ != nullptr; std::exchange(has_nodes, false);) {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      entries[index] = nodes[index] ? nodes[index]->predict_entry(keys[index]) : nullptr;
      if (entries[index]) prefetch_bytes(entries[index], sizeof(Node::Entry));
    }
    for (std::size_t index = 0; index < keys.size(); ++index) {
      nodes[index] = entries[index] ? entries[index]->child.get() : nullptr;
      if (nodes[index]) {
        nodes[index]->prefetch_words();
        has_nodes = true;
      } else if (entries[index]) {
        // The owner's fields follow the range.
        prefetch_bytes(&entries[index]->first->tiebreaker, kCacheLineBytes / 2);
      }
    }
  }
}

}  // namespace tillerkv

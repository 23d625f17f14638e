#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <string>
#include <utility>

#include "common/logging.h"
#include "leader/conflict/cleared_ranges.h"
#include "leader/conflict_index.h"

namespace tillerkv {
namespace {

// One allocation: this header, `capacity` child pointers, their sorted first bytes, and the compressed path.
struct Node {
  Version max_version;  // Of the whole subtree.
  Version version;      // Of the key that ends here, or 0.
  std::uint16_t child_count;
  std::uint16_t capacity;
  std::uint16_t path_size;
  std::uint16_t path_capacity;

  Node** get_children() { return reinterpret_cast<Node**>(this + 1); }
  unsigned char* get_labels() { return reinterpret_cast<unsigned char*>(get_children() + capacity); }
  char* get_path_data() { return reinterpret_cast<char*>(get_labels() + capacity); }
  std::string_view get_path() { return {get_path_data(), path_size}; }
  std::size_t get_size() const { return sizeof(Node) + capacity * (sizeof(Node*) + 1) + path_capacity; }

  std::size_t find_lower_bound(unsigned char label) {
    std::size_t index = 0;
    for (std::size_t child = 0; child < child_count; ++child) index += get_labels()[child] < label ? 1 : 0;
    return index;
  }
};

}  // namespace

// A path-compressed radix tree with the maximum version of each subtree, pruned by a sweep in key order.
class ConflictIndex::Implementation {
 public:
  Implementation(Version floor, std::size_t max_memory_bytes) : floor_(floor), max_memory_bytes_(max_memory_bytes) {}
  ~Implementation() { destroy_subtree(root_); }

  Version find_write(const ReadRange& range, Version snapshot_version) const {
    if (const Version version = cleared_ranges_.find_write(range.begin, snapshot_version)) return version;
    if (range.end.empty()) return find_key(range.begin, snapshot_version);
    return find_in_range(root_, range.begin, range.end, snapshot_version);
  }

  void add_write(const Mutation& mutation, Version version) {
    if (mutation.type == MutationType::clear_range) {
      if (mutation.key >= mutation.operand) return;
      cleared_ranges_.add_range(mutation.key, mutation.operand, version);
    }
    insert_key(mutation.key, version);
    prune_ranges(4);
    if (++write_count_ % 256 == 0) prune_nodes(768);
    while (get_memory_bytes() > max_memory_bytes_ && floor_ < version) {
      floor_ += (version - floor_ + 3) / 4;
      prune_ranges(-1);
      sweep_cursor_.clear();
      prune_nodes(-1);
    }
  }

  void raise_floor(Version version) { floor_ = std::max(floor_, version); }
  Version get_floor() const { return floor_; }
  std::size_t get_memory_bytes() const { return node_bytes_ + cleared_ranges_.get_memory_bytes(); }

 private:
  using Bound = std::optional<std::string_view>;

  Node* create_node(std::string_view path, std::size_t capacity) {
    const Node header{0,
                      0,
                      0,
                      static_cast<std::uint16_t>(capacity),
                      static_cast<std::uint16_t>(path.size()),
                      static_cast<std::uint16_t>(path.size())};
    Node* node = new (operator new(header.get_size())) Node(header);
    path.copy(node->get_path_data(), path.size());
    node_bytes_ += node->get_size();
    return node;
  }

  void destroy_node(Node* node) {
    node_bytes_ -= node->get_size();
    operator delete(node);
  }

  void destroy_subtree(Node* node) {
    for (std::size_t index = 0; index < node->child_count; ++index) destroy_subtree(node->get_children()[index]);
    destroy_node(node);
  }

  void insert_child(Node*& node, std::size_t index, unsigned char label, Node* child) {
    if (node->child_count == node->capacity) {
      Node* grown = create_node(node->get_path(), std::max(2, 2 * node->capacity));
      grown->max_version = node->max_version;
      grown->version = node->version;
      grown->child_count = node->child_count;
      std::copy_n(node->get_children(), node->child_count, grown->get_children());
      std::copy_n(node->get_labels(), node->child_count, grown->get_labels());
      destroy_node(std::exchange(node, grown));
    }
    ++node->child_count;
    std::shift_right(node->get_children() + index, node->get_children() + node->child_count, 1);
    std::shift_right(node->get_labels() + index, node->get_labels() + node->child_count, 1);
    node->get_children()[index] = child;
    node->get_labels()[index] = label;
  }

  void insert_key(std::string_view key, Version version) {
    for (Node** link = &root_;;) {
      Node* node = *link;
      const std::string_view path = node->get_path();
      const std::size_t shared = std::ranges::mismatch(path, key).in1 - path.begin();
      if (shared < path.size()) {
        *link = create_node(path.substr(0, shared), 2);
        insert_child(*link, 0, path[shared], node);
        node->path_size -= shared + 1;
        std::memmove(node->get_path_data(), path.data() + shared + 1, node->path_size);
        node = *link;
      }
      node->max_version = version;
      if (shared == key.size()) {
        node->version = version;
        return;
      }
      const auto label = static_cast<unsigned char>(key[shared]);
      key.remove_prefix(shared + 1);
      const std::size_t index = node->find_lower_bound(label);
      if (index == node->child_count || node->get_labels()[index] != label) {
        insert_child(*link, index, label, create_node(key, 0));
      }
      link = &(*link)->get_children()[index];
    }
  }

  Version find_key(std::string_view key, Version snapshot_version) const {
    for (Node* node = root_; node->max_version > snapshot_version && key.starts_with(node->get_path());) {
      if (key.size() == node->path_size) return node->version > snapshot_version ? node->version : 0;
      const auto label = static_cast<unsigned char>(key[node->path_size]);
      key.remove_prefix(node->path_size + 1);
      const std::size_t index = node->find_lower_bound(label);
      if (index == node->child_count || node->get_labels()[index] != label) break;
      node = node->get_children()[index];
    }
    return 0;
  }

  // The bounds are relative to the start of the node's path. An empty `begin` and an absent `end` do not constrain.
  static Version find_in_range(Node* node, std::string_view begin, Bound end, Version snapshot_version) {
    if (node->max_version <= snapshot_version) return 0;
    const std::string_view path = node->get_path();
    if (path < begin.substr(0, path.size()) || (end && path >= *end)) return 0;
    begin = begin.starts_with(path) ? begin.substr(path.size()) : "";
    end = end && end->starts_with(path) ? Bound(end->substr(path.size())) : std::nullopt;
    if (begin.empty() && !end) return node->max_version;
    if (begin.empty() && node->version > snapshot_version) return node->version;
    for (std::size_t index = begin.empty() ? 0 : node->find_lower_bound(begin[0]); index < node->child_count; ++index) {
      const unsigned char label = node->get_labels()[index];
      if (end && label > static_cast<unsigned char>(end->front())) break;
      const auto character = static_cast<char>(label);
      if (const Version version = find_in_range(
              node->get_children()[index], begin.starts_with(character) ? begin.substr(1) : "",
              end && end->front() == character ? Bound(end->substr(1)) : std::nullopt, snapshot_version)) {
        return version;
      }
    }
    return 0;
  }

  void prune_ranges(std::size_t count) {
    for (; count > 0 && cleared_ranges_.get_oldest_version().value_or(-1) <= floor_; --count) {
      cleared_ranges_.remove_oldest_interval();
    }
  }

  void prune_nodes(std::size_t count) {
    const std::string cursor = std::exchange(sweep_cursor_, {});
    sweep_subtree(root_, cursor, count);
  }

  // `cursor` holds the labels of the path at which the last sweep stopped.
  void sweep_subtree(Node* node, std::string_view cursor, std::size_t& count) {
    for (std::size_t index = cursor.empty() ? 0 : node->find_lower_bound(cursor[0]); index < node->child_count;) {
      Node* child = node->get_children()[index];
      const auto label = static_cast<char>(node->get_labels()[index]);
      if (count > 0) sweep_subtree(child, cursor.starts_with(label) ? cursor.substr(1) : "", count);
      if (count == 0) {
        sweep_cursor_.insert(sweep_cursor_.begin(), label);
        return;
      }
      --count;
      if (child->max_version > floor_ || child->child_count > 0) {
        ++index;
        continue;
      }
      destroy_node(child);
      std::shift_left(node->get_children() + index, node->get_children() + node->child_count, 1);
      std::shift_left(node->get_labels() + index, node->get_labels() + node->child_count, 1);
      --node->child_count;
    }
  }

  Version floor_;
  std::size_t max_memory_bytes_;
  std::size_t node_bytes_ = 0;
  std::size_t write_count_ = 0;
  std::string sweep_cursor_;
  Node* root_ = create_node("", 0);
  conflict::ClearedRanges cleared_ranges_;
};

ConflictIndex::ConflictIndex(Version floor, std::size_t max_memory_bytes)
    : implementation_(std::make_unique<Implementation>(floor, max_memory_bytes)) {}

ConflictIndex::~ConflictIndex() = default;

std::optional<ConflictIndex::Conflict> ConflictIndex::find_conflict(std::string_view reads,
                                                                    Version snapshot_version) const {
  std::optional<Conflict> conflict;
  visit_read_ranges(reads, [&](const ReadRange& range) {
    if (conflict || (!range.end.empty() && range.begin >= range.end)) return;
    if (const Version version = implementation_->find_write(range, snapshot_version)) conflict = {range, version};
  });
  return conflict;
}

void ConflictIndex::add_writes(std::string_view mutations, Version version) {
  visit_mutations(mutations, [&](const Mutation& mutation) { implementation_->add_write(mutation, version); });
}

void ConflictIndex::raise_floor(Version version) { implementation_->raise_floor(version); }
Version ConflictIndex::get_floor() const { return implementation_->get_floor(); }
std::size_t ConflictIndex::get_memory_bytes() const { return implementation_->get_memory_bytes(); }

}  // namespace tillerkv

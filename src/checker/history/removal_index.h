#pragma once

#include <algorithm>
#include <cstdint>
#include <ext/pb_ds/assoc_container.hpp>
#include <string>
#include <string_view>

namespace tillerkv::checker {

// By key, the version of the last commit that removed the row. A search visits no removal that is too old.
class RemovalIndex {
 public:
  using Removal = std::pair<const std::string, std::uint64_t>;

  void record_removal(const std::string& key, std::uint64_t version) {
    // Assigning the mapped value would not update the metadata.
    tree_.erase(key);
    tree_.insert({key, version});
  }

  // Returns the first removal in [begin, end) that is above `version` and satisfies `predicate(key)`, or null.
  template <typename Predicate>
  const Removal* find_removal(std::string_view begin, std::string_view end, std::uint64_t version,
                              const Predicate& predicate) const {
    const auto search_subtree = [&](const auto& recurse, Tree::node_const_iterator node) -> const Removal* {
      if (node == tree_.node_end() || node.get_metadata() <= version) return nullptr;
      const Removal& removal = **node;
      if (removal.first < begin) return recurse(recurse, node.get_r_child());
      if (const Removal* result = recurse(recurse, node.get_l_child())) return result;
      if (removal.first >= end) return nullptr;
      if (removal.second > version && predicate(removal.first)) return &removal;
      return recurse(recurse, node.get_r_child());
    };
    return search_subtree(search_subtree, tree_.node_begin());
  }

 private:
  // Keeps the highest version of each subtree.
  template <typename ConstNode, typename Node, typename Compare, typename Allocator>
  struct MaxVersionUpdate {
    using metadata_type = std::uint64_t;

    void operator()(Node node, ConstNode end) const {
      std::uint64_t version = (*node)->second;
      for (const Node& child : {node.get_l_child(), node.get_r_child()}) {
        if (child != end) version = std::max(version, child.get_metadata());
      }
      const_cast<metadata_type&>(node.get_metadata()) = version;
    }
  };
  using Tree = __gnu_pbds::tree<std::string, std::uint64_t, std::less<>, __gnu_pbds::rb_tree_tag, MaxVersionUpdate>;

  Tree tree_;
};

}  // namespace tillerkv::checker

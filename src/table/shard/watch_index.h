#pragma once

#include <cstdint>
#include <ext/pb_ds/assoc_container.hpp>
#include <ext/pb_ds/tree_policy.hpp>
#include <string_view>
#include <tuple>
#include <vector>

#include "common/keys.h"
#include "protocol/channel_server.h"

namespace tillerkv {

using WatchId = std::pair<ChannelId, std::uint64_t>;

struct RegisteredWatch {
  WatchId id;
  KeyRange range;
  Version version = 0;  // Only later writes are reported.
};

// An interval tree: finds the watches that overlap a range in O(log n) each. It does not own them.
class WatchIndex {
 public:
  void add_watch(const RegisteredWatch& watch) { tree_.insert(&watch); }
  void remove_watch(const RegisteredWatch& watch) { tree_.erase(&watch); }

  // Appends the watches that overlap [begin, end), or that contain `begin` if `end` is empty.
  void find_watches(std::string_view begin, std::string_view end, std::vector<const RegisteredWatch*>& output) const {
    search_subtree(tree_.node_begin(), begin, end, output);
  }

 private:
  struct BeginOrder {
    bool operator()(const RegisteredWatch* left, const RegisteredWatch* right) const {
      return std::tie(left->range.begin, left->id) < std::tie(right->range.begin, right->id);
    }
  };

  // Keeps the highest `end` of each subtree.
  template <typename ConstIterator, typename Iterator, typename Order, typename Allocator>
  struct MaxEndUpdate {
    using metadata_type = std::string_view;

    void operator()(Iterator node, ConstIterator null_node) const {
      std::string_view max_end = (**node)->range.end;
      for (const Iterator child : {node.get_l_child(), node.get_r_child()}) {
        if (child != null_node) max_end = std::max(max_end, child.get_metadata());
      }
      const_cast<metadata_type&>(node.get_metadata()) = max_end;
    }
  };

  using Tree = __gnu_pbds::tree<const RegisteredWatch*, __gnu_pbds::null_type, BeginOrder, __gnu_pbds::rb_tree_tag,
                                MaxEndUpdate>;

  void search_subtree(Tree::node_const_iterator node, std::string_view begin, std::string_view end,
                      std::vector<const RegisteredWatch*>& output) const {
    for (; node != tree_.node_end() && node.get_metadata() > begin; node = node.get_r_child()) {
      search_subtree(node.get_l_child(), begin, end, output);
      const RegisteredWatch* watch = **node;
      if (end.empty() ? watch->range.begin > begin : watch->range.begin >= end) return;
      if (watch->range.end > begin) output.push_back(watch);
    }
  }

  Tree tree_;
};

}  // namespace tillerkv

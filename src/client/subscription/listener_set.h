#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "client/subscription/range_cache.h"

namespace tillerkv::client {

// The listeners of a range. One needs no allocation. Their order does not depend on their addresses.
class ListenerSet {
 public:
  using Listener = CachedRange::Listener;

  // The only listener of a range that was never shared.
  Listener* get_first() const { return first_; }
  bool has_listener(Listener* listener) const {
    return first_ == listener || (others_ && others_->indexes.contains(listener));
  }

  void add_listener(Listener* listener) {
    if (has_listener(listener)) return;
    if (!first_) {
      first_ = listener;
      return;
    }
    if (!others_) others_ = std::make_unique<Others>();
    others_->indexes.emplace(listener, others_->listeners.size());
    others_->listeners.push_back(listener);
  }

  void remove_listener(Listener* listener) {
    if (first_ == listener) first_ = nullptr;
    if (!has_listener(listener)) return;
    auto& [listeners, indexes] = *others_;
    const std::size_t index = indexes.at(listener);
    indexes[listeners[index] = listeners.back()] = index;
    listeners.pop_back();
    indexes.erase(listener);
  }

  // `visit(Listener&)` may add and remove listeners. Those that it removes are not visited afterwards.
  template <typename Visitor>
  void visit_listeners(Visitor visit) const {
    if (first_) visit(*first_);
    if (!others_) return;
    for (Listener* listener : std::vector(others_->listeners)) {
      if (has_listener(listener)) visit(*listener);
    }
  }

 private:
  struct Others {
    std::vector<Listener*> listeners;
    std::unordered_map<Listener*, std::size_t> indexes;
  };

  Listener* first_ = nullptr;
  std::unique_ptr<Others> others_;
};

}  // namespace tillerkv::client

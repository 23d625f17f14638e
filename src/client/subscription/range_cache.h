// Key ranges whose committed rows a client keeps in memory. Everything here is callable only on the client's loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "client/subscription/row_map.h"
#include "common/keys.h"
#include "subscription.pb.h"
#include "tillerkv/error.h"

namespace tillerkv::client {

class ClientCore;

// While it is usable, it holds exactly the rows that were committed at get_version(). Its state, rows and version
// change only between tasks of the loop, never inside a call of the owner.
class CachedRange {
 public:
  enum class State : std::uint8_t {
    loading,   // Has no rows yet, or reloads them.
    usable,    // Also while no replica reports its writes: its version then stands still.
    uncached,  // Does not fit, has failed to load repeatedly, or the client is closed. It may become usable later.
  };

  class Listener {
   public:
    // The state of `range` has changed, or writes were applied to it. If only its version advances, this is called
    // only for RangeCache::await_version. It may add and remove ranges.
    virtual void handle_range_change(CachedRange& range) = 0;
    // These two precede handle_range_change, and must not call the cache. A usable range is about to apply a write, or
    // one that does not fit has been told of it.
    virtual void handle_range_write(Version /*version*/, const Mutation& /*mutation*/) {}
    // Writes may have been missed: a range has become usable with rows that it has read, or has subscribed without
    // rows.
    virtual void handle_range_load() {}
    // A write will follow soon.
    virtual void prefetch_state() const {}

   protected:
    ~Listener() = default;
  };

  using RowVisitor = RowMap::RowVisitor;

  virtual const KeyRange& get_bounds() const = 0;
  virtual State get_state() const = 0;
  bool is_usable() const { return get_state() == State::usable; }
  // True if it is uncached, or has lost its subscriptions or rows. Nobody should then wait for its version.
  virtual bool is_interrupted() const = 0;
  // True if the listeners get the writes after get_version(), which then advances even without rows.
  virtual bool is_following_writes() const = 0;
  // Start to load what a read needs: this object, and what it points to.
  void prefetch_state() const;
  virtual void prefetch_rows() const = 0;

  // Never decreases, even across a reload, and is at least the min_version of the first add_range.
  virtual Version get_version() const = 0;

  // The remaining methods require is_usable().

  // The rows are the same at every version from this one through get_version().
  virtual Version get_change_version() const = 0;
  virtual const RowMap& get_rows() const = 0;
  // Requires that `key` is inside the bounds. The view is valid until the current task ends.
  virtual std::optional<std::string_view> find_value(std::string_view key) const = 0;
  // Visits the rows that are inside both [begin, end) and the bounds.
  virtual void scan_rows(std::string_view begin, std::string_view end, bool is_reverse,
                         const RowVisitor& visit) const = 0;

 protected:
  ~CachedRange() = default;
};

// Loads ranges and keeps them current, within one memory limit. Equal bounds yield the same range, with
// one copy of the rows and one subscription. Other ranges that overlap share nothing.
class RangeCache {
 public:
  RangeCache(const std::shared_ptr<ClientCore>& core, std::size_t limit_bytes);
  ~RangeCache();

  // `bounds` is a valid range that is not empty. `min_version` is one that this client has seen committed, or 0. The
  // result is valid until remove_range or the cache's destruction, and `listener` must be. Calls no listener.
  CachedRange& add_range(KeyRange bounds, Version min_version, CachedRange::Listener& listener);
  // Undoes one add_range, and frees `range` after the last. Calls no listener. Allowed after `close`.
  void remove_range(CachedRange& range, CachedRange::Listener& listener);
  // Stops calling `listener` for `range` until resume_listener, so that a write need not visit every idle session.
  // Returns false, and does nothing, unless the range is shared.
  static bool pause_listener(CachedRange& range, CachedRange::Listener& listener);
  static void resume_listener(CachedRange& range, CachedRange::Listener& listener);
  // Asks the replicas to report the committed `version` at once, and calls handle_range_change when `range` has reached
  // it or is interrupted, unless `listener` is paused or removed by then.
  void await_version(CachedRange& range, Version version, CachedRange::Listener& listener);
  std::size_t get_used_bytes() const;
  // True well before a load would exceed the limit.
  bool is_nearly_full() const;
  // Makes every range uncached, and calls no listener.
  void close();

  // For the dispatcher.
  void handle_activation();
  Result<void> handle_reply(std::uint64_t connection_id, const proto::SubscriptionReply& reply);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tillerkv::client

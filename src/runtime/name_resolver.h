#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace tillerkv {

// Resolves host names for the thread that runs `context`. Each name has at most one lookup in progress, on a thread of
// its own, so that no name delays another. A lookup outlives the connection attempt that started it, and its result
// is used until a newer one exists, so that only the first connection to a name waits.
class NameResolver {
 public:
  using Addresses = std::vector<asio::ip::address>;  // Never empty.
  using Handler = std::function<void(const Result<Addresses>&)>;

  explicit NameResolver(asio::io_context& context);
  // Does not wait for the lookups in progress.
  ~NameResolver();

  // Calls `handler` at most once: before it returns if the addresses of `host` are known, and never after `owner` has
  // expired.
  void resolve_name(const std::string& host, std::weak_ptr<void> owner, Handler handler);

 private:
  struct Waiter {
    std::weak_ptr<void> owner;
    Handler handler;
  };
  struct Entry {
    Addresses addresses;
    Instant refresh_time;  // Instant::max() during a lookup.
    std::vector<Waiter> waiters;
  };
  struct ResultReceiver;

  void start_lookup(const std::string& host);
  void finish_lookup(const std::string& host, const Result<Addresses>& result);

  asio::io_context& context_;
  std::shared_ptr<ResultReceiver> receiver_;
  std::map<std::string, Entry> entries_;
};

}  // namespace tillerkv

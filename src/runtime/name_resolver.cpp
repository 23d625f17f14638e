#include "runtime/name_resolver.h"

#include <netdb.h>

#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <cstring>
#include <mutex>

#include "common/detached_thread.h"
#include "runtime/fork_guard.h"

namespace tillerkv {
namespace {

// A connection to a name whose addresses are older than this starts a new lookup, without waiting for it.
constexpr Duration kRefreshInterval = 250ms;

// Fails with invalid_argument if the name does not exist, and with unavailable if that is unknown.
Result<NameResolver::Addresses> look_up_name(const std::string& host) {
  const ForkGuard fork_guard;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first_entry = nullptr;
  if (const int code = ::getaddrinfo(host.c_str(), nullptr, &hints, &first_entry); code != 0) {
    return make_error(code == EAI_NONAME ? ErrorCode::invalid_argument : ErrorCode::unavailable,
                      "cannot resolve the host name: {}", ::gai_strerror(code));
  }
  NameResolver::Addresses addresses;
  for (const addrinfo* entry = first_entry; entry != nullptr; entry = entry->ai_next) {
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), entry->ai_addr, std::min<std::size_t>(entry->ai_addrlen, endpoint.capacity()));
    addresses.push_back(endpoint.address());
  }
  ::freeaddrinfo(first_entry);
  return addresses;
}

}  // namespace

// Shared with the lookup threads, which may outlive the resolver.
struct NameResolver::ResultReceiver {
  std::mutex mutex;
  NameResolver* resolver = nullptr;
};

NameResolver::NameResolver(asio::io_context& context)
    : context_(context), receiver_(std::make_shared<ResultReceiver>()) {
  receiver_->resolver = this;
  ForkGuard::register_fork_handlers();
}

NameResolver::~NameResolver() {
  const std::lock_guard lock(receiver_->mutex);
  receiver_->resolver = nullptr;
}

void NameResolver::resolve_name(const std::string& host, std::weak_ptr<void> owner, Handler handler) {
  std::error_code parse_error;
  if (const auto address = asio::ip::make_address(host, parse_error); !parse_error) return handler(Addresses{address});
  Entry& entry = entries_[host];
  if (entry.addresses.empty()) {
    std::erase_if(entry.waiters, [](const Waiter& waiter) { return waiter.owner.expired(); });
    entry.waiters.push_back({std::move(owner), std::move(handler)});
  } else {
    handler(entry.addresses);
  }
  if (std::chrono::steady_clock::now() >= entry.refresh_time) start_lookup(host);
}

void NameResolver::start_lookup(const std::string& host) {
  entries_[host].refresh_time = Instant::max();
  try {
    start_detached_thread([receiver = receiver_, host] {
      Result<Addresses> result = look_up_name(host);
      const std::lock_guard lock(receiver->mutex);
      if (NameResolver* resolver = receiver->resolver) {
        asio::post(resolver->context_,
                   [resolver, host, result = std::move(result)] { resolver->finish_lookup(host, result); });
      }
    });
  } catch (const std::system_error& error) {
    finish_lookup(host, make_error(ErrorCode::unavailable, "cannot start a lookup thread: {}", error.what()));
  }
}

void NameResolver::finish_lookup(const std::string& host, const Result<Addresses>& result) {
  Entry& entry = entries_[host];
  const std::vector<Waiter> waiters = std::exchange(entry.waiters, {});
  entry.refresh_time = std::chrono::steady_clock::now() + kRefreshInterval;
  if (result) {
    entry.addresses = *result;
  } else if (entry.addresses.empty() || result.error().code == ErrorCode::invalid_argument) {
    // Known addresses survive only an outage of the name server.
    entries_.erase(host);
  }
  for (const Waiter& waiter : waiters) {
    if (const std::shared_ptr<void> owner = waiter.owner.lock()) waiter.handler(result);
  }
}

}  // namespace tillerkv

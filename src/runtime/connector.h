#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/descriptor.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// Establishes connections with Asio on a thread of its own, so that name resolution and handshakes never delay a loop.
// Its product is a nonblocking socket on which both preambles have been exchanged. Handlers run on that thread.
class Connector {
 public:
  using AcceptHandler = std::function<void(Descriptor)>;
  using ConnectHandler = std::move_only_function<void(Result<Descriptor>)>;

  // Listens on `listen_address` unless it is empty. `handshake_timeout` bounds the establishment of each connection.
  static Result<std::unique_ptr<Connector>> create(const std::string& listen_address, Duration handshake_timeout);
  virtual ~Connector() = default;

  virtual std::uint16_t get_listen_port() const = 0;
  // Must precede `run`. Several handlers of one service receive sockets in rotation.
  virtual void add_accept_handler(Service service, AcceptHandler handler) = 0;
  // Returns a task that abandons the attempt; `handler` may be called even so. Both are thread-safe.
  virtual Task connect(const std::string& address, Service service, ConnectHandler handler) = 0;

  // Blocks until `request_stop`, then stops listening.
  virtual void run() = 0;
  virtual void request_stop() = 0;
};

}  // namespace tillerkv

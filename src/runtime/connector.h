#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/event_loop.h"
#include "runtime/host_options.h"
#include "runtime/stream.h"

namespace tillerkv {

// Establishes connections with Asio on a thread of its own, so that name resolution and handshakes never delay a loop.
// Handlers run on that thread.
class Connector {
 public:
  using AcceptHandler = std::function<void(Stream)>;
  using PhaseHandler = std::function<void(ConnectPhase)>;
  using ConnectHandler = std::move_only_function<void(Result<Stream>)>;

  static Result<std::unique_ptr<Connector>> create(HostOptions options);
  // Checks the credentials and the listening address as `create` does, without listening.
  static Result<void> validate_options(const HostOptions& options);
  virtual ~Connector() = default;

  virtual std::uint16_t get_listen_port() const = 0;
  // Must precede `run`. Several handlers of one service receive sockets in rotation.
  virtual void add_accept_handler(Service service, AcceptHandler handler) = 0;
  // Returns a task that abandons the attempt; `handler` may be called even so. Both are thread-safe.
  // `handle_phase` is called at the start of each phase after the first and before the last.
  virtual Task connect(const std::string& address, Service service, PhaseHandler handle_phase,
                       ConnectHandler handler) = 0;

  // Blocks until `request_stop`, then stops listening.
  virtual void run() = 0;
  virtual void request_stop() = 0;
};

}  // namespace tillerkv

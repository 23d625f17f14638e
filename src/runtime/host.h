#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "runtime/event_loop.h"
#include "runtime/file_system.h"

namespace tillerkv {

// Totals over all connections of a process.
struct Traffic {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t operation_count = 0;  // Reads and writes of sockets. Each stands for at least one packet.
};

// The resources of one server process. A server is constructed before any loop runs, and destroyed after all loops
// have stopped and before the host; pending tasks are discarded. Tasks may therefore refer to the server freely.
class Host {
 public:
  using Acceptor = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Host() = default;
  // Returns a new loop that the host owns. A loop that calls the file system must serve no latency-critical traffic.
  virtual EventLoop& create_loop(std::string_view name) = 0;
  // Passes connections for `service` on the host's listening address to `acceptor`, on `loop`.
  // Several acceptors of one service receive connections in rotation.
  virtual void add_acceptor(Service service, EventLoop& loop, Acceptor acceptor) = 0;
  virtual FileSystem& get_file_system() = 0;
  // Thread-safe.
  virtual Traffic get_traffic() const = 0;
};

}  // namespace tillerkv

#pragma once

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "runtime/host.h"
#include "runtime/host_options.h"
#include "runtime/posix_file_system.h"

namespace tillerkv {

class Connector;
class EpollLoop;

// The production host: one thread for each loop, and one that establishes connections.
// Order of use: create; create loops, acceptors and the objects that use them; start; stop; destroy those objects;
// destroy the host. A forked child has none of the threads and shares the parent's sockets, so it must neither use nor
// destroy the host or those objects. It may create a new host.
class PosixHost final : public Host {
 public:
  static Result<std::unique_ptr<PosixHost>> create(const HostOptions& options);
  ~PosixHost() override;

  // Both must precede `start`. `create_loop` throws std::system_error if the process has no free descriptor.
  EventLoop& create_loop(std::string_view name) override;
  void add_acceptor(Service service, EventLoop& loop, Acceptor acceptor) override;
  FileSystem& get_file_system() override { return file_system_; }
  Traffic get_traffic() const override;
  std::uint16_t get_listen_port() const;

  // The threads receive no asynchronous signals.
  void start();
  // Joins the threads after their current iteration, and destroys pending tasks. Idempotent; not for a loop's thread.
  void stop();

 private:
  struct NamedLoop {
    std::string name;
    std::unique_ptr<EpollLoop> loop;
  };

  PosixHost(std::unique_ptr<Connector> connector, const HostOptions& options);

  PosixFileSystem file_system_;
  std::vector<NamedLoop> loops_;
  std::unique_ptr<Connector> connector_;
  Duration busy_poll_duration_;
  std::string prioritized_loop_name_;
  std::vector<std::thread> threads_;
};

}  // namespace tillerkv

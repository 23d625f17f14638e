#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/result.h"

namespace tillerkv::cli {

struct ChildProcess {
  std::string role;  // "node" or "table".
  std::string name;
  std::string address;
  std::string zone;             // Empty if there is none.
  std::string metrics_address;  // Empty if there is none.
  std::string data_directory;   // Empty for a node.
  std::string log_path;         // Receives standard output and standard error.
  std::vector<std::string> arguments;
  pid_t pid = 0;
  bool is_running = false;
};

// The server processes of a local cluster. The kernel kills them when the thread that started them ends.
class ChildProcesses {
 public:
  ChildProcesses() = default;
  ChildProcesses(const ChildProcesses&) = delete;
  ChildProcesses& operator=(const ChildProcesses&) = delete;
  // Stops the nodes, then the table servers, including paused ones.
  ~ChildProcesses();

  Result<void> start_child(ChildProcess child);
  // Starts the child at `index` again, with `added_arguments` from now on. Requires that it has been reaped.
  Result<void> restart_child(std::size_t index, const std::vector<std::string>& added_arguments = {});
  // Returns a description of each child that has exited since the last call.
  std::vector<std::string> reap_children();
  int count_running(std::string_view role) const;
  const std::vector<ChildProcess>& get_children() const { return children_; }

 private:
  void signal_children(std::string_view role, int signal) const;

  std::vector<ChildProcess> children_;
};

}  // namespace tillerkv::cli

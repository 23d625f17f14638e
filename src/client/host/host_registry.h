#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/time.h"

namespace tillerkv::client {

class ActorDirectory;
class ClientCore;
class HostState;

// The actor hosts of a client, and the directories that they share with locate_actor. Use it only on the loop.
class HostRegistry {
 public:
  explicit HostRegistry(ClientCore& core) : core_(core) {}

  // Requires that the client is open. The directory is closed after a minute without an observer or such a call.
  std::shared_ptr<ActorDirectory> open_directory(const std::string& actor_set);
  void add_host(std::uint64_t lease_id, std::shared_ptr<HostState> host) { hosts_.emplace(lease_id, std::move(host)); }
  void remove_host(std::uint64_t lease_id) { hosts_.erase(lease_id); }
  void close();

 private:
  struct Entry {
    std::shared_ptr<ActorDirectory> directory;
    bool is_used = true;  // Since the last check.
  };

  void schedule_usage_check(const std::string& actor_set);

  ClientCore& core_;
  std::map<std::string, Entry> directories_;
  std::map<std::uint64_t, std::shared_ptr<HostState>> hosts_;  // By lease ID.
};

}  // namespace tillerkv::client

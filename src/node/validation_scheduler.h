#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "protocol/channel_server.h"

namespace tillerkv {

// Decides when a validation becomes active, that is, joins the node's common queue to the leader. Connections share a
// limit on the active bytes by fair queueing, so a validation waits behind few bytes of other connections. Those of one
// connection keep their order.
class ValidationScheduler {
 public:
  // Each connection may have this many active bytes, whatever the others send.
  static constexpr std::size_t kGuaranteedBytes = std::size_t{4} << 10;
  // Limits of the further bytes, which one validation may exceed. One connection alone never reaches the second.
  static constexpr std::size_t kMaxConnectionBytes = std::size_t{1} << 20;
  static constexpr std::size_t kMaxSharedBytes = kMaxConnectionBytes + kMaxConnectionBytes / 4;

  // `activate_validation` receives an ID, and must not call the scheduler.
  explicit ValidationScheduler(std::function<void(std::uint64_t)> activate_validation)
      : activate_validation_(std::move(activate_validation)) {}

  // Requires: IDs ascend, and `bytes` is not 0.
  void add_validation(ChannelId channel_id, std::uint64_t id, std::size_t bytes);
  // Call once for each added validation, active or not, with the same arguments.
  void remove_validation(ChannelId channel_id, std::uint64_t id, std::size_t bytes);
  bool is_deferred(ChannelId channel_id, std::uint64_t id) const;

 private:
  struct Connection {
    std::size_t count_shared_bytes() const;

    std::size_t active_bytes = 0;
    std::map<std::uint64_t, std::size_t> deferred_bytes;  // By ID.
    std::uint64_t virtual_finish_time = 0;                // Of the first deferred one; 0 unless in ready_connections_.
  };

  void set_active_bytes(Connection& connection, std::size_t bytes);
  void clear_finish_time(ChannelId channel_id, Connection& connection);
  void activate_first_validation(ChannelId channel_id, Connection& connection);
  void update_connection(ChannelId channel_id);
  void activate_ready_validations();

  std::function<void(std::uint64_t)> activate_validation_;
  std::map<ChannelId, Connection> connections_;
  // Those that wait only for kMaxSharedBytes, by virtual_finish_time.
  std::set<std::pair<std::uint64_t, ChannelId>> ready_connections_;
  std::uint64_t virtual_time_ = 0;  // The bytes to which a connection that was always ready has been entitled.
  std::size_t shared_bytes_ = 0;
};

}  // namespace tillerkv

#include "node/validation_scheduler.h"

#include <algorithm>

namespace tillerkv {

std::size_t ValidationScheduler::Connection::count_shared_bytes() const {
  return std::min(active_bytes - std::min(active_bytes, kGuaranteedBytes), kMaxConnectionBytes);
}

void ValidationScheduler::add_validation(ChannelId channel_id, std::uint64_t id, std::size_t bytes) {
  connections_[channel_id].deferred_bytes.emplace(id, bytes);
  update_connection(channel_id);
  activate_ready_validations();
}

void ValidationScheduler::remove_validation(ChannelId channel_id, std::uint64_t id, std::size_t bytes) {
  Connection& connection = connections_.at(channel_id);
  if (const auto entry = connection.deferred_bytes.find(id); entry == connection.deferred_bytes.end()) {
    set_active_bytes(connection, connection.active_bytes - bytes);
  } else {
    if (entry == connection.deferred_bytes.begin()) clear_finish_time(channel_id, connection);
    connection.deferred_bytes.erase(entry);
  }
  update_connection(channel_id);
  activate_ready_validations();
}

bool ValidationScheduler::is_deferred(ChannelId channel_id, std::uint64_t id) const {
  const auto entry = connections_.find(channel_id);
  return entry != connections_.end() && entry->second.deferred_bytes.contains(id);
}

void ValidationScheduler::set_active_bytes(Connection& connection, std::size_t bytes) {
  shared_bytes_ -= connection.count_shared_bytes();
  connection.active_bytes = bytes;
  shared_bytes_ += connection.count_shared_bytes();
}

void ValidationScheduler::clear_finish_time(ChannelId channel_id, Connection& connection) {
  ready_connections_.erase({std::exchange(connection.virtual_finish_time, 0), channel_id});
}

void ValidationScheduler::activate_first_validation(ChannelId channel_id, Connection& connection) {
  const auto [id, bytes] = *connection.deferred_bytes.begin();
  connection.deferred_bytes.erase(id);
  clear_finish_time(channel_id, connection);
  set_active_bytes(connection, connection.active_bytes + bytes);
  activate_validation_(id);
}

void ValidationScheduler::update_connection(ChannelId channel_id) {
  Connection& connection = connections_.at(channel_id);
  const auto& deferred_bytes = connection.deferred_bytes;
  while (!deferred_bytes.empty() && connection.active_bytes + deferred_bytes.begin()->second <= kGuaranteedBytes) {
    activate_first_validation(channel_id, connection);
  }
  if (deferred_bytes.empty()) {
    if (connection.active_bytes == 0) connections_.erase(channel_id);
  } else if (connection.virtual_finish_time == 0 && connection.count_shared_bytes() < kMaxConnectionBytes) {
    connection.virtual_finish_time = virtual_time_ + deferred_bytes.begin()->second;
    ready_connections_.emplace(connection.virtual_finish_time, channel_id);
  }
}

void ValidationScheduler::activate_ready_validations() {
  while (shared_bytes_ < kMaxSharedBytes && !ready_connections_.empty()) {
    const ChannelId channel_id = ready_connections_.begin()->second;
    Connection& connection = connections_.at(channel_id);
    virtual_time_ += std::max<std::size_t>(1, connection.deferred_bytes.begin()->second / ready_connections_.size());
    activate_first_validation(channel_id, connection);
    update_connection(channel_id);
  }
}

}  // namespace tillerkv

#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <mutex>
#include <string>
#include <utility>

namespace tillerkv {

// One non-blocking write that a connection hands to another thread. Reusable.
class DeferredWrite {
 public:
  // Takes `output`, and leaves it empty. Requires that the previous write has ended.
  void start_write(int socket_number, std::string& output) {
    const std::scoped_lock lock(mutex_);
    socket_number_ = socket_number;
    bytes_.swap(output);
  }

  // On the other thread. After an error the bytes remain, so the connection's own write reports it.
  void execute_write() {
    const std::scoped_lock lock(mutex_);
    if (socket_number_ < 0) return;
    const ssize_t result = ::send(std::exchange(socket_number_, -1), bytes_.data(), bytes_.size(), MSG_NOSIGNAL);
    sent_bytes_ = std::max<ssize_t>(0, result);
  }

  // Never waits.
  bool is_executing() { return !std::unique_lock(mutex_, std::try_to_lock); }

  // Cancels the write unless it has begun, and inserts the unsent bytes at the start of `output`. Returns the count of
  // sent bytes.
  std::size_t end_write(std::string& output) {
    const std::scoped_lock lock(mutex_);
    socket_number_ = -1;
    output.insert(0, bytes_, sent_bytes_);
    bytes_.clear();
    return std::exchange(sent_bytes_, 0);
  }

 private:
  std::mutex mutex_;
  int socket_number_ = -1;  // Negative unless the write is waiting to be executed.
  std::string bytes_;
  std::size_t sent_bytes_ = 0;
};

}  // namespace tillerkv

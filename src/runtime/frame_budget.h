#pragma once

#include <cstddef>
#include <cstdint>
#include <list>

namespace tillerkv {

class SocketConnection;

// Limits the total bytes of the incomplete frames of one loop's client connections.
//
// The oldest frames are never evicted, so that some complete however many clients send at once. Of the others, the one
// that has received nothing for longest is evicted first, so that stalled frames cannot displace one that is arriving.
class FrameBudget {
 public:
  struct Frame {
    SocketConnection* connection;
    std::size_t total_bytes;
    std::size_t buffered_bytes = 0;
    std::uint64_t update_index = 0;  // Of its last set_buffered_bytes.
  };
  using Handle = std::list<Frame>::iterator;

  // A connection may buffer this much outside the budget, so a smaller frame is never evicted.
  static constexpr std::size_t kExemptBytes = std::size_t{16} << 10;
  static constexpr std::size_t kMaxBufferedBytes = std::size_t{256} << 20;

  Handle add_frame(SocketConnection& connection, std::size_t total_bytes) {
    return frames_.insert(frames_.end(), {.connection = &connection, .total_bytes = total_bytes});
  }

  void set_buffered_bytes(Handle frame, std::size_t buffered_bytes) {
    buffered_bytes_ = buffered_bytes_ - frame->buffered_bytes + buffered_bytes;
    frame->buffered_bytes = buffered_bytes;
    frame->update_index = ++update_count_;
  }

  void remove_frame(Handle frame) {
    buffered_bytes_ -= frame->buffered_bytes;
    frames_.erase(frame);
  }

  // Returns null unless more than kMaxBufferedBytes are buffered.
  SocketConnection* find_connection_to_evict() const {
    if (buffered_bytes_ <= kMaxBufferedBytes) return nullptr;
    std::size_t cumulative_bytes = 0;
    const Frame* selected = nullptr;
    for (const Frame& frame : frames_) {
      cumulative_bytes += frame.total_bytes;
      if (cumulative_bytes <= kMaxBufferedBytes / 2) continue;
      if (selected == nullptr || frame.update_index < selected->update_index) selected = &frame;
    }
    return selected != nullptr ? selected->connection : nullptr;
  }

 private:
  std::list<Frame> frames_;  // Oldest first.
  std::size_t buffered_bytes_ = 0;
  std::uint64_t update_count_ = 0;
};

}  // namespace tillerkv

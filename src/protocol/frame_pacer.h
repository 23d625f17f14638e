#pragma once

#include <algorithm>
#include <memory>
#include <utility>

#include "runtime/event_loop.h"

namespace tillerkv {

// Decides when a frame that collects batches is sent: at the end of the loop's iteration, but at most once in an
// interval unless it is full.
class FramePacer {
 public:
  // `send_frame` must not destroy the pacer.
  FramePacer(EventLoop& loop, Duration interval, Task send_frame)
      : loop_(loop),
        interval_(interval),
        send_frame_(std::move(send_frame)),
        timer_(loop.create_timer([this] { send_now(); })) {}

  // Call after adding about `bytes` to the frame.
  void record_addition(std::size_t bytes) {
    frame_bytes_ += bytes;
    if (frame_bytes_ >= kFullFrameBytes) return send_now();
    if (!timer_->is_pending()) timer_->start(std::max(Duration::zero(), next_send_time_ - loop_.get_time()));
  }
  // Sends the frame at once, unless it is empty.
  void flush_frame() {
    if (timer_->is_pending()) send_now();
  }
  void discard_frame() {
    timer_->cancel();
    frame_bytes_ = 0;
  }

 private:
  // The receiver can parse a frame only when it is complete.
  static constexpr std::size_t kFullFrameBytes = std::size_t{256} << 10;

  void send_now() {
    discard_frame();
    next_send_time_ = loop_.get_time() + interval_;
    send_frame_();
  }

  EventLoop& loop_;
  Duration interval_;
  Task send_frame_;
  std::unique_ptr<Timer> timer_;
  std::size_t frame_bytes_ = 0;
  Instant next_send_time_ = loop_.get_time();
};

}  // namespace tillerkv

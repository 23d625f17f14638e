#pragma once

#include <deque>
#include <map>

#include "table/shard/read_queue.h"

namespace tillerkv {

// The reads that wait until their channel has sent its earlier replies. A request is small and its reply can take
// 2 MiB, so waiting before the read bounds a channel's memory whatever the number of pending reads.
class BlockedReads {
 public:
  // Receives a read whose channel has room, or whose deadline has passed.
  using Handler = std::function<void(Channel&, ReadQueue::Read&)>;

  BlockedReads(EventLoop& loop, const ChannelServer& server, Handler handle_release);

  bool is_blocked(ChannelId id, const Channel& channel) const {
    return channel.get_queued_bytes() > kMaxUnsentBytes || reads_.contains(id);
  }
  bool has_room() const { return read_count_ < kMaxReadCount && request_bytes_ < kMaxRequestBytes; }
  void add_read(ReadQueue::Read read);

 private:
  static constexpr std::size_t kMaxUnsentBytes = std::size_t{1} << 20;
  static constexpr std::size_t kMaxReadCount = 65'536;
  static constexpr std::size_t kMaxRequestBytes = std::size_t{32} << 20;

  void release_reads();

  EventLoop& loop_;
  const ChannelServer& server_;
  Handler handle_release_;
  std::map<ChannelId, std::deque<ReadQueue::Read>> reads_;
  std::size_t read_count_ = 0;
  std::size_t request_bytes_ = 0;
  ChannelId next_channel_id_ = 0;  // At which the next release starts.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv

#include "table/shard/blocked_reads.h"

namespace tillerkv {
namespace {

constexpr Duration kPollInterval = 500us;
constexpr Duration kTimeSlice = 1ms;

}  // namespace

BlockedReads::BlockedReads(EventLoop& loop, const ChannelServer& server, Handler handle_release)
    : loop_(loop),
      server_(server),
      handle_release_(std::move(handle_release)),
      timer_(loop.create_timer([this] { release_reads(); })) {}

void BlockedReads::add_read(ReadQueue::Read read) {
  ++read_count_;
  request_bytes_ += read.request_bytes;
  reads_[read.channel_id].push_back(std::move(read));
  if (!timer_->is_pending()) timer_->start(kPollInterval);
}

void BlockedReads::release_reads() {
  Instant now = loop_.get_time();
  const Instant end_time = now + kTimeSlice;
  for (std::size_t count = reads_.size(); count > 0 && now < end_time; --count) {
    auto entry = reads_.lower_bound(next_channel_id_);
    if (entry == reads_.end()) entry = reads_.begin();
    next_channel_id_ = entry->first + 1;
    Channel* channel = server_.find_channel(entry->first);
    std::deque<ReadQueue::Read>& reads = entry->second;
    for (; !reads.empty() && now < end_time; reads.pop_front(), now = loop_.get_time()) {
      ReadQueue::Read& read = reads.front();
      if (channel && channel->get_queued_bytes() > kMaxUnsentBytes && read.deadline > now) break;
      --read_count_;
      request_bytes_ -= read.request_bytes;
      if (channel) handle_release_(*channel, read);
    }
    if (reads.empty()) reads_.erase(entry);
  }
  if (!reads_.empty()) timer_->start(now < end_time ? kPollInterval : Duration::zero());
}

}  // namespace tillerkv

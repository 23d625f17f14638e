#include "client/session/reply_prefetcher.h"

#include "client/session/pipeline_call.h"
#include "common/cache_line.h"

namespace tillerkv::client {
namespace {

// For about 4,000 commits. Cancelled requests get no reply.
constexpr std::size_t kMaxRegionCount = std::size_t{1} << 16;

}  // namespace

void ReplyPrefetcher::add_call(std::uint64_t request_id, const std::shared_ptr<PipelineCall>& call) {
  add_awaiters();
  while (regions_.size() > kMaxRegionCount) regions_.pop_back();
  request_id_ = request_id;
  last_call_ = call;
  add_object(call.get());
}

void ReplyPrefetcher::add_awaiters() {
  const std::shared_ptr<PipelineCall> call = last_call_.lock();
  if (!call || !call->step_promise) return;
  detail::visit_awaiters(*call->step_promise, [this](const void* address, std::size_t byte_count) {
    regions_.push_back({request_id_, address, byte_count});
  });
}

void ReplyPrefetcher::handle_reply(std::uint64_t request_id) {
  if (regions_.empty() || request_id < regions_.front().request_id) return;
  while (!regions_.empty() && regions_.front().request_id <= request_id) regions_.pop_front();
  for (const Region& region : regions_) {
    if (region.request_id != regions_.front().request_id) break;
    prefetch_bytes(region.address, region.byte_count);
  }
}

}  // namespace tillerkv::client

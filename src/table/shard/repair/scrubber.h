#pragma once

#include "protocol/channel_server.h"
#include "table/shard/repair/scrub_pass.h"

namespace tillerkv {

// Owns the requested scrub passes and the background one. Runs on the apply loop.
class Scrubber {
 public:
  // A background pass starts in each `interval`, unless that is 0.
  Scrubber(ScrubPass::Context context, Duration interval);

  // Replaces any earlier pass of channel `id`.
  void start_pass(ChannelId id, const KeyRange& range, ScrubPass::Callback callback);
  void cancel_pass(ChannelId id) { passes_.erase(id); }

 private:
  void start_background_pass();

  ScrubPass::Context context_;
  Duration interval_;
  std::map<ChannelId, std::shared_ptr<ScrubPass>> passes_;
  std::shared_ptr<ScrubPass> background_pass_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv

#pragma once

#include "protocol/channel_server.h"
#include "table/shard/repair/scrub_pass.h"

namespace tillerkv {

// Owns the requested scrub passes and the background one. Runs on the apply loop.
class Scrubber {
 public:
  // A background pass starts in each `interval`, unless that is 0. `handle_confirmation` follows each one in which
  // other replicas have confirmed or replaced all rows.
  Scrubber(ScrubPass::Context context, Duration interval, std::function<void()> handle_confirmation);

  // Replaces a slow background pass by one at full speed, which is repeated until it confirms all rows.
  void expedite_background_pass();

  // Replaces any earlier pass of channel `id`.
  void start_pass(ChannelId id, const KeyRange& range, ScrubPass::Callback callback);
  void cancel_pass(ChannelId id) { passes_.erase(id); }

 private:
  void start_background_pass();

  ScrubPass::Context context_;
  Duration interval_;
  std::function<void()> handle_confirmation_;
  std::optional<Duration> expedited_retry_delay_;  // Present while passes run at full speed.
  std::map<ChannelId, std::shared_ptr<ScrubPass>> passes_;
  std::shared_ptr<ScrubPass> background_pass_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tillerkv

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/channel_server.h"
#include "protocol/lease_extension.h"
#include "runtime/failure_detector.h"
#include "table/log/log_options.h"

namespace tillerkv {

// One log replica's volatile view of whether the holder of its promised epoch is alive. It decides only when an
// election may start; safety rests on the promised epoch alone.
//
// A silent process or machine is suspected within milliseconds. Any of the holder's threads can answer a probe, so one
// that is busy causes no suspicion; if that is the deciding thread and it stays stuck, the lease expires. While
// other processes answer as late as the holder, the delay is this replica's own, and only that expiry applies.
class LeaseState {
 public:
  struct Handlers {
    // is_vacant or get_standbys may have changed.
    std::function<void()> handle_change;
    // An append that is still arriving has renewed the lease.
    std::function<void()> handle_partial_append;
    std::function<Duration()> get_sync_duration;
  };

  // `incarnation` is that of this process.
  LeaseState(EventLoop& loop, const ChannelServer& channels, std::uint64_t incarnation, const LogOptions& options,
             Handlers handlers);

  bool is_vacant() const {
    return is_released_ || channel_id_ == 0 || is_expired_ || (detector_.is_suspected() && !is_suspicion_ignored_);
  }
  Duration get_extension() const { return extension_.get_duration(loop_.get_time()); }
  // The channel on which the holder last renewed; 0 if it has closed.
  ChannelId get_channel_id() const { return channel_id_; }
  const std::vector<std::string>& get_standbys() const { return standbys_; }
  Duration get_suspicion_timeout() const { return detector_.get_timeout(); }

  void start_epoch();
  void set_holder_duration(Duration duration) { duration_ = std::max(min_duration_, duration); }
  void set_holder_delay(Duration delay) { holder_delay_ = delay; }
  // `silence` is for how long the holder has received no reply from a quorum.
  void renew_lease(ChannelId channel_id, Duration silence = {});
  // The same on a channel without appends. Returns false if the channel of the appends has closed.
  bool renew_lease_separately(ChannelId channel_id, Duration silence);
  // Call instead of renew_lease for a request of an earlier epoch.
  void handle_fenced_request(ChannelId channel_id, Duration silence = {});
  // Call after renew_lease, for a message that the holder sends only while it hears from the replicas.
  void record_progress() { detector_.record_arrival(); }
  // Call after renew_lease, for a heartbeat.
  void set_idle(bool is_idle);
  void handle_probe_reply(std::uint64_t id);
  // `successor` may be empty.
  void release_lease(const std::string& successor);
  void set_standbys(const google::protobuf::RepeatedPtrField<std::string>& addresses);
  void handle_channel_close(ChannelId channel_id);

 private:
  // Call when a holder whose lease lasted until `expiry` proves to be alive.
  void detect_lapse(Instant expiry, Instant now);
  Duration get_holder_extension() const { return extension_.get_holder_duration(epoch_start_time_, loop_.get_time()); }
  void extend_lease(Instant now);
  std::uint64_t count_received_bytes() const;
  void schedule_check(Instant now);
  void check_expiry();
  void send_probe(std::uint64_t id) const;
  void send_reference_probe(std::uint64_t id) const;
  bool detect_transfer();

  EventLoop& loop_;
  const ChannelServer& channels_;
  std::uint64_t incarnation_;
  Duration min_duration_;
  Duration duration_;
  Duration holder_delay_{};  // The scheduling delay of the holder's machine.
  Handlers handlers_;
  LeaseExtension extension_;
  std::map<ChannelId, Instant> deposed_expiries_;  // Of the holders that were replaced while they were silent.
  Instant expiry_;                                 // Without the extension.
  Instant epoch_start_time_;
  Instant renewal_time_;
  Instant check_time_;
  Duration silence_{};
  bool is_expired_ = true;
  bool is_released_ = false;
  bool is_suspicion_ignored_ = false;  // At the last renewal.
  ChannelId channel_id_ = 0;
  std::uint64_t received_bytes_ = 0;  // On that channel, at the last renewal or detected transfer.
  ChannelId renewal_channel_id_ = 0;
  std::vector<std::string> standbys_;
  std::unique_ptr<Timer> check_timer_;
  FailureDetector detector_;
};

}  // namespace tillerkv

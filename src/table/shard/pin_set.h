#pragma once

#include <absl/types/span.h>

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client.pb.h"
#include "common/time.h"
#include "shard.pb.h"
#include "tillerkv/error.h"

namespace tillerkv {

// The pins through `version` were removed for good, most recently for `reason`.
struct PinRevocation {
  Version version = 0;
  std::string reason;
};

// The versions that the GC watermark must not pass, each until its expiry or revocation. Thread-safe.
class PinSet {
 public:
  static constexpr std::size_t kMaxPinCount = 4096;

  // Beyond kMaxPinCount, a closed pin or the highest one becomes a hold. Ignores a version that is revoked or below
  // `gc_watermark`.
  // Takes logarithmic time for each version, because every reader thread waits meanwhile.
  void add_pins(absl::Span<const Version> versions, Version gc_watermark, Instant now, Duration duration,
                std::string_view node_address, absl::Span<const std::uint64_t> holder_ids = {});
  // Adds the pins of `request.silent_pins()` that were not released, as of their last renewal, while there is room.
  void restore_silent_pins(const proto::PinRequest& request, Version gc_watermark, Instant now, Duration duration,
                           std::string_view node_address);
  // A pin without holders is closed. It still limits the GC watermark until its expiry.
  void release_pin(Version version, std::uint64_t holder_id);
  // Keeps all versions readable until `expiry_time`, for pins that are not known. Subject to revoke_pins.
  void hold_gc_watermark(Instant expiry_time);
  // Removes the expired pins and those below `gc_watermark`, which protect nothing. Returns the others and the lowest
  // hold, ascending.
  std::vector<Version> prune_pins(Version gc_watermark, Instant now);
  // Removes the pins below `version` for good. Returns the number that belonged to open snapshots.
  std::size_t revoke_pins(Version version, std::string reason, Instant now);
  PinRevocation get_revocation() const;
  // Repeats a revocation from before a restart.
  void restore_revocation(PinRevocation revocation);

  bool contains_pin(Version version) const;
  // Returns the reason for the revocation of the pins at or above `version`, if there was one.
  std::optional<std::string> find_revocation_reason(Version version) const;
  std::uint64_t get_revoked_count() const;
  // Returns the oldest pins at or above `gc_watermark` that a client is still renewing, ascending.
  std::vector<proto::PinReport> list_open_snapshots(Version gc_watermark, std::size_t max_count, Instant now) const;
  // Returns the versions that a copy includes, ascending: the oldest `max_count` pins that a client is renewing, and as
  // many whose holders are silent. Those may be paused or may have exited, so they do not displace the former.
  // Silent pins with only restored holders may have been released before a restart, so they have a third such quota.
  std::vector<Version> list_copied_versions(Version gc_watermark, std::size_t max_count, Instant now) const;

 private:
  struct Pin {
    bool is_open(Instant now) const;

    Instant creation_time;
    Instant renewal_time;
    Instant expiry_time;
    std::string node_address;
    std::set<std::uint64_t> holder_ids;
    // The subset of `holder_ids` that this server knows only from restore_silent_pins.
    std::set<std::uint64_t> restored_holder_ids;
    // A node that missed the release still repeats these as silent.
    std::set<std::uint64_t> released_holder_ids;
  };

  using Pins = std::map<Version, Pin>;

  void insert_hold(Version version, Instant expiry_time);
  // Examines a few pins, from where the last call stopped. Returns a closed one, or the end.
  Pins::iterator find_closed_pin();

  mutable std::mutex mutex_;
  Pins pins_;
  // A hold stands for any number of pins: it keeps what is still readable from its version on. The keys are expiry
  // times. insert_hold rounds them up to seconds, which bounds both the number of holds and how long one outlasts its
  // pins.
  std::map<Instant, Version> holds_;
  Version last_examined_version_ = 0;
  PinRevocation revocation_;
  std::uint64_t revoked_count_ = 0;
};

}  // namespace tillerkv

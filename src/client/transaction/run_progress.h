#pragma once

#include <memory>

#include "client/client_core.h"

namespace tillerkv::client {

// What one attempt of `run` passes to the next.
struct RunProgress {
  // Decides whether the commit that is about to be submitted requests a reservation.
  void plan_reservation(EventLoop& loop);
  void encode_reservation(proto::CommitRequest& request, Instant now) const;
  // Call on the loop after a rejection. Gives up the reservation if the next attempt would end after the deadline.
  void release_late_reservation(ClientCore& core);
  // Counts a rejection with `code`, and returns the delay before the next attempt.
  Duration draw_backoff(EventLoop& loop, ErrorCode code);
  // True if the run has waited for its turn, also if its ticket has expired since. Its attempts are then submitted.
  bool has_had_turn() const { return is_reserved || ticket.number != 0; }
  // Callable from any thread. Gives up the hot-key ticket and the reservation of a run that will not commit.
  void release_turn(ClientCore& core);

  Instant deadline;
  Instant start_time{};
  std::uint32_t rejection_count = 0;
  // A leader confirmed the attempt's snapshot during this run, so that its reads need no validation.
  bool is_snapshot_confirmed = false;
  HotKeyQueues::Ticket ticket;
  Instant attempt_start_time{};  // Of a repeated attempt.
  Duration attempt_duration{};   // Of the last attempt that could request a reservation.
  // See CommitRequest.reservation_token.
  std::uint64_t reservation_token = 0;
  Duration reservation_duration{};  // Zero: the attempt requests none.
  bool is_reserved = false;
};

// `timeout` is the time that remains of the call.
void encode_call_timeout(proto::CommitRequest& request, Duration timeout);
// Call on the loop. Tells the leader that no attempt will use the reservation of `token`.
void release_reservation(ClientCore& core, std::uint64_t token);

}  // namespace tillerkv::client

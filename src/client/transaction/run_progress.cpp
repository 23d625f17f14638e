#include "client/transaction/run_progress.h"

#include "protocol/validation.h"

namespace tillerkv::client {
namespace {

constexpr std::uint32_t kMaxBackoffRejections = 5;
constexpr Duration kBaseBackoff = 500us;
constexpr std::uint32_t kMaxBackoffDoublings = 8;
constexpr std::uint32_t kRejectionsBeforeReservation = 2;
constexpr Duration kMaxRunAge = 1h;
constexpr Duration kMaxEncodedTimeout = 24h;
constexpr Duration kReleaseTimeout = 400ms;

}  // namespace

void release_reservation(ClientCore& core, std::uint64_t token) {
  proto::Message message;
  message.mutable_commit_request()->set_kind(proto::CommitRequest::VALIDATE);
  message.mutable_commit_request()->set_reservation_token(token);
  core.get_dispatcher().submit_request(std::move(message), core.compute_deadline(kReleaseTimeout), [](Response&) {});
}

void RunProgress::plan_reservation(EventLoop& loop) {
  if (rejection_count < kRejectionsBeforeReservation) return;
  attempt_duration = loop.get_time() - attempt_start_time;
  if (reservation_token == 0) reservation_token = loop.draw_random();
  reservation_duration = attempt_duration + std::min(attempt_duration, kMaxAttemptGrowth) + kReservationMargin;
}

void encode_call_timeout(proto::CommitRequest& request, Duration timeout) {
  request.set_call_timeout_ms(to_milliseconds(std::clamp<Duration>(timeout, 1ms, kMaxEncodedTimeout)));
}

void RunProgress::encode_reservation(proto::CommitRequest& request, Instant now) const {
  if (rejection_count > 0 || ticket.number != 0 || reservation_token != 0) {
    request.set_run_age_us(std::clamp(now - start_time, Duration::zero(), kMaxRunAge) / 1us);
  }
  if (reservation_duration == Duration::zero() && !is_reserved) return;
  request.set_reservation_token(reservation_token);
  request.set_reservation_ms(to_milliseconds(reservation_duration));
}

void RunProgress::release_late_reservation(ClientCore& core) {
  if (!is_reserved || core.get_loop().get_time() + attempt_duration < deadline) return;
  is_reserved = false;
  release_reservation(core, reservation_token);
}

Duration RunProgress::draw_backoff(EventLoop& loop, ErrorCode code) {
  ++rejection_count;
  if (code != ErrorCode::conflict) {
    return loop.draw_jitter(kBaseBackoff * (1 << std::min(rejection_count, kMaxBackoffDoublings)));
  }
  // With a reservation, other writers are waiting for the next attempt.
  if (is_reserved || rejection_count == 1) return Duration::zero();
  // The limit doubles for a few conflicts and then falls again. If it kept growing, the callers that have waited
  // longest would try least often.
  if (rejection_count <= kMaxBackoffRejections) return loop.draw_jitter(kBaseBackoff * (1 << (rejection_count - 1)));
  return rejection_count % 2 == 0 ? Duration::zero() : loop.draw_jitter(2 * kBaseBackoff);
}

void RunProgress::release_turn(ClientCore& core) {
  if (ticket.number == 0 && !is_reserved) return;
  core.post_task([core = core.shared_from_this(), run = *this] {
    if (core->is_closed()) return;
    core->get_hot_keys().remove_ticket(run.ticket);
    if (run.is_reserved) release_reservation(*core, run.reservation_token);
  });
  ticket = {};
  is_reserved = false;
}

}  // namespace tillerkv::client

#include "leader/pipeline/reservations.h"

#include <algorithm>
#include <ranges>

#include "common/test_hooks.h"
#include "protocol/operations.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// These bound the cost of a large request. If its later operations overlap a reservation, the owner conflicts again.
constexpr std::size_t kMaxLookupCount = std::size_t{1} << 16;
constexpr std::size_t kMaxExaminedScanCount = 256;
// A held commit is released this long before its call times out, which allows a resend and another attempt. One with a
// shorter timeout is released before its node gives up, at half of that timeout.
constexpr Duration kMaxReleaseMargin = 150ms;
// A client may wait 400 ms before it resends a refused commit.
constexpr Duration kMinRefusedTimeout = 1s;
// A request has one ascending run of reads for each of its groups, and one after them.
constexpr std::size_t kMaxAscendingRunCount = 512;
// A shorter reservation delays nobody enough to need a cooldown or a budget.
constexpr Duration kMinCooledDuration = 20ms;
// The budget applies once a reservation has delayed the writers of this many keys. A smaller transaction cannot be
// divided, and a stall of the cluster makes its attempts look slow.
constexpr std::size_t kMinBudgetedKeyCount = 24;
constexpr std::size_t kMaxExhaustedTokenCount = 1024;
// A cooldown holds every request for this much more than kReservationMargin.
constexpr Duration kMinSlowDuration = 200ms;

// Returns the first `max_count` entries of packed mutations or read ranges.
std::string_view truncate_operations(std::string_view packed, bool has_types, std::size_t max_count) {
  if (packed.size() <= 2 * max_count) return packed;
  ByteReader reader(packed);
  for (std::size_t count = 0; count < max_count && !reader.is_at_end(); ++count) {
    if (has_types) reader.read_varint();
    reader.read_string();
    reader.read_string();
  }
  return packed.substr(0, packed.size() - reader.get_remaining().size());
}

bool writes_to_range(std::string_view mutations, const ReadRange& range) {
  bool has_write = false;
  visit_mutations(mutations, [&](const Mutation& mutation) {
    const bool is_range = mutation.type == MutationType::clear_range;
    has_write |= mutation.key < range.end && (is_range ? mutation.operand > range.begin : mutation.key >= range.begin);
  });
  return has_write;
}

bool is_session_commit(const RequestView& request) {
  return request.generation != 0 && request.kind == proto::CommitRequest::COMMIT;
}

Duration compute_max_hold(const RequestView& request) {
  if (request.call_timeout_ms == 0) return Reservations::kMaxDuration;
  const Duration timeout = milliseconds(request.call_timeout_ms);
  return std::min(Reservations::kMaxDuration, timeout - std::min(timeout * 5 / 8, kMaxReleaseMargin));
}

bool can_resend_request(const PendingRequest& pending, Instant now) {
  return pending.decision_deadline >= now + kMinRefusedTimeout;
}

// A reservation usually ends well before its expiry.
Duration compute_retry_delay(Instant expiry_time, Instant now) { return (expiry_time - now) / 4; }

// The inverse of RunProgress::plan_reservation.
Duration estimate_attempt_duration(const RequestView& request) {
  const Duration allowance = milliseconds(request.reservation_ms) - kReservationMargin;
  return std::max(allowance / 2, allowance - kMaxAttemptGrowth);
}

void initialize_times(PendingRequest& pending, Instant now) {
  if (pending.hold_deadline != Instant()) return;
  pending.hold_deadline = now + compute_max_hold(*pending.request);
  if (const std::uint32_t timeout_ms = pending.request->call_timeout_ms)
    pending.decision_deadline = now + milliseconds(timeout_ms);
  pending.run_start_time = now - microseconds(pending.request->run_age_us);
}

}  // namespace

Reservations::Priority Reservations::get_priority(const PendingRequest& pending, Instant now) const {
  const Token token = pending.request->reservation_token;
  if (const auto entry = reservations_.find(token); entry != reservations_.end()) return entry->second.priority;
  const bool has_times = pending.hold_deadline != Instant();
  return {has_times ? pending.run_start_time : now - microseconds(pending.request->run_age_us), token};
}

bool Reservations::try_hold_successor(PendingRequest& pending, Instant now) {
  if (!refused_commits_.is_empty() && try_refuse_successor(pending, now)) return true;
  if (held_sessions_.empty() || !is_session_commit(*pending.request)) return false;
  const auto session = held_sessions_.find(pending.request->get_client());
  if (session == held_sessions_.end() || !is_safeguard_enabled("hold_session_successors")) return false;
  count_probe("commit_held_behind_session");
  Reservation& reservation = *session->second;
  const bool is_first_hold = pending.hold_deadline == Instant();
  initialize_times(pending, now);
  if (is_first_hold) pending.hold_deadline = std::min(pending.hold_deadline, now + kMaxSuccessorHoldDuration);
  if (is_first_hold) charge_delay(pending, reservation, now);
  const bool is_refused = !has_capacity(pending) && can_resend_request(pending, now);
  if (!has_capacity(pending) && !is_refused) pending.hold_deadline = now;
  for (PendingRequest& held : reservation.held_requests) {
    if (held.request->client_id != pending.request->client_id) continue;
    if (is_first_hold && held.has_met_long_reservation && held.request->sequence == pending.request->sequence &&
        has_capacity(pending)) {
      // It is a copy, which its client has sent after kMaxCommitHold.
      pending.hold_deadline = held.hold_deadline;
    }
    held.hold_deadline = std::min(held.hold_deadline, pending.hold_deadline);
  }
  reservation.release_time = std::min(reservation.release_time, pending.hold_deadline);
  if (is_refused) {
    update_timer(reservation);
    refuse_request(pending, compute_retry_delay(reservation.expiry_time, now), now);
    return true;
  }
  hold_request(pending, reservation);
  return true;
}

bool Reservations::try_hold_request(PendingRequest& pending, Instant now) {
  const RequestView& request = *pending.request;
  if (!may_compete(request)) return false;
  const std::vector<Reservation*>& competitors = find_competitors(request);
  if (competitors.empty()) return false;
  Priority priority = get_priority(pending, now);
  // It waits for the attempt in progress once, instead of wasting it. That forms no cycle, because it reserves nothing.
  const bool is_first_hold = pending.hold_deadline == Instant();
  if (is_first_hold && !reservations_.contains(request.reservation_token)) {
    priority.first = Instant::max();
  }
  initialize_times(pending, now);
  // It inherits the priority of its session's reservations, whose next attempts would wait behind it.
  if (is_session_commit(request)) {
    const auto owner = owner_sessions_.lower_bound({request.client_id, {Instant::min(), 0}});
    if (owner != owner_sessions_.end() && owner->first == request.client_id)
      priority = std::min(priority, owner->second);
  }
  Reservation* blocker = find_blocker(competitors, request, priority);
  if (blocker && blocker->is_long && request.call_timeout_ms != 0 &&
      !std::exchange(pending.has_met_long_reservation, true)) {
    pending.hold_deadline =
        std::max(pending.hold_deadline, std::min(blocker->expiry_time, pending.decision_deadline - kMaxReleaseMargin));
  }
  if (!blocker || now >= pending.hold_deadline || (!has_capacity(pending) && !can_resend_request(pending, now))) {
    pending.has_bypassed_reservation = true;
    return false;
  }
  if (blocker->delayed_key_hashes.size() < kMinBudgetedKeyCount) {
    const std::size_t key_hash = competing_key_hashes_[std::ranges::find(competitors, blocker) - competitors.begin()];
    if (std::ranges::count(blocker->delayed_key_hashes, key_hash) == 0) blocker->delayed_key_hashes.push_back(key_hash);
  }
  if (is_first_hold) charge_delay(pending, *blocker, now);
  if (!has_capacity(pending)) {
    refuse_request(pending, compute_retry_delay(blocker->expiry_time, now), now);
    return true;
  }
  count_probe("commit_held_by_reservation");
  if (is_session_commit(request)) held_sessions_.emplace(std::string(request.client_id), blocker);
  hold_request(pending, *blocker);
  return true;
}

Reservations::Reservation* Reservations::find_blocker(const std::vector<Reservation*>& competitors,
                                                      const RequestView& request, const Priority& priority) const {
  const auto blocker = std::ranges::find_if(competitors, [&](const Reservation* reservation) {
    if (reservation->min_held_duration) {
      return milliseconds(request.reservation_ms) >= *reservation->min_held_duration &&
             !reservations_.contains(request.reservation_token);
    }
    return reservation->token != request.reservation_token && reservation->priority < priority;
  });
  return blocker == competitors.end() ? nullptr : *blocker;
}

bool Reservations::may_compete(const RequestView& request) const {
  const auto may_overlap = [this](const auto& hashed) { return filter_.may_overlap(hashed); };
  return !request.is_hashed() || std::ranges::any_of(request.hashed_writes, may_overlap) ||
         (request.has_written_scan && std::ranges::any_of(request.hashed_reads, may_overlap));
}

const std::vector<Reservations::Reservation*>& Reservations::find_competitors(const RequestView& request) {
  competitors_.clear();
  competing_key_hashes_.clear();
  const auto find_overlaps = [this](std::string_view begin, std::string_view end, bool needs_scan) {
    if (competitors_.size() >= kMaxLookupCount || !filter_.may_overlap({begin, end})) return;
    matches_.clear();
    index_.find_ranges(begin, end, matches_);
    for (const IndexedRange* match : matches_) {
      const auto& range = static_cast<const ReservedRange&>(*match);
      if (range.reads && !range.reads->overlaps_range(begin, end)) continue;
      if (range.is_scan || !needs_scan) competitors_.push_back(range.reservation);
    }
    competing_key_hashes_.resize(competitors_.size(), std::hash<std::string_view>()(begin));
  };
  const std::string stamped = request.has_versionstamp ? stamp_keys(request.mutations, next_version_) : std::string();
  const std::string_view writes = request.has_versionstamp ? std::string_view(stamped) : request.mutations;
  visit_mutations(truncate_operations(writes, /*has_types=*/true, kMaxLookupCount), [&](const Mutation& mutation) {
    const bool is_range = mutation.type == MutationType::clear_range;
    if (is_range && mutation.key >= mutation.operand) return;
    find_overlaps(mutation.key, is_range ? mutation.operand : "", /*needs_scan=*/false);
  });
  // A scan with a limit ends at another row in each attempt. A commit that scans through a reserved range, and writes
  // to what it has scanned, competes for the row that the owner will find next.
  const std::string_view first_writes = truncate_operations(writes, /*has_types=*/true, kMaxExaminedScanCount);
  const std::string_view first_reads = truncate_operations(request.reads, /*has_types=*/false, kMaxExaminedScanCount);
  visit_read_ranges(first_reads, [&](const ReadRange& read) {
    if (read.begin < read.end && writes_to_range(first_writes, read)) {
      find_overlaps(read.begin, read.end, /*needs_scan=*/true);
    }
  });
  return competitors_;
}

void Reservations::charge_delay(const PendingRequest& pending, Reservation& reservation, Instant now) {
  // One that asks for a reservation contends with the owner, and would delay others in its turn.
  if (pending.request->reservation_ms != 0 || reservation.expiry_time <= now) return;
  reservation.charged_delay += std::max(std::min(reservation.attempt_end_time, pending.hold_deadline), now) - now;
  if (reservation.charged_delay <= delay_budget_ || reservation.delayed_key_hashes.size() < kMinBudgetedKeyCount)
    return;
  count_probe("reservation_exceeds_budget");
  ++exhausted_count_;
  if (exhausted_tokens_.size() == kMaxExhaustedTokenCount) exhausted_tokens_.pop_front();
  exhausted_tokens_.push_back(reservation.token);
  reservation.expiry_time = now;
  update_timer(reservation);
}

bool Reservations::try_fail_run(const RequestView& request, proto::CommitReply& reply) {
  if (estimate_attempt_duration(request) < kMinCooledDuration) return false;
  if (std::ranges::find(exhausted_tokens_, request.reservation_token) == exhausted_tokens_.end()) return false;
  reply.set_exceeds_reservation_budget(true);
  *reply.mutable_error()->mutable_message() += fmt::format(
      ". The function takes {} ms, and reserving its reads for that long would delay other commits by more than {} s "
      "in total; read from a snapshot, or use smaller transactions",
      to_milliseconds(estimate_attempt_duration(request)), delay_budget_ / 1s);
  return true;
}

bool Reservations::has_capacity(const PendingRequest& pending) const {
  return held_count_ < kMaxHeldCount && held_bytes_ + pending.byte_count <= kMaxHeldBytes;
}

bool Reservations::try_refuse_successor(PendingRequest& pending, Instant now) {
  refused_commits_.expire_commits(now);
  if (!is_session_commit(*pending.request)) return false;
  refused_commits_.remove_commit(*pending.request);
  // The client of a cached session restores the order itself.
  if (pending.request->is_pipelined) return false;
  const std::optional<Instant> resend_time = refused_commits_.find_predecessor_resend_time(*pending.request);
  if (!resend_time) return false;
  initialize_times(pending, now);
  if (!can_resend_request(pending, now)) return false;
  refuse_request(pending, *resend_time - now, now);
  return true;
}

void Reservations::refuse_request(PendingRequest& pending, Duration retry_delay, Instant now) {
  count_probe("commit_refused_by_reservation");
  // The client adds up to half of the delay.
  retry_delay = std::max(std::min(retry_delay, (pending.decision_deadline - now) / 4), Duration::zero());
  if (is_session_commit(*pending.request)) refused_commits_.add_commit(*pending.request, retry_delay, now);
  refusals_.push_back({std::move(pending), retry_delay});
}

void Reservations::hold_request(PendingRequest& pending, Reservation& reservation) {
  ++held_count_;
  held_bytes_ += pending.byte_count;
  pending.unshare_storage();
  reservation.release_time = std::min(reservation.release_time, pending.hold_deadline);
  reservation.held_requests.push_back(std::move(pending));
  if (reservation.release_time < reservation.timer_time) update_timer(reservation);
}

void Reservations::update_timer(Reservation& reservation) {
  timers_.erase({reservation.timer_time, reservation.token});
  reservation.timer_time = std::min(reservation.expiry_time, reservation.release_time);
  timers_.emplace(reservation.timer_time, reservation.token);
}

void Reservations::handle_decision(const PendingRequest& pending, proto::CommitReply& reply, Instant now) {
  const RequestView& request = *pending.request;
  const Token token = request.reservation_token;
  if (pending.has_bypassed_reservation && !reply.has_error()) {
    // After this write the owners' attempts will conflict, so waiting for them is useless.
    std::set<Token> wounded_tokens;
    for (const Reservation* other : find_competitors(request)) {
      if (other->min_held_duration) continue;
      if (other->token != token) wounded_tokens.insert(other->token);
    }
    for (const Token wounded_token : wounded_tokens) end_reservation(wounded_token, now);
  }
  if (reply.has_conflict_range() && !try_fail_run(request, reply) &&
      try_reserve_reads(pending, reply.conflict_range(), now)) {
    reply.set_is_reserved(true);
  } else if (request.is_pipelined && reply.error().code() == std::to_underlying(ErrorCode::aborted)) {
    // It was sent before the conflict of its predecessor, which may have reserved with the same token.
  } else if (const auto entry = reservations_.find(token);
             entry != reservations_.end() && request.keeps_reservation && !reply.has_error()) {
    entry->second.expiry_time = std::min(entry->second.expiry_time, now + kMaxKeptDuration);
    update_timer(entry->second);
  } else {
    end_reservation(token, now);
  }
}

void Reservations::end_orphaned_reservations(absl::FunctionRef<bool(OriginId)> is_connected, Instant now) {
  std::vector<Token> tokens;
  for (const auto& [token, reservation] : reservations_) {
    if (!reservation.min_held_duration && !is_connected(reservation.origin)) tokens.push_back(token);
  }
  for (const Token token : tokens) end_reservation(token, now);
}

std::optional<Instant> Reservations::expire_reservations(Instant now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    Reservation& reservation = reservations_.at(timers_.begin()->second);
    if (reservation.expiry_time <= now) {
      end_reservation(reservation.token, now);
    } else {
      release_requests(reservation);
      update_timer(reservation);
    }
  }
  return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->first);
}

bool Reservations::try_reserve_reads(const PendingRequest& pending, const proto::KeyRange& conflict_range,
                                     Instant now) {
  const RequestView& request = *pending.request;
  const Token token = request.reservation_token;
  if (request.kind != proto::CommitRequest::COMMIT || token == 0 || request.reservation_ms == 0) return false;
  if (reserved_bytes_ >= kMaxReservedBytes) return false;
  // Its next attempt could not end in time, and its client may no longer await the reply.
  const Duration min_attempt_duration = (milliseconds(request.reservation_ms) - kReservationMargin) / 2;
  if (pending.decision_deadline != Instant() && now + min_attempt_duration >= pending.decision_deadline) return false;
  const Priority priority = get_priority(pending, now);
  // It was decided before its turn.
  if (pending.has_bypassed_reservation && find_blocker(find_competitors(request), request, priority)) return false;

  count_probe("range_reserved");
  ++grant_count_;
  const auto [entry, is_new] = reservations_.try_emplace(token, Reservation{token, priority, now});
  Reservation& reservation = entry->second;
  if (is_new && is_session_commit(request)) {
    owner_sessions_.emplace(reservation.owner_session = request.client_id, priority);
  }
  const Duration max_duration =
      std::clamp<Duration>(milliseconds(request.call_timeout_ms), kMaxDuration, kMaxLongDuration);
  reservation.expiry_time = now + std::min<Duration>(milliseconds(request.reservation_ms), max_duration);
  const Duration attempt_duration = estimate_attempt_duration(request);
  reservation.attempt_end_time = attempt_duration < kMinCooledDuration ? Instant() : now + attempt_duration;
  reservation.origin = pending.origin;
  reservation.is_long = reservation.expiry_time > now + kMaxDuration;
  update_timer(reservation);
  add_range(reservation, reservation.conflict_ranges, {conflict_range.begin(), conflict_range.end()});
  remove_ranges(reservation.read_ranges);
  const std::string_view first_reads = truncate_operations(request.reads, /*has_types=*/false, kMaxReadCount);
  visit_read_ranges(first_reads, [&](const ReadRange& read) {
    std::string end = read.end.empty() ? get_successor_key(read.begin) : std::string(read.end);
    add_range(reservation, reservation.read_ranges, {std::string(read.begin), std::move(end)});
  });
  std::string_view other_reads = request.reads.substr(first_reads.size());
  // Half of the memory remains for small reservations.
  if (reserved_bytes_ + other_reads.size() > kMaxReservedBytes / 2) return true;
  for (std::size_t count = 0; count < kMaxAscendingRunCount && !other_reads.empty(); ++count) {
    auto reads = std::make_unique<const AscendingReads>(other_reads);
    KeyRange bounds = reads->get_bounds();
    add_range(reservation, reservation.read_ranges, std::move(bounds), std::move(reads));
  }
  return true;
}

void Reservations::add_range(Reservation& reservation, std::list<ReservedRange>& ranges, KeyRange bounds,
                             std::unique_ptr<const AscendingReads> reads) {
  if (bounds.begin >= bounds.end) return;
  reserved_bytes_ += sizeof(ReservedRange) + bounds.begin.size() + bounds.end.size();
  if (reads) reserved_bytes_ += reads->count_bytes();
  const bool is_scan = !reads && bounds.end != get_successor_key(bounds.begin);
  filter_.add_range({bounds.begin, bounds.end});
  ranges.push_back({{std::move(bounds), ++range_count_}, &reservation, is_scan, std::move(reads)});
  index_.add_range(ranges.back());
}

void Reservations::remove_ranges(std::list<ReservedRange>& ranges) {
  for (const ReservedRange& range : ranges) {
    reserved_bytes_ -= sizeof(ReservedRange) + range.bounds.begin.size() + range.bounds.end.size();
    if (range.reads) reserved_bytes_ -= range.reads->count_bytes();
    index_.remove_range(range);
    filter_.remove_range({range.bounds.begin, range.bounds.end});
  }
  ranges.clear();
}

void Reservations::end_reservation(Token token, Instant now) {
  const auto entry = reservations_.extract(token);
  if (!entry) return;
  Reservation& reservation = entry.mapped();
  // Tokens are random, so no client uses the complement.
  if (const Duration duration = now - reservation.grant_time;
      !reservation.min_held_duration && duration >= kMinCooledDuration && !reservations_.contains(~token)) {
    Reservation& cooldown = reservations_[~token];
    cooldown.token = ~token;
    cooldown.expiry_time = now + duration / kCooldownDivisor;
    cooldown.min_held_duration = kReservationMargin + std::min(duration, kMinSlowDuration);
    update_timer(cooldown);
    for (const ReservedRange& range : reservation.conflict_ranges)
      add_range(cooldown, cooldown.conflict_ranges, range.bounds);
  }
  release_requests(reservation);
  timers_.erase({reservation.timer_time, token});
  owner_sessions_.erase({reservation.owner_session, reservation.priority});
  remove_ranges(reservation.conflict_ranges);
  remove_ranges(reservation.read_ranges);
}

void Reservations::release_requests(Reservation& reservation) {
  reservation.release_time = Instant::max();
  std::vector<PendingRequest> requests = std::exchange(reservation.held_requests, {});
  held_count_ -= requests.size();
  // A request that asks for no reservation delays nobody, so it goes first. The commits of a session keep their order.
  std::vector<std::pair<Instant, PendingRequest*>> ordered_requests;
  std::map<std::string_view, Instant> session_times;
  for (PendingRequest& pending : requests) {
    held_bytes_ -= pending.byte_count;
    Instant time = pending.request->reservation_ms == 0 ? Instant::min() : pending.run_start_time;
    if (is_session_commit(*pending.request)) {
      Instant& session_time = session_times.try_emplace(pending.request->client_id, time).first->second;
      time = session_time = std::max(time, session_time);
      const auto session = held_sessions_.find(pending.request->get_client());
      if (session != held_sessions_.end()) held_sessions_.erase(session);
    }
    ordered_requests.emplace_back(time, &pending);
  }
  std::ranges::sort(ordered_requests);
  for (const auto& [time, pending] : std::views::reverse(ordered_requests)) queue_.push_front(std::move(*pending));
}

}  // namespace tillerkv

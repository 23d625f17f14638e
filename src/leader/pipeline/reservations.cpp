#include "leader/pipeline/reservations.h"

#include <algorithm>
#include <ranges>

#include "common/test_hooks.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

// Bounds the cost of a large request. If its later operations overlap a reservation, the owner conflicts again.
constexpr std::size_t kMaxExaminedCount = 256;
// More of its mutations are examined, within this many lookups of a key and comparisons with a range.
constexpr std::size_t kMaxComparisonCount = std::size_t{1} << 18;
// Unlike reserved keys, reserved ranges are searched linearly.
constexpr std::size_t kMaxReservedScanCount = 20;
// For the log write between a decision and its reply. A client's timeout_ms leaves a further margin.
constexpr Duration kReplyMargin = 25ms;

// Returns the first `max_count` entries of packed mutations or read ranges.
std::string_view truncate_operations(std::string_view packed, bool has_types,
                                     std::size_t max_count = kMaxExaminedCount) {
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

// A lower bound, which is negative if `request` asks for no reservation.
Duration estimate_attempt_duration(const RequestView& request) {
  return (std::chrono::milliseconds(request.reservation_ms) - kReservationMargin) / 2;
}

}  // namespace

void Reservations::Reservation::set_hold_deadline(PendingRequest& pending, Instant now, Duration max_duration) const {
  if (pending.decision_deadline == Instant()) {
    const std::uint32_t timeout_ms = pending.request.timeout_ms;
    const Duration timeout = timeout_ms == 0 ? kMaxCommitHold : std::chrono::milliseconds(timeout_ms);
    pending.decision_deadline = now + timeout - kReplyMargin;
  }
  pending.hold_deadline = std::min(now + max_duration, pending.decision_deadline);
  if (is_short) pending.hold_deadline = std::max(pending.hold_deadline, expiry_time);
}

bool Reservations::try_hold_successor(PendingRequest& pending, Instant now) {
  if (held_sessions_.empty() || !is_session_commit(pending.request)) return false;
  const auto session = held_sessions_.find(pending.request.client_id);
  if (session == held_sessions_.end() || !is_safeguard_enabled("hold_session_successors")) return false;
  count_probe("commit_held_behind_session");
  const Token token = session->second;
  Reservation& reservation = reservations_.at(token);
  if (pending.hold_deadline == Instant()) reservation.set_hold_deadline(pending, now, kMaxHoldDuration);
  for (PendingRequest& held : reservation.held_requests) {
    if (held.request.client_id != pending.request.client_id) continue;
    held.hold_deadline = std::min(held.hold_deadline, pending.hold_deadline);
    held.decision_deadline = std::min(held.decision_deadline, pending.decision_deadline);
  }
  const bool is_full = !has_capacity(pending);
  hold_request(pending, token);
  if (is_full) end_reservation(token, now);
  return true;
}

bool Reservations::try_hold_request(PendingRequest& pending, Instant now) {
  Token token = find_cooldown_token(pending.request);
  if (token == 0) token = find_blocking_token(pending.request);
  if (token == 0) return false;
  const std::size_t key_hash = std::hash<std::string>()(reservations_.at(token).first_range.begin);
  if (pending.hold_deadline == Instant()) {
    const bool is_slow = estimate_attempt_duration(pending.request) >= kMinSlowDuration;
    reservations_.at(token).set_hold_deadline(pending, now, is_slow ? kMaxSlowHoldDuration : kMaxHoldDuration);
  } else if (now < pending.decision_deadline && pending.held_key_hash != key_hash) {
    // A request that was overtaken while it was held for another key competes with the younger owner. Otherwise it
    // would pass only if all its keys were free at once.
    const auto position = positions_.find(pending.request.reservation_token);
    const auto owner_position = positions_.find(token);
    if (position != positions_.end() && owner_position != positions_.end() &&
        position->second < owner_position->second) {
      return false;
    }
  }
  pending.held_key_hash = key_hash;
  // Neither an owner nor its session is ever held, so no cycle forms.
  if (now >= pending.hold_deadline || !has_capacity(pending) || is_owner_session(pending.request)) {
    pending.has_bypassed_reservation = true;
    return false;
  }
  count_probe("commit_held_by_reservation");
  if (is_session_commit(pending.request)) held_sessions_.emplace(pending.request.client_id, token);
  hold_request(pending, token);
  return true;
}

bool Reservations::is_owner_session(const RequestView& request) const {
  const auto is_own = [&](const auto& entry) { return entry.second.owner_session == request.client_id; };
  return is_session_commit(request) && std::ranges::any_of(reservations_, is_own);
}

bool Reservations::has_capacity(const PendingRequest& pending) const {
  return held_count_ < kMaxHeldCount && held_bytes_ + pending.count_bytes() <= kMaxHeldBytes;
}

void Reservations::hold_request(PendingRequest& pending, Token token) {
  ++held_count_;
  held_bytes_ += pending.count_bytes();
  pending.unshare_storage();
  if (pending.request.reservation_token != 0) {
    positions_.try_emplace(pending.request.reservation_token, ++last_position_);
  }
  if (positions_.size() > kMaxPositionCount) {
    positions_.erase(std::ranges::min_element(positions_, {}, [](const auto& entry) { return entry.second; }));
  }
  Reservation& reservation = reservations_.at(token);
  reservation.release_time = std::min(reservation.release_time, pending.hold_deadline);
  reservation.held_requests.push_back(std::move(pending));
}

void Reservations::handle_decision(const PendingRequest& pending, proto::CommitReply& reply, Instant now) {
  const RequestView& request = pending.request;
  const bool is_expired = pending.decision_deadline != Instant() && now >= pending.decision_deadline;
  if (pending.has_bypassed_reservation) {
    if (reply.has_error()) return;
    positions_.erase(request.reservation_token);
    // After this write the owner's attempt will conflict, so waiting for it is useless. It keeps its position.
    end_reservation(find_blocking_token(request), now);
  } else if (request.kind == proto::CommitRequest::COMMIT && request.reservation_ms != 0 && !is_expired &&
             reply.has_conflict_range() && try_reserve_range(request, reply.conflict_range(), now)) {
    reply.set_is_reserved(true);
  } else if (request.is_pipelined && reply.error().code() == std::to_underlying(ErrorCode::aborted)) {
    // It was sent before the conflict of its predecessor, which may have reserved with the same token.
  } else if (const auto entry = reservations_.find(request.reservation_token);
             entry != reservations_.end() && request.keeps_reservation && !reply.has_error()) {
    entry->second.expiry_time = std::min(entry->second.expiry_time, now + kMaxKeptDuration);
  } else {
    positions_.erase(request.reservation_token);
    end_reservation(request.reservation_token, now);
  }
}

std::optional<Instant> Reservations::expire_reservations(Instant now) {
  for (auto entry = reservations_.begin(); entry != reservations_.end();) {
    const auto& [token, reservation] = *entry++;
    if (reservation.expiry_time <= now) {
      positions_.erase(token);
      end_reservation(token, now);
    } else if (reservation.release_time <= now) {
      release_requests(token);
    }
  }
  std::optional<Instant> next_time;
  for (const auto& [token, reservation] : reservations_) {
    next_time = std::min({next_time.value_or(Instant::max()), reservation.expiry_time, reservation.release_time});
  }
  return next_time;
}

Reservations::Token Reservations::find_blocking_token(const RequestView& request) const {
  Token token = 0;
  if (reservations_.contains(request.reservation_token)) return token;
  const std::string stamped = request.has_versionstamp ? stamp_keys(request.mutations, next_version_) : std::string();
  const std::string_view writes = request.has_versionstamp ? std::string_view(stamped) : request.mutations;
  const std::size_t max_count = std::max(kMaxExaminedCount, kMaxComparisonCount / (1 + reserved_ranges_.size()));
  visit_mutations(truncate_operations(writes, /*has_types=*/true, max_count), [&](const Mutation& mutation) {
    if (token == 0) token = find_overlapping_token(mutation);
  });
  if (token != 0 || reserved_ranges_.empty()) return token;
  const std::string_view mutations = truncate_operations(writes, /*has_types=*/true);
  // A scan with a limit ends at another row in each attempt. A commit that scans through a reserved range, and writes
  // to what it has scanned, competes for the row that the owner will find next.
  visit_read_ranges(truncate_operations(request.reads, /*has_types=*/false), [&](const ReadRange& read) {
    if (token != 0 || read.end.empty()) return;
    const auto entry = std::ranges::find_if(reserved_ranges_, [&](const auto& reserved) {
      return read.begin < reserved.first.end && reserved.first.begin < read.end;
    });
    if (entry != reserved_ranges_.end() && writes_to_range(mutations, read)) token = entry->second;
  });
  return token;
}

Reservations::Token Reservations::find_overlapping_token(const Mutation& mutation) const {
  const bool is_range = mutation.type == MutationType::clear_range;
  const auto is_below_end = [&](std::string_view key) {
    return is_range ? key < mutation.operand : key <= mutation.key;
  };
  const auto entry = reserved_keys_.lower_bound(mutation.key);
  if (entry != reserved_keys_.end() && is_below_end(entry->first)) return entry->second;
  for (const auto& [range, token] : reserved_ranges_) {
    if (mutation.key < range.end && is_below_end(range.begin)) return token;
  }
  return 0;
}

Reservations::Token Reservations::find_cooldown_token(const RequestView& request) const {
  if (request.reservation_ms == 0 || reservations_.contains(request.reservation_token)) return 0;
  const std::string_view mutations = truncate_operations(request.mutations, /*has_types=*/true);
  for (const auto& [token, reservation] : reservations_) {
    if (reservation.is_cooldown && estimate_attempt_duration(request) >= reservation.min_attempt_duration &&
        writes_to_range(mutations, {reservation.first_range.begin, reservation.first_range.end})) {
      return token;
    }
  }
  return 0;
}

bool Reservations::try_reserve_range(const RequestView& request, const proto::KeyRange& range, Instant now) {
  const Token token = request.reservation_token;
  const auto entry = reservations_.find(token);
  if (token == 0) return false;
  const std::size_t owner_count =
      std::ranges::count_if(reservations_, [](const auto& other) { return !other.second.is_cooldown; });
  if (entry == reservations_.end() ? owner_count >= kMaxReservationCount
                                   : entry->second.range_count >= kMaxRangesPerReservation) {
    return false;
  }
  count_probe("range_reserved");
  ++grant_count_;
  Reservation& reservation = reservations_[token];
  reservation.expiry_time = now + std::min<Duration>(std::chrono::milliseconds(request.reservation_ms), kMaxDuration);
  reservation.is_short = reservation.expiry_time - now <= kMaxShortDuration;
  if (reservation.range_count == 0) {
    reservation.start_time = now;
    reservation.first_range = {range.begin(), range.end()};
    for (const auto& [other_token, other] : reservations_) {
      if (other.is_cooldown && other.first_range.begin < range.end() && range.begin() < other.first_range.end) {
        reservation.max_cooldown_time = std::min(reservation.max_cooldown_time, other.expiry_time);
      }
    }
  }
  for (PendingRequest& held : reservation.held_requests)
    reservation.set_hold_deadline(held, now, std::max(kMaxHoldDuration, held.hold_deadline - now));
  if (++reservation.range_count == 2) reserve_reads(request);
  if (is_session_commit(request)) reservation.owner_session = request.client_id;
  if (range.end() == get_successor_key(range.begin())) {
    reserved_keys_.emplace(range.begin(), token);
  } else {
    reserved_ranges_.emplace_back(KeyRange{range.begin(), range.end()}, token);
  }
  return true;
}

void Reservations::reserve_reads(const RequestView& request) {
  std::size_t scan_count = 0;
  visit_read_ranges(truncate_operations(request.reads, /*has_types=*/false), [&](const ReadRange& read) {
    if (read.end.empty()) {
      reserved_keys_.emplace(read.begin, request.reservation_token);
    } else if (++scan_count <= kMaxReservedScanCount) {
      reserved_ranges_.emplace_back(KeyRange{std::string(read.begin), std::string(read.end)},
                                    request.reservation_token);
    }
  });
}

void Reservations::end_reservation(Token token, Instant now) {
  if (!reservations_.contains(token)) return;
  release_requests(token);
  const Reservation reservation = std::move(reservations_.extract(token).mapped());
  if (reservation.range_count == 0) return;
  const auto has_token = [&](const auto& indexed) { return indexed.second == token; };
  std::erase_if(reserved_keys_, has_token);
  std::erase_if(reserved_ranges_, has_token);
  const Duration duration = now - reservation.start_time;
  const Instant cooldown_time = std::min(now + duration / kCooldownDivisor, reservation.max_cooldown_time);
  if (cooldown_time <= now) return;
  // Tokens are random, so no client uses the complement.
  reservations_.try_emplace(~token, Reservation{.expiry_time = cooldown_time,
                                                .first_range = reservation.first_range,
                                                .is_cooldown = true,
                                                .min_attempt_duration = std::min(duration / 2, kMinSlowDuration)});
}

void Reservations::release_requests(Token token) {
  Reservation& reservation = reservations_.at(token);
  reservation.release_time = Instant::max();
  std::vector<PendingRequest> requests = std::exchange(reservation.held_requests, {});
  std::erase_if(held_sessions_, [&](const auto& session) { return session.second == token; });
  held_count_ -= requests.size();
  // Requests without a token go first, and so wait for one reservation only. The commits of a session keep their order.
  std::multimap<std::uint64_t, PendingRequest*> ordered_requests;
  std::map<std::string_view, std::uint64_t> session_positions;
  for (PendingRequest& pending : requests) {
    held_bytes_ -= pending.count_bytes();
    const auto entry = positions_.find(pending.request.reservation_token);
    std::uint64_t position = entry == positions_.end() ? 0 : entry->second;
    if (is_session_commit(pending.request)) {
      std::uint64_t& session_position = session_positions[pending.request.client_id];
      position = session_position = std::max(position, session_position);
    }
    ordered_requests.emplace(position, &pending);
  }
  for (const auto& [position, pending] : std::views::reverse(ordered_requests)) queue_.push_front(std::move(*pending));
}

}  // namespace tillerkv

#include "leader/pipeline/reservations.h"

#include <algorithm>
#include <set>

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// Bounds the cost of a large request. If its later operations overlap a reservation, the owner conflicts again.
constexpr std::size_t kMaxExaminedCount = 256;
// More of its mutations are examined, within this many lookups of a key and comparisons with a range.
constexpr std::size_t kMaxComparisonCount = std::size_t{1} << 18;
// Unlike reserved keys, reserved ranges are searched linearly.
constexpr std::size_t kMaxReservedScanCount = 20;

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

bool needs_long_reservation(const RequestView& request) {
  return std::chrono::milliseconds(request.reservation_ms) >= Reservations::kMinLongReservation;
}

}  // namespace

bool Reservations::try_hold_successor(PendingRequest& pending) {
  if (held_sessions_.empty() || !is_session_commit(pending.request)) return false;
  const auto session = held_sessions_.find(pending.request.client_id);
  if (session == held_sessions_.end() || !is_safeguard_enabled("hold_session_successors")) return false;
  count_probe("commit_held_behind_session");
  const Token token = session->second;
  const bool is_full = !has_capacity(pending);
  hold_request(pending, token);
  if (is_full) end_reservation(token);
  return true;
}

bool Reservations::try_hold_request(PendingRequest& pending, Instant now) {
  const Token token = find_blocking_token(pending.request);
  if (token == 0) return false;
  if (pending.hold_deadline == Instant()) {
    pending.hold_deadline = now + (needs_long_reservation(pending.request) ? kMaxSlowHoldDuration : kMaxHoldDuration);
  }
  if (now >= pending.hold_deadline || !has_capacity(pending)) {
    pending.has_bypassed_reservation = true;
    return false;
  }
  count_probe("commit_held_by_reservation");
  if (is_session_commit(pending.request)) held_sessions_.emplace(pending.request.client_id, token);
  hold_request(pending, token);
  return true;
}

bool Reservations::has_capacity(const PendingRequest& pending) const {
  return held_count_ < kMaxHeldCount && held_bytes_ + pending.count_bytes() <= kMaxHeldBytes;
}

void Reservations::hold_request(PendingRequest& pending, Token token) {
  ++held_count_;
  held_bytes_ += pending.count_bytes();
  pending.unshare_storage();
  reservations_.at(token).held_requests.push_back(std::move(pending));
}

void Reservations::handle_decision(const PendingRequest& pending, proto::CommitReply& reply, Instant now) {
  const RequestView& request = pending.request;
  if (pending.has_bypassed_reservation) {
    // After this write the owner's attempt will conflict, so waiting for it is useless.
    if (!reply.has_error()) end_reservation(find_blocking_token(request));
  } else if (request.kind == proto::CommitRequest::COMMIT && request.reservation_ms != 0 &&
             reply.has_conflict_range() && try_reserve_range(request, reply.conflict_range(), now)) {
    reply.set_is_reserved(true);
  } else {
    finish_reservation(request.reservation_token, now);
  }
}

std::optional<Instant> Reservations::expire_reservations(Instant now) {
  std::optional<Instant> next_time;
  for (auto entry = reservations_.begin(); entry != reservations_.end();) {
    const auto& [token, reservation] = *entry++;
    if (reservation.expiry_time <= now) {
      end_reservation(token);
    } else {
      next_time = std::min(next_time.value_or(Instant::max()), reservation.expiry_time);
    }
  }
  return next_time;
}

Reservations::Token Reservations::find_blocking_token(const RequestView& request) const {
  Token token = 0;
  const auto is_own = [&](const auto& entry) { return entry.second.owner_session == request.client_id; };
  if (reservations_.contains(request.reservation_token) ||
      (is_session_commit(request) && std::ranges::any_of(reservations_, is_own))) {
    return token;
  }
  token = find_cooldown_token(request);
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
  if (!needs_long_reservation(request)) return 0;
  const std::string_view mutations = truncate_operations(request.mutations, /*has_types=*/true);
  for (const auto& [token, reservation] : reservations_) {
    if (reservation.is_cooldown &&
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
  if (entry == reservations_.end() ? reservations_.size() >= kMaxReservationCount
                                   : entry->second.range_count >= kMaxRangesPerReservation) {
    return false;
  }
  count_probe("range_reserved");
  ++grant_count_;
  Reservation& reservation = reservations_[token];
  reservation.expiry_time = now + std::min<Duration>(std::chrono::milliseconds(request.reservation_ms), kMaxDuration);
  if (reservation.range_count == 0) {
    reservation.start_time = now;
    reservation.first_range = {range.begin(), range.end()};
  }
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

void Reservations::finish_reservation(Token token, Instant now) {
  const auto entry = reservations_.find(token);
  if (entry == reservations_.end()) return;
  const Reservation& reservation = entry->second;
  const Duration duration = now - reservation.start_time;
  if (!reservation.is_cooldown && !reservation.held_requests.empty() && duration >= kMinSlowDuration) {
    // Tokens are random, so no client uses the complement.
    reservations_.try_emplace(~token, Reservation{.expiry_time = now + duration / kCooldownDivisor,
                                                  .first_range = reservation.first_range,
                                                  .is_cooldown = true});
  }
  end_reservation(token);
}

void Reservations::end_reservation(Token token) {
  auto entry = reservations_.extract(token);
  if (!entry) return;
  const auto has_token = [&](const auto& indexed) { return indexed.second == token; };
  std::erase_if(reserved_keys_, has_token);
  std::erase_if(reserved_ranges_, has_token);
  std::erase_if(held_sessions_, has_token);
  std::vector<PendingRequest>& requests = entry.mapped().held_requests;
  held_count_ -= requests.size();
  for (const PendingRequest& pending : requests) held_bytes_ -= pending.count_bytes();
  // Requests without a token go first, and so wait for one reservation only. The others reserve in arrival order.
  // The commits of a session keep their order.
  std::vector<PendingRequest> first_requests;
  std::vector<PendingRequest> last_requests;
  std::set<std::string_view> last_sessions;
  for (PendingRequest& pending : requests) {
    const RequestView& request = pending.request;
    const bool is_last = request.reservation_token != 0 || last_sessions.contains(request.client_id);
    if (is_last && is_session_commit(request)) last_sessions.insert(request.client_id);
    (is_last ? last_requests : first_requests).push_back(std::move(pending));
  }
  for (std::vector<PendingRequest>* group : {&last_requests, &first_requests}) {
    queue_.insert(queue_.begin(), std::move_iterator(group->begin()), std::move_iterator(group->end()));
  }
}

}  // namespace tillerkv

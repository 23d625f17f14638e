#include "leader/pipeline/resolver.h"

#include "common/logging.h"
#include "common/test_hooks.h"
#include "leader/outcomes/outcome_reply.h"
#include "leader/outcomes/steady_row.h"
#include "leader/ownership/ownership_rules.h"

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;

template <typename... Args>
void set_error(proto::CommitReply& reply, ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  encode_error(format_error(code, format, std::forward<Args>(args)...), *reply.mutable_error());
}

// Returns false, and sets the error, unless the request belongs to the client's newest session, and nothing has fenced
// that.
bool check_generation(const RequestView& request, const ClientRecord& record, const LeaseTable& leases,
                      proto::CommitReply& reply) {
  if (request.generation == record.get_generation()) {
    return record.get_owner_version() == 0 || check_session_owner(request, record, leases, reply);
  }
  describe_fence(request, record.get_generation(), reply);
  return false;
}

// Returns why an undecided commit that no generation fences must be aborted, or nothing.
std::string_view find_abort_reason(const RequestView& request, const ClientRecord& record) {
  if (request.generation != record.get_generation()) return "the client has a session, and the commit is outside it";
  if (!is_session_sequence(request.sequence)) return {};
  if (request.sequence < record.get_first_sequence()) return "an older session assigned it";
  if (request.sequence < record.get_last_committed_sequence() && is_safeguard_enabled("session_order")) {
    count_probe("overtaken_commit_aborted");
    return "a later commit of the session has taken effect";
  }
  if (request.is_pipelined && request.sequence != record.get_last_committed_sequence() + 1 &&
      is_safeguard_enabled("pipelined_predecessor")) {
    count_probe("pipelined_commit_aborted");
    return "the preceding commit of its pipeline has not taken effect";
  }
  return {};
}

// Returns the version that `origin` stands for, which may be in flight, or nothing if its commit is unknown or
// rejected.
std::optional<Version> resolve_origin(const ReadOrigin& origin, const ClientRecord* record) {
  if (!origin.is_sequence) return origin.number;
  const StoredOutcome* outcome =
      record != nullptr ? record->get_outcomes(origin.number).find_inline_outcome(origin.number) : nullptr;
  if (outcome == nullptr || outcome->error_code) return std::nullopt;
  return outcome->version;
}

}  // namespace

Resolver::Resolver(const LeaderOptions& options, const RecordHeader& base, Executor executor)
    : conflict_index_(base.last_version, options.conflict_memory_bytes, std::move(executor),
                      options.conflict_step_duration / 1ns),
      client_cache_(options.max_cached_clients, base.last_version),
      timeline_(options.conflict_retention),
      last_replayed_(base),
      committed_version_(base.last_version),
      durable_version_(base.last_version),
      sealed_version_(base.last_version),
      assigned_version_(base.last_version),
      last_write_version_(base.last_version) {}

void Resolver::replay_record(const LogRecord& record, bool is_committed) {
  const RecordHeader& header = record.get_header();
  CHECK_EQ(header.index, last_replayed_.index + 1);
  last_replayed_ = header;
  // The versions in the conflict index never decrease.
  const Version min_index_version = rolled_back_versions_.empty() ? 0 : rolled_back_versions_.back().last;
  committed_version_ = sealed_version_ = header.last_version;
  assigned_version_ = std::max(header.last_version, min_index_version);
  if (is_committed) durable_version_ = header.last_version;
  decode_entries(
      record.get_entries(),
      [&](const CommitEntry& commit) {
        last_write_version_ = commit.version;
        replay_buffer_.add_commit(commit.writes.keys, std::max(commit.version, min_index_version), conflict_index_);
      },
      [this](const Mutation& mutation) { append_mutation(replayed_system_mutations_, mutation); });
  replay_buffer_.flush_commits(conflict_index_);
  if (!replayed_system_mutations_.empty()) {
    last_write_version_ = header.last_version;
    cache_system_rows(replayed_system_mutations_, header.last_version);
    if (!is_committed) {
      record_client_ids(replayed_system_mutations_);
      uncommitted_rows_.emplace_back(header.last_version, std::exchange(written_client_ids_, {}));
    }
    replayed_system_mutations_.clear();
  }
  leases_.set_committed_version(durable_version_);
  advance_history(header.last_version, header.history_time_ms);
}

void Resolver::set_committed_version(Version version) {
  durable_version_ = version;
  committed_version_ = std::max(committed_version_, version);
  leases_.set_committed_version(version);
  while (!uncommitted_rows_.empty() && uncommitted_rows_.front().version <= version) uncommitted_rows_.pop_front();
}

// The conflict index cannot remove a write. Keeping it can only reject a transaction that read the key just before the
// rollback; see journal/takeover.md.
void Resolver::roll_back(const CommitPoint& point) {
  CHECK_EQ(point.version, durable_version_);
  CHECK_EQ(get_batch_bytes(), 0U);
  leases_.roll_back();
  for (const UncommittedRows& rows : std::exchange(uncommitted_rows_, {})) {
    for (ByteReader reader(rows.client_ids); !reader.is_at_end() && is_safeguard_enabled("roll_back_outcomes");) {
      count_probe("client_row_rolled_back");
      const std::string_view client_id = reader.read_string();
      client_cache_.invalidate_entry(client_id);
      if (client_id == get_tombstone_key_id()) tombstone_key_.reset();
    }
  }
  while (!rolled_back_versions_.empty() && rolled_back_versions_.front().last <= conflict_index_.get_floor() &&
         rolled_back_versions_.front().last <= point.version) {
    rolled_back_versions_.pop_front();
  }
  if (assigned_version_ > point.version) rolled_back_versions_.push_back({point.version + 1, assigned_version_});
  last_replayed_ = {point.epoch, point.index, point.version};
  committed_version_ = sealed_version_ = point.version;
}

bool Resolver::is_rolled_back(Version version) const {
  return std::ranges::any_of(rolled_back_versions_, [&](const VersionInterval& interval) {
    return interval.first <= version && version <= interval.last;
  });
}

void Resolver::record_client_ids(std::string_view mutations) {
  visit_mutations(mutations, [this](const Mutation& mutation) {
    if (!mutation.key.starts_with(kClientRecordPrefix)) return;
    append_string(written_client_ids_, mutation.key.substr(kClientRecordPrefix.size()));
  });
}

void Resolver::cache_system_rows(std::string_view mutations, Version write_version) {
  // The cache misses of one group overlap.
  constexpr std::size_t kGroupSize = 16;
  absl::InlinedVector<std::pair<HashedClientId, std::string_view>, kGroupSize> rows;
  const auto cache_rows = [&] {
    for (const auto& [client, row] : rows) client_cache_.prefetch_index(client);
    for (const auto& [client, row] : rows) client_cache_.prefetch_entry(client);
    for (const auto& [client, row] : rows) {
      client_cache_.put_entry(client, {row, write_version}, durable_version_);
      if (client.id == get_tombstone_key_id()) tombstone_key_ = decode_tombstone_key(row);
    }
    rows.clear();
  };
  visit_mutations(mutations, [&](const Mutation& mutation) {
    if (mutation.key.starts_with(kClientRecordPrefix)) {
      rows.emplace_back(hash_client_id(mutation.key.substr(kClientRecordPrefix.size())), mutation.operand);
      if (rows.size() == kGroupSize) cache_rows();
    } else if (mutation.key.starts_with(kLeaseTablePrefix)) {
      leases_.replay_mutation(mutation, write_version);
    }
  });
  cache_rows();
}

void Resolver::publish_range(std::string_view job_name, const KeyRange& range) {
  CHECK_EQ(get_batch_bytes(), 0U);
  std::string mutations;
  append_mutation(mutations, {MutationType::clear_range, range.begin, range.end});
  RequestView request{.mutations = mutations};
  request.annotation = job_name;
  commit_mutations(request);
  has_replaced_system_rows_ |= range.end > kSystemKeyBegin;
}

void Resolver::commit_archived_mutations(std::string_view user_mutations, std::string_view system_mutations) {
  commit_mutations({.mutations = user_mutations});
  cache_system_rows(system_mutations, sealed_version_ + 1);
  system_mutations_ += system_mutations;
}

void Resolver::advance_history(Version version, std::uint64_t history_time_ms) {
  timeline_.add_version(version, history_time_ms);
  conflict_index_.raise_floor(timeline_.get_oldest_retained_version());
}

void Resolver::add_client_row(std::string_view client_id, const ClientCache::Entry& entry) {
  const std::string_view row = entry.row.empty() ? ClientRecord().encode_row(row_buffer_) : entry.row;
  client_cache_.put_entry(client_id, {row, entry.write_version}, durable_version_);
}

std::optional<TombstoneKey> Resolver::find_tombstone_key() {
  if (tombstone_key_) return tombstone_key_;
  if (const auto entry = client_cache_.find_entry(get_tombstone_key_id())) add_stored_tombstone_key(entry->row);
  return tombstone_key_;
}

// Every write of the row sets the key, so while that is unknown, the stored row is current.
void Resolver::add_stored_tombstone_key(std::string_view row) {
  if (!tombstone_key_) tombstone_key_ = decode_tombstone_key(row);
}

std::optional<ClientCache::Entry> Resolver::find_client_entry(const HashedClientId& client) {
  const std::optional<ClientCache::Entry> entry = client_cache_.find_entry(client);
  if (!entry || !entry->row.empty()) return entry;
  const std::optional<TombstoneKey> key = find_tombstone_key();
  if (!key) return std::nullopt;
  return *key == 0 ? entry : client_cache_.find_entry(compute_tombstone_id(*key, client.id));
}

// The cache keeps both rows until they are committed, so the loader never reads an outdated one. That requires the key,
// whose row is repeated for a node that starts its replay here.
void Resolver::write_tombstone(std::string_view client_id, std::string_view row) {
  const TombstoneKey key = tombstone_key_.value_or(0);
  CHECK(key != 0);
  const std::size_t offset = system_mutations_.size();
  const auto write_row = [this](MutationType type, std::string_view id, std::string_view value) {
    append_mutation(system_mutations_, {type, key_buffer_.assign(kClientRecordPrefix) += id, value});
  };
  write_row(MutationType::clear, client_id, {});
  write_row(MutationType::set, compute_tombstone_id(key, client_id), row);
  write_row(MutationType::set, get_tombstone_key_id(), encode_tombstone_key(key));
  cache_system_rows(std::string_view(system_mutations_).substr(offset), sealed_version_ + 1);
}

void Resolver::delete_client(const RequestView& request, ClientRecord& record) {
  count_probe("client_deleted");
  const std::string_view client_id = request.client_id;
  if (tombstone_key_ == 0U) tombstone_key_ = request.session_token | 1;
  deferred_client_ids_.erase(std::string(client_id));
  append_mutation(system_mutations_, {MutationType::clear, key_buffer_.assign(kGenerationRowPrefix) += client_id, {}});
  leases_.move_session(client_id, record.get_generation(), record.get_lease_id(), 0, system_mutations_);
  record.mark_deleted(sealed_version_ + 1);
}

std::optional<Resolver::MissingRows> Resolver::decide_request(const RequestView& request, LoadedOutcomes* loaded,
                                                              proto::CommitReply& reply) {
  // This is a refusal and no rejection, because an earlier copy of the request may have committed.
  if (const auto* blocked = find_blocked_system_rows()) {
    set_error(reply, ErrorCode::unavailable, "commits need the stored outcomes and sessions, and {}",
              blocked->rejection.message);
    return std::nullopt;
  }
  if (request.concerns_owner_lease()) {
    if (!leases_.is_loaded()) return MissingRows{.is_lease_table = true};
    if (is_lease_request(request.kind)) {
      decide_lease_change(request, ++assigned_version_, leases_, system_mutations_, reply);
      return std::nullopt;
    }
  }
  const std::string_view client_id = request.client_id;
  const std::optional<ClientCache::Entry> entry = find_client_entry(request.get_client());
  if (!entry) return MissingRows{};
  Result<ClientRecord> record = ClientRecord::decode_row(entry->row);
  if (!record) {
    encode_error(record.error(), *reply.mutable_error());
    return std::nullopt;
  }
  // A loaded tombstone stays cached under the client's own ID when a rollback forgets the key.
  if ((request.kind == Request::DELETE_CLIENT || record->is_deleted()) && !find_tombstone_key())
    return MissingRows{.entry = entry, .is_tombstone_key = true};
  if (record->get_lease_id() != 0 && !leases_.is_loaded()) return MissingRows{.is_lease_table = true};

  bool is_changed = false;
  // Only a deposed leader, or a caller's mistake, explains such a request.
  const bool is_ahead = request.generation > record->get_generation() || !record->is_assignable(request.sequence);
  switch (request.kind) {
    case Request::COMMIT:
    case Request::GET_OUTCOME:
      if (record->get_outcomes(request.sequence).needs_overflow_row(request.sequence) &&
          (loaded == nullptr || !loaded->contains(request.sequence))) {
        return MissingRows{entry};
      }
      if (entry->write_version > sealed_version_ && !is_safeguard_enabled("same_batch_deduplication") &&
          request.sequence == record->get_last_committed_sequence() && request.kind == Request::COMMIT) {
        reply.set_version(commit_mutations(request));
        break;
      }
      is_changed = decide_sequence(request, loaded, *record, reply);
      break;
    case Request::ACKNOWLEDGE:
      acknowledge_outcomes(request, *record, reply);
      is_changed = true;
      break;
    case Request::OPEN_SESSION:
    case Request::OPEN_SESSION_IN_BULK:
    case Request::DELETE_CLIENT:
      is_changed = open_session(request, client_cache_.get_write_version_bound(*entry), *record, reply);
      break;
    default:
      check_generation(request, *record, leases_, reply);
      break;
  }
  // The run of discarded sequences may later move to an overflow row.
  if (loaded != nullptr && request.delivered_first <= request.delivered_last) {
    loaded->erase(loaded->lower_bound(request.delivered_first), loaded->upper_bound(request.delivered_last));
  }
  if (loaded != nullptr && record->is_deleted()) loaded->clear();
  // Rewriting the row makes the reply depend on a new batch, which a deposed leader cannot commit.
  if ((is_changed || is_ahead) && record->is_deleted()) {
    write_tombstone(client_id, record->encode_row(row_buffer_));
  } else if (is_changed || is_ahead) {
    const std::string_view row = record->encode_row(row_buffer_);
    if (!request.is_pipelined) {
      write_client_row(client_id, row);
    } else if (!deferred_client_ids_.contains(client_id)) {
      deferred_client_ids_.emplace(client_id);
    }
    client_cache_.put_entry(request.get_client(), {row, sealed_version_ + 1}, durable_version_);
  }
  return std::nullopt;
}

Version Resolver::try_commit_plainly(const RequestView& request) {
  // The row of a pipeline is written once for each batch.
  if (request.kind != Request::COMMIT || !request.is_hashed() || request.is_pipelined) return 0;
  const std::optional<ClientCache::Entry> entry = client_cache_.find_entry(request.get_client());
  SteadyRow row;
  if (!entry || !row.read_row(entry->row, request)) return 0;
  if (row.get_lease_id() != 0 && !(leases_.is_loaded() && leases_.is_live(row.get_lease_id()))) return 0;
  if (blocked_ranges_ && (find_blocked_system_rows() || find_blocked_write(request))) return 0;
  if (!prove_reads_current(request)) return 0;
  count_probe("commit_decided_plainly");
  const Version version = commit_mutations(request);
  SteadyRow::Buffer buffer;
  const std::string_view next_row = row.encode_row(request, version, buffer);
  write_client_row(request.client_id, next_row);
  client_cache_.put_entry(request.get_client(), {next_row, sealed_version_ + 1}, durable_version_);
  return version;
}

void Resolver::write_client_row(std::string_view client_id, std::string_view row) {
  log_system_mutations();
  entries_.add_client_row(client_id, row);
  append_string(written_client_ids_, client_id);
}

bool Resolver::is_foreign_sequence(std::uint64_t sequence, const ClientRecord& record) const {
  // The next sessions will assign these, so they must not be reported as aborted.
  constexpr std::uint64_t kUpcomingSequenceCount = std::uint64_t{1} << 32;
  const std::uint64_t last_sequence = std::max(record.get_session_end(), session_sequence_floor_);
  return session_sequence_floor_ != 0 &&
         (sequence <= last_sequence || sequence > last_sequence + kUpcomingSequenceCount);
}

bool Resolver::decide_sequence(const RequestView& request, LoadedOutcomes* loaded, ClientRecord& record,
                               proto::CommitReply& reply) {
  const OutcomeSet& outcomes = record.get_outcomes(request.sequence);
  const auto original = loaded != nullptr && outcomes.needs_overflow_row(request.sequence)
                            ? loaded->at(request.sequence)
                            : outcomes.find_outcome(request.sequence, "");
  if (!original) {
    encode_error(original.error(), *reply.mutable_error());
    return false;
  }
  if (*original) {
    count_probe("request_deduplicated");
    describe_outcome(request, **original, reply);
    return false;
  }

  if ((request.generation != 0 || (request.kind == Request::COMMIT && !is_safeguard_enabled("sessionless_abort"))) &&
      !check_generation(request, record, leases_, reply)) {
    return false;
  }
  if (!record.is_assignable(request.sequence) && is_foreign_sequence(request.sequence, record)) {
    set_error(reply, ErrorCode::aborted,
              "sequence {} of client {} is aborted: its session is not in the restored backup", request.sequence,
              quote_key(request.client_id));
    return false;
  }
  if (!record.is_assignable(request.sequence)) {
    set_error(reply, ErrorCode::invalid_argument,
              "sequence {} is above {}, and no session of client {} has assigned it", request.sequence,
              kMaxCallerSequence, quote_key(request.client_id));
    return false;
  }

  StoredOutcome outcome{
      .sequence = request.sequence, .mutation_hash = request.mutation_hash, .generation = record.get_generation()};
  if (request.kind == Request::GET_OUTCOME) {
    count_probe("undecided_sequence_aborted");
    set_error(reply, ErrorCode::aborted, "sequence {} of client {} has the outcome aborted", request.sequence,
              quote_key(request.client_id));
    if (!is_safeguard_enabled("durable_abort")) return false;
  } else if (const std::string_view reason = find_abort_reason(request, record); !reason.empty()) {
    set_error(reply, ErrorCode::aborted, "sequence {} of client {} is aborted: {}", request.sequence,
              quote_key(request.client_id), reason);
  } else if (check_writes(request, reply) && check_reads(request, reply, &record)) {
    reply.set_version(commit_mutations(request));
  }
  outcome.version = reply.version();
  if (reply.has_error()) outcome.error_code = static_cast<ErrorCode>(reply.error().code());
  if (reply.has_conflict_range()) outcome.conflict_range_hash = hash_conflict_range(reply.conflict_range());
  record.discard_outcomes(request.client_id, request.delivered_first, request.delivered_last, system_mutations_);
  record.add_outcome(request.client_id, outcome, system_mutations_, request.is_pipelined);
  if (loaded != nullptr && loaded->contains(request.sequence)) loaded->at(request.sequence) = outcome;
  return true;
}

void Resolver::acknowledge_outcomes(const RequestView& request, ClientRecord& record, proto::CommitReply& reply) {
  reply.set_generation(record.get_generation());
  if (request.generation == 0) {
    // A sequence that only another cluster can have assigned is not ordered with those of this cluster's sessions.
    if (request.sequence > session_sequence_floor_ && !record.is_assignable(request.sequence)) return;
    record.discard_outcomes(request.client_id, 1, request.sequence, system_mutations_);
  } else if (request.generation <= record.get_generation()) {
    // A fenced session's sequences are disjoint from its successors', so it may still acknowledge them.
    record.discard_outcomes(request.client_id, request.delivered_first, request.delivered_last, system_mutations_);
    if (request.generation == record.get_generation() && record.is_assignable(request.sequence)) {
      record.record_sequence(request.sequence);
    }
    if (request.lease_id != 0 && can_release_session(request, record, leases_)) {
      count_probe("session_released");
      record.release_session(sealed_version_ + 1);
      record_owner_change(request.client_id, request.lease_id, record);
    }
  }
}

void Resolver::record_owner_change(std::string_view client_id, std::uint64_t old_lease_id, const ClientRecord& record) {
  append_mutation(system_mutations_, {MutationType::set, key_buffer_.assign(kGenerationRowPrefix) += client_id,
                                      encode_generation_row(record.get_generation(), record.get_lease_id())});
  leases_.move_session(client_id, record.get_generation(), old_lease_id, record.get_lease_id(), system_mutations_);
}

bool Resolver::open_session(const RequestView& request, Version write_version, ClientRecord& record,
                            proto::CommitReply& reply) {
  const bool is_claim = request.lease_id != 0;
  if (is_claim && !check_claim(request, record, leases_, reply)) return false;
  const bool is_repeated =
      record.get_generation() > request.generation && record.get_session_token() == request.session_token;
  // Opening is conditional, so that a delayed copy cannot fence a session that was opened after it.
  const bool is_opened = !is_repeated && (is_claim || request.generation == record.get_generation() ||
                                          (request.snapshot_version != 0 && write_version <= request.snapshot_version));
  if (is_opened) {
    const bool is_deletion = request.kind == Request::DELETE_CLIENT;
    if (is_deletion) record.erase_outcomes(request.client_id, system_mutations_);
    record.open_session(request.client_id, request.session_token, system_mutations_, session_sequence_floor_,
                        generation_floor_);
    if (is_deletion) {
      delete_client(request, record);
    } else {
      const std::uint64_t old_lease_id = record.get_lease_id();
      record.set_owner(request.lease_id, sealed_version_ + 1);
      record_owner_change(request.client_id, old_lease_id, record);
    }
  }
  if (!is_opened && !is_repeated) {
    set_error(reply, ErrorCode::conflict, "the session generation is {}", record.get_generation());
  }
  reply.set_generation(record.get_generation());
  reply.set_first_sequence(record.get_first_sequence());
  reply.set_last_committed_sequence(record.get_last_committed_sequence());
  return is_opened;
}

Resolver::ReadGroups Resolver::resolve_read_groups(const RequestView& request) const {
  std::optional<ClientRecord> record;
  if (const auto entry = request.read_groups.empty() ? std::nullopt : client_cache_.find_entry(request.client_id)) {
    if (Result<ClientRecord> decoded = ClientRecord::decode_row(entry->row)) record = std::move(*decoded);
  }
  ReadGroups groups;
  const bool is_resolved =
      request.get_grouped_reads().visit_groups([&](const ReadOrigin& origin, std::string_view reads) {
        const std::optional<Version> version = resolve_origin(origin, record ? &*record : nullptr);
        groups.push_back({reads, version.value_or(0)});
        return version && *version >= conflict_index_.get_floor();
      });
  if (!is_resolved) groups.clear();
  return groups;
}

bool Resolver::prove_reads_current(const RequestView& request) const {
  return request.reads.empty() ||
         (!request.hashed_reads.empty() &&
          conflict_index_.prove_reads_current(request.reads, request.hashed_reads, committed_version_));
}

bool Resolver::check_reads(const RequestView& request, proto::CommitReply& reply, const ClientRecord* record) const {
  if (prove_reads_current(request)) return true;
  return request.get_grouped_reads().visit_groups([&](const ReadOrigin& origin, std::string_view reads) {
    if (origin.is_sequence && !is_safeguard_enabled("sequence_read_check")) return true;
    const std::optional<Version> version = resolve_origin(origin, record);
    if (!version) {
      count_probe("read_names_missing_outcome");
      set_error(reply, ErrorCode::aborted, "a read names sequence {}, which is not known to have committed",
                origin.number);
      return false;
    }
    if (!origin.is_sequence && *version > committed_version_) {
      set_error(reply, ErrorCode::future_version, "snapshot version {} is above the committed version {}", *version,
                committed_version_);
      return false;
    }
    return check_read_group(request, {reads, *version}, reply);
  });
}

bool Resolver::check_read_group(const RequestView& request, const ReadGroup& group, proto::CommitReply& reply) const {
  const Version snapshot_version = group.version;
  if (snapshot_version < conflict_index_.get_floor() && is_safeguard_enabled("conflict_floor")) {
    count_probe("snapshot_below_conflict_floor");
    set_error(reply, ErrorCode::transaction_too_old, "snapshot version {} is below the conflict history's floor {}",
              snapshot_version, conflict_index_.get_floor());
    return false;
  }
  const auto conflict = conflict_index_.find_conflict(group.reads, snapshot_version);
  if (!conflict) return true;
  if (is_rolled_back(conflict->version)) {
    count_probe("conflict_with_rolled_back_write");
    set_error(reply, ErrorCode::transaction_too_old,
              "snapshot version {} precedes a leader change at version {}, which left the conflict history inexact",
              snapshot_version, conflict->version);
    return false;
  }
  const ReadRange& range = conflict->range;
  encode_conflict_range(range, *reply.mutable_conflict_range());
  const std::string subject = range.end.empty()
                                  ? fmt::format("key {}", quote_key(range.begin))
                                  : fmt::format("range [{}, {})", quote_key(range.begin), quote_key(range.end));
  // A validation that does not wait for the batches in flight must not reveal their versions.
  if (request.kind == Request::VALIDATE && !request.needs_conflict_version && conflict->version > committed_version_) {
    set_error(reply, ErrorCode::conflict, "{} is being written after snapshot version {}", subject, snapshot_version);
    return false;
  }
  reply.set_version(conflict->version);
  set_error(reply, ErrorCode::conflict, "{} was written at version {}, after snapshot version {}", subject,
            conflict->version, snapshot_version);
  return false;
}

const BlockedRanges::Entry* Resolver::find_blocked_write(const RequestView& request) const {
  if (!blocked_ranges_) return nullptr;
  const std::string stamped = request.has_versionstamp ? stamp_keys(request.mutations, assigned_version_ + 1) : "";
  const BlockedRanges::Entry* blocked = nullptr;
  visit_mutations(request.has_versionstamp ? stamped : request.mutations, [&](const Mutation& mutation) {
    const bool is_range = mutation.type == MutationType::clear_range;
    if (blocked || (is_range && mutation.key >= mutation.operand)) return;
    blocked = blocked_ranges_->find_overlap(mutation.key, is_range ? mutation.operand : "");
  });
  return blocked;
}

bool Resolver::check_writes(const RequestView& request, proto::CommitReply& reply) const {
  const BlockedRanges::Entry* blocked = find_blocked_write(request);
  if (blocked) encode_error(blocked->rejection, *reply.mutable_error());
  return blocked == nullptr;
}

Version Resolver::commit_mutations(const RequestView& request) {
  const Version version = ++assigned_version_;
  if (request.mutations.empty()) return version;
  const std::string stamped = request.has_versionstamp ? stamp_keys(request.mutations, version) : std::string();
  const std::string_view mutations = request.has_versionstamp ? stamped : request.mutations;
  conflict_index_.add_writes(mutations, version, request.hashed_writes);
  // Each client row then follows its commit, and shares the client ID with it.
  log_system_mutations();
  CommitEntry entry{version, request.client_id, request.annotation, request.writes};
  if (entry.writes.keys.empty()) {
    entries_.add_commit(entry, mutations);
    return version;
  }
  if (request.has_versionstamp) {
    key_buffer_.clear();
    append_write_keys(key_buffer_, mutations);
    entry.writes.keys = key_buffer_;
  }
  entries_.add_commit(entry);
  return version;
}

void Resolver::log_system_mutations() {
  if (system_mutations_.empty()) return;
  visit_mutations(system_mutations_, [this](const Mutation& mutation) { entries_.add_system_mutation(mutation); });
  record_client_ids(system_mutations_);
  system_mutations_.clear();
}

Resolver::Batch Resolver::seal_batch(std::uint64_t history_time_ms) {
  // The cache evicts no row of the open batch.
  for (const std::string& client_id : std::exchange(deferred_client_ids_, {})) {
    write_client_row(client_id, client_cache_.find_entry(client_id)->row);
  }
  leases_.finish_batch(sealed_version_ + 1, system_mutations_);
  // The system rows share the version of the batch's last commit.
  sealed_version_ = assigned_version_ = std::max(assigned_version_, sealed_version_ + 1);
  log_system_mutations();
  if (!written_client_ids_.empty()) uncommitted_rows_.emplace_back(sealed_version_, written_client_ids_);
  written_client_ids_.clear();
  if (!entries_.get_bytes().empty()) last_write_version_ = sealed_version_;
  advance_history(sealed_version_, history_time_ms);
  std::swap(sealed_entries_, entries_);
  entries_.clear_entries();
  return {sealed_entries_.get_bytes(), sealed_version_};
}

}  // namespace tillerkv

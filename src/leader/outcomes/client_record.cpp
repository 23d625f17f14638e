#include "leader/outcomes/client_record.h"

#include "common/test_hooks.h"

namespace tillerkv {
namespace {

using namespace client_row;

constexpr std::size_t kMaxHeaderBytes = 8 * kMaxVarintBytes;

}  // namespace

Result<ClientRecord> ClientRecord::decode_row(std::string_view row) {
  Result<ClientRecord> record(std::in_place);
  if (row.empty()) return record;
  ByteReader reader(row);
  const std::uint64_t format_version = reader.read_varint();
  if (format_version == 1) {
    // The sessions of that version numbered their commits in the caller's range.
    record->generation_ = reader.read_varint();
    record->session_token_ = reader.read_varint();
    reader.read_varint();  // The session's first sequence.
    record->caller_outcomes_.read_version_1_fields(reader);
  } else if (const std::uint64_t flags = reader.read_varint();
             format_version == kClientRowFormatVersion && flags < 2 * kDeletedFlag) {
    if ((flags & kSessionFlag) != 0) {
      record->generation_ = reader.read_varint();
      record->session_token_ = reader.read_fixed64();
      record->first_sequence_ += reader.read_varint();
      record->recorded_sequence_ = record->first_sequence_ + reader.read_varint();
      record->session_outcomes_.read_fields(reader, record->generation_);
    }
    if ((flags & kCallerOutcomesFlag) != 0) record->caller_outcomes_.read_fields(reader, record->generation_);
    if ((flags & kOwnerFlag) != 0) {
      record->lease_id_ = reader.read_varint();
      record->owner_version_ = reader.read_varint();
    }
    record->is_released_ = (flags & kReleasedFlag) != 0;
    record->is_deleted_ = (flags & kDeletedFlag) != 0;
  } else {
    reader.invalidate();
  }
  if (!reader.is_valid() || !reader.is_at_end() || record->first_sequence_ < kSessionSequenceBase ||
      record->recorded_sequence_ < record->first_sequence_ || record->recorded_sequence_ > kMaxSessionSequence) {
    record = make_error(ErrorCode::corruption, "client row is malformed, or its format version {} is not 1 to {}",
                        format_version, kClientRowFormatVersion);
  }
  return record;
}

std::string_view ClientRecord::encode_row(std::string& buffer) const {
  const std::size_t max_size =
      kMaxHeaderBytes + session_outcomes_.compute_max_size() + caller_outcomes_.compute_max_size();
  if (buffer.size() < max_size) buffer.resize(max_size);
  const bool has_caller_outcomes = !caller_outcomes_.is_unused();
  char* end = write_varint(buffer.data(), kClientRowFormatVersion);
  end = write_varint(end, (generation_ != 0 ? kSessionFlag : 0) | (has_caller_outcomes ? kCallerOutcomesFlag : 0) |
                              (owner_version_ != 0 ? kOwnerFlag : 0) | (is_released_ ? kReleasedFlag : 0) |
                              (is_deleted_ ? kDeletedFlag : 0));
  if (generation_ != 0) {
    end = write_varint(end, generation_);
    std::memcpy(end, &session_token_, sizeof(session_token_));
    end = write_varint(end + sizeof(session_token_), first_sequence_ - kSessionSequenceBase);
    end = write_varint(end, recorded_sequence_ - first_sequence_);
    end = session_outcomes_.write_fields(end, generation_);
  }
  if (has_caller_outcomes) end = caller_outcomes_.write_fields(end, generation_);
  if (owner_version_ != 0) end = write_varint(write_varint(end, lease_id_), owner_version_);
  return {buffer.data(), end};
}

std::uint64_t ClientRecord::get_session_end() const {
  if (first_sequence_ == kSessionSequenceBase) return kSessionSequenceBase;
  return std::min(compute_session_end(recorded_sequence_), kMaxSessionSequence - 1);
}

void ClientRecord::add_outcome(std::string_view client_id, const StoredOutcome& outcome, std::string& mutations,
                               bool is_pipelined) {
  if (is_deleted_) {
    // The outcome is `aborted`. No later session can commit a sequence of an earlier one, but it could a caller's.
    if (!is_session_sequence(outcome.sequence)) caller_outcomes_.erase_outcomes(client_id, outcome.sequence, mutations);
    return;
  }
  record_sequence(outcome.sequence);
  (is_session_sequence(outcome.sequence) ? session_outcomes_ : caller_outcomes_)
      .add_outcome(client_id, outcome, mutations, is_pipelined);
}

void ClientRecord::discard_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last,
                                    std::string& mutations) {
  OutcomeSet& outcomes = is_session_sequence(last) ? session_outcomes_ : caller_outcomes_;
  // A tombstone has no outcome to discard, and the key of an overflow row would contain the deleted client ID.
  if (is_deleted_ && !outcomes.extends_watermark(first)) return;
  outcomes.discard_outcomes(client_id, first, std::min(last, get_session_end()), mutations);
}

void ClientRecord::open_session(std::string_view client_id, std::uint64_t session_token, std::string& mutations,
                                std::uint64_t sequence_floor, std::uint64_t generation_floor) {
  // The new session does not acknowledge these outcomes, so each of its commits would rewrite them.
  session_outcomes_.overflow_all_outcomes(client_id, mutations);
  caller_outcomes_.overflow_all_outcomes(client_id, mutations);
  first_sequence_ = recorded_sequence_ =
      std::max(is_safeguard_enabled("session_sequence_gap") ? get_session_end() : recorded_sequence_, sequence_floor) +
      1;
  session_token_ = session_token;
  generation_ = std::max(generation_, generation_floor) + 1;
  is_released_ = is_deleted_ = false;
}

void ClientRecord::set_owner(std::uint64_t lease_id, Version version) {
  if (std::exchange(lease_id_, lease_id) != 0 || lease_id != 0) owner_version_ = version;
}

void ClientRecord::erase_outcomes(std::string_view client_id, std::string& mutations) {
  if (!is_safeguard_enabled("tombstone_watermarks")) caller_outcomes_ = OutcomeSet(0);
  caller_outcomes_.erase_outcomes(client_id, caller_outcomes_.get_last_decided_sequence(), mutations);
  // A session's later commits have not taken effect, so they may get session_fenced.
  session_outcomes_.erase_outcomes(client_id, session_outcomes_.get_last_committed_sequence(), mutations);
}

void ClientRecord::mark_deleted(Version version) {
  lease_id_ = 0;
  owner_version_ = version;  // Refuses a delayed claim.
  is_released_ = is_deleted_ = true;
}

void ClientRecord::release_session(Version version) {
  set_owner(0, version);
  is_released_ = true;
}

}  // namespace tillerkv

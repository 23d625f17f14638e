#include "leader/outcomes/client_record.h"

#include <algorithm>
#include <array>

#include "common/test_hooks.h"
#include "protocol/operations.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kFormatVersion = 1;
constexpr std::string_view kOverflowPrefix = "\xff/o/";
// Up to this many overflow rows are cleared one by one, which costs later reads less than a cleared range does.
constexpr std::uint64_t kMaxPointClears = 256;
constexpr std::size_t kMaxOutcomeBytes = 3 * kMaxVarintBytes + sizeof(std::uint64_t);

std::string make_overflow_key(std::string_view client_id, std::uint64_t sequence) {
  std::string key(kOverflowPrefix);
  append_string(key, client_id);
  append_fixed64(key, std::byteswap(sequence));
  return key;
}

// Writes at most kMaxOutcomeBytes, and returns their end.
char* write_outcome(char* target, const Outcome& outcome) {
  target = write_varint(target, outcome.sequence);
  target = write_varint(target, outcome.error_code ? static_cast<std::uint64_t>(*outcome.error_code) : 0);
  target = write_varint(target, outcome.version);
  std::memcpy(target, &outcome.mutation_hash, sizeof(outcome.mutation_hash));
  return target + sizeof(outcome.mutation_hash);
}

Outcome read_outcome(ByteReader& reader) {
  Outcome outcome{.sequence = reader.read_varint()};
  if (const std::uint64_t code = reader.read_varint(); code != 0) outcome.error_code = static_cast<ErrorCode>(code);
  outcome.version = reader.read_varint();
  outcome.mutation_hash = reader.read_fixed64();
  return outcome;
}

Result<void> validate_row(const ByteReader& reader, std::uint64_t format_version) {
  if (reader.is_valid() && format_version == kFormatVersion) return {};
  return make_error(ErrorCode::corruption, "client row is malformed, or its format version {} is not {}",
                    format_version, kFormatVersion);
}

}  // namespace

Result<ClientRecord> ClientRecord::decode_row(std::string_view row) {
  ClientRecord record;
  if (row.empty()) return record;
  ByteReader reader(row);
  const std::uint64_t format_version = reader.read_varint();
  for (std::uint64_t* field : {&record.generation_, &record.session_token_, &record.first_sequence_, &record.watermark_,
                               &record.discarded_first_, &record.discarded_last_, &record.last_decided_sequence_,
                               &record.last_committed_sequence_, &record.last_overflow_sequence_}) {
    *field = reader.read_varint();
  }
  while (!reader.is_at_end()) record.outcomes_.push_back(read_outcome(reader));
  RETURN_IF_ERROR(validate_row(reader, format_version));
  return record;
}

std::string_view ClientRecord::encode_row(std::string& buffer) const {
  const std::array fields{
      kFormatVersion,   generation_,     session_token_,         first_sequence_,          watermark_,
      discarded_first_, discarded_last_, last_decided_sequence_, last_committed_sequence_, last_overflow_sequence_};
  const std::size_t max_size = fields.size() * kMaxVarintBytes + outcomes_.size() * kMaxOutcomeBytes;
  if (buffer.size() < max_size) buffer.resize(max_size);
  char* end = buffer.data();
  for (const std::uint64_t field : fields) end = write_varint(end, field);
  for (const Outcome& outcome : outcomes_) end = write_outcome(end, outcome);
  return {buffer.data(), end};
}

bool ClientRecord::is_discarded(std::uint64_t sequence) const {
  return sequence <= watermark_ || (sequence >= discarded_first_ && sequence <= discarded_last_);
}

bool ClientRecord::needs_overflow_row(std::uint64_t sequence) const {
  return sequence <= last_overflow_sequence_ && !is_discarded(sequence) &&
         std::ranges::find(outcomes_, sequence, &Outcome::sequence) == outcomes_.end();
}

KeyRange ClientRecord::get_overflow_range(std::string_view client_id, std::uint64_t sequence) {
  return {make_overflow_key(client_id, sequence), make_overflow_key(client_id, kMaxSequence + 1)};
}

Result<std::optional<Outcome>> ClientRecord::find_outcome(std::uint64_t sequence, std::string_view overflow_row) const {
  if (is_discarded(sequence)) return Outcome{sequence, ErrorCode::outcome_discarded};
  if (const auto outcome = std::ranges::find(outcomes_, sequence, &Outcome::sequence); outcome != outcomes_.end()) {
    return *outcome;
  }
  if (sequence > last_overflow_sequence_ || overflow_row.empty()) return std::nullopt;
  ByteReader reader(overflow_row);
  const std::uint64_t format_version = reader.read_varint();
  const Outcome outcome = read_outcome(reader);
  RETURN_IF_ERROR(validate_row(reader, format_version));
  if (outcome.sequence > sequence) return std::nullopt;
  count_probe("outcome_found_in_overflow_row");
  return outcome;
}

// The row covers outcome.sequence through `last_sequence`, and is keyed by the latter.
void ClientRecord::write_overflow_row(std::string_view client_id, const Outcome& outcome, std::uint64_t last_sequence,
                                      std::string& mutations) {
  std::array<char, kMaxVarintBytes + kMaxOutcomeBytes> buffer{};
  const std::string_view row(buffer.data(), write_outcome(write_varint(buffer.data(), kFormatVersion), outcome));
  append_mutation(mutations, {MutationType::set, make_overflow_key(client_id, last_sequence), row});
  last_overflow_sequence_ = std::max(last_overflow_sequence_, last_sequence);
}

void ClientRecord::add_outcome(std::string_view client_id, const Outcome& outcome, std::string& mutations) {
  last_decided_sequence_ = std::max(last_decided_sequence_, outcome.sequence);
  if (!outcome.error_code) last_committed_sequence_ = std::max(last_committed_sequence_, outcome.sequence);
  outcomes_.push_back(outcome);
  if (outcomes_.size() <= kMaxInlineOutcomes) return;
  const auto oldest = std::ranges::min_element(outcomes_, {}, &Outcome::sequence);
  write_overflow_row(client_id, *oldest, oldest->sequence, mutations);
  outcomes_.erase(oldest);
}

void ClientRecord::erase_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last,
                                  std::string& mutations) {
  const auto erased = std::ranges::remove_if(
      outcomes_, [&](const Outcome& outcome) { return outcome.sequence >= first && outcome.sequence <= last; });
  outcomes_.erase(erased.begin(), erased.end());
  last = std::min(last, last_overflow_sequence_);
  if (first > last) return;
  if (last - first >= kMaxPointClears) {
    return append_mutation(mutations, {MutationType::clear_range, make_overflow_key(client_id, first),
                                       make_overflow_key(client_id, last + 1)});
  }
  for (std::uint64_t sequence = first; sequence <= last; ++sequence) {
    append_mutation(mutations, {MutationType::clear, make_overflow_key(client_id, sequence), ""});
  }
}

void ClientRecord::discard_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last,
                                    std::string& mutations) {
  if (last <= watermark_) return;
  if (first <= watermark_ + 1) {
    erase_outcomes(client_id, watermark_ + 1, last, mutations);
    watermark_ = last;
  } else if (first == discarded_first_) {
    if (last <= discarded_last_) return;
    erase_outcomes(client_id, discarded_last_ + 1, last, mutations);
    discarded_last_ = last;
  } else if (first > discarded_last_) {
    if (discarded_last_ > watermark_) {
      count_probe("discarded_run_overflowed");
      write_overflow_row(client_id, {discarded_first_, ErrorCode::outcome_discarded}, discarded_last_, mutations);
    }
    erase_outcomes(client_id, first, last, mutations);
    discarded_first_ = first;
    discarded_last_ = last;
  }
}

void ClientRecord::open_session(std::string_view client_id, std::uint64_t session_token, std::string& mutations) {
  // The new session did not deliver these outcomes, so only the caller can acknowledge them.
  for (const Outcome& outcome : outcomes_) write_overflow_row(client_id, outcome, outcome.sequence, mutations);
  outcomes_.clear();
  const std::uint64_t used_sequence = std::max({last_decided_sequence_, watermark_, discarded_last_, first_sequence_});
  first_sequence_ = std::min(kMaxSequence, used_sequence + (generation_ == 0 ? 0 : kSessionSequenceGap)) + 1;
  session_token_ = session_token;
  ++generation_;
}

}  // namespace tillerkv

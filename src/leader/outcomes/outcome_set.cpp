#include "leader/outcomes/outcome_set.h"

#include <algorithm>
#include <array>

#include "common/test_hooks.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::string_view kOverflowPrefix = "\xff/o/";
// Up to this many overflow rows are cleared one by one, which costs later reads less than a cleared range does.
constexpr std::uint64_t kMaxPointClears = 256;
constexpr std::size_t kMaxOutcomeBytes = 5 * kMaxVarintBytes + sizeof(std::uint64_t);
// An outcome's tag holds its error code, then a bit that announces its generation.
constexpr std::uint64_t kGenerationFlag = 64;

std::uint64_t get_last_sequence(std::uint64_t sequence) {
  return sequence >= kSessionSequenceBase ? kMaxSessionSequence : kMaxCallerSequence;
}

std::string make_overflow_key(std::string_view client_id, std::uint64_t sequence) {
  std::string key(kOverflowPrefix);
  append_string(key, client_id);
  append_fixed64(key, std::byteswap(sequence));
  return key;
}

// Writes `value` - `reference` in zigzag encoding.
char* write_difference(char* target, std::uint64_t value, std::uint64_t reference) {
  const std::uint64_t difference = value - reference;
  return write_varint(target, (difference << 1) ^ (0 - (difference >> 63)));
}

std::uint64_t read_difference(ByteReader& reader, std::uint64_t reference) {
  const std::uint64_t encoded = reader.read_varint();
  return reference + ((encoded >> 1) ^ (0 - (encoded & 1)));
}

// Encodes consecutive outcomes, each relative to the previous one.
struct OutcomeCodec {
  // Writes at most kMaxOutcomeBytes, and returns their end.
  char* write_outcome(char* target, const StoredOutcome& outcome) {
    const bool has_generation = outcome.generation != generation;
    target = write_varint(target, outcome.sequence - std::exchange(sequence, outcome.sequence));
    target = write_varint(target, (outcome.error_code ? static_cast<std::uint64_t>(*outcome.error_code) : 0) |
                                      (has_generation ? kGenerationFlag : 0));
    if (has_generation) target = write_varint(target, generation = outcome.generation);
    if (!outcome.error_code || outcome.error_code == ErrorCode::conflict) {
      target = write_difference(target, outcome.version, std::exchange(version, outcome.version));
    }
    if (outcome.error_code == ErrorCode::conflict) target = write_varint(target, outcome.conflict_range_hash);
    if (!outcome.has_mutation_hash()) return target;
    std::memcpy(target, &outcome.mutation_hash, sizeof(outcome.mutation_hash));
    return target + sizeof(outcome.mutation_hash);
  }

  StoredOutcome read_outcome(ByteReader& reader) {
    StoredOutcome outcome{.sequence = sequence += reader.read_varint()};
    const std::uint64_t tag = reader.read_varint();
    if (tag >= 2 * kGenerationFlag) reader.invalidate();
    if (const std::uint64_t code = tag % kGenerationFlag; code != 0) outcome.error_code = static_cast<ErrorCode>(code);
    if ((tag & kGenerationFlag) != 0) generation = reader.read_varint();
    outcome.generation = generation;
    if (!outcome.error_code || outcome.error_code == ErrorCode::conflict) {
      outcome.version = version = read_difference(reader, version);
    }
    if (outcome.error_code == ErrorCode::conflict) outcome.conflict_range_hash = reader.read_varint();
    if (outcome.has_mutation_hash()) outcome.mutation_hash = reader.read_fixed64();
    return outcome;
  }

  std::uint64_t sequence = 0;
  std::uint64_t generation = 0;
  Version version = 0;
};

// Its generation is 0, which is older than that of any session that can still commit.
StoredOutcome read_version_1_outcome(ByteReader& reader) {
  StoredOutcome outcome{.sequence = reader.read_varint()};
  const std::uint64_t code = reader.read_varint();
  if (code >= kGenerationFlag) reader.invalidate();
  if (code != 0) outcome.error_code = static_cast<ErrorCode>(code);
  outcome.version = reader.read_varint();
  outcome.mutation_hash = reader.read_fixed64();
  return outcome;
}

}  // namespace

void OutcomeSet::read_fields(ByteReader& reader, std::uint64_t generation) {
  const std::uint64_t header = reader.read_varint();
  watermark_ = base_ + reader.read_varint();
  std::uint64_t previous = watermark_;
  if (header % 2 != 0) {
    last_overflow_sequence_ = base_ + reader.read_varint();
    last_overflow_run_end_ = base_ + reader.read_varint();
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
      const std::uint64_t first = previous + reader.read_varint();
      previous = first + reader.read_varint();
      runs_.push_back({first, previous});
    }
  }
  last_committed_sequence_ = read_difference(reader, previous);
  OutcomeCodec codec{watermark_, generation};
  for (std::uint64_t count = header / 2; count > 0 && reader.is_valid(); --count) {
    outcomes_.push_back(codec.read_outcome(reader));
  }
  validate_fields(reader);
}

void OutcomeSet::read_version_1_fields(ByteReader& reader) {
  watermark_ = reader.read_varint();
  const Run run{reader.read_varint(), reader.read_varint()};
  reader.read_varint();  // The last decided sequence.
  last_committed_sequence_ = reader.read_varint();
  last_overflow_sequence_ = reader.read_varint();
  if (run.first > watermark_ + 1) {
    runs_.push_back(run);
  } else {
    watermark_ = std::max(watermark_, run.last);
  }
  while (!reader.is_at_end()) outcomes_.push_back(read_version_1_outcome(reader));
  std::ranges::sort(outcomes_, {}, &StoredOutcome::sequence);
  validate_fields(reader);
}

void OutcomeSet::validate_fields(ByteReader& reader) const {
  const auto is_within = [last = get_last_sequence(base_)](std::uint64_t sequence, std::uint64_t first) {
    return sequence >= first && sequence <= last;
  };
  bool is_valid = is_within(watermark_, base_) && is_within(last_committed_sequence_, base_) &&
                  is_within(last_overflow_sequence_, base_) && is_within(last_overflow_run_end_, base_);
  std::uint64_t previous = watermark_;
  for (const Run& run : runs_) {
    is_valid &= is_within(run.first, previous + 2) && is_within(run.last, run.first);
    previous = run.last;
  }
  previous = watermark_;
  for (const StoredOutcome& outcome : outcomes_) {
    is_valid &= is_within(outcome.sequence, std::exchange(previous, outcome.sequence) + 1);
  }
  if (!is_valid) reader.invalidate();
}

char* OutcomeSet::write_fields(char* target, std::uint64_t generation) const {
  const bool has_overflow_or_runs = last_overflow_sequence_ > watermark_ || !runs_.empty();
  target = write_varint(target, 2 * outcomes_.size() + (has_overflow_or_runs ? 1 : 0));
  target = write_varint(target, watermark_ - base_);
  std::uint64_t previous = watermark_;
  if (has_overflow_or_runs) {
    target = write_varint(target, last_overflow_sequence_ - base_);
    target = write_varint(target, last_overflow_run_end_ - base_);
    target = write_varint(target, runs_.size());
    for (const Run& run : runs_) {
      target = write_varint(target, run.first - std::exchange(previous, run.last));
      target = write_varint(target, run.last - run.first);
    }
  }
  target = write_difference(target, last_committed_sequence_, previous);
  OutcomeCodec codec{watermark_, generation};
  for (const StoredOutcome& outcome : outcomes_) target = codec.write_outcome(target, outcome);
  return target;
}

std::size_t OutcomeSet::compute_max_size() const {
  return (6 + 2 * runs_.size()) * kMaxVarintBytes + outcomes_.size() * kMaxOutcomeBytes;
}

bool OutcomeSet::is_unused() const {
  return watermark_ == base_ && last_committed_sequence_ == base_ && last_overflow_sequence_ == base_ &&
         runs_.empty() && outcomes_.empty();
}

bool OutcomeSet::is_discarded(std::uint64_t sequence) const {
  return sequence <= watermark_ ||
         std::ranges::any_of(runs_, [&](const Run& run) { return sequence >= run.first && sequence <= run.last; });
}

const StoredOutcome* OutcomeSet::find_inline_outcome(std::uint64_t sequence) const {
  const auto outcome = std::ranges::find(outcomes_, sequence, &StoredOutcome::sequence);
  return outcome == outcomes_.end() ? nullptr : &*outcome;
}

bool OutcomeSet::needs_overflow_row(std::uint64_t sequence) const {
  return sequence <= last_overflow_sequence_ && !is_discarded(sequence) && !find_inline_outcome(sequence);
}

KeyRange OutcomeSet::get_overflow_range(std::string_view client_id, std::uint64_t sequence) {
  return {make_overflow_key(client_id, sequence), make_overflow_key(client_id, get_last_sequence(sequence) + 1)};
}

Result<std::optional<StoredOutcome>> OutcomeSet::find_outcome(std::uint64_t sequence,
                                                              std::string_view overflow_row) const {
  if (is_discarded(sequence)) return StoredOutcome{sequence, ErrorCode::outcome_discarded};
  if (const StoredOutcome* outcome = find_inline_outcome(sequence)) return *outcome;
  if (sequence > last_overflow_sequence_ || overflow_row.empty()) return std::nullopt;
  ByteReader reader(overflow_row);
  const std::uint64_t format_version = reader.read_varint();
  const StoredOutcome outcome =
      format_version == 1 ? read_version_1_outcome(reader) : OutcomeCodec{base_}.read_outcome(reader);
  if (!reader.is_valid() || format_version == 0 || format_version > kClientRowFormatVersion) {
    return make_error(ErrorCode::corruption, "overflow row is malformed, or its format version {} is not 1 to {}",
                      format_version, kClientRowFormatVersion);
  }
  if (outcome.sequence > sequence) return std::nullopt;
  count_probe("outcome_found_in_overflow_row");
  return outcome;
}

// The row covers outcome.sequence through `last_sequence`, and is keyed by the latter.
void OutcomeSet::write_overflow_row(std::string_view client_id, const StoredOutcome& outcome,
                                    std::uint64_t last_sequence, std::string& mutations) {
  std::array<char, kMaxVarintBytes + kMaxOutcomeBytes> buffer{};
  char* end = OutcomeCodec{base_}.write_outcome(write_varint(buffer.data(), kClientRowFormatVersion), outcome);
  append_mutation(mutations, {MutationType::set, make_overflow_key(client_id, last_sequence), {buffer.data(), end}});
  last_overflow_sequence_ = std::max(last_overflow_sequence_, last_sequence);
}

void OutcomeSet::add_outcome(std::string_view client_id, const StoredOutcome& outcome, std::string& mutations,
                             bool is_pipelined) {
  if (!outcome.error_code) last_committed_sequence_ = std::max(last_committed_sequence_, outcome.sequence);
  outcomes_.insert(std::ranges::upper_bound(outcomes_, outcome.sequence, {}, &StoredOutcome::sequence), outcome);
  if (outcomes_.size() <= (base_ == 0 ? kMaxInlineCallerOutcomes : kMaxInlineOutcomes)) return;
  if (is_pipelined && outcomes_.back().sequence - outcomes_.front().sequence < kMaxPipelineDepth) return;
  write_overflow_row(client_id, outcomes_.front(), outcomes_.front().sequence, mutations);
  outcomes_.erase(outcomes_.begin());
}

void OutcomeSet::overflow_all_outcomes(std::string_view client_id, std::string& mutations) {
  for (const StoredOutcome& outcome : outcomes_) write_overflow_row(client_id, outcome, outcome.sequence, mutations);
  outcomes_.clear();
}

void OutcomeSet::erase_outcomes(std::string_view client_id, std::uint64_t watermark, std::string& mutations) {
  clear_overflow_rows(client_id, {watermark_ + 1, last_overflow_sequence_}, mutations);
  watermark_ = std::max(watermark, base_);
  last_overflow_sequence_ = last_overflow_run_end_ = base_;
  runs_.clear();
  outcomes_.clear();
}

std::uint64_t OutcomeSet::get_last_decided_sequence() const {
  return std::max({watermark_, last_overflow_sequence_, runs_.empty() ? 0 : runs_.back().last,
                   outcomes_.empty() ? 0 : outcomes_.back().sequence});
}

void OutcomeSet::clear_overflow_rows(std::string_view client_id, Run range, std::string& mutations) const {
  range.last = std::min(range.last, last_overflow_sequence_);
  if (range.first > range.last) return;
  if (range.last - range.first >= kMaxPointClears) {
    return append_mutation(mutations, {MutationType::clear_range, make_overflow_key(client_id, range.first),
                                       make_overflow_key(client_id, range.last + 1)});
  }
  for (std::uint64_t sequence = range.first; sequence <= range.last; ++sequence) {
    append_mutation(mutations, {MutationType::clear, make_overflow_key(client_id, sequence), ""});
  }
}

void OutcomeSet::discard_outcomes(std::string_view client_id, std::uint64_t first, std::uint64_t last,
                                  std::string& mutations) {
  // The row of an overflowed run may cover sequences below `first`, which would become undecided if it were cleared.
  first = extends_watermark(first) ? watermark_ + 1 : std::max(first, last_overflow_run_end_ + 1);
  if (first > last) return;
  outcomes_.erase(std::ranges::lower_bound(outcomes_, first, {}, &StoredOutcome::sequence),
                  std::ranges::upper_bound(outcomes_, last, {}, &StoredOutcome::sequence));

  // Merges the runs that overlap or adjoin the range. They have no overflow rows left.
  Run merged{first, last};
  auto run = std::ranges::lower_bound(runs_, first - 1, {}, &Run::last);
  for (; run != runs_.end() && run->first <= last + 1; run = runs_.erase(run)) {
    clear_overflow_rows(client_id, {first, run->first - 1}, mutations);
    first = std::max(first, run->last + 1);
    merged = {std::min(merged.first, run->first), std::max(merged.last, run->last)};
  }
  clear_overflow_rows(client_id, {first, last}, mutations);
  if (merged.first == watermark_ + 1) {
    watermark_ = merged.last;
    return;
  }
  runs_.insert(run, merged);
  if (runs_.size() <= kMaxInlineRuns) return;
  count_probe("discarded_run_overflowed");
  write_overflow_row(client_id, {runs_.front().first, ErrorCode::outcome_discarded}, runs_.front().last, mutations);
  last_overflow_run_end_ = runs_.front().last;
  runs_.erase(runs_.begin());
}

}  // namespace tillerkv

// The system rows of a client ID. A row that decodes must survive encoding, and store a new outcome.
#include "common/logging.h"
#include "leader/outcomes/client_record.h"
#include "protocol/sequences.h"
#include "tests/fuzz/fuzz_input.h"

using namespace tillerkv;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const std::uint64_t sequence =
      (input.ConsumeBool() ? kSessionSequenceBase : 0) +
      std::clamp<std::uint64_t>(consume_number(input), 1, kMaxSessionSequence - kSessionSequenceBase);
  const std::string overflow_row = input.ConsumeRandomLengthString(64);
  Result<ClientRecord> record = ClientRecord::decode_row(input.ConsumeRemainingBytesAsString());
  if (!record) return 0;
  std::string buffer;
  const std::string row(record->encode_row(buffer));
  CHECK(ClientRecord::decode_row(row).value().encode_row(buffer) == row);

  std::string mutations;
  if (!record->is_assignable(sequence)) return 0;
  const OutcomeSet& outcomes = record->get_outcomes(sequence);
  if (const auto outcome = outcomes.find_outcome(sequence, overflow_row); outcome && !*outcome) {
    record->add_outcome("client", {.sequence = sequence, .version = 7}, mutations);
    if (record->is_deleted() && is_session_sequence(sequence)) {
      // A tombstone stores no outcome of a fenced session. The last check shows that the sequence is never reused.
      CHECK(mutations.empty() && record->encode_row(buffer) == row);
    } else {
      CHECK(outcomes.needs_overflow_row(sequence) || outcomes.find_outcome(sequence, "").value().has_value());
    }
  }
  record->discard_outcomes("client", 1, sequence, mutations);
  CHECK(outcomes.find_outcome(sequence, "").value().value().error_code == ErrorCode::outcome_discarded);
  record->open_session("client", 1, mutations);
  CHECK(visit_mutations(mutations, [](const Mutation&) {}));
  CHECK(record->get_first_sequence() > sequence);
  return 0;
}

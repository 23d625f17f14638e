// The body of a commit request with arbitrary bytes. Whatever the leader accepts must survive another encoding, and
// must yield a log record with exactly its mutations.
#include "common/logging.h"
#include "leader/pipeline/request_decoder.h"
#include "protocol/log_record.h"
#include "tests/fuzz/fuzz_input.h"

using namespace tillerkv;

namespace {

std::string consume_request(FuzzedDataProvider& input) {
  proto::CommitRequest request;
  request.set_client_id("client");
  request.set_sequence(1);
  for (int count = input.ConsumeIntegralInRange(0, 4); count > 0; --count) {
    const auto type = static_cast<MutationType>(input.ConsumeIntegralInRange(0, 8));
    const std::string key = consume_key(input);
    append_mutation(*request.mutable_mutations(), {type, key, is_atomic(type) ? "12345678" : consume_key(input)});
    if (input.ConsumeBool()) append_read_range(*request.mutable_reads(), {key, consume_key(input)});
  }
  std::string encoded = encode_commit_request(request);
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) damage_bytes(input, encoded, 4);
  return input.ConsumeBool()
             ? encoded
             : encoded.substr(0, input.ConsumeIntegral<std::uint8_t>()) + input.ConsumeRemainingBytesAsString();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const std::string encoded = consume_request(input);
  std::ignore = validate_commit_header(encoded, Role::read_write);
  const Result<PendingRequest> accepted = RequestDecoder().decode_request(encoded);
  if (!accepted) return 0;
  CommitDecoder first;
  CommitDecoder second;
  CHECK(first.decode_request(encoded).has_value());
  CHECK(second.decode_request(encode_commit_request(first.get_request())).has_value());
  CHECK(first.get_request().reads() == second.get_request().reads());
  CHECK(first.get_request().mutations() == second.get_request().mutations());
  const RequestView& request = *accepted->request;
  if (request.kind != proto::CommitRequest::COMMIT) return 0;
  EntryWriter writer;
  writer.add_commit({1, request.client_id, request.annotation, request.writes});
  const LogRecordPtr record = LogRecord::parse(LogRecord::create({}, writer.get_bytes(), nullptr)->get_bytes()).value();
  record->visit_entries(
      [&](Version, std::string_view mutations) { CHECK(mutations == first.get_request().mutations()); });
  return 0;
}

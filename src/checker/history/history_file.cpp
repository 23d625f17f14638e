#include "checker/history/history_file.h"

#include <sstream>

#include "checker/history/encoding.h"

namespace tillerkv::checker {
namespace {

constexpr std::string_view kFileHeader = "tillerkv-history 1\n";

std::string encode_event(const Event& event) {
  std::string payload;
  encode_integer(payload, std::to_underlying(event.kind));
  encode_integer(payload, std::to_underlying(event.outcome));
  encode_integer(payload, event.invocation);
  encode_integer(payload, event.completion);
  encode_integer(payload, event.snapshot_version);
  encode_integer(payload, event.version);
  encode_string(payload, event.client_id);
  encode_integer(payload, event.sequence);
  encode_integer(payload, event.session_id);
  encode_string(payload, event.label);
  encode_string(payload, event.operations.bytes);
  encode_integer(payload, event.is_fenced);
  encode_integer(payload, event.call_index);
  encode_integer(payload, event.has_cached_reads);
  encode_integer(payload, event.is_too_old);
  encode_string(payload, event.annotation);
  encode_integer(payload, event.lease_id);
  encode_integer(payload, event.expected_owner_id);
  encode_integer(payload, event.generation);
  if (event.actor_id.empty()) return payload;
  encode_string(payload, event.actor_id);
  encode_string(payload, event.request_id);
  if (event.request_result) encode_string(payload, *event.request_result);
  return payload;
}

Event decode_event(Decoder decoder) {
  const auto decode_optional_field = [&] { return decoder.is_at_end() ? 0 : decoder.decode_integer(); };
  const auto decode_optional_string = [&] {
    return decoder.is_at_end() ? std::nullopt : std::optional<std::string>(decoder.decode_string());
  };
  return {.kind = decoder.decode_enumerator(EventKind::actor_owner),
          .outcome = decoder.decode_enumerator(Outcome::discarded),
          .invocation = static_cast<Time>(decoder.decode_integer()),
          .completion = static_cast<Time>(decoder.decode_integer()),
          .snapshot_version = decoder.decode_integer(),
          .version = decoder.decode_integer(),
          .client_id = std::string(decoder.decode_string()),
          .sequence = decoder.decode_integer(),
          .session_id = decoder.decode_integer(),
          .label = std::string(decoder.decode_string()),
          .operations = {std::string(decoder.decode_string())},
          .is_fenced = decode_optional_field() != 0,
          .call_index = decode_optional_field(),
          .has_cached_reads = decode_optional_field() != 0,
          .is_too_old = decode_optional_field() != 0,
          .annotation = decode_optional_string().value_or(""),
          .lease_id = decode_optional_field(),
          .expected_owner_id = decode_optional_field(),
          .generation = decode_optional_field(),
          .actor_id = decode_optional_string().value_or(""),
          .request_id = decode_optional_string().value_or(""),
          .request_result = decode_optional_string()};
}

std::string encode_record(const CommittedRecord& record) {
  std::string payload;
  encode_string(payload, record.replica);
  encode_integer(payload, record.epoch);
  encode_integer(payload, record.index);
  encode_integer(payload, record.hash);
  encode_integer(payload, record.last_version);
  encode_integer(payload, record.commit_time_ms);
  for (const AnnotatedCommit& commit : record.annotated_commits) {
    encode_integer(payload, commit.version);
    encode_string(payload, commit.client_id);
    encode_string(payload, commit.annotation);
  }
  return payload;
}

CommittedRecord decode_record(Decoder decoder) {
  CommittedRecord record{.replica = std::string(decoder.decode_string()),
                         .epoch = decoder.decode_integer(),
                         .index = decoder.decode_integer(),
                         .hash = decoder.decode_integer(),
                         .last_version = decoder.is_at_end() ? 0 : decoder.decode_integer(),
                         .commit_time_ms = decoder.is_at_end() ? 0 : decoder.decode_integer()};
  while (!decoder.is_at_end()) {
    record.annotated_commits.push_back(
        {decoder.decode_integer(), std::string(decoder.decode_string()), std::string(decoder.decode_string())});
  }
  return record;
}

std::string encode_lease_fact(const LeaseFact& fact) {
  std::string payload;
  encode_integer(payload, std::to_underlying(fact.kind));
  encode_integer(payload, fact.time);
  encode_integer(payload, fact.lease_id);
  encode_integer(payload, fact.session_id);
  encode_string(payload, fact.label);
  return payload;
}

LeaseFact decode_lease_fact(Decoder decoder) {
  return {.kind = decoder.decode_enumerator(LeaseFact::Kind::may_release),
          .time = static_cast<Time>(decoder.decode_integer()),
          .lease_id = decoder.decode_integer(),
          .session_id = decoder.decode_integer(),
          .label = std::string(decoder.decode_string())};
}

std::string encode_feed_batch(const FeedBatch& batch) {
  std::string payload;
  encode_string(payload, batch.begin);
  encode_string(payload, batch.end);
  encode_integer(payload, batch.after_version);
  encode_integer(payload, batch.version);
  for (const FeedChange& change : batch.changes) {
    encode_integer(payload, change.version);
    encode_integer(payload, change.commit_time_ms);
    encode_string(payload, change.client_id);
    encode_string(payload, change.annotation);
    encode_string(payload, change.writes.bytes);
    encode_integer(payload, change.is_import);
  }
  return payload;
}

FeedBatch decode_feed_batch(Decoder decoder) {
  FeedBatch batch{.begin = std::string(decoder.decode_string()),
                  .end = std::string(decoder.decode_string()),
                  .after_version = decoder.decode_integer(),
                  .version = decoder.decode_integer()};
  while (!decoder.is_at_end()) {
    batch.changes.push_back({.version = decoder.decode_integer(),
                             .commit_time_ms = decoder.decode_integer(),
                             .client_id = std::string(decoder.decode_string()),
                             .annotation = std::string(decoder.decode_string()),
                             .writes = {std::string(decoder.decode_string())},
                             .is_import = decoder.decode_integer() != 0});
  }
  return batch;
}

void write_frame(std::ostream& output, char type, std::string_view payload) {
  std::string frame(1, type);
  encode_string(frame, payload);
  output << frame;
}

}  // namespace

void write_history(const History& history, std::ostream& output) {
  output << kFileHeader;
  for (const Event& event : history.events) write_frame(output, 'E', encode_event(event));
  for (const CommittedRecord& record : history.records) write_frame(output, 'R', encode_record(record));
  for (const LeaseFact& fact : history.lease_facts) write_frame(output, 'L', encode_lease_fact(fact));
  for (const FeedBatch& batch : history.feed_batches) write_frame(output, 'C', encode_feed_batch(batch));
  for (const std::string& error : history.errors) write_frame(output, 'F', error);
  write_frame(output, 'Z', "");
}

void merge_history(std::istream& input, History& history) {
  std::ostringstream contents;
  contents << input.rdbuf();
  if (!contents.view().starts_with(kFileHeader)) {
    throw std::runtime_error("the file does not start with \"tillerkv-history 1\"");
  }
  Decoder decoder(contents.view().substr(kFileHeader.size()));
  while (true) {
    const char type = decoder.decode_bytes(1).front();
    const std::string_view payload = decoder.decode_string();
    if (type == 'E') {
      history.events.push_back(decode_event(Decoder(payload)));
    } else if (type == 'R') {
      history.records.push_back(decode_record(Decoder(payload)));
    } else if (type == 'L') {
      history.lease_facts.push_back(decode_lease_fact(Decoder(payload)));
    } else if (type == 'C') {
      history.feed_batches.push_back(decode_feed_batch(Decoder(payload)));
    } else if (type == 'F') {
      history.errors.emplace_back(payload);
    } else if (type == 'Z' && decoder.is_at_end()) {
      return;
    } else {
      throw std::runtime_error("the history holds an unexpected frame of type " + std::to_string(type));
    }
  }
}

}  // namespace tillerkv::checker

#include "protocol/log_entries.h"

namespace tillerkv {

using namespace entry_tag;

void EntryWriter::start_entry(unsigned tag, std::string_view client_id) {
  if (client_id == client_id_.get_key()) {
    bytes_ += static_cast<char>(tag);
    return;
  }
  bytes_ += static_cast<char>(tag | kHasClientId);
  append_key_delta(bytes_, client_id_.get_key(), client_id);
  client_id_.set_key(client_id);
}

void EntryWriter::add_commit(const CommitEntry& commit) {
  const bool has_version = bytes_.empty() || commit.version != version_ + 1;
  version_ = commit.version;
  start_entry(kCommit | (has_version ? kHasVersion : 0) | (commit.annotation.empty() ? 0 : kHasAnnotation),
              commit.client_id);
  if (has_version) append_varint(bytes_, commit.version);
  if (!commit.annotation.empty()) append_string(bytes_, commit.annotation);
  append_string(bytes_, commit.writes.keys);
  append_string(bytes_, commit.writes.values);
}

void EntryWriter::add_commit(CommitEntry commit, std::string_view mutations) {
  buffer_.clear();
  append_write_keys(buffer_, mutations);
  const std::size_t key_bytes = buffer_.size();
  append_write_values(buffer_, mutations);
  commit.writes = {std::string_view(buffer_).substr(0, key_bytes), std::string_view(buffer_).substr(key_bytes)};
  add_commit(commit);
}

void EntryWriter::add_system_mutation(const Mutation& mutation) {
  const unsigned type_bits = static_cast<unsigned>(mutation.type) << kTypeShift;
  if (mutation.key.starts_with(kClientRecordPrefix)) {
    start_entry(kClientRow | type_bits, mutation.key.substr(kClientRecordPrefix.size()));
  } else {
    bytes_ += static_cast<char>(kSystemMutation | type_bits);
    append_key_delta(bytes_, system_key_.get_key(), mutation.key);
    system_key_.set_key(mutation.key);
  }
  append_string(bytes_, mutation.operand);
}

void EntryWriter::add_client_row(std::string_view client_id, std::string_view row) {
  start_entry(kClientRow | static_cast<unsigned>(MutationType::set) << kTypeShift, client_id);
  append_string(bytes_, row);
}

void EntryWriter::clear_entries() {
  bytes_.clear();
  version_ = 0;
  client_id_.set_key({});
  system_key_.set_key({});
}

void append_entry(std::string& entries, Version version, std::string_view mutations) {
  EntryWriter writer;
  writer.add_commit({.version = version}, mutations);
  entries += writer.get_bytes();
}

}  // namespace tillerkv

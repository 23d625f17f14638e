#include "archive/format/log_file.h"

namespace tillerkv {
namespace {

constexpr unsigned kImportFlag = 1;
constexpr unsigned kBatchEndFlag = 2;

}  // namespace

void LoggedMutation::append_value(std::string& output) const {
  append_bytes(output, 2 * kMaxVarintBytes + 1, [&](char* target) {
    target = write_varint(write_varint(target, position.version), position.index);
    *target = static_cast<char>(mutation.type);
    return target + 1;
  });
  if (mutation.type != MutationType::clear_range) output += mutation.operand;
}

std::optional<LoggedMutation> LoggedMutation::decode_entry(const SortedEntry& entry) {
  ByteReader reader(entry.value);
  const MutationPosition position{reader.read_varint(), reader.read_varint()};
  const auto type = static_cast<MutationType>(reader.read_byte());
  const bool is_range = type == MutationType::clear_range;
  if (!reader.is_valid() || type > kLastMutationType || is_range == entry.end.empty()) return std::nullopt;
  return LoggedMutation{position, {type, entry.key, is_range ? entry.end : reader.get_remaining()}};
}

void LoggedCommit::append_value(std::string& output) const {
  output += static_cast<char>((is_import ? kImportFlag : 0) | (ends_batch ? kBatchEndFlag : 0));
  append_varint(output, batch_first_version);
  append_varint(output, time_ms);
  append_string(output, client_id);
  append_string(output, annotation);
  output += write_keys;
}

std::optional<LoggedCommit> LoggedCommit::decode_entry(const SortedEntry& entry) {
  ByteReader key(entry.key);
  key.read_bytes(kCommitSectionPrefix.size());
  ByteReader reader(entry.value);
  const unsigned flags = reader.read_byte();
  const LoggedCommit commit{.version = std::byteswap(key.read_fixed64()),
                            .batch_first_version = reader.read_varint(),
                            .time_ms = reader.read_varint(),
                            .is_import = (flags & kImportFlag) != 0,
                            .ends_batch = (flags & kBatchEndFlag) != 0,
                            .client_id = reader.read_string(),
                            .annotation = reader.read_string(),
                            .write_keys = reader.get_remaining()};
  if (!key.is_valid() || !reader.is_valid()) return std::nullopt;
  return commit;
}

}  // namespace tillerkv

#include "protocol/record_compression.h"

#include <algorithm>
#include <utility>

#include "protocol/operations.h"

namespace tillerkv {
namespace {

// The marker has the offset of a record's format version.
constexpr std::size_t kMarkerOffset = 8;
constexpr char kMarker = 0x7f;
// A larger record holds a large transaction, whose copy would delay the lease thread. It also bounds the expansion.
constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 20;
constexpr std::size_t kMinRecordBytes = 256;
// The numbers that precede the bytes of one mutation.
constexpr std::size_t kMaxOverheadBytes = 4 * kMaxVarintBytes;

std::size_t count_varint_bytes(std::uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

std::size_t count_string_bytes(std::string_view bytes) { return count_varint_bytes(bytes.size()) + bytes.size(); }

char* write_string(char* target, std::string_view bytes) {
  return std::ranges::copy(bytes, write_varint(target, bytes.size())).out;
}

std::size_t count_shared_bytes(std::string_view first, std::string_view second) {
  const std::size_t limit = std::min(first.size(), second.size());
  std::size_t count = 0;
  while (count + 8 <= limit && std::memcmp(first.data() + count, second.data() + count, 8) == 0) count += 8;
  while (count < limit && first[count] == second[count]) ++count;
  return count;
}

// Returns the size of the output, or 0. `output` has room for the record and kMaxOverheadBytes.
std::size_t write_compressed(std::string_view record, std::size_t entries_offset, char* output) {
  char* target = std::ranges::copy(record.substr(0, kMarkerOffset), output).out;
  *target++ = kMarker;
  target = write_varint(target, record.size());
  target = write_string(target, record.substr(kMarkerOffset, entries_offset - kMarkerOffset));
  const char* const limit = output + record.size();
  // A client may encode a length with needless bytes, which the expansion would not restore.
  std::size_t expanded_size = entries_offset;
  std::uint64_t previous_version = 0;
  std::string_view previous_key;
  for (ByteReader entries(record.substr(entries_offset)); !entries.is_at_end();) {
    const std::uint64_t version = entries.read_varint();
    const std::string_view mutations = entries.read_string();
    if (!entries.is_valid() || target >= limit) return 0;
    target = write_varint(target, version - std::exchange(previous_version, version));
    target = write_varint(target, mutations.size());
    expanded_size += count_varint_bytes(version) + count_varint_bytes(mutations.size());
    visit_mutations(mutations, [&](const Mutation& mutation) {
      if (std::cmp_greater(mutation.key.size() + mutation.operand.size(), limit - target)) return;
      const std::size_t shared_size = count_shared_bytes(std::exchange(previous_key, mutation.key), mutation.key);
      *target++ = static_cast<char>(mutation.type);
      target = write_string(write_varint(target, shared_size), mutation.key.substr(shared_size));
      target = write_string(target, mutation.operand);
      expanded_size += 1 + count_string_bytes(mutation.key) + count_string_bytes(mutation.operand);
    });
  }
  return expanded_size == record.size() && target < limit ? target - output : 0;
}

// Returns whether `reader` yields exactly the bytes from `target` to `limit`, beyond which kMaxOverheadBytes are free.
bool write_entries(ByteReader& reader, char* target, const char* limit) {
  std::uint64_t version = 0;
  std::string_view previous_key;
  while (!reader.is_at_end() && target < limit) {
    version += reader.read_varint();
    const std::uint64_t entry_size = reader.read_varint();
    target = write_varint(write_varint(target, version), entry_size);
    if (std::cmp_greater(entry_size, limit - target)) return false;
    for (const char* const entry_end = target + entry_size; target < entry_end;) {
      const std::string_view type = reader.read_bytes(1);
      const std::uint64_t shared_size = reader.read_varint();
      const std::string_view suffix = reader.read_string();
      const std::string_view operand = reader.read_string();
      if (!reader.is_valid() || shared_size > previous_key.size() ||
          std::cmp_greater(shared_size + suffix.size() + operand.size(), entry_end - target)) {
        return false;
      }
      *target++ = type.front();
      char* const key = write_varint(target, shared_size + suffix.size());
      target = std::ranges::copy(suffix, std::ranges::copy(previous_key.substr(0, shared_size), key).out).out;
      previous_key = {key, target};
      target = write_string(target, operand);
    }
  }
  return reader.is_valid() && reader.is_at_end() && target == limit;
}

}  // namespace

std::string compress_record(std::string_view record, std::size_t entries_offset) {
  std::string compressed;
  if (record.size() < kMinRecordBytes || record.size() > kMaxRecordBytes) return compressed;
  compressed.resize_and_overwrite(record.size() + kMaxOverheadBytes, [&](char* output, std::size_t /*capacity*/) {
    return write_compressed(record, entries_offset, output);
  });
  return compressed;
}

bool is_record_compressed(std::string_view bytes) {
  return bytes.size() > kMarkerOffset && bytes[kMarkerOffset] == kMarker;
}

std::string expand_record(std::string_view bytes) {
  ByteReader reader(bytes.substr(kMarkerOffset + 1));
  const std::uint64_t size = reader.read_varint();
  const std::string_view header = reader.read_string();
  std::string record;
  if (!reader.is_valid() || size > kMaxRecordBytes || kMarkerOffset + header.size() > size) return record;
  record.resize_and_overwrite(size + kMaxOverheadBytes, [&](char* output, std::size_t /*capacity*/) {
    char* const entries = std::ranges::copy(header, std::ranges::copy(bytes.substr(0, kMarkerOffset), output).out).out;
    return write_entries(reader, entries, output + size) ? size : 0;
  });
  return record;
}

}  // namespace tillerkv

// The mutations of one commit, with the keys apart from the values. A client encodes them, and the leader copies both
// parts into the log unchanged.
//
// Lists on the commit and read paths are `bytes` fields, so that they are forwarded and logged without being parsed
// into objects.
//
//   Name                Encoding
//   ----                --------
//   String              A varint length, and that many bytes
//   Key delta           How many leading bytes the key shares with the previous one (1 byte), and the rest as a string
//   Packed mutation     Type (varint), key (string), operand (string)
//   Packed read         Begin (string), end (string). An empty end means the single key begin
//   Write list: keys    For each mutation, its type (1 byte) and a key delta; the first starts from the empty key. A
//                       clear_range adds its end, as a delta from its begin
//   Write list: values  The operand (string) of each mutation other than clear and clear_range. If there is none at
//                       all, every value is empty
//   ReadRequest.keys    Strings; at most 1,024, and at most 64 ranges beside them
//   ReadReply.values    For each key, varint 0 if it is absent; otherwise varint (size + 1) and the value
//   RangeReply.rows     For each row, its key (string) and value (string)
//   records             One log record each
//
//   Mutation type                Operand
//   -------------                -------
//   0 set                        The value
//   1 clear                      Empty
//   2 clear_range                The exclusive end
//   3 add, 6 set_max, 7 set_min  An 8-byte signed integer, which is combined with the first 8 bytes of the value
//   4 set_versionstamped_key     The value. The last 4 bytes of the key are the offset at which the leader writes the
//                                8-byte big-endian commit version
#pragma once

#include "protocol/key_encoding.h"
#include "protocol/operations.h"

namespace tillerkv {

struct WriteList {
  // For each mutation: its type, its key, and the end of a clear_range.
  std::string_view keys;
  // A string for each mutation that has a value. If it is empty, so is every value.
  std::string_view values;
};

inline bool has_value(MutationType type) { return type != MutationType::clear && type != MutationType::clear_range; }

inline void append_write_key(std::string& output, std::string_view previous_key, const Mutation& mutation) {
  output += static_cast<char>(mutation.type);
  append_key_delta(output, previous_key, mutation.key);
  if (mutation.type == MutationType::clear_range) append_key_delta(output, mutation.key, mutation.operand);
}

// Each encodes one part of the packed `mutations`. The keys of malformed mutations are malformed.
inline void append_write_keys(std::string& output, std::string_view mutations) {
  std::string_view previous_key;
  const bool is_well_formed = visit_mutations(mutations, [&](const Mutation& mutation) {
    append_write_key(output, previous_key, mutation);
    previous_key = mutation.key;
  });
  if (!is_well_formed) output += '\xff';
}

inline void append_write_values(std::string& output, std::string_view mutations) {
  visit_mutations(mutations, [&](const Mutation& mutation) {
    if (has_value(mutation.type)) append_string(output, mutation.operand);
  });
}

// It can be reused, which saves its allocations.
class WriteListDecoder {
 public:
  // Calls `visit(const Mutation&)` in order of application. The key and the end of a range are valid only during the
  // call. Returns false at the first malformed mutation.
  template <typename Visitor>
  bool visit_writes(const WriteList& writes, Visitor&& visit) {
    ByteReader keys(writes.keys);
    ByteReader values(writes.values);
    key_.set_key({});
    while (!keys.is_at_end()) {
      Mutation mutation{static_cast<MutationType>(keys.read_byte()), key_.read_key(keys), {}};
      if (mutation.type == MutationType::clear_range) {
        end_.set_key(mutation.key);
        mutation.operand = end_.read_key(keys);
      } else if (has_value(mutation.type) && !writes.values.empty()) {
        mutation.operand = values.read_string();
      }
      if (!keys.is_valid() || !values.is_valid() || mutation.type > kLastMutationType) return false;
      visit(mutation);
    }
    return values.is_at_end();
  }

 private:
  KeyDecoder key_;
  KeyDecoder end_;
};

}  // namespace tillerkv

// The entries of a log record: commits in version order, and the system mutations that share the record's last version.
//
// An entry starts with a tag byte, whose lowest two bits are its kind. If the tag has the flag 4, a key delta follows
// that changes the current client ID, which is empty at the start of each record.
//
//   Kind  Meaning                             Further fields
//   ----  -------                             --------------
//   0     A commit of the current client      With the flag 8, its version (varint); otherwise that of the previous
//                                             commit plus 1. With the flag 16, its annotation (string). Then the keys
//                                             and the values of its write list, as two strings
//   1     A mutation of the current client's  The operand (string). The upper four bits of the tag are the mutation
//         row, \xff/c/<client ID>             type
//   2     A mutation of another system row    A key delta from the previous key of this kind, and then as kind 1
//
// Commits are whole and in version order, and their versionstamps are filled in. A commit without mutations has no
// entry. System mutations take effect in their order, at the record's last version.
//
// The record that publishes an import has both a topology, in which the job's `publication_index` is the record's
// index, and one commit. That commit clears the job's range, and has the job's name as its annotation. The imported
// rows are not in the log, so a follower that keeps rows must not apply it as a deletion.
#pragma once

#include "protocol/sequences.h"
#include "protocol/write_list.h"
#include "tillerkv/error.h"

namespace tillerkv {

struct CommitEntry {
  Version version = 0;
  std::string_view client_id;  // Empty for the publication of an import, and in records of formats 1 and 2.
  std::string_view annotation;
  WriteList writes;
};

// The first byte of an entry: its kind, flags for its optional fields, and the type of a system mutation.
namespace entry_tag {
inline constexpr unsigned kKindMask = 3;
inline constexpr unsigned kCommit = 0;
// Sets the row of the current client. It usually follows that client's commit, so the ID is stored once for both.
inline constexpr unsigned kClientRow = 1;
inline constexpr unsigned kSystemMutation = 2;
inline constexpr unsigned kHasClientId = 4;
inline constexpr unsigned kHasVersion = 8;
inline constexpr unsigned kHasAnnotation = 16;
inline constexpr int kTypeShift = 4;
}  // namespace entry_tag

// Encodes the entries of one record.
class EntryWriter {
 public:
  // Copies `commit.writes` without decoding them. Versions must not decrease.
  void add_commit(const CommitEntry& commit);
  // Encodes the packed `mutations` instead of `commit.writes`.
  void add_commit(CommitEntry commit, std::string_view mutations);
  void add_system_mutation(const Mutation& mutation);
  // The same for the `set` of a client row.
  void add_client_row(std::string_view client_id, std::string_view row);

  const std::string& get_bytes() const { return bytes_; }
  // Starts the next record.
  void clear_entries();

 private:
  // Appends `tag`, and `client_id` unless it is the current one.
  void start_entry(unsigned tag, std::string_view client_id);

  std::string bytes_;
  Version version_ = 0;
  KeyDecoder client_id_;
  KeyDecoder system_key_;
  std::string buffer_;
};

// Appends the packed `mutations` as a commit. `entries` must name no client.
void append_entry(std::string& entries, Version version, std::string_view mutations);

// Calls `visit_commit(const CommitEntry&)` and `visit_system(const Mutation&)` in order. Client IDs and system keys are
// valid only during the call. Returns false at the first malformed entry; it does not decode the writes of commits.
template <typename CommitVisitor, typename SystemVisitor>
bool decode_entries(std::string_view entries, CommitVisitor&& visit_commit, SystemVisitor&& visit_system) {
  using namespace entry_tag;
  KeyDecoder row_key;
  row_key.set_key(kClientRecordPrefix);
  KeyDecoder system_key;
  Version version = 0;
  for (ByteReader reader(entries); !reader.is_at_end();) {
    const unsigned tag = reader.read_byte();
    if ((tag & kHasClientId) != 0) row_key.read_key(reader, kClientRecordPrefix.size());
    if ((tag & kKindMask) == kCommit) {
      version = (tag & kHasVersion) != 0 ? reader.read_varint() : version + 1;
      const CommitEntry commit{.version = version,
                               .client_id = row_key.get_key().substr(kClientRecordPrefix.size()),
                               .annotation = (tag & kHasAnnotation) != 0 ? reader.read_string() : "",
                               .writes = {reader.read_string(), reader.read_string()}};
      if (!reader.is_valid()) return false;
      visit_commit(commit);
      continue;
    }
    Mutation mutation{static_cast<MutationType>(tag >> kTypeShift), {}, {}};
    if ((tag & kKindMask) == kClientRow) {
      mutation.key = row_key.get_key();
    } else if ((tag & kKindMask) == kSystemMutation) {
      mutation.key = system_key.read_key(reader);
    } else {
      return false;
    }
    mutation.operand = reader.read_string();
    if (!reader.is_valid() || mutation.type > kLastMutationType) return false;
    visit_system(mutation);
  }
  return true;
}

}  // namespace tillerkv

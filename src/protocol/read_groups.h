// CommitRequest.read_groups: which version or own sequence each read of a commit names (I12, L4).
#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"

namespace tillerkv {

inline constexpr std::size_t kMaxReadGroupCount = 256;

// The state that a read saw.
struct ReadOrigin {
  // A committed version, or the sequence of an earlier commit of the same session.
  std::uint64_t number = 0;
  bool is_sequence = false;

  bool operator==(const ReadOrigin&) const = default;
};

// Declares the next `byte_count` bytes of the packed reads of the commit `sequence` as a group.
inline void append_read_group(std::string& output, std::uint64_t sequence, const ReadOrigin& origin,
                              std::size_t byte_count) {
  append_varint(output, 2 * byte_count + (origin.is_sequence ? 1 : 0));
  append_varint(output, origin.is_sequence ? sequence - origin.number : origin.number);
}

// The fields of a commit that describe its reads.
struct GroupedReads {
  std::string_view reads;
  std::string_view groups;
  std::uint64_t snapshot_version = 0;
  std::uint64_t sequence = 0;

  // Calls `visit(const ReadOrigin&, std::string_view reads)` for each group, and for the remaining reads if there are
  // any. Returns false as soon as `visit` does, or at a malformed group.
  template <typename Visitor>
  bool visit_groups(Visitor&& visit) const {
    std::string_view remaining = reads;
    for (ByteReader reader(groups); !reader.is_at_end();) {
      const std::uint64_t header = reader.read_varint();
      const std::uint64_t number = reader.read_varint();
      const std::uint64_t byte_count = header / 2;
      const bool is_sequence = header % 2 != 0;
      if (!reader.is_valid() || byte_count == 0 || byte_count > remaining.size() || number == 0 ||
          (is_sequence && number >= sequence) ||
          !visit(ReadOrigin{is_sequence ? sequence - number : number, is_sequence}, remaining.substr(0, byte_count))) {
        return false;
      }
      remaining.remove_prefix(byte_count);
    }
    return remaining.empty() || visit(ReadOrigin{snapshot_version}, remaining);
  }
};

}  // namespace tillerkv

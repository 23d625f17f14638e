// A proto::CommitRequest on the wire: a fixed header, which is all that a node reads, and a body that only the leader
// decodes. See journal/commit-request-format.md. Integers are little-endian, and write_list.h defines strings.
//
//   Offset  Bytes       Field
//   ------  -----       -----
//   0       8           id
//   8       4           The total size that the mutations and reads have when packed. Flow control counts this size
//   12      2           timeout_ms
//   14      2           Flags. 1: it has reads. 2: it has a generation. 4: a COMMIT that only clears, or the QUERY or
//                       ABORT of an import. 8: is_probe, without reads or mutations. 16: is_repeated. 32: an ADMIN
//                       request other than a restore or an import
//   16      1           kind
//   17      1           The lowest role that may send it: 0 is read-only, 1 read-write, 2 admin
//   18      String      A CommitRequest message with all other fields
//           String      The keys of the write list
//           String      The reads. Each is its begin, as a key delta from the previous begin, and its end, as a delta
//                       from its begin. The first starts from the first written key
//           To the end  The values of the write list
#pragma once

#include <string>
#include <string_view>

#include "client.pb.h"
#include "common/result.h"
#include "protocol/write_list.h"
#include "runtime/event_loop.h"

namespace tillerkv {

// The sender derives it from the request. A node may act on it unchecked, because the leader rejects a request whose
// header differs from its body.
struct CommitHeader {
  enum Flag : std::uint16_t {
    has_reads = 1,
    has_generation = 2,
    is_deletion = 4,  // A COMMIT whose mutations are all `clear` or `clear_range`, or a step that ends an import.
    is_probe = 8,     // And has no reads or mutations.
    is_repeated = 16,
    is_membership_change = 32,
  };
  static constexpr std::size_t kBytes = 18;

  // A node replaces `id`, and leaves all other bytes unchanged.
  std::uint64_t id = 0;
  std::uint32_t list_bytes = 0;  // The size of the packed reads and mutations.
  std::uint16_t timeout_ms = 0;
  std::uint16_t flags = 0;
  std::uint8_t kind = 0;           // A proto::CommitRequest::Kind.
  std::uint8_t required_role = 0;  // A Role.

  bool has_flag(Flag flag) const { return (flags & flag) != 0; }
  bool operator==(const CommitHeader&) const = default;
};

// Accepts invalid requests too.
std::string encode_commit_request(const proto::CommitRequest& request);

// The fields beyond the end of `encoded` are 0.
CommitHeader read_commit_header(std::string_view encoded);
// Checks the size of `encoded` against its header, and that `role` may send it.
Result<void> validate_commit_header(std::string_view encoded, Role role);
// Returns the fields that are in neither the header nor the lists. Requires a request that a leader has accepted.
proto::CommitRequest read_commit_fields(std::string_view encoded);
// Requires a valid header.
void replace_commit_id(std::string& encoded, std::uint64_t id);

// It can be reused, which saves its allocations.
class CommitDecoder {
 public:
  // Fails unless `encoded` is well-formed and agrees with its header. validate_commit_request checks the content.
  Result<void> decode_request(std::string_view encoded);

  proto::CommitRequest& get_request() { return request_; }
  // The mutations of the request, inside `encoded`.
  const WriteList& get_writes() const { return writes_; }

 private:
  // Stops at `max_bytes` of packed lists.
  bool decode_lists(std::string_view reads, std::size_t max_bytes);

  proto::CommitRequest request_;
  WriteList writes_;
  WriteListDecoder write_decoder_;
  KeyDecoder begin_;
  KeyDecoder end_;
};

}  // namespace tillerkv

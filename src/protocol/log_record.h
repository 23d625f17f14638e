// One record of the commit log. The same bytes are replicated and stored.
//
// Checksums are XXH3-64, and write_list.h defines strings.
//
//   Field                                       Encoding
//   -----                                       --------
//   Checksum of the rest                        8 bytes
//   Format, which is the cluster version at     1 byte
//   this record: 3 or 4
//   Epoch, index, last version                  Varints
//   History time: for how many ms leaders have  Varint
//   served
//   Commit time, in ms since 1970               Varint
//   GC watermark, and the oldest pinned         Two varints
//   version; 0 for none
//   Topology                                    A string, which is empty unless the record changes the topology. It
//                                               holds a zero byte and a TopologyDifference from the previous topology,
//                                               or a whole Topology: in the first record, a base record, a recovery, a
//                                               change of the cluster version, and formats 1 and 2
//   Entries                                     To the end
//
// A stored record with a topology and a commit at version 0 is a base record. It replaces the whole log with an empty
// one that continues after its position.
//
// Records of formats 1 and 2 (releases 0.1.0 and 0.2.0) stay readable. They have no commit time, client IDs or
// annotations. Each of their entries is a version (varint) and a string of packed mutations. In format 1, `add` drops
// the bytes of the value after the eighth, so a reader changes its type to 5, `truncating_add`.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/keys.h"
#include "common/result.h"
#include "log.pb.h"
#include "protocol/cluster_version.h"
#include "protocol/conversions.h"
#include "protocol/log_entries.h"
#include "protocol/topology.h"

namespace tillerkv {

// The first record of every log has this epoch, index and version, and holds the initial topology.
inline constexpr CommitPoint kGenesisPoint{.version = 1, .epoch = 1, .index = 1};

// What the replicas agree on for garbage collection. A field is 0 while the leader knows no value.
struct GcState {
  // A version below the highest value of any record has expired on every replica.
  Version watermark = 0;
  // The oldest snapshot that a client has just renewed.
  Version pinned_version = 0;
};

struct RecordHeader {
  std::uint64_t epoch = 0;
  std::uint64_t index = 0;
  // The newest version after this record. A record without entries repeats that of its predecessor.
  Version last_version = 0;
  // Total time for which leaders have served. It stands still during an election, and measures all retention periods.
  std::uint64_t history_time_ms = 0;
  // The Unix time of the record's commits, by the log members' median clock. It never decreases (I20), and is 0 in
  // records of formats 1 and 2.
  std::uint64_t commit_time_ms = 0;
  ClusterVersion cluster_version = kMinClusterVersion;  // The format of the record.
  GcState gc_state;                                     // Absent in formats 1 and 2.

  CommitPoint get_point() const { return {last_version, epoch, index}; }
};

// The header of the record that `base` stands for.
inline RecordHeader get_base_header(const proto::LogBase& base) {
  return {base.point().epoch(),   base.point().index(),  base.point().version(),
          base.history_time_ms(), base.commit_time_ms(), get_cluster_version(base.topology())};
}

class LogRecord;
using LogRecordPtr = std::shared_ptr<const LogRecord>;

// Immutable and checksummed. The first record of an epoch, `epoch_start`, has no entries.
class LogRecord {
 public:
  // `topology` is null unless the record holds a whole topology.
  static LogRecordPtr create(const RecordHeader& header, std::string_view entries, const proto::Topology* topology);
  // Returns a record that changes the topology from `previous` to `next`.
  static LogRecordPtr create_difference(const RecordHeader& header, const proto::Topology& previous,
                                        const proto::Topology& next, std::string_view entries = {});
  // Returns `corruption` unless the checksum, the format version and the structure are valid. Accepts earlier formats.
  static Result<LogRecordPtr> parse(std::string bytes);

  const RecordHeader& get_header() const { return header_; }
  const std::string& get_bytes() const { return bytes_; }
  bool changes_topology() const { return topology_ || topology_difference_; }
  // Returns the topology after this record, given the one before it. Fails as apply_difference does.
  Result<TopologyPtr> apply_topology(const TopologyPtr& previous) const;
  // A record that changes the topology has one of these two.
  const TopologyPtr& get_whole_topology() const { return topology_; }
  const proto::TopologyDifference* get_topology_difference() const { return topology_difference_.get(); }
  // Returns the job that this record publishes, or null. The only entry of such a record clears the job's range.
  const proto::ImportJob* find_publication() const;

  // The entries in the current format, for decode_entries.
  std::string_view get_entries() const { return has_packed_entries_ ? convert_entries() : get_stored_entries(); }

  // Calls `visit(Version, std::string_view mutations)` with the packed mutations of each commit, and then with all
  // system mutations. They live as long as the record.
  template <typename Visitor>
  void visit_entries(Visitor&& visit) const {
    ByteReader reader(has_packed_entries_ ? get_stored_entries() : convert_entries());
    while (!reader.is_at_end()) {
      const Version version = reader.read_varint();
      visit(version, reader.read_string());
    }
  }

  // Returns the bytes of this record with `entries` instead of its own.
  std::string encode_with_entries(std::string_view entries) const;
  // Returns this record with only the mutations inside `ranges`; see RecordFilter. A RecordSplitter is faster for many.
  LogRecordPtr filter_mutations(std::span<const KeyRange> ranges) const;

 private:
  static std::shared_ptr<LogRecord> encode_record(const RecordHeader& header, std::string_view topology_bytes,
                                                  std::string_view entries);
  bool parse_topology(std::string_view bytes);
  std::string_view get_stored_entries() const { return std::string_view(bytes_).substr(entries_offset_); }
  // Returns the entries in the form that is not stored. The first call computes them.
  std::string_view convert_entries() const;

  RecordHeader header_;
  std::string bytes_;
  std::size_t topology_offset_ = 0;
  std::size_t entries_offset_ = 0;
  bool has_packed_entries_ = false;  // As formats 1 and 2 store them: each is a version and packed mutations.
  mutable std::mutex conversion_mutex_;
  mutable std::optional<std::string> converted_entries_;
  TopologyPtr topology_;
  std::unique_ptr<proto::TopologyDifference> topology_difference_;
};

}  // namespace tillerkv

// One record of the commit log. The same bytes are replicated, stored and sent to followers.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/keys.h"
#include "common/result.h"
#include "log.pb.h"
#include "protocol/conversions.h"

namespace tillerkv {

// The first record of every log has this epoch, index and version, and holds the initial topology.
inline constexpr CommitPoint kGenesisPoint{.version = 1, .epoch = 1, .index = 1};

struct RecordHeader {
  std::uint64_t epoch = 0;
  std::uint64_t index = 0;
  // The newest version after this record. A record without entries repeats that of its predecessor.
  Version last_version = 0;
  // Total time for which leaders have served. It stands still during an election, and measures all retention periods.
  std::uint64_t history_time_ms = 0;

  CommitPoint get_point() const { return {last_version, epoch, index}; }
};

// The header of the record that `base` stands for.
inline RecordHeader get_base_header(const proto::LogBase& base) {
  return {base.point().epoch(), base.point().index(), base.point().version(), base.history_time_ms()};
}

// Appends one entry: the packed mutations of `version`. Versions in a record do not decrease.
inline void append_entry(std::string& entries, Version version, std::string_view mutations) {
  append_varint(entries, version);
  append_string(entries, mutations);
}

class LogRecord;
using LogRecordPtr = std::shared_ptr<const LogRecord>;

// Immutable and checksummed. The first record of an epoch, `epoch_start`, has no entries.
class LogRecord {
 public:
  // `topology` is null unless the record changes the topology.
  static LogRecordPtr create(const RecordHeader& header, std::string_view entries, const proto::Topology* topology);
  // Returns `corruption` unless the checksum, the format version and the header are valid. A record of an
  // earlier format is converted to the current one, and the result of compress_bytes is expanded.
  static Result<LogRecordPtr> parse(std::string bytes);

  const RecordHeader& get_header() const { return header_; }
  const std::string& get_bytes() const { return bytes_; }
  // Returns a shorter encoding for the network, or an empty string if there is none.
  std::string compress_bytes() const;
  // Null unless the record changes the topology.
  const std::shared_ptr<const proto::Topology>& get_topology() const { return topology_; }

  // Calls `visit(Version, std::string_view mutations)` for each entry.
  template <typename Visitor>
  void visit_entries(Visitor&& visit) const {
    ByteReader reader(std::string_view(bytes_).substr(entries_offset_));
    while (!reader.is_at_end()) {
      const Version version = reader.read_varint();
      visit(version, reader.read_string());
    }
  }

  // Returns this record with only the mutations inside `ranges`, which are ascending and disjoint.
  // A clear_range that overlaps one is kept whole, so the result is never larger than this record.
  LogRecordPtr filter_mutations(std::span<const KeyRange> ranges) const;
  // Returns this record with only what a standby needs: the operands of user rows are empty, except in a clear_range.
  LogRecordPtr omit_user_values() const;

 private:
  // Returns this record with the mutations that `append(std::string& output, const Mutation&)` produces.
  template <typename Appender>
  LogRecordPtr transform_mutations(Appender&& append) const;

  RecordHeader header_;
  std::string bytes_;
  std::size_t entries_offset_ = 0;
  std::shared_ptr<const proto::Topology> topology_;
};

}  // namespace tillerkv

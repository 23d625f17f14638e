#pragma once

#include <optional>
#include <vector>

#include "common/keys.h"
#include "protocol/log_entries.h"

namespace tillerkv {

// What one follower needs of each record.
struct RecordFilter {
  // Ascending and disjoint; absent for all keys. A clear_range that overlaps a range is kept whole.
  std::optional<std::vector<KeyRange>> ranges;
  bool omits_user_values = false;
  bool keeps_commit_metadata = false;  // The client ID and the annotation.
};

// Groups the entries of a record by destination, in one pass over their keys. The cost is a search for each change of
// key range, plus the size of the output, whatever the number of destinations. It uses no shard map, only the filters.
// See journal/log-record-format.md.
class RecordSplitter {
 public:
  struct Part {
    std::size_t destination_index;
    std::string_view entries;
  };

  // Each filter is a destination.
  explicit RecordSplitter(const std::vector<const RecordFilter*>& filters);

  // Returns the parts of the destinations that are selected, by index, and that the well-formed `entries` touch.
  // They are valid until the next call.
  const std::vector<Part>& split_entries(std::string_view entries, const std::vector<bool>& is_selected);

 private:
  // The keys up to the `begin` of the next interval. No filter has a bound inside it.
  struct Interval {
    std::string begin;
    std::vector<std::uint32_t> destination_indexes;
  };
  struct Destination {
    bool omits_user_values = false;
    bool keeps_commit_metadata = false;
    EntryWriter writer;
    std::uint64_t visit_number = 0;
    // Its share of the current commit.
    std::string keys;
    std::string values;
    KeyDecoder last_key;
  };

  bool contains_key(std::size_t interval_index, std::string_view key) const;
  // `interval_index` is a guess, which becomes the interval of `key`.
  void find_interval(std::string_view key, std::size_t& interval_index) const;
  // Returns whether one interval contains all of `writes`. That is then user_interval_index_.
  bool find_common_interval(const WriteList& writes);
  // Calls `visit(std::size_t destination_index)` once for each selected destination that `mutation` touches.
  void visit_destinations(const Mutation& mutation, std::size_t& interval_index, auto&& visit);
  void split_commit(const CommitEntry& commit);
  EntryWriter& get_writer(std::size_t destination_index);

  std::vector<Interval> intervals_;  // The first begins at the empty key.
  std::vector<Destination> destinations_;
  std::size_t user_interval_index_ = 0;
  std::size_t system_interval_index_ = 0;
  std::uint64_t visit_count_ = 0;
  const std::vector<bool>* is_selected_ = nullptr;
  std::vector<std::size_t> commit_destination_indexes_;
  std::vector<Part> parts_;
  WriteListDecoder decoder_;
};

}  // namespace tillerkv

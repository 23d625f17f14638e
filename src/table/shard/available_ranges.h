// The key ranges that a replica is assigned, and those that it holds.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client.pb.h"
#include "protocol/topology.h"
#include "tillerkv/error.h"

namespace tillerkv {

// Returns the ranges of the assigned shards: ascending, with adjacent ones merged.
std::vector<KeyRange> get_assigned_ranges(const proto::Topology& topology, std::string_view server_name);
bool is_whole_key_space(std::span<const KeyRange> ranges);

// Since when a range has been complete. All fields are 0 for a range that was never copied.
struct Availability {
  Version readable_from = 0;
  std::uint64_t copy_sequence = 0;  // Of the newest copied chunk in the range; see ShardPosition.
  Version followed_from = 0;        // The applied version when this process last copied a part. It is not stored.

  void merge_with(const Availability& other) {
    readable_from = std::max(readable_from, other.readable_from);
    copy_sequence = std::max(copy_sequence, other.copy_sequence);
    followed_from = std::max(followed_from, other.followed_from);
  }
};

// The ranges whose rows are complete from some version through the applied one.
class AvailableRanges {
 public:
  struct Entry {
    std::string begin;
    std::string end;
    Availability availability;
  };

  static AvailableRanges create_whole();
  static std::optional<AvailableRanges> decode_ranges(std::string_view bytes);
  std::string encode_ranges() const;

  // Both return nothing if a part is missing.
  std::optional<Availability> find_range(std::string_view begin, std::string_view end) const;
  std::optional<Availability> find_request(const proto::ReadRequest& request) const;
  // Returns the first missing part of [begin, end).
  std::optional<KeyRange> find_missing(std::string_view begin, std::string_view end) const;
  // If `key` is readable at `version`, returns a higher key up to which all keys are.
  std::optional<std::string_view> find_readable_end(std::string_view key, Version version) const;
  // Appends the bounds of the ranges that are readable at `version`.
  void append_readable_bounds(Version version, std::vector<std::string_view>& bounds) const;
  bool overlaps_range(const KeyRange& range) const;
  // Ascending, with adjacent ones merged.
  std::vector<KeyRange> get_ranges() const;
  // Returns the available parts of `range`.
  std::vector<Entry> list_parts(const KeyRange& range) const;

  // `range` is missing. It joins a range that ends at its beginning, whose keys from `merge_begin` on lose their
  // history.
  void add_range(const KeyRange& range, const Availability& availability, std::string_view merge_begin);
  // Removes what is outside `kept`, which is ascending and disjoint, and returns it.
  std::vector<KeyRange> retain_ranges(std::span<const KeyRange> kept);
  // Adds the missing parts of `range`.
  void fill_range(const KeyRange& range);
  void remove_range(const KeyRange& range);
  // Merges adjacent ranges that are both at or below `limit` in each field. Returns whether any were.
  bool merge_ranges(const Availability& limit);

 private:
  // Returns the first entry that ends after `key`.
  std::vector<Entry>::const_iterator find_entry(std::string_view key) const;

  std::vector<Entry> entries_;  // Ascending and disjoint.
};

}  // namespace tillerkv

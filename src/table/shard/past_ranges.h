#pragma once

#include <map>

#include "table/shard/available_ranges.h"

namespace tillerkv {

// The ranges whose rows a store holds at earlier versions: it held them until it dropped them or skipped a part of the
// log. An empty interval of versions marks a range that was written and is not readable, as by an unfinished copy.
class PastRanges {
 public:
  PastRanges() = default;
  // The store may have dropped any range at or before `min_copy_version`.
  explicit PastRanges(Version min_copy_version) : min_copy_version_(min_copy_version) {}
  static std::optional<PastRanges> decode_ranges(std::string_view bytes);
  std::string encode_ranges() const;

  // Notes that the rows of `range` are exact from `first_version` until before `end_version`, an interval that may be
  // empty, and were written at no later version.
  void add_range(const KeyRange& range, Version first_version, Version end_version);
  void remove_range(const KeyRange& range);
  // Removes `range`, which is complete from `version` on, from the empty intervals. Returns the lowest version from
  // which it is complete together with these ranges.
  Version complete_range(const KeyRange& range, Version version);
  // Returns whether anything was removed.
  bool remove_versions_below(Version gc_watermark);

  // The lowest version at which rows may be copied into the missing `range`: a key's versions must not decrease.
  Version get_min_copy_version(const KeyRange& range) const;
  // Returns a non-empty prefix of `range` whose keys all have the same get_min_copy_version.
  KeyRange find_uniform_prefix(KeyRange range) const;
  // Whether these ranges and `available` together hold all keys of `request` at `version`.
  bool contains_request(const AvailableRanges& available, const proto::ReadRequest& request, Version version) const;
  // Returns ascending keys that separate the keys of `request` that are held at `version` from the others. Each has
  // requested keys on both sides. The count is bounded, so the last part may need another split.
  std::vector<std::string_view> find_split_keys(const AvailableRanges& available, const proto::ReadRequest& request,
                                                Version version) const;

 private:
  // If `key` is held at `version`, returns a higher key up to which all keys are.
  std::optional<std::string_view> find_readable_end(const AvailableRanges& available, std::string_view key,
                                                    Version version) const;
  bool contains_range(const AvailableRanges& available, std::string_view begin, std::string_view end,
                      Version version) const;

  Version min_copy_version_ = 0;
  // By first_version and end_version.
  std::map<std::pair<Version, Version>, AvailableRanges> ranges_;
};

}  // namespace tillerkv

#pragma once

#include <map>

#include "protocol/operations.h"
#include "restore/row_import.h"

namespace tillerkv {

// The combined effect of a sequence of mutations on the rows of a RangeReader. It holds one value for each key that was
// set, and the atomic mutations of the other keys.
class MutationOverlay {
 public:
  void add_mutation(const Mutation& mutation);
  // Adds an import, after which `range` has the rows of `read_range`.
  void replace_range(const KeyRange& range, RangeReader read_range);
  // Visits the rows of `read_base` in `range`, after the mutations. Thread-safe.
  Result<void> read_rows(const RangeReader& read_base, const KeyRange& range,
                         const ArchiveReader::RowVisitor& visit_row) const;

 private:
  struct Base {
    KeyRange range;
    RangeReader read_range;
  };

  bool is_cleared(std::string_view key) const;
  // Visits the rows that precede the mutations, as of the first `base_count` of bases_.
  Result<void> read_base_rows(const RangeReader& read_base, std::size_t base_count, const KeyRange& range,
                              const ArchiveReader::RowVisitor& visit_row) const;

  std::vector<Base> bases_;  // Of the imports, oldest first.
  // The packed mutations of each key since its last set, clear or clear_range. They follow cleared_ranges_.
  std::map<std::string, std::string, std::less<>> key_mutations_;
  std::map<std::string, std::string, std::less<>> cleared_ranges_;  // Disjoint; from the end of each to its begin.
};

}  // namespace tillerkv

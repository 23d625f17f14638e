#pragma once

#include <map>

#include "backup/row_import.h"
#include "protocol/operations.h"

namespace tillerkv {

// The combined effect of a sequence of mutations on the rows of a RangeReader. It holds one value for each key that was
// set, and the atomic mutations of the other keys.
class MutationOverlay {
 public:
  void add_mutation(const Mutation& mutation);
  // Visits the rows of `read_base` in `range`, after the mutations. Thread-safe.
  Result<void> read_rows(const RangeReader& read_base, const KeyRange& range,
                         const ArchiveReader::RowVisitor& visit_row) const;

 private:
  bool is_cleared(std::string_view key) const;

  // The packed mutations of each key since its last set, clear or clear_range. They follow cleared_ranges_.
  std::map<std::string, std::string, std::less<>> key_mutations_;
  std::map<std::string, std::string, std::less<>> cleared_ranges_;  // Disjoint; from the end of each to its begin.
};

}  // namespace tillerkv

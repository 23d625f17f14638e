// The ranges of a standby cluster that lack the rows of an import. See StandbyCursor.skipped_ranges.
#pragma once

#include "client.pb.h"
#include "common/keys.h"

namespace tillerkv {

// Returns false, and changes nothing, if `range` holds outcomes and sessions, or the cursor would be too large.
bool add_skipped_range(KeyRange range, proto::StandbyCursor& cursor);
// Removes those that `loaded_range` contains.
void remove_skipped_ranges(const KeyRange& loaded_range, proto::StandbyCursor& cursor);
// Whether one of the packed `mutations` writes a skipped key.
bool has_skipped_write(std::string_view mutations, const proto::StandbyCursor& cursor);

}  // namespace tillerkv

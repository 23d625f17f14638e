#pragma once

#include <span>

#include "table/rows/row_layer.h"
#include "table/rows/row_store.h"

namespace tillerkv {

// Implements RowStore::read_changes for `layers`, which are newest first and hold every write that `scan` selects.
// The result has about `max_bytes`, and at least one write.
Result<RowChanges> collect_changes(std::span<const RowLayer* const> layers, const WriteScan& scan,
                                   std::size_t max_bytes);

}  // namespace tillerkv

#pragma once

#include "table/shard/shard_state.h"

namespace tillerkv {

// Sets peak_size_bytes of each report in `current` from its size_bytes and from the overlapping reports in `previous`,
// which is the preceding round of measurements. A peak therefore survives splits and merges.
void update_peak_sizes(const ShardMeasurements& previous, ShardMeasurements& current);

}  // namespace tillerkv

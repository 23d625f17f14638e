#pragma once

#include "table/rows/compaction/compaction_planner.h"
#include "table/rows/rocksdb/rocks_support.h"

namespace tillerkv {

// Sets the options that a database needs for run_compaction_step.
void configure_compaction_steps(rocksdb::Options& options);

// Runs `step` in the calling thread. `levels` are those from which it was planned.
rocksdb::Status run_compaction_step(rocksdb::DB& database, const CompactionStep& step, const Levels& levels,
                                    std::uint64_t file_bytes);

}  // namespace tillerkv

#pragma once

#include "archive/target/target.h"
#include "archive/writer/row_copier.h"

namespace tillerkv {

// Writes every user row and system row to the empty `target`, at one version that includes all commits acknowledged
// before the call.
Result<TransferTotals> write_one_time_backup(const BackupSource& source, Target& target,
                                             const TransferOptions& options);

}  // namespace tillerkv

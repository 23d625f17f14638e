// The log lacks the rows of an import, so an archive holds them only once its writer has copied them. The writer
// reports its progress to the leader, where the importer reads it.
#pragma once

#include "client/raw_client.h"
#include "import.pb.h"
#include "import/transfer.h"

namespace tillerkv {

// Needs the admin role. A leader of release 0.3.0 ignores the report.
Result<void> send_archive_report(const client::RawClient& client, proto::ArchiveReport report);

// Waits until all keys are restorable at `version` or later, from each archive whose writer is archiving commits.
// Fails with io_error once such a writer has been absent after it began the copy, or unable to copy rows, or no leader
// has answered, for options.request_timeout, and if a key of the published `range` is lost meanwhile.
Result<void> wait_for_archives(const Database& database, const KeyRange& range, Version version,
                               const TransferOptions& options);

}  // namespace tillerkv

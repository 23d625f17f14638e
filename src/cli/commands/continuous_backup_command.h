// `tillerkv backup --continuous`.
#pragma once

#include "archive/writer/planning.h"
#include "archive/writer/row_copier.h"
#include "cli/support/output.h"

namespace tillerkv::cli {

struct ContinuousBackupArguments {
  ArchivePolicy policy;
  bool allows_new_archive = false;  // Also at a location where the cluster has had one.
  std::string metrics_address;      // Optional.
  TransferOptions transfer;
  std::function<Result<BackupSource>()> connect_source;
};

// Runs until SIGINT or SIGTERM, or until another writer opens the archive. Call it before any thread starts.
Result<ExitCode> run_continuous_backup(Target& target, const ContinuousBackupArguments& arguments, bool is_json);

}  // namespace tillerkv::cli

// Reads a cluster's rows as the content of row files.
#pragma once

#include <span>

#include "archive/writer/history_guard.h"
#include "backup.pb.h"
#include "client/raw_client.h"
#include "import/transfer.h"

namespace tillerkv {

struct BackupSource {
  std::vector<Database> databases;  // They should use different nodes, and need the admin role.
  // Decides how the work is divided, and which unreadable ranges are lost. It may be stale or empty.
  std::function<proto::Topology()> fetch_topology;
};

// Takes a file with its range, version and time, and its packed rows. Thread-safe.
using RowFileSink = std::function<Result<void>(proto::BackupFile, std::string_view rows)>;

// Fails unless `client` may read system rows.
Result<void> check_backup_role(const client::RawClient& client, Version version);

// Passes files that cover `ranges` to `sink`. They are read at `version`, which the caller must pin, or without it each
// at the version that is current then. User rows and system rows share no file. Each has passed `guard`.
Result<void> copy_rows(const BackupSource& source, HistoryGuard& guard, std::span<const KeyRange> ranges,
                       std::optional<Version> version, const TransferOptions& options, const RowFileSink& sink);

}  // namespace tillerkv

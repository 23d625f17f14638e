// What `restore --prefix` shows and asks before it changes rows.
#pragma once

#include "cli/support/output.h"
#include "restore/prefix_restore.h"

namespace tillerkv::cli {

// Writes the changed keys to standard error.
void print_preview(const PrefixRestorePlan& plan);
// Writes the commits after the first `printed_count` to standard error.
void print_crossing_commits(const CrossingCommits& commits, std::uint64_t printed_count = 0);
Result<void> ask_for_confirmation(const PrefixRestorePlan& plan);
// Returns the fields that a prefix restore adds to the command's result.
Json describe_changes(const PrefixRestorePlan& plan);

}  // namespace tillerkv::cli

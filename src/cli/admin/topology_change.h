// What the `drain`, `maintenance` and `replace-log` commands share.
#pragma once

#include <functional>
#include <optional>

#include "cli/admin/cluster_state.h"
#include "cli/support/options.h"

namespace tillerkv::cli {

struct ChangeArguments {
  std::vector<std::string> node_addresses;
  Duration timeout = 10s;
  bool skips_waiting = false;
};

void add_request_options(CLI::App& command, ChangeArguments& arguments);
// The same, and --no-wait.
void add_change_options(CLI::App& command, ChangeArguments& arguments);

// Describes the work that remains, or returns std::nullopt if the change is complete. The request took effect at or
// before the record with `request_index`, which the topology of `state` may still precede.
using Progress = Result<std::optional<std::string>>;
using ProgressFunction = std::function<Progress(const ClusterState& state, std::uint64_t request_index)>;

// Submits `request` for the table server or zone `server_name`, or for the cluster if that is empty. Then prints its
// progress until it is complete, and returns whether it is. The cluster continues the change if this process ends.
Result<bool> change_topology(const ChangeArguments& arguments, const proto::AdminRequest& request,
                             const std::string& server_name, const ProgressFunction& describe_progress);

}  // namespace tillerkv::cli

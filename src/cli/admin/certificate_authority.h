// A directory with a certificate authority and the credentials that it has issued, one subdirectory each.
#pragma once

#include <string>
#include <vector>

#include "runtime/event_loop.h"

namespace tillerkv::cli {

inline constexpr int kDefaultValidityDays = 730;
// Part of a server's credentials, and the same on all nodes: the key of the tags on commit points.
inline constexpr std::string_view kCommitPointKeyFileName = "commit-point.key";

// Neither function overwrites anything, and a subdirectory appears either complete or not at all.
// Creates what is missing of the authority and of one subdirectory for each role, and returns the created paths.
Result<std::vector<std::string>> create_default_credentials(const std::string& directory, int validity_days);
// Creates the subdirectory `name` from the existing authority, and returns its path.
Result<std::string> issue_credentials(const std::string& directory, const std::string& name, Role role,
                                      int validity_days);

}  // namespace tillerkv::cli

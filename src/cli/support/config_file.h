#pragma once

#include <CLI/CLI.hpp>

namespace tillerkv::cli {

// Adds --config, a TOML file whose keys are the long options of `command`, including those added later. The command
// line overrides the file. An error names the file, the line and the key. Also adds --check-config.
void add_config_options(CLI::App& command);
// With --check-config, prints the options that are set, and returns true.
bool print_config_if_requested(const CLI::App& command, bool is_json);

}  // namespace tillerkv::cli

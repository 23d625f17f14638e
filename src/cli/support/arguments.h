// Parses the command line, so that each argument is taken as typed or refused.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace tillerkv::cli {

// Runs the selected subcommand. `arguments` excludes the program's name. Throws what CLI::App::parse throws.
void parse_arguments(CLI::App& app, std::span<char*> arguments);

}  // namespace tillerkv::cli

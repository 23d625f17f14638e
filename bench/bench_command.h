#pragma once

#include <CLI/CLI.hpp>

namespace tillerkv {

// Adds the `bench` subcommand. If it fails, it prints the reason and throws CLI::RuntimeError with the exit status.
void add_bench_command(CLI::App& app);

}  // namespace tillerkv

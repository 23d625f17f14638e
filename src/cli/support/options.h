// Command-line options that several subcommands share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cli/support/output.h"
#include "common/time.h"

namespace tillerkv::cli {

// Adds --json to `command`, and makes `action` its callback. An error is printed and becomes the exit code.
void set_action(CLI::App& command, std::function<Result<ExitCode>(bool is_json)> action);

// The current value of each target is the default.
CLI::Option* add_addresses_option(CLI::App& command, const std::string& name, std::vector<std::string>& addresses,
                                  const std::string& description);
CLI::Option* add_node_addresses_option(CLI::App& command, std::vector<std::string>& addresses);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration, Duration unit,
                                 const std::string& description);
CLI::Option* add_mebibytes_option(CLI::App& command, const std::string& name, std::size_t& bytes,
                                  const std::string& description);
// Stores the bytes that the argument denotes; see text.h. A repetition is refused, since it would drop a key.
CLI::Option* add_bytes_option(CLI::App& command, const std::string& name, std::string& bytes,
                              const std::string& description);
// Adds --part I/N.
CLI::Option* add_part_option(CLI::App& command, std::uint32_t& part_index, std::uint32_t& part_count,
                             const std::string& description);
// An integer from 1 to `maximum`.
CLI::Option* add_positive_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                                 const std::string& description, std::uint64_t maximum = INT64_MAX);
// The name of a cluster or a server. These appear in file names and logs, so their characters are restricted.
CLI::Option* add_identifier_option(CLI::App& command, const std::string& name, std::string& identifier,
                                   const std::string& description);
// Adds the required --cluster-id NAME:RANDOM_ID.
void add_cluster_id_option(CLI::App& command, std::string& cluster_id);
CLI::Option* add_log_replicas_option(CLI::App& command, int& log_replica_count);
CLI::Option* add_address_option(CLI::App& command, const std::string& name, std::string& address,
                                const std::string& description);

// Returns " --tls-dir DIRECTORY" for a suggested command, or an empty string if this process has no credentials.
std::string format_tls_option();

// Adds --tls-dir to every subcommand below `app` that connects to a cluster and does not have --tls. The option sets
// the environment variable from which every host and client of the process takes its default.
void add_tls_options(CLI::App& app);

}  // namespace tillerkv::cli

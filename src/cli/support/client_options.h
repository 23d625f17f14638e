// What the commands that use the client library share.
#pragma once

#include <functional>

#include "cli/support/options.h"
#include "tillerkv/database.h"

namespace tillerkv::cli {

struct ClientArguments {
  std::vector<std::string> node_addresses;
  Duration timeout = 15s;
  bool has_tuple_keys = false;
};

struct ReadArguments {
  ClientArguments client;
  Version version = 0;  // 0: the newest.
  bool allows_stale = false;
};

struct WriteArguments {
  ClientArguments client;
  std::string client_id;
  std::uint64_t sequence = 0;  // 0: the library chooses the identity of the commit.
};

void add_client_options(CLI::App& command, ClientArguments& arguments);
void add_read_options(CLI::App& command, ReadArguments& arguments);
void add_write_options(CLI::App& command, WriteArguments& arguments);
// Adds --tuple, with which each of `key_options`, from add_bytes_option, takes a tuple in JSON.
void add_tuple_flag(CLI::App& command, ClientArguments& arguments, std::initializer_list<CLI::Option*> key_options);

Result<Database> connect_client(const ClientArguments& arguments);
// Calls `read` with the snapshot that `arguments` select.
Result<ExitCode> read_snapshot(const ReadArguments& arguments,
                               const std::function<Result<ExitCode>(const Snapshot&)>& read);
// Commits what `write` writes, and prints the commit version.
Result<ExitCode> commit_writes(const WriteArguments& arguments, bool is_json,
                               const std::function<Result<void>(Transaction&)>& write);

}  // namespace tillerkv::cli

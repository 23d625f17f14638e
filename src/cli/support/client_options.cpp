#include "cli/support/client_options.h"

#include <fmt/ranges.h>

#include "cli/support/text.h"
#include "cli/support/tuple_json.h"

namespace tillerkv::cli {

void add_client_options(CLI::App& command, ClientArguments& arguments) {
  add_node_addresses_option(command, arguments.node_addresses);
  add_duration_option(command, "--timeout", arguments.timeout, 1s, "Time limit of each request");
  command.footer(R"(In BYTES and in the output, \xNN is one byte and \\ is a backslash.)");
}

void add_read_options(CLI::App& command, ReadArguments& arguments) {
  add_client_options(command, arguments.client);
  CLI::Option* version =
      add_positive_option(command, "--version", arguments.version, "Read at this version; needs no leader");
  command.add_flag("--allow-stale", arguments.allows_stale, "Read at the node's newest version; needs no leader")
      ->excludes(version);
}

void add_write_options(CLI::App& command, WriteArguments& arguments) {
  add_client_options(command, arguments.client);
  CLI::Option* client_id = add_bytes_option(command, "--client-id", arguments.client_id,
                                            "With --sequence, makes a repetition of this command apply nothing");
  CLI::Option* sequence =
      add_positive_option(command, "--sequence", arguments.sequence, "The commit's number under --client-id");
  client_id->needs(sequence);
  sequence->needs(client_id);
}

void add_tuple_flag(CLI::App& command, ClientArguments& arguments, std::initializer_list<CLI::Option*> key_options) {
  const CLI::Option* flag =
      command.add_flag("--tuple", arguments.has_tuple_keys, R"(Keys are tuples in JSON, such as '["player", 17]')");
  for (CLI::Option* option : key_options) {
    option->transform([flag](const std::string& text) {
      if (flag->empty() || !flag->as<bool>()) return text;
      const Result<std::string> key = parse_tuple_json(text);
      if (!key) throw CLI::ValidationError(key.error().message);
      return encode_text(*key);
    });
  }
}

Result<Database> connect_client(const ClientArguments& arguments) {
  return connect(fmt::format("{}", fmt::join(arguments.node_addresses, ",")));
}

Result<ExitCode> read_snapshot(const ReadArguments& arguments,
                               const std::function<Result<ExitCode>(const Snapshot&)>& read) {
  Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  SnapshotOptions options{.allow_stale = arguments.allows_stale, .timeout = arguments.client.timeout};
  if (arguments.version != 0) options.version = arguments.version;
  Result<Snapshot> snapshot = database->snapshot(options).wait();
  RETURN_IF_ERROR(snapshot);
  return read(*snapshot);
}

Result<ExitCode> commit_writes(const WriteArguments& arguments, bool is_json,
                               const std::function<Result<void>(Transaction&)>& write) {
  Result<Database> database = connect_client(arguments.client);
  RETURN_IF_ERROR(database);
  Transaction transaction = database->begin(arguments.client.timeout);
  RETURN_IF_ERROR(write(transaction));
  CommitOptions options{.client_id = arguments.client_id};
  if (arguments.sequence != 0) options.sequence = arguments.sequence;
  Result<Version> version = transaction.commit(options).wait();
  RETURN_IF_ERROR(version);
  print_result(is_json, {{"version", *version}}, fmt::format("committed at version {}", *version));
  return ExitCode::success;
}

}  // namespace tillerkv::cli

#include "cli/commands/commands.h"
#include "cli/support/client_options.h"

namespace tillerkv::cli {
namespace {

struct ClearArguments {
  WriteArguments write;
  std::string key;
  std::string end;
};

}  // namespace

void add_clear_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("clear", "Delete a key or a range of keys");
  const auto arguments = std::make_shared<ClearArguments>();
  CLI::Option* key =
      add_bytes_option(command, "key", arguments->key, "The key, or the first key of the range")->required();
  CLI::Option* end = add_bytes_option(command, "--end", arguments->end, "Delete every key in [key, end)");
  add_tuple_flag(command, arguments->write.client, {key, end});
  add_write_options(command, arguments->write);
  set_action(command, [arguments, end](bool is_json) {
    return commit_writes(arguments->write, is_json, [&](Transaction& transaction) {
      return end->empty() ? transaction.clear(arguments->key) : transaction.clear_range(arguments->key, arguments->end);
    });
  });
}

}  // namespace tillerkv::cli

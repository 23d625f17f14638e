#include "cli/commands/commands.h"
#include "cli/support/client_options.h"
#include "cli/support/text.h"
#include "common/keys.h"

namespace tillerkv::cli {
namespace {

struct GetArguments {
  ReadArguments read;
  std::string key;
  bool is_raw = false;
};

Result<ExitCode> print_value(const GetArguments& arguments, bool is_json, const Snapshot& snapshot) {
  Result<std::optional<std::string>> result = snapshot.get(arguments.key).wait();
  RETURN_IF_ERROR(result);
  const std::optional<std::string>& value = *result;
  if (is_json) {
    print_result(true,
                 {{"key", encode_text(arguments.key)},
                  {"value", value ? Json(encode_text(*value)) : Json()},
                  {"version", snapshot.get_version()}},
                 "");
  } else if (value) {
    fmt::print("{}", arguments.is_raw ? *value : encode_text(*value) + "\n");
  } else {
    print_diagnostic(fmt::format("key {} is absent", quote_key(arguments.key)));
  }
  return value ? ExitCode::success : ExitCode::not_found;
}

}  // namespace

void add_get_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("get", "Print the value of a key; exits with 1 if it is absent");
  const auto arguments = std::make_shared<GetArguments>();
  add_tuple_flag(command, arguments->read.client,
                 {add_bytes_option(command, "key", arguments->key, "The key")->required()});
  add_read_options(command, arguments->read);
  set_action(command, [arguments](bool is_json) {
    return read_snapshot(arguments->read, std::bind_front(print_value, *arguments, is_json));
  });
  command.add_flag("--raw", arguments->is_raw, "Write the exact bytes, with no escapes or newline")->excludes("--json");
}

}  // namespace tillerkv::cli

#include <fcntl.h>

#include "cli/commands/commands.h"
#include "cli/support/client_options.h"
#include "runtime/descriptor.h"
#include "tillerkv/limits.h"

namespace tillerkv::cli {
namespace {

struct SetArguments {
  WriteArguments write;
  std::string key;
  std::string value;
  std::optional<std::string> value_path;
};

Result<std::string> read_value_file(const std::string& path) {
  const Descriptor file(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string value(kMaxValueBytes + 1, '\0');
  for (std::size_t size = 0; size < value.size();) {
    const ssize_t read_bytes = file.is_open() ? ::read(file.get_number(), &value[size], value.size() - size) : -1;
    if (read_bytes < 0) return make_error(ErrorCode::invalid_argument, "cannot read {}: {}", path, describe_errno());
    if (read_bytes == 0) return value.substr(0, size);
    size += read_bytes;
  }
  return make_error(ErrorCode::too_large, "--file {} exceeds the value limit of {} bytes", path, kMaxValueBytes);
}

Result<ExitCode> run_set(const SetArguments& arguments, bool is_json) {
  Result<std::string> value = arguments.value_path ? read_value_file(*arguments.value_path) : arguments.value;
  RETURN_IF_ERROR(value);
  return commit_writes(arguments.write, is_json,
                       [&](Transaction& transaction) { return transaction.set(arguments.key, *value); });
}

}  // namespace

void add_set_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("set", "Set the value of a key");
  const auto arguments = std::make_shared<SetArguments>();
  add_tuple_flag(command, arguments->write.client,
                 {add_bytes_option(command, "key", arguments->key, "The key")->required()});
  CLI::Option* value = add_bytes_option(command, "value", arguments->value, "The value");
  command.add_option("--file", arguments->value_path, "Take the value's exact bytes from a file; - is standard input")
      ->type_name("PATH")
      ->excludes(value);
  add_write_options(command, arguments->write);
  set_action(command, [arguments, value](bool is_json) -> Result<ExitCode> {
    if (value->empty() && !arguments->value_path)
      return make_error(ErrorCode::invalid_argument, "value or --file is required");
    return run_set(*arguments, is_json);
  });
}

}  // namespace tillerkv::cli

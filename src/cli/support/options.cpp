#include "cli/support/options.h"

#include <fmt/ranges.h>

#include <charconv>

#include "cli/support/text.h"
#include "common/keys.h"
#include "protocol/cluster_id.h"
#include "runtime/address.h"
#include "runtime/descriptor.h"
#include "runtime/host_options.h"

namespace tillerkv::cli {
namespace {

// Adds an option whose argument `parse` converts to a Result<Value>.
template <typename Value, typename Parse>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& target, Parse parse,
                               const std::string& description) {
  const auto store_value = [name, &target, parse](const std::string& text) {
    Result<Value> value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    target = std::move(*value);
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

template <typename Number>
Result<Number> parse_number(std::string_view text, Number minimum, Number maximum) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end() && number >= minimum && number <= maximum) return number;
  return make_error(ErrorCode::invalid_argument, "{} is not a number from {} to {}", quote_key(text), minimum, maximum);
}

Result<std::string> parse_identifier(std::string_view text) {
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) || std::string_view("-_.").contains(byte);
  };
  if (!text.empty() && text.size() <= 64 && std::ranges::all_of(text, is_allowed)) return std::string(text);
  return make_error(ErrorCode::invalid_argument, "{} is not 1 to 64 letters, digits, '-', '_' or '.'", quote_key(text));
}

Result<std::string> parse_cluster_id(const std::string& text) {
  const Result<std::string> name = parse_identifier(get_cluster_name(text));
  if (name && parse_random_id(text)) return text;
  return make_error(ErrorCode::invalid_argument,
                    "{} is not NAME:RANDOM_ID. For a new cluster, `tillerkv create-cluster-id {}` prints one. For an "
                    "existing cluster, run `tillerkv create-cluster-id --data-dir DIRECTORY` on a table server",
                    quote_key(text), name.value_or("NAME"));
}

// Another command that omitted these options could reach a different cluster.
std::string format_connection_options(const CLI::App& command) {
  std::string text;
  if (const CLI::Option* option = command.get_option_no_throw("--addresses")) {
    text += " --addresses " + quote_shell_word(option->empty() ? option->get_default_str() : option->results().back());
  }
  return text + format_tls_option();
}

}  // namespace

void set_action(CLI::App& command, std::function<Result<ExitCode>(bool is_json)> action) {
  const CLI::Option* json_flag =
      command.add_flag("--json")->description("Print the result as JSON")->configurable(false);
  command.callback([&command, json_flag, action = std::move(action)] {
    const bool is_json = json_flag->count() > 0;
    Result<ExitCode> result = action(is_json);
    if (result && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
      result = make_error(ErrorCode::io_error, "the command has run, but cannot write standard output: {}",
                          describe_errno());
    }
    const ExitCode exit_code =
        result ? *result : report_error(result.error(), is_json, format_connection_options(command));
    if (exit_code != ExitCode::success) throw CLI::RuntimeError(static_cast<int>(exit_code));
  });
}

CLI::Option* add_addresses_option(CLI::App& command, const std::string& name, std::vector<std::string>& addresses,
                                  const std::string& description) {
  const auto parse = [](const std::string& text) -> Result<std::vector<std::string>> {
    if (text.empty()) return make_error(ErrorCode::invalid_argument, "the list of addresses is empty");
    return split_addresses(text);
  };
  return add_parsed_option(command, name, addresses, parse, description)
      ->type_name("HOST:PORT,...")
      ->default_str(fmt::format("{}", fmt::join(addresses, ",")));
}

CLI::Option* add_node_addresses_option(CLI::App& command, std::vector<std::string>& addresses) {
  addresses = {"127.0.0.1:7100", "127.0.0.1:7101", "127.0.0.1:7102"};
  return add_addresses_option(command, "--addresses", addresses, "Nodes; one that is running is enough")
      ->envname("TILLERKV_ADDRESSES");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration, Duration unit,
                                 const std::string& description) {
  const auto to_units = [unit](Duration value) { return std::chrono::duration<double>(value) / unit; };
  const auto parse = [=](const std::string& text) -> Result<Duration> {
    const Result<double> count = parse_number(text, to_units(1ms), to_units(7 * 24h));
    if (!count) return std::unexpected(count.error());
    return std::chrono::duration_cast<Duration>(*count * unit);
  };
  return add_parsed_option(command, name, duration, parse, description)
      ->type_name(unit == 1s ? "SECONDS" : "MILLISECONDS")
      ->default_str(fmt::format("{:g}", to_units(duration)));
}

CLI::Option* add_mebibytes_option(CLI::App& command, const std::string& name, std::size_t& bytes,
                                  const std::string& description) {
  const auto parse = [](const std::string& text) {
    Result<std::size_t> size = parse_number<std::size_t>(text, 1, std::size_t{1} << 24);
    if (size) *size <<= 20;
    return size;
  };
  return add_parsed_option(command, name, bytes, parse, description)
      ->type_name("MIB")
      ->default_str(std::to_string(bytes >> 20));
}

CLI::Option* add_bytes_option(CLI::App& command, const std::string& name, std::string& bytes,
                              const std::string& description) {
  return add_parsed_option(command, name, bytes, decode_text, description)
      ->type_name("BYTES")
      ->multi_option_policy(CLI::MultiOptionPolicy::Throw);
}

CLI::Option* add_part_option(CLI::App& command, std::uint32_t& part_index, std::uint32_t& part_count,
                             const std::string& description) {
  const auto parse_part = [&part_index, &part_count](const std::string& text) {
    const char* end = text.data() + text.size();
    const auto index = std::from_chars(text.data(), end, part_index);
    if (index.ec == std::errc() && *index.ptr == '/') {
      const auto count = std::from_chars(index.ptr + 1, end, part_count);
      if (count.ec == std::errc() && count.ptr == end && part_index < part_count) return;
    }
    throw CLI::ValidationError("--part", "expected I/N with 0 <= I < N, got " + text);
  };
  return command.add_option_function<std::string>("--part", parse_part, description)->type_name("I/N");
}

CLI::Option* add_positive_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                                 const std::string& description, std::uint64_t maximum) {
  const auto parse = [maximum](const std::string& text) { return parse_number<std::uint64_t>(text, 1, maximum); };
  return add_parsed_option(command, name, value, parse, description)->type_name("NUMBER");
}

CLI::Option* add_identifier_option(CLI::App& command, const std::string& name, std::string& identifier,
                                   const std::string& description) {
  return add_parsed_option(command, name, identifier, parse_identifier, description)->type_name("NAME");
}

void add_cluster_id_option(CLI::App& command, std::string& cluster_id) {
  add_parsed_option(command, "--cluster-id", cluster_id, parse_cluster_id,
                    "From `tillerkv create-cluster-id`; the same on every server")
      ->type_name("NAME:RANDOM_ID")
      ->required();
}

CLI::Option* add_log_replicas_option(CLI::App& command, int& log_replica_count) {
  return command
      .add_option("--log-replicas", log_replica_count,
                  "Table servers that hold the log of a new cluster; by default 3, or 1 until there are 3 servers")
      ->check(CLI::IsMember({1, 3, 5}))
      ->default_str("");
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name, std::string& address,
                                const std::string& description) {
  const auto parse = [](const std::string& text) -> Result<std::string> {
    RETURN_IF_ERROR(parse_address(text));
    return text;
  };
  return add_parsed_option(command, name, address, parse, description)->type_name("HOST:PORT")->default_str(address);
}

std::string format_tls_option() {
  const char* directory = std::getenv(kTlsDirectoryVariable);
  return directory && *directory != '\0' ? " --tls-dir " + quote_shell_word(directory) : "";
}

void add_tls_options(CLI::App& app) {
  const auto set_directory = [](const std::string& directory) {
    // An unset shell variable must not turn TLS off.
    if (directory.empty()) throw CLI::ValidationError("--tls-dir", "the path is empty");
    ::setenv(kTlsDirectoryVariable, directory.c_str(), 1);
  };
  for (CLI::App* command : app.get_subcommands([](const CLI::App*) { return true; })) {
    add_tls_options(*command);
    const bool is_offline = command->get_name() == "certificates" || command->get_name() == "check" ||
                            command->get_name() == "create-cluster-id";
    if (is_offline || command->get_option_no_throw("--tls") != nullptr) continue;
    command
        ->add_option_function<std::string>(
            "--tls-dir", set_directory,
            fmt::format("Directory with ca.crt, tls.crt and tls.key; by default ${}", kTlsDirectoryVariable))
        ->type_name("DIRECTORY");
  }
}

}  // namespace tillerkv::cli

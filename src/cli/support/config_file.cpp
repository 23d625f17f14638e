#include "cli/support/config_file.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include "cli/support/output.h"
#include "common/keys.h"
#include "runtime/small_file.h"

namespace tillerkv::cli {
namespace {

constexpr std::ptrdiff_t kMaxDotCount = 8000;

bool is_configurable(const CLI::Option* option) {
  return option != nullptr && option->get_configurable() && !option->get_lnames().empty();
}

// The kind of value that an option takes is the start of its type name in --help.
bool takes_number(const CLI::Option& option) {
  return std::ranges::any_of(std::array{"INT", "UINT", "FLOAT", "NUMBER", "SECONDS", "MILLISECONDS", "MIB"},
                             [&](const char* prefix) { return option.get_type_name().starts_with(prefix); });
}

bool takes_list(const CLI::Option& option) { return option.get_type_name().ends_with(",..."); }

std::unexpected<Error> reject_type(const toml::node& value, std::string_view expected_type) {
  std::ostringstream type;
  type << value.type();
  return make_error(ErrorCode::invalid_argument, "expected {}, found type {}", expected_type, type.str());
}

Result<std::string> convert_string(const toml::node& value) {
  if (!value.is_string()) return reject_type(value, "a string");
  const std::string& text = value.as_string()->get();
  if (text.contains('\0')) return make_error(ErrorCode::invalid_argument, "the string contains a NUL character");
  return text;
}

// Returns `value` as a command-line argument of `option`.
Result<std::string> convert_value(const toml::node& value, const CLI::Option& option) {
  if (option.get_expected_min() == 0) {
    if (!value.is_boolean()) return reject_type(value, "true or false");
    return fmt::to_string(value.as_boolean()->get());
  }
  if (takes_number(option)) {
    if (value.is_integer()) return fmt::to_string(value.as_integer()->get());
    if (value.is_floating_point()) return fmt::to_string(value.as_floating_point()->get());
    return reject_type(value, "a number");
  }
  if (!takes_list(option) || value.is_string()) return convert_string(value);
  if (!value.is_array()) return reject_type(value, "an array of strings");
  std::vector<std::string> elements;
  for (const toml::node& element : *value.as_array()) {
    Result<std::string> text = convert_string(element);
    RETURN_IF_ERROR(text);
    elements.push_back(std::move(*text));
  }
  return fmt::format("{}", fmt::join(elements, ","));
}

Result<void> apply_entry(CLI::App& command, std::string key, const toml::node& value) {
  CLI::Option* option = command.get_option_no_throw("--" + key);
  if (!is_configurable(option)) {
    std::ranges::replace(key, '_', '-');
    if (is_configurable(command.get_option_no_throw("--" + key))) {
      return make_error(ErrorCode::invalid_argument, "unknown; write {}", key);
    }
    return make_error(ErrorCode::invalid_argument, "unknown; the keys are the options of `tillerkv {}`{}",
                      command.get_name(), value.is_table() ? ", outside any section" : "");
  }
  Result<std::string> argument = convert_value(value, *option);
  RETURN_IF_ERROR(argument);
  if (option->count() > 0) return {};
  try {
    option->add_result(*argument)->run_callback();
  } catch (const CLI::Error& error) {
    std::string_view message = error.what();
    if (const std::string prefix = option->get_name() + ": "; message.starts_with(prefix)) {
      message.remove_prefix(prefix.size());
    }
    return make_error(ErrorCode::invalid_argument, "{}", message);
  }
  return {};
}

Result<void> apply_file(CLI::App& command, const std::string& path) {
  const Result<std::string> content = read_small_file(path);
  RETURN_IF_ERROR(content);
  if (content->starts_with("\xff\xfe") || content->starts_with("\xfe\xff")) {
    return make_error(ErrorCode::invalid_argument, "{}:1: the file is UTF-16, and TOML requires UTF-8", path);
  }
  // Each dot can add a level of tables, which toml++ visits and destroys recursively.
  if (std::ranges::count(*content, '.') > kMaxDotCount) {
    return make_error(ErrorCode::invalid_argument, "{}: the file has more than {} dots", path, kMaxDotCount);
  }
  try {
    for (const auto& [key, value] : toml::parse(*content)) {
      if (const Result<void> result = apply_entry(command, std::string(key.str()), value); !result) {
        return make_error(ErrorCode::invalid_argument, "{}:{}: key {}: {}", path, key.source().begin.line,
                          quote_key(key.str()), result.error().message);
      }
    }
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::invalid_argument, "{}:{}: {}", path, error.source().begin.line, error.description());
  }
  return {};
}

}  // namespace

void add_config_options(CLI::App& command) {
  const auto load_file = [&command](const std::string& path) {
    if (const Result<void> result = apply_file(command, path); !result) {
      throw CLI::ValidationError(result.error().message);
    }
  };
  command.add_option_function<std::string>("--config", load_file, "TOML file with these options, as KEY = VALUE")
      ->type_name("FILE")
      ->configurable(false);
  command.add_flag("--check-config")
      ->description("Check the options and the credentials, print the options that are set, and exit")
      ->configurable(false);
}

bool print_config_if_requested(const CLI::App& command, bool is_json) {
  if (command.count("--check-config") == 0) return false;
  Json json = Json::object();
  std::vector<std::string> lines;
  for (const CLI::Option* option : command.get_options()) {
    if (!is_configurable(option) || option->count() == 0) continue;
    json[option->get_lnames().front()] = option->results().back();
    lines.push_back(fmt::format("{}={}", option->get_name(), escape_bytes(option->results().back())));
  }
  print_result(is_json, json, fmt::format("{}", fmt::join(lines, "\n")));
  return true;
}

}  // namespace tillerkv::cli

#include "cli/support/arguments.h"

#include <algorithm>

#include "common/keys.h"

namespace tillerkv::cli {
namespace {

// CLI11 reads "010" as octal, and "-1" as the largest unsigned integer. No integer option accepts a negative value.
void require_decimal_integers(CLI::App& command) {
  const auto remove_leading_zeros = [](std::string text) {
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
      throw CLI::ValidationError(quote_key(text) + " is not a decimal number without a sign");
    }
    return text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  };
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) option->transform(remove_leading_zeros);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_decimal_integers(*subcommand);
}

// Returns the option that `argument` names, as "--name" or "--name=value", or null.
const CLI::Option* find_option(const CLI::App& command, const std::string& argument) {
  return argument.starts_with("--") ? command.get_option_no_throw(argument.substr(0, argument.find('='))) : nullptr;
}

}  // namespace

// CLI11 gives an option without a value the next argument, even after "=" and even if that is another option. An empty
// shell variable would then turn an option's name into a key or a path. It also drops the argument "++", and takes
// any argument that starts with "-h" or "--help=" for a request for help, which exits with 0.
void parse_arguments(CLI::App& app, std::span<char*> arguments) {
  require_decimal_integers(app);
  std::vector<std::string> words(arguments.begin(), arguments.end());
  const CLI::App* command = &app;
  for (auto word = words.begin(); word != words.end() && *word != "--"; ++word) {
    if (*word == "++" || (word->starts_with("-h") && *word != "-h") || word->starts_with("--help=")) {
      throw CLI::ValidationError("put -- before the argument " + *word);
    }
    const CLI::Option* option = find_option(*command, *word);
    if (option == nullptr) {
      const auto matches = command->get_subcommands([&](const CLI::App* other) { return other->check_name(*word); });
      if (!matches.empty()) command = matches.front();
    } else if (word->find('=') == word->size() - 1) {
      word->pop_back();
      if (option->get_items_expected_min() == 0) throw CLI::ValidationError(*word, "the value after = is empty");
      word = words.emplace(word + 1);
    } else if (!word->contains('=') && option->get_items_expected_min() > 0 && word + 1 != words.end()) {
      const std::string& name = *word++;
      const bool is_ambiguous_key = option->get_type_name() == "BYTES" && word->starts_with('-');
      if (is_ambiguous_key || *word == "--" || find_option(*command, *word) != nullptr) {
        throw CLI::ValidationError(name, "the value is missing; for the value " + *word + ", join both with =");
      }
    }
  }
  std::ranges::reverse(words);
  app.parse(words);
}

}  // namespace tillerkv::cli

#include <fmt/ranges.h>

#include "cli/admin/certificate_authority.h"
#include "cli/commands/commands.h"
#include "cli/support/options.h"
#include "runtime/tls_context.h"

namespace tillerkv::cli {
namespace {

struct CertificatesArguments {
  std::string directory;
  std::string name;
  std::string role_name;
  int validity_days = kDefaultValidityDays;
};

Result<std::vector<std::string>> create_requested_credentials(const CertificatesArguments& arguments) {
  if (arguments.name.empty()) return create_default_credentials(arguments.directory, arguments.validity_days);
  Result<std::string> path =
      issue_credentials(arguments.directory, arguments.name, *find_role(arguments.role_name), arguments.validity_days);
  RETURN_IF_ERROR(path);
  return std::vector{*path};
}

Result<ExitCode> run_certificates(const CertificatesArguments& arguments, bool is_json) {
  Result<std::vector<std::string>> paths = create_requested_credentials(arguments);
  RETURN_IF_ERROR(paths);
  print_result(is_json, {{"created", *paths}},
               paths->empty() ? "every role has a certificate; issue another with --role and --name"
                              : fmt::format("created {}", fmt::join(*paths, "\ncreated ")));
  return ExitCode::success;
}

}  // namespace

void add_certificates_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("certificates", "Create a CA and a certificate for each role, or issue more");
  const auto arguments = std::make_shared<CertificatesArguments>();
  command.add_option("directory", arguments->directory, "Gets one subdirectory for each certificate, for --tls-dir")
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  CLI::Option* role = command.add_option("--role", arguments->role_name, "Issue one certificate from the existing CA")
                          ->check(CLI::IsMember(std::vector<std::string>(kRoleNames.begin(), kRoleNames.end())));
  CLI::Option* name = add_identifier_option(command, "--name", arguments->name, "Its subdirectory and common name");
  role->needs(name);
  name->needs(role);
  command.add_option("--days", arguments->validity_days, "Validity of the new certificates; the CA's is 20 years")
      ->check(CLI::Range(1, 3650));
  set_action(command, [arguments](bool is_json) { return run_certificates(*arguments, is_json); });
}

}  // namespace tillerkv::cli

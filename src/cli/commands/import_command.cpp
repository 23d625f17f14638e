#include "cli/commands/commands.h"
#include "cli/commands/transfer_options.h"
#include "cli/import/input_files.h"
#include "import/archive_wait.h"
#include "tillerkv/limits.h"

namespace tillerkv::cli {
namespace {

struct ImportArguments {
  TransferArguments transfer;
  std::vector<std::string> paths;
  std::string prefix;
  ImportPlan plan;
  StringFormat format = StringFormat::by_line;
  bool is_abort = false;
};

Result<ExitCode> run_import(const ImportArguments& arguments, bool is_json) {
  const Instant start_time = std::chrono::steady_clock::now();
  if (arguments.prefix >= kSystemKeyBegin || arguments.prefix.size() > kMaxKeyBytes) {
    return make_error(ErrorCode::invalid_argument, "prefix {} must have at most {} bytes and not start with byte 0xff",
                      quote_key(arguments.prefix), kMaxKeyBytes);
  }
  ImportPlan plan = arguments.plan;
  plan.range = get_prefix_range(arguments.prefix);
  if (arguments.is_abort) return run_abort(arguments.transfer.client, plan.job_name, plan.range, is_json);
  if (plan.job_name.empty()) plan.job_name = derive_job_name(plan.kind, plan.range);
  if (arguments.paths.empty()) return make_error(ErrorCode::invalid_argument, "name at least one file to import");

  const TransferOptions options = get_transfer_options(arguments.transfer);
  Result<ImportSource> source = scan_input_files(arguments.paths, arguments.format, options, plan);
  RETURN_IF_ERROR(source);
  Result<Database> database = connect_client(arguments.transfer.client);
  RETURN_IF_ERROR(database);
  Result<ImportResult> result = import_part(*database, plan, *source, options);
  RETURN_IF_ERROR(result);
  const bool is_published = result->version != 0;
  const Result<ArchiveCoverage> coverage =
      is_published ? wait_for_archives(*database, plan.range, result->version, options) : ArchiveCoverage();
  RETURN_IF_ERROR(coverage);
  Json json{{"job", plan.job_name},
            {"rows", result->row_count},
            {"bytes", source->expected_bytes},
            {"is_published", is_published},
            {"version", is_published ? Json(result->version) : Json()},
            {"seconds", to_seconds(std::chrono::steady_clock::now() - start_time)}};
  std::string text = is_published ? fmt::format("imported {} rows at version {}", result->row_count, result->version)
                                  : fmt::format("staged {} rows; they appear when the last of the {} parts ends",
                                                result->row_count, plan.part_count);
  if (is_published) describe_coverage(*coverage, json, text);
  print_result(is_json, json, text);
  return ExitCode::success;
}

}  // namespace

void add_import_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Load files of rows into an empty prefix, in one commit");
  const auto arguments = std::make_shared<ImportArguments>();
  command.add_option("files", arguments->paths, "JSON Lines as `scan --json` prints them, in any order; plain or gzip")
      ->take_all()
      ->default_str("");
  add_bytes_option(command, "--prefix", arguments->prefix, "Every key starts with this")->required();
  CLI::Option* literal = command.add_flag_callback(
      "--literal", [arguments] { arguments->format = StringFormat::literal; },
      "Store the JSON strings as they are, for the output of another database");
  command
      .add_flag_callback(
          "--escaped", [arguments] { arguments->format = StringFormat::escaped; },
          "Decode the backslashes of `scan --json` also in lines without snapshot_version")
      ->excludes(literal);
  CLI::Option* job =
      command.add_option("--job", arguments->plan.job_name, "The name that the parts of one import share");
  add_part_option(command, arguments->plan.part_index, arguments->plan.part_count, "These files are part I of N")
      ->needs(job);
  command.add_flag("--abort", arguments->is_abort,
                   "End the unfinished import of the prefix, and delete its staged files");
  add_transfer_options(command, arguments->transfer);
  set_action(command, [arguments](bool is_json) { return run_import(*arguments, is_json); });
}

}  // namespace tillerkv::cli

#include "checker/workload/imports.h"

#include <map>
#include <set>

#include "import/part_importer.h"
#include "protocol/rows.h"

namespace tillerkv::checker {
namespace {

constexpr std::uint64_t kKeyCount = 60;
constexpr std::uint64_t kMaxPartCount = 3;
constexpr std::uint64_t kMaxRunCount = 3;
constexpr Duration kMaxObservationDelay = 100ms;
constexpr Duration kMaxInterruptionDelay = 100ms;

using SortedRows = std::map<std::string, std::string>;

class ImportAction {
 public:
  ImportAction(Recorder& recorder, const WorkloadOptions& options)
      : recorder_(recorder),
        options_(options),
        name_(fmt::format("{}-{}", options.name, recorder.create_serial_number())),
        range_(get_prefix_range(fmt::format("{}import/{}/rows/", options.key_prefix, options.name))) {}

  Future<void> execute_action() {
    // A delayed request of the previous action may have reserved the range after that action ended.
    co_await end_job({.range = range_}, /*job_id=*/0);
    if (!replaces_rows_ && !recorder_.draw_one_in(8)) {
      co_await recorder_.run_transaction(recorder_.draw_source(), "import_clear",
                                         [this](RecordedTransaction& transaction) -> Future<void> {
                                           transaction.clear_range(range_.begin, range_.end);
                                           co_return {};
                                         });
    }
    draw_rows();
    std::vector<Future<void>> observers;
    observers.push_back(observe_range());
    observers.push_back(read_across_publication());
    if (recorder_.draw_one_in(2)) observers.push_back(observe_through_cache());
    while (!recorder_.is_expired() && !*co_await attempt_import()) co_await recorder_.sleep_up_to(kMaxObservationDelay);
    for (const std::uint64_t job_id : job_ids_) co_await end_job(create_plan(0), job_id);
    has_ended_ = true;
    co_return co_await wait_for_all(std::move(observers));
  }

 private:
  std::string format_key(std::uint64_t index) const { return fmt::format("{}{:02}", range_.begin, index); }

  void draw_rows() {
    parts_.resize(1 + recorder_.draw_below(kMaxPartCount),
                  std::vector<SortedRows>(1 + recorder_.draw_below(kMaxRunCount)));
    const std::uint64_t run_count = parts_.size() * parts_[0].size();
    const bool is_ordered = recorder_.draw_one_in(2);
    const auto get_run = [&](std::uint64_t index) -> SortedRows& {
      return parts_[index / parts_[0].size()][index % parts_[0].size()];
    };
    for (std::uint64_t index = 0; index < kKeyCount; ++index) {
      if (recorder_.draw_one_in(3)) continue;
      const std::uint64_t run_index = is_ordered ? index * run_count / kKeyCount : recorder_.draw_below(run_count);
      const std::string value = fmt::format("{}/{}{}", name_, index, std::string(recorder_.draw_below(40), '.'));
      get_run(run_index)[format_key(index)] = value;
      if (run_count == 1 || !recorder_.draw_one_in(8 * kKeyCount)) continue;
      get_run((run_index + 1) % run_count)[format_key(index)] = value;
      has_duplicate_ = true;
    }
  }

  ImportPlan create_plan(std::uint32_t part_index) const {
    ImportPlan plan{name_, range_, replaces_rows_, part_index, static_cast<std::uint32_t>(parts_.size())};
    for (const SortedRows& run : parts_[part_index]) {
      for (const auto& [key, value] : run) {
        plan.sample_keys.push_back(key);
        plan.sampled_bytes += key.size() + value.size();
      }
    }
    std::ranges::sort(plan.sample_keys);
    if (plan.sample_keys.empty()) return plan;
    plan.first_key = plan.sample_keys.front();
    plan.last_key = plan.sample_keys.back();
    return plan;
  }

  // Yields whether the job needs no further attempt.
  Future<bool> attempt_import() {
    std::vector<Future<void>> parts;
    parts.reserve(parts_.size());
    for (std::uint32_t index = 0; index < parts_.size(); ++index) parts.push_back(attempt_part(index));
    const Result<void> result = co_await wait_for_all(std::move(parts));
    if (result || (!recorder_.is_finishing() && recorder_.draw_one_in(8))) co_return true;
    const Error& error = result.error();
    const bool is_refused = error.code == ErrorCode::range_reserved || error.code == ErrorCode::aborted ||
                            (error.message.contains("is not empty") && !replaces_rows_) ||
                            (error.message.contains("duplicate key") && has_duplicate_);
    if (!is_refused && error.code == ErrorCode::invalid_argument) recorder_.report_violation(error);
    co_return is_refused || error.code == ErrorCode::invalid_argument;
  }

  Future<void> attempt_part(std::uint32_t part_index) {
    PartImporter importer(recorder_.get_database(recorder_.draw_source().database_index), create_plan(part_index),
                          options_.timeout);
    Future<void> steps = execute_steps(importer, part_index);
    if (recorder_.draw_one_in(4)) {
      co_await recorder_.sleep_up_to(kMaxInterruptionDelay);
      std::ignore = co_await importer.close_importer();
    }
    Result<void> result = co_await steps;
    std::ignore = co_await importer.close_importer();
    co_return result;
  }

  Future<void> execute_steps(PartImporter& importer, std::uint32_t part_index) {
    AWAIT_OR_RETURN(begun, importer.begin_part());
    job_ids_.insert(begun.job_id);
    if (begun.version != 0) co_return {};
    RowTotals totals;
    for (std::size_t run_index = 0; run_index < parts_[part_index].size(); ++run_index) {
      std::string rows;
      for (const auto& [key, value] : parts_[part_index][run_index]) append_row(rows, key, value);
      AWAIT_OR_RETURN(run_totals, importer.stage_sorted_run(run_index, rows));
      totals += run_totals;
    }
    AWAIT_OR_RETURN(finished, importer.finish_part(totals));
    if (!finished.are_all_parts_staged) co_return {};
    AWAIT_OR_RETURN(version, importer.publish_job([](std::string_view /*reason*/) {}));
    co_return {};
  }

  Future<void> end_job(ImportPlan plan, std::uint64_t job_id) {
    Result<proto::ImportJob> job = make_error(ErrorCode::timeout, "the workload has ended");
    while (!job && !recorder_.is_expired()) {
      PartImporter importer(recorder_.get_database(recorder_.draw_source().database_index), plan, options_.timeout);
      job = co_await importer.abort_job("the workload has ended it", job_id);
      std::ignore = co_await importer.close_importer();
      if (!job) co_await recorder_.sleep_up_to(kMaxObservationDelay);
    }
    if (job_id != 0 && (!job || job->state() == proto::ImportJob::PUBLISHED))
      record_publication(job ? job->version() : 0);
    co_return {};
  }

  void record_publication(Version version) {
    if (has_duplicate_ && version != 0) {
      recorder_.report_violation(
          format_error(ErrorCode::corruption, "import job {} has published a duplicate key", name_));
    }
    Event event{.invocation = start_time_, .version = version, .label = std::string(kImportLabel), .annotation = name_};
    if (!replaces_rows_ && version != 0) {
      event.snapshot_version = version - 1;
      event.operations.append_operation({.kind = OperationKind::get_range, .key = range_.begin, .end = range_.end});
    }
    event.operations.append_operation({.kind = OperationKind::clear_range, .key = range_.begin, .end = range_.end});
    for (const std::vector<SortedRows>& runs : parts_) {
      for (const SortedRows& run : runs) {
        for (const auto& [key, value] : run)
          event.operations.append_operation({.kind = OperationKind::set, .key = key, .value = value});
      }
    }
    recorder_.finish_event(std::move(event), version != 0 ? Outcome::succeeded : Outcome::unknown);
  }

  Future<void> read_range(RecordedReader& reader) const {
    AWAIT_OR_RETURN(rows, reader.get_range(range_.begin, range_.end));
    co_return {};
  }

  // Reads a key of the range, and writes inside or outside it.
  Future<void> read_and_write(RecordedTransaction& transaction) {
    AWAIT_OR_RETURN(value, transaction.get(format_key(recorder_.draw_below(kKeyCount))));
    co_await recorder_.sleep_up_to(options_.max_short_timeout);
    const std::string key = recorder_.draw_one_in(3) ? format_key(recorder_.draw_below(kKeyCount)) : range_.end;
    recorder_.draw_one_in(2) ? transaction.add(key, 1)
                             : transaction.set(key, fmt::format("{}+{}", name_, recorder_.create_serial_number()));
    co_return {};
  }

  Future<void> observe_range() {
    for (bool is_last = false; !is_last; co_await recorder_.sleep_up_to(kMaxObservationDelay)) {
      is_last = has_ended_ || recorder_.is_expired();
      co_await recorder_.commit_transaction(recorder_.draw_source(), "import_write",
                                            std::bind_front(&ImportAction::read_and_write, this));
      std::ignore =
          co_await recorder_.read_snapshot(recorder_.draw_source(), "import_read", {.timeout = options_.timeout},
                                           std::bind_front(&ImportAction::read_range, this));
    }
    co_return {};
  }

  Future<void> read_across_publication() {
    const auto read_after_end = [this](RecordedReader& reader) -> Future<void> {
      while (!has_ended_ && !recorder_.is_expired()) co_await recorder_.sleep_up_to(kMaxObservationDelay);
      co_return co_await read_range(reader);
    };
    std::ignore = co_await recorder_.read_snapshot(recorder_.draw_source(), "import_old_read",
                                                   {.timeout = options_.timeout}, read_after_end);
    co_return {};
  }

  Future<void> observe_through_cache() {
    const Result<Source> source =
        co_await recorder_.open_session(options_.key_prefix + name_, {.cache_ranges = {{range_.begin, range_.end}}});
    if (!source) co_return {};
    for (bool is_last = false; !is_last; co_await recorder_.sleep_up_to(kMaxObservationDelay)) {
      is_last = has_ended_ || recorder_.is_expired();
      co_await recorder_.run_cached_call(*source, "import_cached_read",
                                         std::bind_front(&ImportAction::read_range, this));
    }
    std::ignore = co_await source->session->close(options_.timeout);
    co_return {};
  }

  Recorder& recorder_;
  const WorkloadOptions& options_;
  const std::string name_;
  const KeyRange range_;
  const Time start_time_ = options_.get_time();
  const bool replaces_rows_ = recorder_.draw_one_in(2);
  std::vector<std::vector<SortedRows>> parts_;
  bool has_duplicate_ = false;
  // An attempt after a publication that it has missed may begin another job.
  std::set<std::uint64_t> job_ids_;
  bool has_ended_ = false;
};

}  // namespace

Future<void> run_import(Recorder& recorder, const WorkloadOptions& options) {
  ImportAction action(recorder, options);
  co_return co_await action.execute_action();
}

}  // namespace tillerkv::checker

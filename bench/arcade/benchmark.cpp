#include "bench/arcade/benchmark.h"

#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <tuple>

#include "bench/arcade/archive.h"
#include "bench/arcade/cpu_meter.h"
#include "bench/arcade/loader.h"
#include "bench/arcade/long_transactions.h"
#include "bench/arcade/report.h"
#include "bench/arcade/verifier.h"

namespace tillerkv::bench {
namespace {

using Json = nlohmann::ordered_json;

// Below 2^53, so that every JSON parser keeps it exact.
std::uint64_t draw_identifier() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(0, (std::uint64_t{1} << 53) - 1)(device);
}

Result<void> validate_options(const BenchOptions& options) {
  if (options.addresses.empty()) return make_error(ErrorCode::invalid_argument, "--addresses is empty");
  if (options.actor_count < std::uint64_t{options.thread_count} * options.part_count) {
    return make_error(ErrorCode::invalid_argument, "--actors {} is less than --threads {} times the {} parts",
                      options.actor_count, options.thread_count, options.part_count);
  }
  if (options.concurrency > options.actor_count) {
    return make_error(ErrorCode::invalid_argument, "--concurrency {} exceeds --actors {}", options.concurrency,
                      options.actor_count);
  }
  if (options.long_transaction_count > 0 && convert_seconds(options.duration_seconds) < kLongTransactionDuration) {
    return make_error(ErrorCode::invalid_argument, "--long-transactions needs a --duration of at least {}",
                      to_seconds(kLongTransactionDuration));
  }
  if (options.has_engines() && options.part_count > 1 && !options.start_unix_seconds &&
      options.awaited_run_name.empty()) {
    return make_error(ErrorCode::invalid_argument, "{} needs the same --start-time or --await-start in all {} parts",
                      options.uses_actor_hosts ? "--actor-hosts" : "--owner-leases", options.part_count);
  }
  if (options.churn_rate > options.rate) {
    return make_error(ErrorCode::invalid_argument, "--churn {} exceeds --rate {}", options.churn_rate, options.rate);
  }
  // Appending creates the files without erasing them.
  for (const std::string& path : {options.timeline_path, options.fault_times_path}) {
    if (!path.empty() && !std::ofstream(path, std::ios::app)) {
      return make_error(ErrorCode::io_error, "cannot open {} for writing", path);
    }
  }
  RETURN_IF_ERROR(CpuMeter::start(options.server_pids));
  return {};
}

class Benchmark {
 public:
  explicit Benchmark(const BenchOptions& options) : options_(options), data_set_(options.get_data_set()) {}

  Result<Json> run() {
    for (std::uint32_t thread = 0; thread < options_.thread_count; ++thread) {
      Result<Database> client = connect(options_.join_addresses(options_.part_index + thread, thread));
      if (!client) return std::unexpected(client.error());
      clients_.push_back(std::move(*client));
    }
    if (options_.is_verify_only) {
      RETURN_IF_ERROR(verify_finished_runs());
    } else {
      RETURN_IF_ERROR(load_data(clients_, options_));
      RETURN_IF_ERROR(read_initial_counter_sum());
      if (!options_.is_load_only) RETURN_IF_ERROR(measure_traffic());
    }
    report_["actors"] = options_.actor_count;
    report_["values"] = options_.values;
    report_["verified"] = is_verified_ ? Json(*is_verified_) : Json();
    report_["failures"] = failures_;
    return report_;
  }

 private:
  // Other parts may be writing, so a part neither scans nor verifies.
  bool is_verifying() const { return options_.part_count == 1 && !options_.skips_verification; }

  void record_failure(const Result<void>& result) {
    if (!result) failures_.push_back(result.error().message);
  }

  Result<void> read_initial_counter_sum() {
    if (!is_verifying()) return {};
    const Result<RecordedRuns> runs = read_recorded_runs(clients_.front());
    if (!runs) return std::unexpected(runs.error());
    initial_counter_sum_ = runs->increment_count;
    expected_checksum_ = runs->checksum;
    if (runs->unfinished_count == 0) return {};
    fmt::print(stderr, "an earlier run did not finish: scanning for the initial sum of the state counters\n");
    Totals totals(data_set_);
    RETURN_IF_ERROR(scan_data(clients_, data_set_, totals));
    initial_counter_sum_ = totals.get_counter_sum();
    expected_checksum_ = totals.get_checksum();
    return reset_recorded_runs(clients_.front(), totals);
  }

  Result<void> verify_finished_runs() {
    RETURN_IF_ERROR(check_data_set(clients_.front(), data_set_, /*may_create=*/false));
    const Result<RecordedRuns> runs = read_recorded_runs(clients_.front());
    if (!runs) return std::unexpected(runs.error());
    if (runs->unfinished_count > 0) {
      failures_.push_back(fmt::format("{} runs have not finished, so the expected sum of state counters is incomplete",
                                      runs->unfinished_count));
    }
    expected_checksum_ = runs->checksum;
    return verify_data(runs->increment_count);
  }

  Result<void> verify_data(std::int64_t expected_counter_sum) {
    fmt::print(stderr, "verifying\n");
    is_verified_ = false;
    if (options_.has_partial_totals) {
      Totals totals(data_set_);
      RETURN_IF_ERROR(scan_part(clients_, options_, totals));
      report_["differences"] =
          totals.compute_differences(options_.part_index == 0, expected_counter_sum, expected_checksum_);
    } else if (options_.part_index == 0) {
      Totals totals(data_set_);
      RETURN_IF_ERROR(scan_data(clients_, data_set_, totals));
      report_["counter_sum"] = totals.get_counter_sum();
      for (std::string& violation : totals.find_violations(expected_counter_sum, expected_checksum_))
        failures_.push_back(std::move(violation));
    }
    const Result<std::uint64_t> wrong_row_count = count_wrong_archive_rows(clients_, options_);
    RETURN_IF_ERROR(wrong_row_count);
    if (*wrong_row_count > 0) {
      failures_.push_back(fmt::format("{} archive rows are missing, changed or unexpected", *wrong_row_count));
    }
    is_verified_ = failures_.empty();
    // Only the sums over all parts can confirm the data.
    if (options_.has_partial_totals && failures_.empty()) is_verified_.reset();
    return {};
  }

  Result<void> measure_traffic() {
    const std::uint64_t seed = options_.seed.value_or(draw_identifier());
    const std::uint64_t run_id = draw_identifier();
    RETURN_IF_ERROR(record_run_start(clients_.front(), run_id));
    const Result<TrafficResult> traffic = run_traffic(options_, seed, clients_);
    if (!traffic) {
      // No action ran. The first error is the one to report.
      std::ignore = record_run_end(clients_.front(), run_id, 0, 0);
      return std::unexpected(traffic.error());
    }
    const Observations& observed = traffic->observations;
    report_ = build_report(options_, *traffic);
    report_["seed"] = seed;
    if (!observed.first_failure.empty()) failures_.push_back(observed.first_failure);
    if (expected_checksum_) *expected_checksum_ += observed.checksum_change;
    if (is_verifying()) record_failure(verify_data(initial_counter_sum_ + observed.increment_count));
    if (failures_.empty())
      record_failure(record_run_end(clients_.front(), run_id, observed.increment_count, observed.checksum_change));
    if (!options_.fault_times_path.empty()) record_failure(report_faults(*traffic));
    if (!options_.timeline_path.empty()) {
      std::ofstream output(options_.timeline_path);
      write_timeline(output, *traffic);
      if (!output.flush()) failures_.push_back("cannot write " + options_.timeline_path);
    }
    return {};
  }

  Result<void> report_faults(const TrafficResult& traffic) {
    std::ifstream input(options_.fault_times_path);
    if (!input) return make_error(ErrorCode::io_error, "cannot read {}", options_.fault_times_path);
    const Result<std::vector<Fault>> faults = parse_faults(input, options_, traffic.start_unix_seconds);
    if (!faults) return std::unexpected(faults.error());
    report_["faults"] = build_fault_report(options_, traffic, *faults);
    return {};
  }

  const BenchOptions& options_;
  const DataSet data_set_;
  std::vector<Database> clients_;
  std::int64_t initial_counter_sum_ = 0;
  std::optional<std::uint64_t> expected_checksum_;
  Json report_;
  std::optional<bool> is_verified_;
  std::vector<std::string> failures_;
};

}  // namespace

Result<Json> run_benchmark(const BenchOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  return Benchmark(options).run();
}

}  // namespace tillerkv::bench

#include "tests/simulation/harness/recovery_run.h"

#include "common/test_hooks.h"
#include "import/archive_wait.h"
#include "protocol/lost_ranges.h"
#include "protocol/rows.h"
#include "restore/archive_follower.h"
#include "restore/lost_shard_restore.h"
#include "restore/prefix_restore.h"
#include "tests/simulation/harness/fault_injector.h"
#include "tests/simulation/harness/simulated_archiver.h"
#include "tests/simulation/harness/source_model.h"

namespace tillerkv::simulation {
namespace {

constexpr int kPrefixCount = 4;
constexpr int kItemCount = 24;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kProgressTimeout = 120s;

KeyRange get_stock_range(std::uint64_t index) { return get_prefix_range(fmt::format("stock/{}/", index)); }

ClusterOptions draw_recovery_options(std::uint64_t seed) {
  SimulatedRandom random(seed);
  ClusterOptions options = get_default_options();
  options.table_count = random.draw_bool(0.3) ? 7 : static_cast<int>(random.draw_integer(3, 4));
  options.node_count = 2;
  options.table.shard.version_retention = random.draw_logarithmic(Duration(1s), Duration(60s));
  options.table.shard.pin_duration = options.table.shard.version_retention;
  ManagementOptions& management = options.node.store.management;
  management.min_split_bytes = random.draw_logarithmic(300, 3'000);
  management.dead_server_timeout = 3s;
  if (random.draw_bool(0.2)) {
    options.table.log.storage.segment_bytes = 2 * kBlockBytes;
    options.table.log.retention_bytes = 8 * kBlockBytes;
  }
  return options;
}

Result<ModelRows> read_cluster_rows(const client::RawClient& client, Version version) {
  ModelRows rows;
  for (KeyRange range = get_whole_key_space(); range.begin < range.end;) {
    const Result<proto::RangeReply> page = blocking::wait_for(client.read_page(version, range));
    RETURN_IF_ERROR(page);
    for (ByteReader reader(page->rows()); !reader.is_at_end();) {
      const std::string_view key = reader.read_string();
      rows.emplace(key, reader.read_string());
    }
    range.begin = page->has_resume_key() ? page->resume_key() : range.end;
  }
  return rows;
}

// The cluster that is restored or promoted. It has a network of its own.
struct SecondCluster {
  SecondCluster(SimulatedScheduler& scheduler, ClusterOptions options)
      : network(scheduler), cluster(network, std::move(options)), monitor(network, cluster, history) {
    network.get_options().latency = cluster.get_options().network_latency;
    network.set_filter([this](const SimulatedFrame& frame) {
      const FrameAction action = injector.filter_frame(frame);
      if (action == FrameAction::deliver) monitor.observe_frame(frame);
      return action;
    });
    for (Machine* machine : cluster.get_machines()) cluster.start_process(*machine);
    monitor.initialize_cluster();
  }

  SecondCluster(const SecondCluster&) = delete;
  ~SecondCluster() {
    for (Machine* machine : cluster.get_machines()) cluster.kill_process(*machine);
  }

  SimulatedNetwork network;
  checker::History history;
  SimulatedCluster cluster;
  ClusterMonitor monitor;
  FaultInjector injector{network, cluster, monitor};
};

// What a restore or a promotion has reported.
struct Recovery {
  Version version = 0;
  std::vector<KeyRange> lost_ranges;
  std::vector<KeyRange> uncopied_ranges;  // Those among them that an import wrote.
};

class RecoveryRun {
 public:
  explicit RecoveryRun(std::uint64_t seed) : source_(seed, draw_recovery_options(seed)) {
    source_.set_filter(std::bind_front(&FaultInjector::filter_frame, &injector_));
  }

  SeedResult run_seed() {
    Result<void> result = run_phases();
    archiver_.kill_writers();
    for (SimulatedProcess& process : processes_) process.kill_process();
    const auto have_ended = [&] {
      return archiver_.have_writers_ended() && std::ranges::all_of(processes_, &SimulatedProcess::has_ended);
    };
    CHECK(wait_until("the end of all processes", have_ended).has_value());
    if (violation_) result = std::unexpected(*violation_);
    return {std::move(result), scheduler_.get_trace_hash(), scheduler_.get_event_count(), trade_count_,
            scheduler_.get_time()};
  }

 private:
  Result<void> run_phases() {
    RETURN_IF_ERROR(source_.start_cluster());
    archiver_.start_writer();
    RETURN_IF_ERROR(wait_until("the archive's first copy", [&] { return archiver_.find_max_version() != 0; }));
    if (has_standby_) {
      start_second_cluster();
      start_follower();
      if (random_.draw_bool(0.3)) start_follower();
    }
    RETURN_IF_ERROR(run_source());
    if (!model_.has_all_records()) {
      count_probe("recovery_model_incomplete");
      return {};
    }
    RETURN_IF_ERROR(check_archive());
    RETURN_IF_ERROR(run_to_end(start_process(source_, "auditor", std::bind_front(&RecoveryRun::check_source, this))));
    for (Machine* machine : source_.get_cluster().get_machines()) source_.get_cluster().kill_process(*machine);
    RETURN_IF_ERROR(has_standby_ ? promote_second_cluster() : restore_second_cluster());
    return run_to_end(start_process("auditor", std::bind_front(&RecoveryRun::check_second_cluster, this)));
  }

  Result<void> wait_until(std::string_view description, absl::FunctionRef<bool()> condition) {
    const Duration deadline = scheduler_.get_time() + kProgressTimeout;
    for (; !condition(); scheduler_.run_for(kPollInterval)) {
      if (scheduler_.get_time() >= deadline) return make_error(kNoProgress, "no progress: waited for {}", description);
    }
    return {};
  }

  Result<void> run_to_end(const SimulatedProcess& process) {
    RETURN_IF_ERROR(wait_until("the end of a command", [&] { return process.has_ended(); }));
    const Result<void>& result = process.get_result();
    if (result || result.error().code == ErrorCode::corruption) return result;
    return make_error(kNoProgress, "no progress: {}", result.error().message);
  }

  SimulatedProcess& start_process(Simulation& source, std::string_view name, SimulatedProcess::Main main) {
    return processes_.emplace_back(source.get_network(), source.get_cluster(),
                                   fmt::format("{}{}", name, processes_.size()), std::move(main));
  }

  // Beside the second cluster.
  SimulatedProcess& start_process(std::string_view name, SimulatedProcess::Main main) {
    return processes_.emplace_back(second_->network, second_->cluster, fmt::format("{}{}", name, processes_.size()),
                                   std::move(main));
  }

  void start_second_cluster() {
    ClusterOptions options = get_default_options();
    options.node_count = 2;
    second_.emplace(scheduler_, std::move(options));
  }

  void start_follower() {
    followers_.push_back(&start_process("follower", [this](SimulatedProcess& process) -> Result<void> {
      const FollowOptions follow{process.open_target(archiver_.get_target()), {}, [](const auto&, const auto&) {}};
      const auto cursor = follow_archive(process.connect_client(), follow, get_simulated_transfer_options());
      if (!cursor && !process.is_killed() && !is_promoting_) report_violation("a follower has ended", cursor.error());
      return {};
    }));
  }

  void report_violation(std::string_view text, const Error& cause = {}) {
    if (!violation_) violation_ = format_error(ErrorCode::corruption, "{}: {}", text, cause.message);
  }

  // Runs the first cluster until its loss.
  Result<void> run_source() {
    SimulatedProcess& trader = start_process(source_, "trader", std::bind_front(&RecoveryRun::run_trades, this));
    if (has_source_faults_) injector_.start_faults();
    const bool has_standby_faults = has_standby_ && random_.draw_bool(0.3);
    if (has_standby_faults) {
      RETURN_IF_ERROR(wait_until("the standby cluster", [&] { return second_->monitor.is_initialized(); }));
      second_->injector.start_faults();
    }
    // A publication waits for a stopped writer until its report has expired.
    const Duration end_time = scheduler_.get_time() + (has_writer_outage_ ? 11s : 0s) + random_.draw_duration(2s, 8s);
    const Duration return_time = end_time - random_.draw_duration(700ms, 3s);
    const Duration fault_end_time = scheduler_.get_time() + random_.draw_duration(1s, 4s);
    bool is_writer_stopped = false;
    SimulatedProcess* command = nullptr;
    for (bool has_faults = true; has_faults || scheduler_.get_time() < end_time; scheduler_.run_for(kPollInterval)) {
      const Duration now = scheduler_.get_time();
      if (has_faults && now >= fault_end_time) {
        has_faults = false;
        injector_.remove_faults();
        if (has_standby_faults) second_->injector.remove_faults();
      }
      if (command != nullptr && random_.draw_bool(has_writer_outage_ ? 0.001 : 0.01)) command->kill_process();
      if (command == nullptr || command->has_ended()) {
        command = &start_process(source_, "operator", std::bind_front(&RecoveryRun::run_command, this));
      }
      if (has_standby_ && random_.draw_bool(0.005)) {
        followers_.front()->kill_process();
        followers_.pop_front();
        start_follower();
      }
      if (has_writer_outage_ && !is_writer_stopped && now < return_time && random_.draw_bool(0.1)) {
        is_writer_stopped = true;
        archiver_.kill_writers();
      } else if (is_writer_stopped && now >= return_time) {
        is_writer_stopped = false;
        archiver_.start_writer({.refuses_row_files = random_.draw_bool(0.7)});
      } else if (has_writer_faults_ && !is_writer_stopped && random_.draw_bool(0.005)) {
        if (random_.draw_bool(0.7)) archiver_.kill_writers();
        archiver_.start_writer({.error_probability = 0.02});
      }
      if (can_lose_shard_ && random_.draw_bool(0.02)) lose_shard();
      if (!has_writer_outage_ && !has_writer_faults_ && !has_source_faults_) check_no_import_gap();
    }
    archiver_.kill_writers();
    trader.kill_process();
    command->kill_process();
    // The monitor must read every record that the archive has.
    const Version version = archiver_.refresh_reader()->get_summary().log_intervals.back().last_version;
    return wait_until("the monitor", [&] { return find_monitored_version() >= version; });
  }

  Version find_monitored_version() {
    const auto& records = source_.get_monitor().get_committed_records();
    return records.empty() ? 0 : records.rbegin()->second->get_header().last_version;
  }

  void check_no_import_gap() {
    const ArchiveReader& archive = *archiver_.refresh_reader();
    const Version version = archive.get_summary().partial_intervals.back().max_version;
    const Result<std::vector<ArchivePartition>> partitions = archive.list_partitions(get_whole_key_space(), version);
    if (std::ranges::any_of(partitions.value(), &ArchivePartition::is_uncopied_import)) {
      report_violation("I18 VIOLATED: a working writer has archived a publication before its rows");
    }
  }

  // Kills the replicas of a shard that has at most one log member among them, and declares their disks lost.
  void lose_shard() {
    const proto::Topology& topology = source_.get_monitor().get_topology();
    const proto::Shard shard = random_.draw_element(topology.shards());
    const auto is_member = [&](const std::string& name) { return is_log_assigned(topology, name); };
    if (std::ranges::count_if(shard.replicas(), is_member) > 1) return;
    count_probe("recovery_shard_killed");
    can_lose_shard_ = false;
    for (const std::string& name : shard.replicas()) {
      source_.get_cluster().kill_process(*source_.get_cluster().find_machine(name));
      start_process(source_, "drain", [name](SimulatedProcess& process) -> Result<void> {
        const client::RawClient client(process.connect_client(), 20s);
        proto::CommitRequest request;
        request.set_kind(proto::CommitRequest::ADMIN);
        request.mutable_admin()->set_force_drain(name);
        while (!process.is_killed() && !blocking::wait_for(client.send_commit(request))) blocking::sleep_for(200ms);
        return {};
      });
    }
    has_killed_shard_ = true;
  }

  // Each commit writes both an owner and the stock, or only an owner.
  Result<void> run_trades(SimulatedProcess& process) {
    const Database database = process.connect_client();
    const double stock_probability = random_.draw_fraction() * random_.draw_fraction();
    const auto run_trader = [&] {
      for (; !process.is_killed(); blocking::sleep_for(random_.draw_duration(0ms, 200ms))) {
        const Transaction transaction = database.begin(2s);
        const std::string item = fmt::format("{:02}", random_.draw_index(kItemCount));
        std::ignore = transaction.add("owner/" + item, 1);
        if (random_.draw_bool(stock_probability)) {
          const std::string key = get_stock_range(random_.draw_index(kPrefixCount)).begin + item;
          std::ignore = random_.draw_bool(0.5) ? transaction.clear(key) : transaction.add(key, 1);
        }
        trade_count_ += blocking::wait_for(transaction.commit()).has_value();
      }
    };
    const std::unique_ptr<blocking::Thread> other_trader = blocking::start_thread(run_trader);
    run_trader();
    return {};
  }

  Result<void> run_command(SimulatedProcess& process) {
    blocking::sleep_for(random_.draw_duration(0ms, 300ms));
    const Database database = process.connect_client();
    const Result<std::unique_ptr<ArchiveReader>> archive =
        ArchiveReader::open_archive(process.open_target(archiver_.get_target()));
    RETURN_IF_ERROR(archive);
    const TransferOptions options = get_simulated_transfer_options(has_writer_outage_ ? 2s : 5s);
    const KeyRange range = get_stock_range(random_.draw_index(kPrefixCount));
    RETURN_IF_ERROR(abort_jobs(database, options));
    if (!list_lost_ranges(source_.get_monitor().get_topology()).empty()) {
      RETURN_IF_ERROR(restore_lost_shards(database, **archive, /*allows_gaps=*/false, options));
      count_probe("recovery_shard_refilled");
      return {};
    }
    const Result<Version> version = random_.draw_bool(0.5) ? import_stock(database, range, options)
                                                           : restore_stock(database, range, **archive, options);
    RETURN_IF_ERROR(version);
    const Result<ArchiveCoverage> coverage = wait_for_archives(database, range, *version, options);
    RETURN_IF_ERROR(coverage);
    count_probe(coverage->is_archived ? "recovery_command_archived" : "recovery_command_not_archived");
    if (coverage->is_archived && archiver_.find_max_version() < *version) {
      report_violation(
          fmt::format("I18 VIOLATED: version {} is reported as archived, and is not restorable", *version));
    }
    return {};
  }

  // Ends the jobs of interrupted commands, except the refills, which are resumed.
  Result<void> abort_jobs(const Database& database, const TransferOptions& options) {
    const proto::Topology topology = source_.get_monitor().get_topology();
    for (const proto::ImportJob& job : topology.imports()) {
      if (!is_job_active(job) || job.kind() == proto::ImportJob::EXACT_REFILL) continue;
      RETURN_IF_ERROR(abort_import(database, job.name(), get_job_range(job), options.request_timeout));
    }
    return {};
  }

  Result<Version> import_stock(const Database& database, const KeyRange& range, const TransferOptions& options) {
    ImportPlan plan{.job_name = fmt::format("import-{}", processes_.size()),
                    .range = range,
                    .replaces_rows = true,
                    .first_key = range.begin,
                    .last_key = range.end};
    ModelRows rows;
    std::vector<std::string> runs(random_.draw_integer(1, 3));
    for (int index = 0; index < kItemCount; ++index) {
      if (random_.draw_bool(0.2)) continue;
      const std::string& key = plan.sample_keys.emplace_back(fmt::format("{}{:02}", range.begin, index));
      rows[key] = plan.job_name + std::string(random_.draw_index(60), '.');
      append_row(random_.draw_element(runs), key, rows[key]);
      plan.sampled_bytes += key.size() + rows[key].size();
    }
    model_.add_input(std::move(rows));
    const auto produce_sorted_runs = [&](Transfer& transfer, const SortedRunSink& sink) {
      return transfer.run_tasks(runs.size(), [&](std::size_t index) { return sink(index, runs[index]); });
    };
    const Result<ImportResult> result = import_part(database, plan, {plan.sampled_bytes, produce_sorted_runs}, options);
    RETURN_IF_ERROR(result);
    return result->version;
  }

  Result<Version> restore_stock(const Database& database, const KeyRange& range, const ArchiveReader& archive,
                                const TransferOptions& options) {
    const Version version = random_.draw_element(archiver_.draw_versions(/*allows_partial=*/false));
    RETURN_IF_ERROR(archive.refresh_summary());
    Result<PrefixRestorePlan> plan = plan_prefix_restore(database, range, archive, version, options);
    RETURN_IF_ERROR(plan);
    const Result<RestoreResult> result = restore_prefix(database, *plan, archive, /*is_forced=*/true, options);
    RETURN_IF_ERROR(result);
    count_probe("recovery_prefix_restored");
    return result->version;
  }

  Result<void> check_archive() {
    for (const Version drawn_version : archiver_.draw_versions(/*allows_partial=*/true)) {
      const ArchiveReader& archive = *archiver_.refresh_reader();
      const Result<Version> version = archive.find_batch_end(drawn_version);
      RETURN_IF_ERROR(version);
      const Result<std::vector<ArchivePartition>> partitions = archive.list_partitions(get_whole_key_space(), *version);
      RETURN_IF_ERROR(partitions);
      ModelRows rows;
      std::vector<KeyRange> lost_ranges;
      for (const ArchivePartition& partition : *partitions) {
        if (partition.is_lost) lost_ranges.push_back(partition.range);
        if (partition.is_lost) continue;
        RETURN_IF_ERROR(archive.read_rows(partition.range, *version, [&](std::string_view key, std::string_view value) {
          rows.emplace(key, value);
          return Result<void>();
        }));
      }
      RETURN_IF_ERROR(model_.check_rows("the archive", rows, *version, lost_ranges));
    }
    return {};
  }

  // Its prefix restores and refills must have yielded the rows of the model.
  Result<void> check_source(SimulatedProcess& process) {
    const client::RawClient client(process.connect_client(), has_killed_shard_ ? 2s : 60s);
    const Result<Version> version = blocking::wait_for(client.confirm_version());
    const Result<ModelRows> rows = version ? read_cluster_rows(client, *version) : std::unexpected(version.error());
    if (!rows && has_killed_shard_) return {};
    RETURN_IF_ERROR(rows);
    while (find_monitored_version() < *version && !process.is_killed()) blocking::sleep_for(kPollInterval);
    return model_.has_all_records() ? model_.check_rows("the first cluster", *rows, *version) : Result<void>();
  }

  Result<void> promote_second_cluster() {
    RETURN_IF_ERROR(
        wait_until("the first load", [&] { return second_->monitor.get_topology().restore().is_standby(); }));
    is_promoting_ = true;
    return run_to_end(start_process("promote", [this](SimulatedProcess& process) -> Result<void> {
      const Database database = process.connect_client();
      Result<StandbyPosition> position = make_error(ErrorCode::timeout, "no promotion has been tried");
      if (random_.draw_bool(0.8)) position = promote_standby(database, false, get_simulated_transfer_options(3s));
      const bool is_forced = !position;
      if (is_forced) position = promote_standby(database, /*is_forced=*/true, get_simulated_transfer_options());
      RETURN_IF_ERROR(position);
      recovery_.version = position->cursor.version();
      for (const proto::KeyRange& range : position->cursor.skipped_ranges()) {
        recovery_.lost_ranges.push_back(recovery_.uncopied_ranges.emplace_back(range.begin(), range.end()));
      }
      count_probe(is_forced ? "recovery_promotion_forced" : "recovery_promotion");
      if (is_forced || (recovery_.lost_ranges.empty() && recovery_.version >= archiver_.find_max_version())) return {};
      return make_error(ErrorCode::corruption, "I21 VIOLATED: a promotion without --force has ended at version {}",
                        recovery_.version);
    }));
  }

  SimulatedProcess& start_restore(std::optional<Version> version) {
    return start_process("restore", [this, version](SimulatedProcess& process) -> Result<void> {
      const auto archive = ArchiveReader::open_archive(process.open_target(archiver_.get_target()));
      RETURN_IF_ERROR(archive);
      const Result<RestoreResult> result =
          restore_cluster(process.connect_client(), **archive,
                          {.version = version, .lost_user_ranges = LostRanges::skip}, get_simulated_transfer_options());
      RETURN_IF_ERROR(result);
      if (recovery_.version != 0 && recovery_.version != result->backup_version) {
        report_violation("I21 VIOLATED: two restores have reported different versions");
      }
      recovery_ = {result->backup_version};
      for (const ArchivePartition& partition : *result->skipped_partitions) {
        recovery_.lost_ranges.push_back(partition.range);
        if (partition.is_uncopied_import) recovery_.uncopied_ranges.push_back(partition.range);
      }
      return {};
    });
  }

  // Interrupted and concurrent restores of random versions precede one of the newest.
  Result<void> restore_second_cluster() {
    start_second_cluster();
    RETURN_IF_ERROR(wait_until("the second cluster", [&] { return second_->monitor.get_leader() != nullptr; }));
    const bool has_faults = random_.draw_bool(0.3);
    if (has_faults) second_->injector.start_faults();
    std::vector<SimulatedProcess*> restores;
    for (std::int64_t count = random_.draw_integer(0, 4); count > 0; --count) {
      restores.push_back(&start_restore(random_.draw_element(archiver_.draw_versions(/*allows_partial=*/true))));
      // Each record of the second cluster is a step of a restore.
      const std::uint64_t index = second_->monitor.get_commit_index() + random_.draw_index(16);
      scheduler_.run_until([&] { return second_->monitor.get_commit_index() >= index; }, 300ms);
      if (random_.draw_bool(0.7)) restores.back()->kill_process();
    }
    if (has_faults) second_->injector.remove_faults();
    RETURN_IF_ERROR(
        wait_until("the restores", [&] { return std::ranges::all_of(restores, &SimulatedProcess::has_ended); }));
    if (recovery_.version != 0) return {};
    const Result<void> result = run_to_end(start_restore(std::nullopt));
    if (result) count_probe("recovery_restore");
    if (result || result.error().code != kNoProgress) return result;
    // A killed restore may have completed, and the archive may lack the system rows of its newest version.
    const bool is_refusal = result.error().message.contains("is complete") ||
                            result.error().message.contains("It held outcomes and sessions");
    return is_refusal ? Result<void>() : result;
  }

  Result<void> check_second_cluster(SimulatedProcess& process) {
    if (recovery_.version == 0) return {};
    const client::RawClient client(process.connect_client(), 60s);
    const Result<Version> version = blocking::wait_for(client.confirm_version());
    RETURN_IF_ERROR(version);
    const Result<ModelRows> rows = read_cluster_rows(client, *version);
    RETURN_IF_ERROR(rows);
    const std::string_view subject = has_standby_ ? "the promoted cluster" : "the restored cluster";
    RETURN_IF_ERROR(model_.check_rows(subject, *rows, recovery_.version, recovery_.lost_ranges));
    for (const KeyRange& range : recovery_.uncopied_ranges) {
      count_probe("recovery_without_uncopied_range");
      RETURN_IF_ERROR(model_.check_no_write_after_import(subject, range, recovery_.version));
    }
    return {};
  }

  Simulation source_;
  SimulatedScheduler& scheduler_ = source_.get_scheduler();
  SimulatedRandom& random_ = scheduler_.get_random();
  FaultInjector injector_{source_.get_network(), source_.get_cluster(), source_.get_monitor()};
  SourceModel model_{source_.get_monitor()};
  SimulatedArchiver archiver_{source_.get_network(), source_.get_cluster(), source_.get_monitor()};
  std::optional<SecondCluster> second_;
  std::list<SimulatedProcess> processes_;
  std::deque<SimulatedProcess*> followers_;

  const bool has_standby_ = random_.draw_bool(0.5);
  const bool has_writer_outage_ = random_.draw_bool(0.4);
  const bool has_writer_faults_ = !has_writer_outage_ && random_.draw_bool(0.4);
  bool can_lose_shard_ = source_.get_cluster().get_options().table_count >= 7;
  const bool has_source_faults_ = !can_lose_shard_ && random_.draw_bool(0.5);
  bool has_killed_shard_ = false;
  bool is_promoting_ = false;
  std::uint64_t trade_count_ = 0;
  Recovery recovery_;
  std::optional<Error> violation_;
};

}  // namespace

SeedResult run_recovery_seed(std::uint64_t seed) { return RecoveryRun(seed).run_seed(); }

}  // namespace tillerkv::simulation

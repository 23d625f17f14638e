#include "tests/simulation/harness/simulation.h"

#include <set>

#include "client/client_factory.h"
#include "client/host/actor_names.h"
#include "common/test_hooks.h"
#include "protocol/topology.h"
#include "tests/simulation/harness/fault_injector.h"
#include "tests/simulation/harness/recovery_run.h"
#include "tests/simulation/harness/replica_check.h"
#include "tests/simulation/harness/simulated_archiver.h"
#include "tests/simulation/harness/tolerated_faults.h"
#include "tests/simulation/harness/zone_faults.h"

namespace tillerkv::simulation {
namespace {

// The limit of promise P5.
constexpr Duration kCommitTimeout = 10s;
constexpr Duration kRecoveryTimeout = 60s;
constexpr Duration kPollInterval = 5ms;
constexpr std::uint64_t kSeedsPerAvailabilityRun = 32;
constexpr client::GroupIndex kSimulatedGroupCount = 6;

const SimulatedScheduler* current_scheduler = nullptr;

}  // namespace

void enable_logging(int verbosity) {
  set_log_level(verbosity == 0 ? LogLevel::off : verbosity == 1 ? LogLevel::info : LogLevel::debug);
  set_log_sink([](LogLevel, std::string_view message) {
    const SimulatedLoop* loop = SimulatedLoop::get_running_loop();
    const std::chrono::duration<double> time = current_scheduler ? current_scheduler->get_time() : Duration::zero();
    fmt::print(stderr, "{:10.6f} {:<22} {}\n", time.count(),
               loop ? fmt::format("{}/{}", loop->get_host().get_address(), loop->get_name()) : "-",
               escape_bytes(message));
  });
}

Simulation::Simulation(std::uint64_t seed, std::optional<ClusterOptions> options, const SeedFocus& focus)
    : scheduler_(seed),
      network_(scheduler_),
      cluster_(network_, options ? std::move(*options) : draw_cluster_options(scheduler_.get_random(), focus)),
      monitor_(network_, cluster_, history_),
      client_host_(network_, std::string(kClientAddress)),
      client_loop_(client_host_.create_loop("client")) {
  current_scheduler = &scheduler_;
  network_.get_options().latency = cluster_.get_options().network_latency;
  network_.set_filter([this](const SimulatedFrame& frame) {
    if (is_log_enabled(LogLevel::debug) && !frame.payload.empty()) {
      LOG_DEBUG("{} > {} {:.400}", frame.source_address, frame.target_address,
                frame.decode_message().ShortDebugString());
    }
    const FrameAction action = filter_ ? filter_(frame) : FrameAction::deliver;
    if (action == FrameAction::deliver) monitor_.observe_frame(frame);
    return action;
  });
}

Simulation::~Simulation() {
  for (const Database& database : databases_) database.close();
  for (Machine* machine : cluster_.get_machines()) cluster_.kill_process(*machine);
  current_scheduler = nullptr;
}

void Simulation::set_filter(SimulatedNetwork::Filter filter) {
  filter_ = std::move(filter);
  network_.retry_held_frames();
}

Database Simulation::connect_client(const Machine& node, bool has_one_address) {
  std::string addresses = node.address;
  for (const Machine& other : cluster_.get_nodes()) {
    if (&other != &node && !has_one_address) addresses += "," + other.address;
  }
  return databases_.emplace_back(create_database(client_loop_, addresses, cluster_.get_options().client).value());
}

Result<void> Simulation::start_cluster() {
  const ClusterOptions& options = cluster_.get_options();
  LOG_INFO("table_count={} log_member_count={} node_count={} lease_duration={} ms", options.table_count,
           options.log_member_count, options.node_count, to_milliseconds(options.table.log.lease_duration));
  for (int index = 0; index < options.table_count; ++index) cluster_.start_process(cluster_.get_tables()[index]);
  for (Machine& node : cluster_.get_nodes()) cluster_.start_process(node);
  monitor_.initialize_cluster();
  return wait_for_progress("cluster creation", [&] { return monitor_.is_initialized(); }, kRecoveryTimeout);
}

void Simulation::start_workload() {
  std::vector<Database> databases;
  for (const Machine& node : cluster_.get_nodes()) databases.push_back(connect_client(node));
  workload_ = std::make_unique<checker::Workload>(client_loop_, std::move(databases), cluster_.get_options().workload,
                                                  history_);
  client_loop_.post([this] { workload_->start_actions(); });
}

void Simulation::start_archiver() {
  archiver_ = std::make_unique<SimulatedArchiver>(network_, cluster_, monitor_);
  archiver_->start_writer({.error_probability = 0.01});
}

Result<void> Simulation::wait_for_progress(std::string_view description, absl::FunctionRef<bool()> condition,
                                           Duration timeout) {
  for (const Duration deadline = scheduler_.get_time() + timeout; !condition(); scheduler_.run_for(kPollInterval)) {
    if (scheduler_.get_time() < deadline) continue;
    return make_error(kNoProgress, "no progress: waited {} ms for {}\n{}", to_milliseconds(timeout), description,
                      monitor_.describe_tables());
  }
  return {};
}

Result<void> Simulation::wait_for_commit() {
  return wait_for_progress(
      "a commit", [&, count = get_commit_count()] { return get_commit_count() > count; }, kCommitTimeout);
}

Result<void> Simulation::wait_for_replicas() {
  const std::uint64_t index = monitor_.get_commit_index();
  const auto has_caught_up = [&](const Machine& table) {
    return monitor_.has_log_caught_up(table, index) && monitor_.have_rows_caught_up(table, index);
  };
  return wait_for_progress(
      "all replicas to catch up", [&] { return std::ranges::all_of(cluster_.get_tables(), has_caught_up); },
      kRecoveryTimeout);
}

Result<void> Simulation::finish_run(const checker::CheckOptions& checks) {
  Result<void> result = wait_for_commit();
  if (result) {
    Future<void> audit = workload_->finish_actions(kRecoveryTimeout);
    result = wait_for_progress("the final read", [&] { return audit.await_ready(); }, 3 * kRecoveryTimeout);
    if (result) result = audit.await_resume();
    if (!result && result.error().code == ErrorCode::timeout) {
      result = make_error(kNoProgress, "no progress: {}\n{}", result.error().message, monitor_.describe_tables());
    }
  }
  if (result && archiver_) {
    const Version version = monitor_.get_committed_records().rbegin()->second->get_header().last_version;
    result =
        wait_for_progress("the archive", [&] { return archiver_->find_max_version() >= version; }, kRecoveryTimeout);
    if (result) result = archiver_->record_restores(history_, get_history_time());
  }
  if (archiver_) {
    archiver_->kill_writers();
    CHECK(scheduler_.run_until([&] { return archiver_->have_writers_ended(); }));
  }
  const bool is_complete = result || result.error().code != kNoProgress;
  if (result) result = wait_for_replicas();
  for (const Database& database : databases_) database.close();
  RETURN_IF_ERROR(check_history(checks, is_complete));
  RETURN_IF_ERROR(monitor_.get_topology_check_result());
  return result;
}

Result<void> Simulation::check_history(const checker::CheckOptions& checks, bool is_complete) {
  const checker::Report report = checker::check_history(history_, checks);
  // Without progress, outcomes stay unknown, and only the comparison of the logs is conclusive.
  if (is_complete ? !report.has_violation() : report.get_verdict(checker::Promise::fencing).violation_count == 0)
    return {};
  return make_error(ErrorCode::corruption, "the history violates a promise\n{}", checker::format_verdicts(report));
}

namespace {

// Records the intervals from an append of a node with a fast clock until that clock slows down.
class FastClockRecorder {
 public:
  explicit FastClockRecorder(Simulation& simulation) : simulation_(simulation) {}

  void observe_frame(const SimulatedFrame& frame) {
    if (!fast_leaders_.empty()) intervals_.back().second = simulation_.get_history_time();
    std::erase_if(fast_leaders_, [](const Machine* node) { return node->clock_rate < kMinFastRate; });
    if (frame.get_type() != proto::Message::kAppendRequest) return;
    const Machine* sender = simulation_.get_cluster().find_machine(frame.source_address);
    if (!sender || sender->is_table || sender->clock_rate < kMinFastRate) return;
    if (fast_leaders_.empty()) intervals_.emplace_back(simulation_.get_history_time(), simulation_.get_history_time());
    fast_leaders_.insert(sender);
  }
  const auto& get_intervals() const { return intervals_; }

 private:
  // The leader's clock measures a TTL. A client whose two nodes fail needs two fifths of a true TTL to use others.
  static constexpr double kMinFastRate = 2.5;

  Simulation& simulation_;
  std::set<const Machine*> fast_leaders_;
  std::vector<std::pair<checker::Time, checker::Time>> intervals_;
};

Result<void> run_random_faults(Simulation& simulation) {
  SimulatedScheduler& scheduler = simulation.get_scheduler();
  SimulatedRandom& random = scheduler.get_random();
  FaultInjector injector(simulation.get_network(), simulation.get_cluster(), simulation.get_monitor());
  FastClockRecorder fast_clocks(simulation);
  simulation.set_filter([&](const SimulatedFrame& frame) {
    fast_clocks.observe_frame(frame);
    return injector.filter_frame(frame);
  });
  scheduler.run_for(random.draw_duration(0ms, 300ms));
  injector.start_faults();
  scheduler.run_for(simulation.get_cluster().get_options().fault_duration);
  injector.remove_faults();
  return simulation.finish_run({.expects_healthy_leases = true, .fast_clock_intervals = fast_clocks.get_intervals()});
}

Result<void> run_availability_check(Simulation& simulation, bool has_zone_faults) {
  RETURN_IF_ERROR(has_zone_faults ? run_zone_faults(simulation) : run_tolerated_faults(simulation));
  count_probe("availability_checked");
  return simulation.finish_run(get_availability_checks());
}

}  // namespace

SeedResult run_seed(std::uint64_t seed, const SeedFocus& focus) {
  if (focus.has_recovery) return run_recovery_seed(seed);
  const bool checks_availability =
      focus.has_zone_faults || (seed % kSeedsPerAvailabilityRun == 0 && !focus.has_actors && !focus.has_actor_hosts &&
                                !focus.has_imports && !focus.has_wrong_suspicions);
  const auto draw_options = focus.has_zone_faults ? draw_zone_options : draw_availability_options;
  SimulatedRandom option_random(seed);
  auto options = checks_availability ? std::optional(draw_options(option_random)) : std::nullopt;
  if (options) options->cluster_version = focus.cluster_version;
  if (options && focus.has_owner_leases) add_owner_leases(options->workload);
  if (focus.has_actor_hosts) client::actor_group_count = kSimulatedGroupCount;
  Simulation simulation(seed, std::move(options), focus);
  const SimulatedScheduler& scheduler = simulation.get_scheduler();
  if (Result<void> started = simulation.start_cluster(); !started) return {started};
  simulation.start_workload();
  // Its writer delays each publication, so the other seeds have more imports.
  if (focus.has_imports && seed % 2 == 0) simulation.start_archiver();
  Result<void> result =
      checks_availability ? run_availability_check(simulation, focus.has_zone_faults) : run_random_faults(simulation);
  if (result) result = check_replicas(simulation.get_cluster(), simulation.get_monitor());
  return {std::move(result), scheduler.get_trace_hash(), scheduler.get_event_count(), simulation.get_commit_count(),
          scheduler.get_time()};
}

}  // namespace tillerkv::simulation

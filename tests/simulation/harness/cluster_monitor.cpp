#include "tests/simulation/harness/cluster_monitor.h"

#include <limits>

#include "checker/workload/committed_record.h"
#include "common/logging.h"
#include "protocol/topology.h"

namespace tillerkv::simulation {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kIdleTimeout = 3s;

Identity get_operator_identity() { return {.cluster_id = std::string(kClusterName)}; }

}  // namespace

ClusterMonitor::ClusterMonitor(SimulatedNetwork& network, SimulatedCluster& cluster, checker::History& history)
    : cluster_(cluster),
      history_(history),
      host_(network, "operator:1"),
      loop_(host_.create_loop("monitor")),
      poll_timer_(loop_.create_timer([this] {
        for (auto& [name, view] : views_) poll_table(view);
        poll_timer_->start(kPollInterval);
      })),
      topology_(cluster.get_initial_topology()) {
  for (const Machine& table : cluster.get_tables()) reconnect_table(table);
  poll_timer_->start(kPollInterval);
}

void ClusterMonitor::reconnect_table(const Machine& table) {
  TableView& view = views_[table.name] = {};
  Channel::Handlers log_handlers{
      .handle_open =
          [this, &view] {
            // From the start each time, so that the records of a restarted replica are compared again.
            proto::Message message;
            message.mutable_follow_request()->set_next_index(kGenesisPoint.index);
            message.mutable_follow_request()->set_tail_bytes(std::numeric_limits<std::uint32_t>::max());
            view.log_link->send_message(message);
            view.followed_bytes = 0;
            poll_table(view);
          },
      .handle_message = [this, &table, &view](proto::Message& message) -> Result<void> {
        if (message.has_follow_batch()) handle_records(table.name, view, *message.mutable_follow_batch());
        if (message.has_log_status()) view.log_status = std::move(*message.mutable_log_status());
        // A leader that the other members elected may write the first record instead.
        if (view.log_status.last_index() > 0) view.needs_initialization = false;
        return {};
      },
      .handle_close = [&view](const Error&) { view.log_status.Clear(); }};
  Channel::Handlers shard_handlers{.handle_open =
                                       [&view] {
                                         proto::Message message;
                                         message.mutable_shard_status_request();
                                         view.shard_link->send_message(message);
                                       },
                                   .handle_message = [&view](proto::Message& message) -> Result<void> {
                                     proto::ShardStatus& status = *message.mutable_shard_status();
                                     if (!status.has_shards())
                                       status.mutable_shards()->Swap(view.shard_status.mutable_shards());
                                     if (!status.has_scrub_counts())
                                       *status.mutable_scrub_counts() = view.shard_status.scrub_counts();
                                     view.shard_status = std::move(status);
                                     return {};
                                   },
                                   .handle_close = [&view](const Error&) { view.shard_status.Clear(); }};
  view.log_link = std::make_unique<Link>(loop_, get_operator_identity(), table.address, Service::log, kIdleTimeout,
                                         std::move(log_handlers));
  view.shard_link = std::make_unique<Link>(loop_, get_operator_identity(), table.address, Service::shard, kIdleTimeout,
                                           std::move(shard_handlers));
}

void ClusterMonitor::initialize_cluster() {
  for (const std::string& name : topology_.log_members()) views_.at(name).needs_initialization = true;
}

bool ClusterMonitor::is_initialized() const {
  return std::ranges::none_of(views_, [](const auto& entry) { return entry.second.needs_initialization; });
}

void ClusterMonitor::poll_table(TableView& view) {
  proto::Message message;
  if (view.needs_initialization) {
    *message.mutable_initialize_request()->mutable_topology() = cluster_.get_initial_topology();
  } else {
    message.mutable_vote_request()->set_phase(proto::VoteRequest::STATUS);
  }
  view.log_link->send_message(message);
  if (view.followed_bytes < kMaxFrameBytes / 64) return;
  message.mutable_follow_progress()->set_consumed_bytes(view.followed_bytes);
  view.log_link->send_message(message);
}

void ClusterMonitor::send_request(const Machine& server, proto::Message request,
                                  std::function<void(Result<proto::Message>)> handle_reply, Service table_service) {
  const std::uint64_t id = ++request_count_;
  const auto finish_request = [this, id, handle_reply = std::move(handle_reply)](Result<proto::Message> reply) {
    request_links_.erase(id);
    handle_reply(std::move(reply));
  };
  request_links_[id] = std::make_unique<Link>(
      loop_, get_operator_identity(), server.address, server.is_table ? table_service : Service::client, kIdleTimeout,
      Channel::Handlers{
          .handle_open = [this, id, request = std::move(request)] { request_links_.at(id)->send_message(request); },
          .handle_message = [finish_request](proto::Message& message) -> Result<void> {
            if (!message.has_node_list()) finish_request(std::move(message));
            return {};
          },
          .handle_close = [finish_request](const Error& error) { finish_request(std::unexpected(error)); }});
}

void ClusterMonitor::send_admin_request(const Machine& node, const proto::AdminRequest& request,
                                        std::function<void(const Result<void>&)> handle_result) {
  proto::Message message;
  proto::CommitRequest& commit = *message.mutable_commit_request();
  commit.set_id(1);
  commit.set_kind(proto::CommitRequest::ADMIN);
  commit.set_timeout_ms(1000);
  *commit.mutable_admin() = request;
  send_request(node, std::move(message),
               [handle_result = std::move(handle_result)](const Result<proto::Message>& reply) {
                 if (!reply) return handle_result(std::unexpected(reply.error()));
                 if (!reply->commit_reply().has_error()) return handle_result({});
                 handle_result(std::unexpected(decode_error(reply->commit_reply().error())));
               });
}

void ClusterMonitor::handle_records(const std::string& name, TableView& view, proto::FollowBatch& batch) {
  if (batch.has_base()) {
    view.followed_topology = std::make_shared<proto::Topology>(batch.base().topology());
    adopt_topology(*view.followed_topology);
  }
  for (std::string& bytes : *batch.mutable_records()) {
    view.followed_bytes += bytes.size();
    const Result<LogRecordPtr> record = LogRecord::parse(std::move(bytes));
    CHECK(record.has_value());
    const RecordHeader& header = (*record)->get_header();
    history_.records.push_back(checker::describe_committed_record(name, **record));
    committed_records_.emplace(header.index, *record);
    commit_index_ = std::max(commit_index_, header.index);
    if ((*record)->changes_topology()) {
      view.followed_topology = (*record)->apply_topology(view.followed_topology).value();
      adopt_topology(*view.followed_topology);
    }
  }
}

void ClusterMonitor::adopt_topology(const proto::Topology& topology) {
  if (topology.index() <= topology_.index()) return;
  topology_ = topology;
  if (topology_check_ && topology_check_result_) topology_check_result_ = topology_check_(topology);
  if (is_log_enabled(LogLevel::debug)) LOG_DEBUG("committed topology: {}", topology.ShortDebugString());
}

void ClusterMonitor::observe_frame(const SimulatedFrame& frame) {
  if (frame.get_type() != proto::Message::kAppendReply) return;
  const proto::Message message = frame.decode_message();
  const proto::AppendReply& reply = message.append_reply();
  if (reply.epoch() <= leader_epoch_ || reply.epoch() != reply.promised_epoch()) return;
  leader_epoch_ = reply.epoch();
  leader_ = cluster_.find_machine(frame.target_address);
}

bool ClusterMonitor::has_log_caught_up(const Machine& table, std::uint64_t index) const {
  const proto::LogStatus& status = get_log_status(table);
  const bool is_member =
      contains_name(topology_.log_members(), table.name) || contains_name(topology_.log_learners(), table.name);
  // A record that is not yet committed may already have bound a copy of the disk.
  const auto is_bound_in_log = [&](const auto& entry) {
    const proto::Topology& topology = entry.second.log_status.topology();
    const proto::Server* server = find_server(topology.index() > topology_.index() ? topology : topology_, table.name);
    return !server || is_disk_bound(*server, views_.at(table.name).log_link->get_peer());
  };
  return !is_member ||
         (status.is_verified() && status.commit_index() >= index && std::ranges::all_of(views_, is_bound_in_log));
}

bool ClusterMonitor::have_rows_caught_up(const Machine& table, std::uint64_t index) const {
  const proto::ShardStatus& status = get_shard_status(table);
  for (const proto::Shard& shard : topology_.shards()) {
    // A record that is not yet committed may already have made an incoming copy a replica.
    if (!contains_name(shard.replicas(), table.name) && !contains_name(shard.incoming(), table.name)) continue;
    const auto is_complete = [&](const proto::ShardReport& report) {
      return report.begin() <= shard.begin() && shard.begin() < report.end() && report.is_durable();
    };
    if (status.flushed_index() < index || std::ranges::none_of(status.shards(), is_complete)) return false;
  }
  return true;
}

std::string ClusterMonitor::describe_tables() const {
  std::string text = fmt::format("commit_index={} topology: {}", commit_index_, topology_.ShortDebugString());
  for (const auto& [name, view] : views_) {
    proto::LogStatus log_status = view.log_status;
    log_status.clear_topology();
    text += fmt::format("\n{} log: {}\n{} rows: {}", name, log_status.ShortDebugString(), name,
                        view.shard_status.ShortDebugString());
  }
  return text;
}

}  // namespace tillerkv::simulation

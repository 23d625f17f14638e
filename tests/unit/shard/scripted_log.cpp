#include "tests/unit/shard/scripted_log.h"

namespace tillerkv {
namespace {

std::shared_ptr<ClusterContext> create_joined_context() {
  auto context = std::make_shared<ClusterContext>();
  context->bind_instance(kProvisionalInstanceId);
  return context;
}

}  // namespace

ScriptedLog::ScriptedLog(SimulatedNetwork& network)
    : host_(network, kAddress),
      loop_(host_.create_loop("log")),
      server_(host_, loop_, Service::log, {.name = kName, .address = kAddress, .context = create_joined_context()}, 2s,
              Role::server,
              {.handle_message = [this](ChannelId id, Channel& channel,
                                        proto::Message& message) { return handle_message(id, channel, message); },
               .handle_close =
                   [this](ChannelId id) {
                     followers_.erase(id);
                     subscribers_.erase(id);
                   }}),
      notice_timer_(loop_.create_timer([this] { send_notices(); })) {
  notice_timer_->start(1ms);
}

CommitPoint ScriptedLog::append_record(std::string_view mutations, std::optional<proto::Topology> topology) {
  const RecordHeader header{
      .epoch = 1,
      .index = records_.size() + 1,
      .last_version = get_point().version + (records_.empty() || !mutations.empty() ? 1 : 0),
      .history_time_ms = static_cast<std::uint64_t>(to_milliseconds(host_.get_scheduler().get_time())),
      .gc_state = gc_state_};
  std::string entries;
  if (!mutations.empty()) append_entry(entries, header.last_version, mutations);
  if (topology) {
    topology->set_index(header.index);
    topology_ = *topology;
  }
  records_.push_back(LogRecord::create(header, entries, topology ? &*topology : nullptr));
  if (!needs_hints_) commit_index_ = header.index;
  loop_.post([this] { send_records(); });
  return get_point();
}

Result<void> ScriptedLog::handle_message(ChannelId id, const Channel& channel, const proto::Message& message) {
  if (message.has_notice_request()) {
    subscribers_.insert(id);
    if (message.notice_request().is_node()) node_addresses_.insert(channel.get_peer().address());
  } else if (message.has_follow_request()) {
    Follower& follower = followers_[id];
    follower.next_index = message.follow_request().next_index();
    follower.starts_at_base = message.follow_request().tail_bytes() == std::numeric_limits<std::uint64_t>::max();
    if (message.follow_request().has_filter()) follower.filter.emplace();
    for (const auto& range : message.follow_request().filter())
      follower.filter->push_back({range.begin(), range.end()});
  } else if (message.has_follow_progress()) {
    const std::uint64_t hinted_index = message.follow_progress().commit_hint().index();
    if (hinted_index <= records_.size()) commit_index_ = std::max(commit_index_, hinted_index);
  } else if (!message.has_history_report()) {
    return reject_message(message);
  }
  send_records();
  return {};
}

proto::LogBase ScriptedLog::describe_base(std::uint64_t index) const {
  proto::LogBase base;
  encode_point(records_[index - 1]->get_header().get_point(), *base.mutable_point());
  base.set_history_time_ms(records_[index - 1]->get_header().history_time_ms);
  while (!records_[index - 1]->get_whole_topology()) --index;
  *base.mutable_topology() = *records_[index - 1]->get_whole_topology();
  return base;
}

void ScriptedLog::send_records() {
  for (auto& [id, follower] : followers_) {
    if (follower.next_index > commit_index_) continue;
    proto::Message message;
    if (follower.next_index <= base_index_) {
      const std::uint64_t start_index = follower.starts_at_base ? base_index_ : commit_index_;
      *message.mutable_follow_batch()->mutable_base() = describe_base(start_index);
      follower.next_index = start_index + 1;
    }
    for (; follower.next_index <= commit_index_; ++follower.next_index) {
      const LogRecordPtr& record = records_[follower.next_index - 1];
      message.mutable_follow_batch()->add_records(
          (follower.filter ? record->filter_mutations(*follower.filter) : record)->get_bytes());
    }
    server_.send_message(id, message);
  }
}

void ScriptedLog::send_notices() {
  notice_timer_->start(10ms);
  if (commit_index_ == 0) return;
  proto::Message message;
  proto::LogNotice& notice = *message.mutable_log_notice();
  encode_point(records_[commit_index_ - 1]->get_header().get_point(), *notice.mutable_commit_point());
  notice.set_base_index(base_index_);
  notice.set_last_index(records_.size());
  notice.set_is_member(true);
  *notice.mutable_topology() = topology_;
  for (const std::string& address : node_addresses_) notice.mutable_presence()->add_node_addresses(address);
  for (const ChannelId id : subscribers_) server_.send_message(id, message);
}

}  // namespace tillerkv

// A client and scripted nodes on the simulated network.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <set>

#include "client/client_factory.h"
#include "protocol/channel_server.h"
#include "protocol/conversions.h"
#include "protocol/rows.h"
#include "protocol/sequences.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {

// Serves `rows` at every version, and answers commits from a script without applying them.
class ScriptedNode {
 public:
  ScriptedNode(SimulatedNetwork& network, const std::string& address, const std::string& cluster_id = "cluster")
      : host(network, address),
        channels_(host, host.create_loop("node"), Service::client, {.cluster_id = cluster_id}, 30s, Role::read_only,
                  {.handle_open =
                       [this](ChannelId id, Channel& channel) {
                         serving_ids_.insert(id);
                         proto::Message message;
                         message.mutable_node_list()->mutable_addresses()->Assign(peers.begin(), peers.end());
                         channel.send_message(message);
                       },
                   .handle_message = std::bind_front(&ScriptedNode::handle_message, this)}) {}

  void add_error(ErrorCode code, bool was_forwarded, int count = 1) {
    proto::CommitReply reply;
    encode_error({.code = code, .message = "scripted"}, *reply.mutable_error());
    reply.set_was_forwarded(was_forwarded);
    script.insert(script.end(), count, reply);
  }

  // Acts as a load balancer whose node is cut off: only new connections reach a leader.
  void isolate_open_channels() { serving_ids_.clear(); }

  SimulatedHost host;
  std::vector<std::string> peers;
  std::map<std::string, std::string> rows;
  Version version = 100;
  std::size_t max_reply_entries = 10'000;
  // The next commit replies; std::nullopt sends none. After the script, commits succeed.
  std::deque<std::optional<proto::CommitReply>> script;
  std::vector<proto::ReadRequest> reads;
  std::vector<proto::CommitRequest> commits;
  std::optional<ErrorCode> probe_error;    // The reply to probes of the leader, which bypass the script.
  std::vector<std::vector<Version>> pins;  // Of each PinRequest that has versions.
  std::size_t returned_row_count = 0;
  std::optional<ErrorCode> read_error;  // The reply to all reads.

 private:
  Result<void> handle_message(ChannelId id, Channel& channel, proto::Message& message) {
    restore_commit_request(message);
    proto::Message reply;
    if (message.has_subscription_request()) return {};
    if (message.has_pin_request()) {
      const proto::PinRequest& request = message.pin_request();
      if (!request.versions().empty()) pins.emplace_back(request.versions().begin(), request.versions().end());
      return {};
    }
    if (message.has_read_request()) {
      answer_read(reads.emplace_back(message.read_request()), *reply.mutable_read_reply());
    } else if (!serving_ids_.contains(id)) {
      reply.mutable_commit_reply()->set_id(message.commit_request().id());
      encode_error({.code = ErrorCode::no_leader, .message = "scripted"},
                   *reply.mutable_commit_reply()->mutable_error());
    } else if (message.commit_request().is_probe()) {
      reply.mutable_commit_reply()->set_id(message.commit_request().id());
      if (probe_error)
        encode_error({.code = *probe_error, .message = "scripted"}, *reply.mutable_commit_reply()->mutable_error());
    } else {
      commits.push_back(message.commit_request());
      std::optional<proto::CommitReply> scripted = proto::CommitReply();
      scripted->set_generation(commits.back().generation());
      if (!script.empty()) {
        scripted = script.front();
        script.pop_front();
      }
      if (!scripted) return {};
      scripted->set_id(commits.back().id());
      scripted->set_version(++version);
      encode_point({version, 1, version}, *scripted->mutable_known_point());
      *reply.mutable_commit_reply() = *scripted;
    }
    channel.send_message(reply);
    return {};
  }

  void answer_read(const proto::ReadRequest& request, proto::ReadReply& reply) {
    reply.set_id(request.id());
    if (read_error) return encode_error({.code = *read_error, .message = "scripted"}, *reply.mutable_error());
    reply.set_version(request.version() != 0 ? request.version() : ++version);
    encode_point({version, 1, version}, *reply.mutable_known_point());
    std::size_t budget = max_reply_entries;
    for (ByteReader keys(request.keys()); !keys.is_at_end() && budget > 0; --budget) {
      const auto row = rows.find(std::string(keys.read_string()));
      append_optional_value(*reply.mutable_values(),
                            row == rows.end() ? std::nullopt : std::optional<std::string_view>(row->second));
    }
    for (const proto::RangeRequest& range : request.ranges()) {
      if (budget == 0) return;
      proto::RangeReply& output = *reply.add_ranges();
      auto low = rows.lower_bound(range.begin());
      auto high = rows.lower_bound(range.end());
      while (low != high && budget > 0) {
        const auto& [key, value] = range.is_reverse() ? *--high : *low++;
        append_row(*output.mutable_rows(), key, value);
        output.set_row_count(output.row_count() + 1);
        ++returned_row_count;
        --budget;
        if (output.row_count() == range.limit()) break;
        if (budget == 0) output.set_resume_key(range.is_reverse() ? key : key + '\0');
      }
    }
  }

  std::set<ChannelId> serving_ids_;
  ChannelServer channels_;
};

class ClientFixture : public testing::Test {
 protected:
  template <typename T>
  Result<T> wait_for(Future<T> future) {
    if (!scheduler.run_until([&] { return future.await_ready(); }, 120s)) {
      return make_error(ErrorCode::application_error, "the future did not complete");
    }
    return future.wait();
  }

  Session open_session(const SessionOptions& options = {}) {
    proto::CommitReply reply;
    reply.set_generation(3);
    reply.set_first_sequence(kSessionSequenceBase + 1);
    first.script.emplace_back(reply);
    return *wait_for(database.open_session("actor", options));
  }

  // The node ignores subscriptions, so the range never loads.
  Session open_cached_session() { return open_session({.cache_ranges = {{"actor/", "actor0"}}, .timeout = 50ms}); }

  // Commits one write.
  template <typename Source>
  Result<Version> commit_write(const Source& source, CommitOptions options = {}) {
    const Transaction transaction = source.begin();
    EXPECT_TRUE(transaction.set("key", "value"));
    return wait_for(transaction.commit(options));
  }

  SimulatedScheduler scheduler;
  SimulatedNetwork network{scheduler};
  ScriptedNode first{network, "first:1"};
  ScriptedNode second{network, "second:1"};
  SimulatedHost host{network, "client:1"};
  EventLoop& loop = host.create_loop("client");
  Database database = *create_database(loop, "first:1");
};

MATCHER_P2(HasError, code, is_retryable, "") {
  if (!arg) *result_listener << get_error_name(arg.error().code) << ": " << arg.error().message;
  return !arg && arg.error().code == code && arg.error().is_retryable == is_retryable;
}

}  // namespace tillerkv

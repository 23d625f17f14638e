#pragma once

#include <deque>

#include "tests/simulation/scenarios/scenario.h"

namespace tillerkv::simulation {

// Clients that repeat one function. Each client is a Database with `caller_count` concurrent callers.
struct ClientGroup {
  enum class Access { read_write, write_only, read_only, none };  // To the hot key. The last two write another key.
  enum class SessionKind { none, uncached, cached };

  int client_count = 1;
  int caller_count = 1;
  Duration function_duration{};
  Duration timeout = kDefaultTimeout;
  Duration call_interval{};
  Access access = Access::read_write;
  SessionKind session_kind = SessionKind::none;
  bool shares_previous_client = false;
  int first_key_index = 0;  // Of its hot keys.
  int key_count = 1;
};

struct GroupResult {
  int commit_count = 0;
  int failure_count = 0;
  int unknown_outcome_count = 0;
  std::int64_t max_latency_ms = 0;
};

class HotKeyLoadFixture : public Scenario {
 protected:
  // Returns one result for each of `groups`.
  std::deque<GroupResult> run_load(const std::vector<ClientGroup>& groups, Duration duration) {
    start_cluster(get_default_options(), /*has_workload=*/false);
    std::deque<GroupResult> results;
    std::vector<Future<void>> callers;
    for (const ClientGroup& group : groups) {
      GroupResult& result = results.emplace_back();
      for (int index = 0; index < group.client_count; ++index) {
        if (!group.shares_previous_client) add_client(group.session_kind);
        for (int count = 0; count < group.caller_count; ++count) {
          callers.push_back(repeat_calls(clients_.back(), group, result));
          run_for((group.function_duration + group.call_interval) / (group.client_count * group.caller_count));
        }
      }
    }
    run_for(duration);
    is_stopped_ = true;
    for (Future<void>& caller : callers) require_value(wait_for(std::move(caller)));
    clients_.clear();
    return results;
  }

 private:
  struct Client {
    Database database;
    std::optional<Session> session;
  };

  void add_client(ClientGroup::SessionKind kind) {
    clients_.push_back({.database = connect_client(get_follower())});
    if (kind == ClientGroup::SessionKind::none) return;
    SessionOptions options;
    if (kind == ClientGroup::SessionKind::cached) options.cache_ranges = {{"hot", "hou"}};
    Client& client = clients_.back();
    client.session = require_value(wait_for(client.database.open_session(std::to_string(clients_.size()), options)));
  }

  static Future<void> run_attempt(Transaction transaction, Database database, ClientGroup group) {
    using enum ClientGroup::Access;
    std::vector<std::string> keys(group.key_count, "hot");
    for (int index = 0; index < group.key_count; ++index) keys[index].append(group.first_key_index + index, '+');
    for (const std::string& key : keys) {
      if (group.access == read_write || group.access == read_only) co_await transaction.get(key);
    }
    if (group.function_duration > 0ms) co_await database.sleep_for(group.function_duration);
    for (const std::string& key : keys) {
      const Result<void> result =
          transaction.set(group.access == read_write || group.access == write_only ? key : "other", "value");
      if (!result) co_return result;
    }
    co_return Result<void>();
  }

  Future<void> repeat_calls(Client client, ClientGroup group, GroupResult& result) {
    const auto function = [&](Transaction& transaction) { return run_attempt(transaction, client.database, group); };
    while (!is_stopped_) {
      const Duration start_time = get_time();
      Future<void> call =
          client.session ? client.session->run(function, group.timeout) : client.database.run(function, group.timeout);
      const Result<void> outcome = co_await std::move(call);
      ++(outcome ? result.commit_count : result.failure_count);
      result.unknown_outcome_count += !outcome && outcome.error().code == ErrorCode::unknown_outcome;
      result.max_latency_ms = std::max<std::int64_t>(result.max_latency_ms, to_milliseconds(get_time() - start_time));
      co_await client.database.sleep_for(group.call_interval);
    }
    co_return Result<void>();
  }

  std::vector<Client> clients_;
  bool is_stopped_ = false;
};

}  // namespace tillerkv::simulation

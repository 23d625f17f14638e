// Leaders on stores that the test controls, with one shared log and one shared set of rows.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "leader/role/candidacy.h"
#include "tests/support/memory_store.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {

// It is never told of a later epoch, which only stops its appends.
class TestLeader {
 public:
  TestLeader(EventLoop& loop, MemoryDatabase& database, const std::string& address, const LeaderOptions& options)
      : store_(create_memory_store(database, hooks, loop, address)),
        candidacy_(loop, loop, address, *store_, options,
                   {.handle_leadership_change = [] {},
                    .send_reply =
                        [this](OriginId /*origin*/, PendingReply& reply) {
                          replies[reply.id] = reply.other_fields ? *reply.other_fields : proto::CommitReply();
                          replies[reply.id].set_version(reply.version);
                        }}) {}

  bool is_serving(std::uint64_t epoch) const {
    return candidacy_.get_pipeline() && candidacy_.get_commit_point().epoch == epoch;
  }

  // Returns the key of the request in `replies`.
  std::uint64_t submit_request(proto::CommitRequest request) {
    request.set_id(++last_id_);
    candidacy_.submit_request(make_pending_request(std::move(request)));
    return last_id_;
  }

  std::map<std::uint64_t, proto::CommitReply> replies;
  MemoryStoreHooks hooks{.reports_fencing = false};

 private:
  std::unique_ptr<Store> store_;
  std::uint64_t last_id_ = 0;
  Candidacy candidacy_;
};

class LeaderFixture : public testing::Test {
 protected:
  using Request = proto::CommitRequest;

  // The new leader has cached no client row.
  TestLeader& elect_leader() {
    TestLeader& leader = leaders.emplace_back(loop, database, fmt::format("node:{}", leaders.size()), options);
    database.expire_lease();
    EXPECT_TRUE(scheduler.run_until([&] { return leader.is_serving(database.epoch); }));
    return leader;
  }

  // Returns a request of the client ID "shop". A COMMIT increments the key "count".
  static Request make_request(Request::Kind kind, std::uint64_t sequence, std::uint64_t generation = 0) {
    Request request;
    request.set_kind(kind);
    request.set_client_id("shop");
    request.set_sequence(sequence);
    request.set_generation(generation);
    request.set_session_token(generation + 1);
    std::string operand;
    append_fixed64(operand, 1);
    if (kind == Request::COMMIT) append_mutation(*request.mutable_mutations(), {MutationType::add, "count", operand});
    return request;
  }

  // Returns "success", the name of the error, or "no reply".
  static std::string_view get_reply_name(const TestLeader& leader, std::uint64_t id) {
    const auto reply = leader.replies.find(id);
    if (reply == leader.replies.end()) return "no reply";
    return reply->second.has_error() ? get_error_name(decode_error(reply->second.error()).code) : "success";
  }

  std::string_view execute_request(TestLeader& leader, const Request& request) {
    const std::uint64_t id = leader.submit_request(request);
    scheduler.run_for(50ms);
    return get_reply_name(leader, id);
  }

  SimulatedScheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedHost host{network, "node:1"};
  EventLoop& loop = host.create_loop("lease");
  LeaderOptions options{.max_cached_clients = 1000, .client_preload_delay = 10s, .replay_tail_bytes = 0};
  MemoryDatabase database;
  std::deque<TestLeader> leaders;
};

}  // namespace tillerkv

// Leaders on stores that the test controls, with one shared log and one shared set of rows.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "leader/role/candidacy.h"
#include "tests/support/memory_row_store.h"
#include "tests/support/simulated_host.h"

namespace tillerkv {

struct FakeTables {
  MemoryRowState disk;
  std::unique_ptr<RowStore> rows = make_memory_row_store_factory(disk, {.reply_bytes = 4096})(false).value();
  CommitPoint point{.version = 100, .epoch = 1, .index = 10};
};

// Wins the next epoch at its construction. It is never told of a later one, which only stops its appends.
class FakeLeader : private Store {
 public:
  FakeLeader(EventLoop& loop, FakeTables& tables, const LeaderOptions& options)
      : loop_(loop),
        tables_(tables),
        candidacy_(loop, loop, "node:1", *this, options,
                   {.handle_leadership_change = [] {},
                    .send_reply =
                        [this](OriginId /*origin*/, PendingReply& reply) {
                          replies[reply.id] = reply.other_fields ? *reply.other_fields : proto::CommitReply();
                          replies[reply.id].set_version(reply.version);
                        }}) {
    candidacy_.handle_log_gap({tables.point.epoch, tables.point.index, tables.point.version});
    start_epoch();
  }

  // Discards the uncommitted batches. Requires: no other leader has appended since this one did.
  void start_epoch() {
    if (candidacy_.get_pipeline()) candidacy_.handle_lease_end();
    const RecordHeader header{epoch_ = ++tables_.point.epoch, ++tables_.point.index, tables_.point.version};
    candidacy_.handle_lease_acquired(header);
    const LogRecordPtr record = LogRecord::create(header, "", nullptr);
    candidacy_.handle_log_records({&record, 1}, /*is_committed=*/true);
  }

  // Returns the key of the request in `replies`.
  std::uint64_t submit_request(proto::CommitRequest request) {
    request.set_id(++last_id_);
    candidacy_.submit_request(make_pending_request(std::move(request)));
    return last_id_;
  }

  std::map<std::uint64_t, proto::CommitReply> replies;
  // The applied points of the replicas that serve the next reads. Further reads see the newest rows.
  std::deque<CommitPoint> replica_points;
  std::size_t read_count = 0;

 private:
  void append_batch(std::string_view entries, Version last_version, std::uint64_t /*history_time_ms*/) override {
    loop_.post([this, record = LogRecord::create({epoch_, 0, last_version}, entries, nullptr)] {
      if (record->get_header().epoch != tables_.point.epoch) return;
      record->visit_entries([&](Version version, std::string_view mutations) {
        const VersionedMutations entry{version, mutations};
        EXPECT_TRUE(tables_.rows->write_mutations({&entry, 1}, ""));
      });
      tables_.point = {record->get_header().last_version, epoch_, tables_.point.index + 1};
      candidacy_.handle_commit(tables_.point);
    });
  }
  std::uint64_t confirm_lease() override {
    loop_.post([this, round = ++round_] {
      if (epoch_ == tables_.point.epoch) candidacy_.get_pipeline()->handle_confirmation(round);
    });
    return round_;
  }
  void read_rows(proto::ReadRequest request, ReadCallback callback) override {
    ++read_count;
    loop_.post([this, request = std::move(request), callback = std::move(callback)]() mutable {
      const CommitPoint point = replica_points.empty() ? tables_.point : replica_points.front();
      if (!replica_points.empty()) replica_points.pop_front();
      proto::ReadReply reply;
      EXPECT_TRUE(tables_.rows->read_rows(request, point.version, reply));
      encode_point(point, *reply.mutable_known_point());
      callback(reply);
    });
  }
  Result<void> execute_admin(const proto::AdminRequest& /*request*/) override {
    return make_error(ErrorCode::invalid_argument, "the server is unknown");
  }

  const LeaseView& get_lease_view() const override { return view_; }
  std::vector<std::string> get_node_addresses() const override { return {}; }
  CommitPoint get_commit_point() const override { return {}; }
  std::uint64_t acquire_lease(bool /*is_successor*/) override { return 0; }
  void release_lease(const std::string& /*successor*/) override {}
  void set_standbys(std::vector<std::string> /*addresses*/) override {}
  const std::string& get_throttle_reason() const override { return throttle_reason_; }
  std::optional<Error> find_write_error() const override { return std::nullopt; }
  const proto::RestoreState& get_restore_state() const override { return proto::RestoreState::default_instance(); }
  void follow_log(std::uint64_t /*next_index*/, std::size_t /*tail_bytes*/) override {}
  void stop_following() override {}
  Duration get_latency() const override { return {}; }
  void pin_version(Version /*version*/, std::uint64_t /*holder_id*/) override {}
  void release_pin(Version /*version*/, std::uint64_t /*holder_id*/) override {}
  Result<std::uint64_t> add_watch(const KeyRange& /*range*/, WatchCallback /*callback*/) override { return 0; }
  void cancel_watch(std::uint64_t /*id*/) override {}
  std::unique_ptr<SubscriptionSource> create_subscription_source(SubscriptionSource::ReplySender /*sender*/) override {
    return nullptr;
  }
  void describe_store(proto::NodeStatus& /*status*/) const override {}

  EventLoop& loop_;
  FakeTables& tables_;
  LeaseView view_;
  std::string throttle_reason_;
  std::uint64_t epoch_ = 0;
  std::uint64_t round_ = 0;
  std::uint64_t last_id_ = 0;
  Candidacy candidacy_;
};

class LeaderFixture : public testing::Test {
 protected:
  using Request = proto::CommitRequest;

  FakeLeader& elect_leader() { return leaders.emplace_back(loop, tables, options); }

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
  static std::string_view get_reply_name(const FakeLeader& leader, std::uint64_t id) {
    const auto reply = leader.replies.find(id);
    if (reply == leader.replies.end()) return "no reply";
    return reply->second.has_error() ? get_error_name(decode_error(reply->second.error()).code) : "success";
  }

  std::string_view execute_request(FakeLeader& leader, const Request& request) {
    const std::uint64_t id = leader.submit_request(request);
    scheduler.run_for(50ms);
    return get_reply_name(leader, id);
  }

  SimulatedScheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedHost host{network, "node:1"};
  EventLoop& loop = host.create_loop("lease");
  LeaderOptions options{.max_cached_clients = 1000, .client_preload_delay = 10s};
  FakeTables tables;
  std::deque<FakeLeader> leaders;
};

}  // namespace tillerkv

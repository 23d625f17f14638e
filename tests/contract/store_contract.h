#pragma once

#include <gmock/gmock.h>

#include <list>

#include "protocol/log_record.h"
#include "protocol/operations.h"
#include "protocol/rows.h"
#include "tests/contract/backend.h"

namespace tillerkv::contract {

// One process with a store. It records the store's events.
class Process : public Lease::Holder, public LogReader::Listener {
 public:
  Process(Backend& backend, const std::string& address)
      : host(backend.get_network(), address),
        loop(host.create_loop("store")),
        store(backend.create_store(host, loop)) {}
  ~Process() override { crash(); }

  void crash() {
    if (host.is_running()) host.crash();
    subscriptions.reset();
    store.reset();
  }

  // Runs `task` on the store's loop, and returns when it has finished.
  void execute_task(const std::function<void()>& task) {
    bool is_done = false;
    loop.post([&] {
      is_in_task_ = true;
      task();
      is_in_task_ = false;
      is_done = true;
    });
    ASSERT_TRUE(host.get_scheduler().run_until([&] { return is_done; }));
  }

  void expect_no_reentry() const { EXPECT_FALSE(is_in_task_) << "the store has called back from inside a method"; }

  SimulatedHost host;
  EventLoop& loop;
  std::unique_ptr<Store> store;
  std::unique_ptr<SubscriptionSource> subscriptions;

  FencedLog* log = nullptr;
  Version last_version = 0;  // Of the last record of `log`.
  CommitPoint commit_point;
  std::uint64_t confirmed_round = 0;
  int lease_end_count = 0;
  std::vector<RecordHeader> gaps;
  std::vector<LogRecordPtr> records;

 private:
  void handle_lease_acquired(FencedLog& acquired_log) override {
    expect_no_reentry();
    log = &acquired_log;
    last_version = log->get_epoch_start().last_version;
    EXPECT_EQ(log->get_commit_point().index, 0);
  }
  void handle_commit(const CommitPoint& point) override {
    expect_no_reentry();
    ASSERT_NE(log, nullptr);
    EXPECT_EQ(point.epoch, log->get_epoch_start().epoch);
    EXPECT_GE(point.index, std::max(commit_point.index, log->get_epoch_start().index));
    commit_point = point;
  }
  void handle_confirmation(std::uint64_t round) override {
    expect_no_reentry();
    confirmed_round = round;
  }
  void handle_lease_end() override {
    expect_no_reentry();
    log = nullptr;
    ++lease_end_count;
  }
  void handle_log_gap(const RecordHeader& base) override {
    expect_no_reentry();
    gaps.push_back(base);
  }
  void handle_log_records(std::span<const LogRecordPtr> delivered, bool is_committed) override {
    expect_no_reentry();
    EXPECT_TRUE(is_committed || log);
    records.insert(records.end(), delivered.begin(), delivered.end());
  }

  bool is_in_task_ = false;
};

// The tests use only the interfaces of src/store. The parameter names the backend.
class StoreContract : public testing::TestWithParam<std::string> {
 protected:
  void run_for(Duration duration) { backend_->get_network().get_scheduler().run_for(duration); }
  void wait_until(absl::FunctionRef<bool()> condition) {
    if (!backend_->get_network().get_scheduler().run_until(condition, 15s)) {
      throw std::runtime_error("a condition did not hold within 15 s");
    }
  }

  Process& start_process() {
    Process& process = processes_.emplace_back(*backend_, fmt::format("process{}:1", processes_.size()));
    wait_until([&] { return get_view(process).is_reachable; });
    return process;
  }

  static const LeaseView& get_view(const Process& process) { return process.store->get_lease().get_view(); }

  // Returns whether one attempt has committed its `epoch_start`.
  bool try_acquire_lease(Process& process) {
    const int end_count = process.lease_end_count;
    process.execute_task([&] { process.store->get_lease().acquire_lease(process, /*is_successor=*/false); });
    wait_until([&] {
      return process.lease_end_count > end_count || (process.log && process.log->get_commit_point().index != 0);
    });
    return process.log != nullptr;
  }

  // An attempt may fail without a reason that the caller can see.
  void acquire_lease(Process& process) {
    wait_until([&] { return get_view(process).is_vacant; });
    for (int attempt_count = 1; !try_acquire_lease(process); ++attempt_count, run_for(100ms)) {
      if (attempt_count == 50) throw std::runtime_error("50 attempts to acquire a vacant lease have failed");
    }
  }

  static void release_lease(Process& process, const std::string& successor = "") {
    process.execute_task([&] {
      process.store->get_lease().release_lease(successor);
      process.log = nullptr;
    });
  }

  Process& start_leader() {
    Process& process = start_process();
    acquire_lease(process);
    return process;
  }

  // Requires the loop of `process`.
  static void append_batch(Process& process, std::initializer_list<Mutation> mutations) {
    std::string packed;
    for (const Mutation& mutation : mutations) append_mutation(packed, mutation);
    std::string entries;
    append_entry(entries, ++process.last_version, packed);
    process.log->append_batch(entries, process.last_version, to_milliseconds(process.host.get_scheduler().get_time()));
  }

  CommitPoint commit_batch(Process& process, std::initializer_list<Mutation> mutations) {
    process.execute_task([&] { append_batch(process, mutations); });
    wait_until([&] { return process.commit_point.version == process.last_version; });
    return process.commit_point;
  }

  CommitPoint set_value(std::string_view key, std::string_view value) {
    return commit_batch(leader, {{MutationType::set, key, value}});
  }

  Result<RowSet> read_rows(const RowQuery& query) {
    std::optional<Result<RowSet>> result;
    follower.execute_task([&] {
      follower.store->get_row_reader().read_rows(query, [&](Result<RowSet>& rows) {
        follower.expect_no_reentry();
        result = std::move(rows);
      });
    });
    wait_until([&] { return result.has_value(); });
    return std::move(*result);
  }

  std::optional<std::string> get_value(std::string_view key, const CommitPoint& point) {
    RowQuery query{.version = point.version, .known_point = point};
    append_string(query.keys, key);
    const RowSet rows = read_rows(query).value();
    EXPECT_EQ(rows.version, point.version);
    ByteReader values(rows.values);
    return std::optional<std::string>(read_optional_value(values));
  }

 private:
  std::unique_ptr<Backend> backend_ = create_backend(GetParam());
  std::list<Process> processes_;

 protected:
  Process& leader = start_leader();
  Process& follower = start_process();
};

}  // namespace tillerkv::contract

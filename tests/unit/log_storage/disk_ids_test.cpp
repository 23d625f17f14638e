#include <gtest/gtest.h>

#include <array>
#include <set>

#include "protocol/topology.h"
#include "table/log/log_recovery.h"
#include "tests/support/simulated_file_system.h"

namespace tillerkv {
namespace {

class DiskIdsTest : public testing::Test {
 protected:
  struct Disk {
    std::string state;
    std::set<std::uint64_t> ancestor_ids;
  };

  // Starts a server with `state` and no restart marker, and updates `state`.
  proto::Hello start_unverified(std::string& state) {
    SimulatedFileSystem file_system(scheduler_);
    const LogOptions options{.storage = {.directory = "/log", .segment_bytes = 64 << 10},
                             .marker_directory = "/marker"};
    Identity identity{"cluster", "a", "a:1", ++start_count_ * 0x1'0000'0001};
    if (!state.empty()) EXPECT_TRUE(recover_log(file_system, identity, options).value().storage->save_state(state));
    state = recover_log(file_system, identity, options).value().state.SerializeAsString();
    proto::Hello hello;
    hello.set_name(identity.name);
    hello.mutable_disk_ids()->Add(identity.disk_ids.begin(), identity.disk_ids.end());
    return hello;
  }

  // Each step starts one of `disks`, with its own state or with a copy of the other's.
  void check_all_sequences(const std::array<Disk, 2>& disks, const std::set<std::uint64_t>& generated_ids,
                           int step_count) {
    for (int choice = 0; choice < 4 && step_count > 0 && !HasFailure(); ++choice) {
      std::array<Disk, 2> next_disks = disks;
      Disk& disk = next_disks[choice / 2] = disks[choice % 2];
      const proto::Hello hello = start_unverified(disk.state);
      std::set<std::uint64_t> next_ids = generated_ids;
      ASSERT_TRUE(next_ids.insert(get_newest_disk_id(hello)).second);
      disk.ancestor_ids.insert(get_newest_disk_id(hello));
      for (const std::uint64_t id : next_ids) {
        proto::Server server;
        server.set_disk_id(id);
        ASSERT_EQ(descends_from_bound_disk(server, hello, /*status=*/{}), disk.ancestor_ids.contains(id));
      }
      check_all_sequences(next_disks, next_ids, step_count - 1);
    }
  }

 private:
  SimulatedScheduler scheduler_;
  std::uint64_t start_count_ = 0;
};

TEST_F(DiskIdsTest, IdentifyExactlyTheAncestorsAfterAnyStartsAndCopies) { check_all_sequences({}, {}, 5); }

TEST_F(DiskIdsTest, KeepOldestAndNewestIdsWithinLimits) {
  std::string bytes;
  const std::uint64_t first_id = get_newest_disk_id(start_unverified(bytes));
  proto::LogState state;
  ASSERT_TRUE(state.ParseFromString(bytes));
  for (std::uint64_t id = 2; id <= 32'768; ++id) state.add_disk_ids(id);
  bytes = state.SerializeAsString();

  const proto::Hello hello = start_unverified(bytes);
  ASSERT_TRUE(state.ParseFromString(bytes));
  EXPECT_EQ(state.disk_ids_size(), 32'768);
  EXPECT_EQ(hello.disk_ids_size(), 32);
  for (const auto& ids : {state.disk_ids(), hello.disk_ids()}) {
    EXPECT_EQ(ids[0], first_id);
    EXPECT_EQ(ids[ids.size() - 2], 32'768);
    EXPECT_GT(ids[ids.size() - 1], first_id);
  }
}

}  // namespace
}  // namespace tillerkv

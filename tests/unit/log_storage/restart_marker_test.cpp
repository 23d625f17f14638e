#include <gtest/gtest.h>

#include "table/log/log_recovery.h"
#include "tests/support/simulated_file_system.h"

namespace tillerkv {
namespace {

TEST(RestartMarkerTest, VerifiesReplicaOnlyInTheBootThatWroteIt) {
  SimulatedScheduler scheduler;
  SimulatedFileSystem disk(scheduler);
  Identity identity{"cluster", "a", "a:1", 1};
  const auto recover_in_boot = [&](std::string boot_id) {
    ++identity.incarnation;
    const LogOptions options{
        .storage = {.directory = "/log"}, .marker_directory = "/durable", .boot_id = std::move(boot_id)};
    return recover_log(disk, identity, options).value();
  };
  {
    RecoveredLog log = recover_in_boot("first");
    log.state.set_has_lost_state(false);
    ASSERT_TRUE(log.storage->save_state(log.state.SerializeAsString()));
    ASSERT_TRUE(log.marker.write_content({identity.incarnation, log.storage->get_write_count()}));
  }
  EXPECT_TRUE(recover_in_boot("first").is_verified);

  const RecoveredLog log = recover_in_boot("second");
  EXPECT_FALSE(log.is_verified);
  EXPECT_FALSE(log.state.has_lost_state());
}

// The state of an early release has no directory_id, so its first start is unverified although the marker matches.
TEST(RestartMarkerTest, InterruptedUnverifiedStartMarksNoDiskAsOld) {
  bool is_complete = false;
  for (int operation_count = 0; !is_complete; ++operation_count) {
    SimulatedScheduler scheduler;
    SimulatedFileSystem disk(scheduler);
    Identity identity{"cluster", "a", "a:1", 1};
    LogOptions options{.storage = {.directory = "/log"}, .marker_directory = "/durable"};
    {
      RecoveredLog log = recover_log(disk, identity, options).value();
      log.state.set_has_lost_state(false);
      ASSERT_TRUE(log.storage->save_state(log.state.SerializeAsString()));
      ASSERT_TRUE(log.marker.write_content({identity.incarnation, log.storage->get_write_count()}));
    }
    options.directory_id = "first";
    disk.get_faults().operations_until_power_cut = operation_count;
    ++identity.incarnation;
    is_complete = recover_log(disk, identity, options).has_value();
    // As after a killed process, every write persists.
    disk.lose_power(PowerLossMode::keep_all);
    disk.get_faults().operations_until_power_cut.reset();
    ++identity.incarnation;
    EXPECT_FALSE(recover_log(disk, identity, options).value().state.has_lost_state()) << operation_count;
  }
}

}  // namespace
}  // namespace tillerkv

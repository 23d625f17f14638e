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

}  // namespace
}  // namespace tillerkv

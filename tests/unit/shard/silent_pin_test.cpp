#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "table/shard/pin_set.h"

namespace tillerkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Version kVersion = 3;
constexpr std::uint64_t kSilentHolderId = 1;
constexpr std::uint64_t kOtherHolderId = 2;

class SilentPinTest : public testing::Test {
 protected:
  void add_pin(std::uint64_t holder_id) { pins.add_pins({kVersion}, 0, now, 60s, "node:1", {holder_id}); }

  void restore_pin(std::uint64_t holder_id, Duration age, Version version = kVersion) {
    proto::PinRequest request;
    proto::PinRequest::SilentPin& pin = *request.add_silent_pins();
    pin.set_version(version);
    pin.set_holder_id(holder_id);
    pin.set_age_ms(to_milliseconds(age));
    pins.restore_silent_pins(request, 0, now, 60s, "node:1");
  }

  PinSet pins;
  const Instant now = Instant() + 100s;
};

TEST_F(SilentPinTest, IsCopiedAfterAnotherHolderReleasesItsVersion) {
  add_pin(kOtherHolderId);
  restore_pin(kSilentHolderId, 20s);
  pins.release_pin(kVersion, kOtherHolderId);
  EXPECT_THAT(pins.list_copied_versions(0, 8, now), ElementsAre(kVersion));
}

TEST_F(SilentPinTest, IsRestoredAfterManyOtherHoldersReleasedItsVersion) {
  for (std::uint64_t holder_id = kOtherHolderId; holder_id < 200; ++holder_id) {
    add_pin(holder_id);
    pins.release_pin(kVersion, holder_id);
  }
  restore_pin(kSilentHolderId, 20s);
  EXPECT_THAT(pins.list_copied_versions(0, 8, now), ElementsAre(kVersion));
}

TEST_F(SilentPinTest, ExpiresWithItsLastSilentHolder) {
  restore_pin(kOtherHolderId, 50s);
  restore_pin(kSilentHolderId, 20s);
  EXPECT_THAT(pins.list_open_snapshots(0, 8, now), IsEmpty());
  EXPECT_THAT(pins.prune_pins(0, now + 39s), ElementsAre(kVersion));
  EXPECT_THAT(pins.prune_pins(0, now + 40s), IsEmpty());
}

TEST_F(SilentPinTest, IsNotRestoredAfterReleaseThroughAnotherNode) {
  add_pin(kSilentHolderId);
  pins.release_pin(kVersion, kSilentHolderId);
  restore_pin(kSilentHolderId, 20s);
  EXPECT_THAT(pins.list_copied_versions(0, 8, now), IsEmpty());
}

TEST_F(SilentPinTest, IsNotDisplacedFromCopyByRestoredPins) {
  for (const Version version : {1, 2}) restore_pin(kOtherHolderId, 20s, version);
  add_pin(kSilentHolderId);
  restore_pin(kSilentHolderId, 1s);
  EXPECT_THAT(pins.list_copied_versions(0, 1, now + 10s), ElementsAre(1, kVersion));
}

TEST_F(SilentPinTest, LeavesQuotaOfRestoredPinsAfterRenewal) {
  restore_pin(kOtherHolderId, 20s, 1);
  restore_pin(kSilentHolderId, 20s);
  add_pin(kSilentHolderId);
  EXPECT_THAT(pins.list_copied_versions(0, 1, now + 10s), ElementsAre(1, kVersion));
}

TEST_F(SilentPinTest, UsesQuotaOfRestoredPinsAfterOtherHolderReleasesItsVersion) {
  add_pin(kOtherHolderId);
  restore_pin(kSilentHolderId, 20s);
  pins.release_pin(kVersion, kOtherHolderId);
  pins.add_pins({kVersion + 1}, 0, now, 60s, "node:1", {kOtherHolderId});
  EXPECT_THAT(pins.list_copied_versions(0, 1, now + 10s), ElementsAre(kVersion, kVersion + 1));
}

TEST_F(SilentPinTest, OldestRestoredPinIsNotDisplacedByLaterRenewal) {
  restore_pin(kSilentHolderId, 40s);
  restore_pin(kOtherHolderId, 20s, kVersion + 1);
  EXPECT_THAT(pins.list_copied_versions(0, 1, now), testing::Contains(kVersion));
}

TEST_F(SilentPinTest, ExpectedFailureRestoredPinIsNotDisplacedByPinReleasedBeforeRestart) {
  // Version 1 was released through another node before this server started.
  restore_pin(kOtherHolderId, 40s, 1);
  restore_pin(kSilentHolderId, 20s);
  const std::vector<Version> copied_versions = pins.list_copied_versions(0, 1, now);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(copied_versions, testing::Contains(kVersion)), "copied_versions");
}

}  // namespace
}  // namespace tillerkv

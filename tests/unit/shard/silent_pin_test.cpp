#include <gmock/gmock.h>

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

  void restore_pin(std::uint64_t holder_id, Duration age) {
    proto::PinRequest request;
    proto::PinRequest::SilentPin& pin = *request.add_silent_pins();
    pin.set_version(kVersion);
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

}  // namespace
}  // namespace tillerkv

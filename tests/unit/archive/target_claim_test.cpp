#include "archive/writer/target_claim.h"

#include "tests/unit/archive/archive_fixture.h"

namespace tillerkv {
namespace {

// The second backup runs before or after the write of the first one's claim.
TEST(TargetClaimTest, AtMostOneOfTwoBackupsGetsATargetWithoutConditionalWrites) {
  for (const int interrupted_call : {1, 2}) {
    MemoryTarget target;
    target.detects_conflicts = false;
    TargetClaim first(target, 1);
    TargetClaim second(target, 2);
    int call_count = 0;
    bool has_second_succeeded = false;
    target.inject_fault = [&] {
      if (++call_count == interrupted_call) has_second_succeeded = second.acquire_target().has_value();
      return Result<void>();
    };
    const bool has_first_succeeded = first.acquire_target().has_value();
    EXPECT_NE(has_first_succeeded, has_second_succeeded);
    target.inject_fault = [] { return Result<void>(); };
  }
}

TEST(TargetClaimTest, DetectsAMissingFileAndAReplacedTarget) {
  MemoryTarget target;
  TargetClaim claim(target, 1);
  ASSERT_TRUE(claim.acquire_target());
  target.objects["first"] = "";
  EXPECT_TRUE(claim.check_files({"first"}));
  EXPECT_FALSE(claim.check_files({"first", "second"}));
  target.objects = {{"first", ""}};
  EXPECT_FALSE(claim.check_files({"first"}));
}

}  // namespace
}  // namespace tillerkv

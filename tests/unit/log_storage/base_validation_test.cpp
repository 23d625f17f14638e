#include <gtest/gtest.h>

#include "protocol/conversions.h"
#include "protocol/validation.h"
#include "table/log/request_validation.h"

namespace tillerkv {
namespace {

TEST(BaseValidationTest, AcceptsVersionsFarAboveHighestRestoredOne) {
  proto::LogBase base;
  encode_point({.version = kMaxBackupVersion + (Version{1} << 60), .epoch = 1, .index = 1}, *base.mutable_point());
  EXPECT_TRUE(validate_base_position(base, 1));
  base.mutable_point()->set_version(Version{1} << 63);
  EXPECT_FALSE(validate_base_position(base, 1));
}

}  // namespace
}  // namespace tillerkv

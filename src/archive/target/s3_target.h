#pragma once

#include "archive/target/target.h"

namespace tillerkv {

// Takes the credentials, the region and the endpoint from the AWS_ environment variables, and from nowhere else.
Result<std::shared_ptr<Target>> create_s3_target(const std::string& location);

}  // namespace tillerkv

#include "archive/target/target.h"

#include "archive/target/directory_target.h"

namespace tillerkv {

Result<std::shared_ptr<Target>> open_target(const std::string& location) {
  if (is_s3_location(location)) return make_error(ErrorCode::invalid_argument, "{} is not a local path", location);
  return create_directory_target(location);
}

}  // namespace tillerkv

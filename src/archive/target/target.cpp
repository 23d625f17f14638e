#include "archive/target/target.h"

#include "archive/target/directory_target.h"
#include "archive/target/s3_target.h"

namespace tillerkv {

Result<std::shared_ptr<Target>> open_target(const std::string& location) {
  if (is_s3_location(location)) return create_s3_target(location);
  return create_directory_target(location);
}

}  // namespace tillerkv

#include "archive/writer/target_claim.h"

#include <algorithm>

namespace tillerkv {

TargetClaim::~TargetClaim() {
  if (may_be_stored_) std::ignore = target_.remove_object(name_);
}

Result<void> TargetClaim::check_target_is_empty() const {
  auto names = target_.list_objects("", "");
  RETURN_IF_ERROR(names);
  std::erase(*names, name_);
  if (names->empty()) return {};
  return make_error(ErrorCode::invalid_argument, "{} is not empty: a backup needs a directory of its own",
                    target_.get_location());
}

Result<void> TargetClaim::acquire_target() {
  RETURN_IF_ERROR(check_target_is_empty());
  may_be_stored_ = true;
  RETURN_IF_ERROR(target_.write_object(name_, name_));
  return check_target_is_empty();
}

Result<void> TargetClaim::check_files(std::vector<std::string> names) const {
  auto listed_names = target_.list_objects("", "");
  RETURN_IF_ERROR(listed_names);
  names.push_back(name_);
  for (const std::string& name : names) {
    if (std::ranges::binary_search(*listed_names, name)) continue;
    return make_error(ErrorCode::io_error, "{} was written, and is absent now", target_.get_path(name));
  }
  return {};
}

}  // namespace tillerkv

#pragma once

#include "archive/target/target.h"

namespace tillerkv {

// Reserves an empty target for one backup, without conditional writes. Each process stores a file with a name of its
// own and then lists the target, so at most one finds no other file. Destruction removes that file.
class TargetClaim {
 public:
  TargetClaim(Target& target, std::uint64_t backup_id)
      : target_(target), name_(fmt::format("{:016x}.claim", backup_id)) {}
  TargetClaim(const TargetClaim&) = delete;
  ~TargetClaim();

  // Fails with invalid_argument if the target has another file.
  Result<void> acquire_target();
  // Fails unless the target lists the claim and all `names`.
  Result<void> check_files(std::vector<std::string> names) const;

 private:
  Result<void> check_target_is_empty() const;

  Target& target_;
  std::string name_;
  bool may_be_stored_ = false;
};

}  // namespace tillerkv

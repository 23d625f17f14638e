#include "import/version_advance.h"

#include "common/result.h"

namespace tillerkv {

Result<void> advance_version(const client::RawClient& client, Version source_version) {
  const Result<Version> version = client.confirm_version().wait();
  RETURN_IF_ERROR(version);
  // The cluster's own versions may be above the limit of the request.
  if (*version >= source_version) return {};
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  proto::AdminRequest::Restore& step = *request.mutable_admin()->mutable_restore();
  step.set_step(proto::AdminRequest::Restore::ADVANCE_VERSION);
  step.set_backup_id(1);  // The leader requires one, and does not use it.
  step.set_backup_version(source_version);
  RETURN_IF_ERROR(client.send_commit(std::move(request)).wait());
  return {};
}

}  // namespace tillerkv

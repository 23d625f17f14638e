#include "import/version_advance.h"

#include "common/restore_state.h"
#include "common/result.h"
#include "protocol/validation.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

// Clusters that import each other's rows in turn skip each time, and must stay far below the read-write role's limit.
constexpr Version kMaxSkippingVersion = kMaxReadWriteRestoredVersion / 2;

// The source may be a restored copy of this cluster, and continues to issue the versions after `source_version`.
Version draw_target_version(Version source_version) {
  if (source_version <= kMaxUnrestoredVersion || source_version > kMaxSkippingVersion) return source_version;
  return source_version + blocking::draw_integer(kMinSkippedCount, 2 * kMinSkippedCount);
}

}  // namespace

Result<void> advance_version(const client::RawClient& client, Version source_version) {
  const Result<Version> version = blocking::wait_for(client.confirm_version());
  RETURN_IF_ERROR(version);
  // The cluster's own versions may be above the limit of the request.
  if (*version >= source_version) return {};
  proto::CommitRequest request;
  request.set_kind(proto::CommitRequest::ADMIN);
  proto::AdminRequest::Restore& step = *request.mutable_admin()->mutable_restore();
  step.set_step(proto::AdminRequest::Restore::ADVANCE_VERSION);
  step.set_backup_id(1);  // The leader requires one, and does not use it.
  step.set_backup_version(draw_target_version(source_version));
  RETURN_IF_ERROR(blocking::wait_for(client.send_commit(std::move(request))));
  return {};
}

}  // namespace tillerkv

#include <gtest/gtest.h>

#include "protocol/validation.h"

namespace tillerkv {
namespace {

using Request = proto::CommitRequest;
using Restore = proto::AdminRequest::Restore;

std::string_view get_validation_result(const Request& request, Role role) {
  const Result<void> result = validate_commit_request(request, role);
  return result ? "success" : get_error_name(result.error().code);
}

Request make_request(Request::Kind kind) {
  Request request;
  request.set_kind(kind);
  return request;
}

// Returns the highest backup_version that `role` may send.
Version find_max_version(Restore::Step step, Role role) {
  Request request = make_request(Request::ADMIN);
  Restore& restore = *request.mutable_admin()->mutable_restore();
  restore.set_step(step);
  restore.set_backup_id(1);
  Version version = 0;
  for (Version bit = Version{1} << 63; bit != 0; bit >>= 1) {
    restore.set_backup_version(version | bit);
    if (validate_commit_request(request, role)) version |= bit;
  }
  return version;
}

TEST(RequestPermissionsTest, ReadOnlyRoleValidatesNothingButReads) {
  Request plain = make_request(Request::VALIDATE);
  append_read_range(*plain.mutable_reads(), {"key", ""});
  EXPECT_EQ(get_validation_result(plain, Role::read_only), "success");
  std::vector requests(4, plain);
  requests[0].set_generation(1);
  requests[1].set_client_id("actor");
  requests[2].set_reservation_token(1);
  append_mutation(*requests[3].mutable_mutations(), {MutationType::set, "key", ""});
  for (const Request& request : requests) {
    EXPECT_EQ(get_validation_result(request, Role::read_only), "permission_denied") << request.DebugString();
  }
  EXPECT_EQ(get_validation_result(requests[0], Role::read_write), "invalid_argument");
}

TEST(RequestPermissionsTest, BackupAfterHighestVersionAdvanceIsRestorable) {
  constexpr Version kLifetimeVersionCount = Version{1} << 60;
  EXPECT_LE(find_max_version(Restore::ADVANCE_VERSION, Role::read_write) + kLifetimeVersionCount,
            find_max_version(Restore::ADVANCE_VERSION, Role::admin));
  EXPECT_LE(find_max_version(Restore::ADVANCE_VERSION, Role::server) + kLifetimeVersionCount,
            find_max_version(Restore::BEGIN, Role::admin));
}

TEST(RequestPermissionsTest, AdminFieldIsBoundedAndOnlyInAdminRequest) {
  Request request = make_request(Request::VALIDATE);
  request.mutable_admin()->set_drain_server("table-1");
  EXPECT_EQ(get_validation_result(request, Role::read_write), "protocol_error");
  request.set_kind(Request::ADMIN);
  EXPECT_EQ(get_validation_result(request, Role::admin), "success");
  request.mutable_admin()->set_drain_server(std::string(1 << 20, 'x'));
  EXPECT_EQ(get_validation_result(request, Role::admin), "too_large");
}

}  // namespace
}  // namespace tillerkv

#include "table/log/request_validation.h"

#include <algorithm>

#include "common/keys.h"

namespace tillerkv {
namespace {

// Far above any epoch or index that a cluster reaches, and far below an overflow.
constexpr std::uint64_t kMaxPosition = std::uint64_t{1} << 62;
// Far above kMaxBackupVersion, to which a restore can move the version.
constexpr std::uint64_t kMaxVersion = (std::uint64_t{1} << 63) - 1;

bool is_admin_message(const proto::Message& message) {
  return message.has_initialize_request() || message.has_trust_request() || message.has_follow_request() ||
         message.has_follow_progress() || message.has_health_request() || message.has_purge_request() ||
         (message.has_vote_request() && message.vote_request().phase() == proto::VoteRequest::STATUS);
}

// A promise of the highest epoch would prevent every later election, so from 2^62 on epochs grow only in small steps.
Result<void> validate_epoch(std::uint64_t epoch, std::uint64_t promised_epoch) {
  const std::uint64_t max_epoch = std::max(kMaxPosition, promised_epoch + (std::uint64_t{1} << 20));
  if (epoch <= max_epoch) return {};
  return make_error(ErrorCode::protocol_error, "epoch {} exceeds the limit of {}", epoch, max_epoch);
}

}  // namespace

Result<void> validate_log_request(const proto::Message& message, const Channel& channel, std::string_view cluster_id,
                                  std::uint64_t promised_epoch) {
  if (!is_admin_message(message) &&
      (channel.get_peer_role() != Role::server || channel.get_peer().cluster_id().empty())) {
    return make_error(ErrorCode::permission_denied, "only a server of cluster {} may use the lease and the log",
                      quote_key(cluster_id));
  }
  if (message.has_append_request()) return validate_epoch(message.append_request().epoch(), promised_epoch);
  if (message.has_purge_request())
    return validate_epoch(message.purge_request().base().point().epoch(), promised_epoch);
  if (message.has_vote_request()) return validate_epoch(message.vote_request().epoch(), promised_epoch);
  return {};
}

Result<void> validate_base_position(const proto::LogBase& base, std::uint64_t promised_epoch) {
  const proto::CommitPoint& point = base.point();
  if (point.epoch() <= promised_epoch && point.index() <= kMaxPosition && point.version() <= kMaxVersion) return {};
  return make_error(ErrorCode::protocol_error, "base ({}, {}) with version {} is invalid in epoch {}", point.epoch(),
                    point.index(), point.version(), promised_epoch);
}

}  // namespace tillerkv

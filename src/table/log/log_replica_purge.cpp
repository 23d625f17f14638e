// The part of LogReplica that removes old records from its files on request.
#include "common/test_hooks.h"
#include "protocol/conversions.h"
#include "table/log/log_replica.h"

namespace tillerkv {
namespace {

// A purge whose entry is dropped waits for the segments of the next one.
constexpr std::size_t kMaxRetirementCount = 4096;

}  // namespace

Result<void> LogReplica::handle_purge(ChannelId id, const proto::PurgeRequest& request) {
  if (has_fork()) return make_error(ErrorCode::wrong_cluster, "{}", identity_.context->get_fork_reason());
  if (is_stopped()) return make_error(ErrorCode::unavailable, "{}", identity_.context->get_divergence_reason());
  if (request.has_base()) RETURN_IF_ERROR(adopt_base_as_former_member(request.base()));
  disk_.wait_until_durable(
      [this, id, request, point = index_.get_header(commit_index_).get_point()] { advance_purge(id, request, point); });
  return {};
}

// No leader tells a former member which of its records are committed or may be trimmed.
Result<void> LogReplica::adopt_base_as_former_member(const proto::LogBase& base) {
  RETURN_IF_ERROR(validate_topology(base.topology()));
  const CommitPoint point = decode_point(base.point());
  const bool is_former_member = index_.get_last().index >= kGenesisPoint.index && announced_topology_ &&
                                !is_log_assigned(*announced_topology_, identity_.name) &&
                                !is_log_assigned(base.topology(), identity_.name);
  if (!is_former_member || get_instance_id(base.topology()) != identity_.context->get_instance_id() ||
      point.index > announced_point_.index || point.index <= index_.get_base().index) {
    return {};
  }
  count_probe("former_member_log_purged");
  // An earlier leader must not append after the base.
  if (base.point().epoch() > state_.promised_epoch()) promise_epoch(point.epoch, {});
  RETURN_IF_ERROR(install_base(base));
  advance_commit(point.index);
  trim_index_ = std::max(trim_index_, point.index);
  return {};
}

void LogReplica::advance_purge(ChannelId id, const proto::PurgeRequest& request, const CommitPoint& durable_point) {
  const Version version{request.version()};
  const std::uint64_t trim_index{request.trim_index()};
  const auto send_reply = [this, id, version, trim_index](const Result<void>& result) {
    proto::Message message;
    proto::PurgeReply& reply = *message.mutable_purge_reply();
    if (!result) encode_error(result.error(), *reply.mutable_error());
    if (const auto retired = retirements_.lower_bound(version); retired != retirements_.end()) {
      encode_point(retired->second.last_point, *reply.mutable_retired_point());
    }
    if (trim_index >= kGenesisPoint.index && index_.get_base().index >= trim_index) {
      *reply.mutable_base() = index_.describe_base(index_.get_base().index);
    }
    channels_.send_message(id, message);
  };
  if (const auto retired = retirements_.lower_bound(version); retired != retirements_.end()) {
    const RetiredSegments segments = retired->second.segments;
    // Only the retention is overridden: trim_index_ protects the records that a shard replica needs.
    trim_through(std::min({trim_index, trim_index_, durable_point.index}));
    return disk_.remove_retired_segments(segments, send_reply);
  }
  if (durable_point.version < version && index_.get_last().index >= kGenesisPoint.index) {
    return send_reply(make_error(ErrorCode::unavailable, "the log is not trimmed yet"));
  }
  disk_.retire_segments([this, durable_point, send_reply](const Result<RetiredSegments>& segments) {
    if (!segments) return send_reply(std::unexpected(segments.error()));
    retirements_[durable_point.version] = {*segments, index_.get_last().get_point()};
    if (retirements_.size() > kMaxRetirementCount) retirements_.erase(retirements_.begin());
    disk_.remove_retired_segments(*segments, send_reply);
  });
}

}  // namespace tillerkv

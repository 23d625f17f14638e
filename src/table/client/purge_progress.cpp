#include "table/client/purge_progress.h"

#include <utility>

#include "protocol/conversions.h"
#include "protocol/log_record.h"

namespace tillerkv {
namespace {

void record_error(const std::string& server_name, const Result<proto::PurgeReply>& reply,
                  PurgeProgress::PendingServers& pending) {
  if (!reply) pending["no reply: " + reply.error().message].insert(server_name);
  if (reply && reply->has_error()) pending[reply->error().message()].insert(server_name);
}

}  // namespace

PurgeProgress::PurgeProgress(const KeyRange& range, Version version) {
  request_.set_begin(range.begin);
  request_.set_end(range.end);
  request_.set_version(version);
}

void PurgeProgress::add_rows_reply(const std::string& server_name, const Result<proto::PurgeReply>& reply) {
  record_error(server_name, reply, round_.pending_rows);
  round_.has_absent_server |= !reply;
  if (reply) round_.gc_watermark = std::max(round_.gc_watermark, Version{reply->gc_watermark()});
}

void PurgeProgress::add_log_reply(const std::string& server_name, const Result<proto::PurgeReply>& reply) {
  record_error(server_name, reply, round_.pending_logs);
  if (!reply) return;
  const CommitPoint point = decode_point(reply->retired_point());
  if (reply->has_error() && point.index > round_.retired_point.index) round_.retired_point = point;
  if (reply->base().point().index() > round_.base.point().index()) round_.base = reply->base();
}

PurgeProgress::PendingServers PurgeProgress::finish_round() {
  Round round = std::exchange(round_, {});
  request_.set_revokes_pins(is_revocation_allowed_ && !round.has_absent_server);
  if (!round.pending_rows.empty()) return std::move(round.pending_rows);
  if (round.retired_point.version <= round.gc_watermark) {
    // A former member needs a base even if the members have nothing left to trim.
    request_.set_trim_index(std::max({request_.trim_index(), round.retired_point.index, kGenesisPoint.index}));
  }
  if (round.base.has_topology()) *request_.mutable_base() = std::move(round.base);
  return std::move(round.pending_logs);
}

}  // namespace tillerkv

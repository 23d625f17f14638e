#include "table/placement/maintenance.h"

#include "common/logging.h"

namespace tillerkv {
namespace {

constexpr std::uint64_t kMaxDurationMs = 7 * 24h / 1ms;

}  // namespace

Result<void> plan_maintenance(const ClusterView& view, const proto::AdminRequest::Maintenance& request,
                              proto::Topology& next) {
  if (request.duration_ms() > kMaxDurationMs) {
    return make_error(ErrorCode::invalid_argument, "the duration of {} s exceeds the limit of {} s",
                      request.duration_ms() / 1000, kMaxDurationMs / 1000);
  }
  const std::vector<std::string> names = list_named_servers(next, request.name());
  if (names.empty()) {
    return make_error(ErrorCode::invalid_argument, "there is no table server or zone named {}",
                      quote_key(request.name()));
  }
  if (names.size() > 1 && contains_name(names, request.name())) {
    return make_error(ErrorCode::invalid_argument, "{} names both a table server and a zone",
                      quote_key(request.name()));
  }
  LOG_INFO("{} is in maintenance for {} ms", request.name(), request.duration_ms());
  for (proto::Server& server : *next.mutable_servers()) {
    if (!contains_name(names, server.name())) continue;
    server.set_maintenance_end_ms(request.duration_ms() == 0 ? 0 : view.unix_time_ms + request.duration_ms());
  }
  return {};
}

void end_expired_maintenance(const ClusterView& view, proto::Topology& next) {
  for (proto::Server& server : *next.mutable_servers()) {
    if (server.maintenance_end_ms() == 0 || server.maintenance_end_ms() > view.unix_time_ms) continue;
    LOG_INFO("the maintenance of table server {} has ended", server.name());
    server.clear_maintenance_end_ms();
  }
}

}  // namespace tillerkv

#include "archive/writer/history_guard.h"

#include "runtime/blocking.h"

namespace tillerkv {

void HistoryGuard::reset_point(std::uint64_t instance_id, const HistoryPoint& point) {
  const std::lock_guard lock(mutex_);
  instance_id_ = instance_id;
  point_ = point;
}

HistoryPoint HistoryGuard::get_point() const {
  const std::lock_guard lock(mutex_);
  return point_;
}

Result<ClusterHistory> HistoryGuard::confirm_history(const client::RawClient& client) {
  const HistoryPoint point = get_point();
  Result<ClusterHistory> history = blocking::wait_for(tillerkv::confirm_history(client));
  RETURN_IF_ERROR(history);
  RETURN_IF_ERROR(accept_history(point, *history));
  return history;
}

Result<void> HistoryGuard::accept_history(const HistoryPoint& point, const ClusterHistory& history) {
  const std::lock_guard lock(mutex_);
  const HistoryPoint confirmed = history.get_point();
  // Records may have arrived during the request. Only the reply of an earlier leader need not contain them.
  const HistoryPoint compared = point_.epoch != 0 && confirmed.epoch >= point_.epoch ? point_ : point;
  const HistoryRelation relation = compare_history(instance_id_, compared, history);
  if (relation != HistoryRelation::own) {
    return make_error(ErrorCode::wrong_cluster,
                      "{} holds version {} {}; the cluster {} is at version {}; choose a new location", location_,
                      compared.version, describe_relation(relation), quote_key(history.cluster_id), history.version);
  }
  const Version version = std::max(point_.version, confirmed.version);
  // Concurrent calls end in any order.
  if (confirmed.epoch == 0 || confirmed.epoch > point_.epoch) point_ = confirmed;
  point_.version = version;
  return {};
}

bool HistoryGuard::accept_record(std::uint64_t epoch, Version last_version) {
  const std::lock_guard lock(mutex_);
  if (point_.epoch != 0 && epoch > point_.epoch) return false;
  point_.version = std::max(point_.version, last_version);
  return true;
}

}  // namespace tillerkv

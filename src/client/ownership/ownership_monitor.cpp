#include "client/ownership/ownership_monitor.h"

#include "client/session/session_state.h"
#include "common/bytes.h"
#include "protocol/ownership_rows.h"

namespace tillerkv::client {
namespace {

constexpr std::size_t kChecksPerStep = 1024;
constexpr Duration kStepInterval = 1ms;
// The index also advances without a notification.
constexpr Duration kPollInterval = 20ms;

}  // namespace

OwnershipMonitor::OwnershipMonitor(ClientCore& core, std::uint64_t lease_id)
    : core_(core),
      lease_id_(lease_id),
      index_(core.get_range_cache().add_range(get_session_index_range(lease_id),
                                              core.get_dispatcher().get_known_version(), *this)) {}

OwnershipMonitor::~OwnershipMonitor() { core_.get_range_cache().remove_range(index_, *this); }

void OwnershipMonitor::check_session(std::string client_id) {
  // The load checks every session.
  if (!index_.is_usable()) return;
  unchecked_ids_.push_back(std::move(client_id));
  schedule_checks(Duration::zero());
}

void OwnershipMonitor::handle_range_write(Version /*version*/, const Mutation& mutation) {
  check_session(std::string(get_indexed_client_id(mutation.key)));
}

void OwnershipMonitor::handle_range_load() {
  unchecked_ids_.clear();
  for (const std::shared_ptr<SessionState>& session : core_.get_sessions().list_sessions()) {
    if (session->entry->lease_id == lease_id_) check_session(session->entry->client_id);
  }
}

void OwnershipMonitor::schedule_checks(Duration delay) {
  if (core_.is_closed() || std::exchange(is_check_scheduled_, true)) return;
  core_.get_delays().schedule_task(core_.compute_deadline(delay), [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->run_checks();
  });
}

void OwnershipMonitor::run_checks() {
  bool has_progress = false;
  for (std::size_t count = std::min(kChecksPerStep, unchecked_ids_.size()); count > 0 && index_.is_usable(); --count) {
    std::string client_id = std::move(unchecked_ids_.front());
    unchecked_ids_.pop_front();
    const std::shared_ptr<SessionState> session = core_.get_sessions().find_session(client_id);
    if (session && session->entry->lease_id == lease_id_) {
      const auto row = index_.find_value(make_session_index_key(lease_id_, client_id));
      if (ByteReader(row.value_or("")).read_varint() != session->entry->generation) {
        if (index_.get_version() < session->entry->open_version) {
          unchecked_ids_.push_back(std::move(client_id));
          continue;
        }
        core_.get_sessions().fence_session(session->entry);
      }
    }
    has_progress = true;
  }
  is_check_scheduled_ = false;
  if (!unchecked_ids_.empty() && index_.is_usable()) schedule_checks(has_progress ? kStepInterval : kPollInterval);
}

}  // namespace tillerkv::client

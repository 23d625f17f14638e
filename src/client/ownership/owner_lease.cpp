// The public handle OwnerLease, and the methods of Database that concern owner leases.
#include "client/host/actor_names.h"
#include "client/ownership/lease_queries.h"
#include "client/session/session_services.h"
#include "protocol/ownership_rows.h"
#include "protocol/validation.h"

namespace tillerkv {
namespace {

using client::ClientCore;
using client::make_failed_future;

// Calls `start(LeaseHolder&)` on the loop, and yields the result of the future that it returns.
template <typename T, typename Start>
Future<T> call_lease_holder(ClientCore& core, Start start) {
  return core.start_operation<T, client::Ordering::ordered>([&core, start = std::move(start)](Promise<T> promise) {
    start(core.get_session_services().leases).then([promise = std::move(promise)](Result<T> result) {
      promise.set_result(std::move(result));
    });
  });
}

Error make_lease_id_error() { return format_error(ErrorCode::invalid_argument, "lease_id is 0: lease IDs start at 1"); }

Future<void> make_ready_future() { co_return {}; }

}  // namespace

std::uint64_t OwnerLease::get_id() const { return state_->record.id; }
const std::string& OwnerLease::get_name() const { return state_->record.name; }
const std::string& OwnerLease::get_value() const { return state_->record.value; }

Result<void> OwnerLease::renew() const {
  if (state_->is_ended) return std::unexpected(state_->make_end_error());
  if (state_->is_abandoned || state_->core->is_lost_by_fork()) return std::unexpected(state_->core->get_closed_error());
  ++*state_->renew_call_count;
  return {};
}

Future<void> OwnerLease::wait_until_ended(const WatchOptions& options) const {
  if (state_->is_ended) return make_ready_future();
  return state_->core->start_operation<void>([state = state_, options](Promise<void> promise) {
    if (state->is_ended) return promise.set_result({});
    state->end_waiters.add_waiter(*state->core, options, std::move(promise), "the end of the lease was seen");
  });
}

bool OwnerLease::is_confirmed() const {
  return !state_->is_ended && !state_->is_abandoned && !state_->core->is_lost_by_fork() && state_->check_confirmation();
}

Future<void> OwnerLease::wait_until_unconfirmed(const WatchOptions& options) const {
  if (state_->is_ended) return make_ready_future();
  return state_->core->start_operation<void>([state = state_, options](Promise<void> promise) {
    state->confirmation_waiters.add_waiter(*state->core, options, std::move(promise), "the lease was unconfirmed");
    state->core->get_session_services().leases.notify_when_unconfirmed(state);
  });
}

Future<void> OwnerLease::close(Timeout timeout) const {
  if (state_->is_ended) return make_ready_future();
  return call_lease_holder<void>(*state_->core, [lease_id = get_id(), timeout](client::LeaseHolder& leases) {
    return leases.close_lease(lease_id, timeout);
  });
}

Future<OwnerLease> Database::open_lease(std::string_view name, const LeaseOptions& options) const {
  Result<void> valid = validate_lease_arguments(name, options.value, options.ttl);
  if (valid) valid = client::refuse_host_name("the lease name", name);
  if (!valid) return make_failed_future<OwnerLease>(std::move(valid.error()));
  ClientCore& core = *owner_->get_core();
  return call_lease_holder<OwnerLease>(
      core, [name = std::string(name), options, deadline = core.compute_deadline(options.timeout)](
                client::LeaseHolder& leases) { return leases.open_lease(name, options, deadline); });
}

Future<void> Database::revoke_lease(std::uint64_t lease_id, Timeout timeout) const {
  if (lease_id == 0) return make_failed_future<void>(make_lease_id_error());
  ClientCore& core = *owner_->get_core();
  return call_lease_holder<void>(core,
                                 [lease_id, deadline = core.compute_deadline(timeout)](client::LeaseHolder& leases) {
                                   return leases.end_lease(lease_id, deadline);
                                 });
}

Future<std::vector<LeaseRecord>> Database::list_leases(Timeout timeout) const {
  const std::shared_ptr<ClientCore>& core = owner_->get_core();
  return client::list_leases(core, core->compute_deadline(timeout));
}

Stream<LeaseRecord> Database::watch_leases() const { return client::watch_leases(owner_->get_core()); }

Future<std::optional<LeaseRecord>> Database::get_owner(std::string_view client_id, Timeout timeout) const {
  if (Result<void> valid = validate_client_id(client_id); !valid) {
    return make_failed_future<std::optional<LeaseRecord>>(std::move(valid.error()));
  }
  const std::shared_ptr<ClientCore>& core = owner_->get_core();
  return client::read_owner(core, std::string(client_id), core->compute_deadline(timeout));
}

Future<std::vector<std::string>> Database::list_sessions(std::uint64_t lease_id,
                                                         const ListSessionsOptions& options) const {
  if (lease_id == 0) return make_failed_future<std::vector<std::string>>(make_lease_id_error());
  if (options.part_index >= options.part_count) {
    return make_failed_future<std::vector<std::string>>(format_error(ErrorCode::invalid_argument,
                                                                     "part_index {} is not below part_count {}",
                                                                     options.part_index, options.part_count));
  }
  const std::shared_ptr<ClientCore>& core = owner_->get_core();
  return client::list_owned_sessions(core, get_session_index_range(lease_id, options.part_index, options.part_count),
                                     core->compute_deadline(options.timeout));
}

}  // namespace tillerkv

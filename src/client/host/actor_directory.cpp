#include "client/host/actor_directory.h"

#include "client/host/group_assignment.h"
#include "common/test_hooks.h"

namespace tillerkv::client {
namespace {

constexpr Duration kLeaseRetryDelay = 20ms;
// A range that has lost its subscription reports no version.
constexpr Duration kVersionPollInterval = 10ms;
// Only the owner of group 0 removes ended leases from the view, so the others keep the newest ones.
constexpr std::size_t kMaxEndedIdCount = 1024;

}  // namespace

ActorDirectory::ActorDirectory(ClientCore& core, std::string_view actor_set)
    : core_(core), names_(actor_set), owner_ids_(get_group_count()) {}

void ActorDirectory::start_loading() {
  range_ = &core_.get_range_cache().add_range(names_.get_directory_range(), core_.get_dispatcher().get_known_version(),
                                              *this);
  // A session may have loaded the same range.
  if (range_->is_usable()) decode_rows();
  std::ignore = follow_leases(shared_from_this(), core_.shared_from_this());
}

void ActorDirectory::close() {
  is_closed_ = true;
  core_.get_range_cache().remove_range(*std::exchange(range_, nullptr), *this);
  watch_source_.request_stop();
  observers_.clear();
}

void ActorDirectory::schedule_notification() {
  if (core_.is_closed() || std::exchange(is_notification_scheduled_, true)) return;
  core_.get_delays().schedule_task(core_.get_loop().get_time(),
                                   std::bind_front(&ActorDirectory::notify_observers, shared_from_this()));
}

void ActorDirectory::notify_observers() {
  is_notification_scheduled_ = false;
  std::vector<Observer> observers = std::exchange(observers_, {});
  std::erase_if(observers, [this](Observer& observer) { return is_closed_ || !observer(); });
  std::ranges::move(observers_, std::back_inserter(observers));
  if (!is_closed_) observers_ = std::move(observers);
}

void ActorDirectory::await_version(Version version) {
  if (is_closed_ || version <= std::max(awaited_version_, range_->get_version())) return;
  core_.get_range_cache().await_version(*range_, version, *this);
  if (std::exchange(awaited_version_, version) == 0) poll_version();
}

void ActorDirectory::poll_version() {
  core_.get_delays().schedule_task(core_.compute_deadline(kVersionPollInterval), [self = shared_from_this()] {
    if (self->is_closed_) return;
    if (self->get_version() < self->awaited_version_) return self->poll_version();
    self->awaited_version_ = 0;
    self->schedule_notification();
  });
}

void ActorDirectory::handle_range_write(Version /*version*/, const Mutation& mutation) {
  has_undecoded_rows_ = true;
  needs_full_decoding_ |= mutation.type == MutationType::clear_range || undecoded_keys_.size() >= owner_ids_.size() / 4;
  if (!needs_full_decoding_) undecoded_keys_.emplace_back(mutation.key);
}

void ActorDirectory::handle_range_change(CachedRange& range) {
  if (has_undecoded_rows_ && range.is_usable()) decode_rows();
  schedule_notification();
}

void ActorDirectory::decode_rows() {
  if (!has_unlisted_lease()) max_lease_id_ = 0;
  if (std::exchange(needs_full_decoding_, false)) {
    std::ranges::fill(owner_ids_, 0);
    draining_ids_.clear();
    range_->scan_rows(range_->get_bounds().begin, range_->get_bounds().end, /*is_reverse=*/false,
                      [this](std::string_view key, std::string_view value) {
                        decode_row(key, value);
                        return true;
                      });
  } else {
    for (const std::string& key : undecoded_keys_) decode_row(key, range_->find_value(key));
  }
  undecoded_keys_.clear();
  has_undecoded_rows_ = false;
  ++change_count_;
  if (has_unlisted_lease()) watch_source_.request_stop();
}

void ActorDirectory::decode_row(std::string_view key, std::optional<std::string_view> value) {
  std::uint64_t lease_id = 0;
  if (const std::optional<GroupIndex> group = names_.parse_group_key(key)) {
    lease_id = owner_ids_[*group] = decode_group_row(value.value_or(""));
  } else if (const std::optional<std::uint64_t> draining_id = names_.parse_drain_key(key)) {
    value ? void(draining_ids_.insert(lease_id = *draining_id)) : void(draining_ids_.erase(*draining_id));
  }
  if (lease_id <= last_event_number_) return;
  max_lease_id_ = std::max(max_lease_id_, lease_id);
  max_lease_version_ = range_->get_change_version();
}

Future<void> ActorDirectory::follow_leases(std::shared_ptr<ActorDirectory> self, std::shared_ptr<ClientCore> core) {
  std::optional<std::string> head_row;  // Absent while the table must be read.
  while (!self->is_closed_) {
    if (head_row && !self->has_unlisted_lease()) {
      self->watch_source_ = {};
      const Result<Version> change = co_await watch_lease_head(*core, *head_row, self->watch_source_.get_token());
      if (!change && change.error().code != ErrorCode::cancelled)
        std::ignore = co_await sleep_for(*core, kLeaseRetryDelay);
      if (self->is_closed_) break;
    }
    const Result<LeaseListing> listing =
        co_await (head_row ? read_lease_events(core, *head_row, core->get_dispatcher().get_known_version())
                           : read_lease_table(core, core->compute_deadline(kDefaultTimeout)));
    if (self->is_closed_) break;
    if (listing) {
      self->apply_listing(*listing, /*is_table=*/!head_row);
      head_row = listing->head_row;
    } else {
      head_row.reset();
      if (!co_await sleep_for(*core, kLeaseRetryDelay)) break;
    }
  }
  co_return {};
}

void ActorDirectory::apply_listing(const LeaseListing& listing, bool is_table) {
  bool has_changed = is_table || has_unlisted_lease();
  if (is_table) live_hosts_.clear();
  for (const LeaseRecord& lease : listing.records) {
    const std::optional<std::string_view> name = names_.parse_lease_name(lease.name);
    if (!name) continue;
    has_changed = true;
    if (lease.is_live) {
      live_hosts_[lease.id] = {lease.id, std::string(*name), lease.value, /*is_live=*/true};
    } else {
      live_hosts_.erase(lease.id);
      ended_ids_.insert(lease.id);
      if (ended_ids_.size() > kMaxEndedIdCount) ended_ids_.erase(ended_ids_.begin());
    }
  }
  last_event_number_ = listing.get_last_event_number();
  leases_version_ = listing.version;
  if (!has_changed) return;
  ++change_count_;
  schedule_notification();
}

const LeaseRecord* ActorDirectory::find_owner(GroupIndex group) const {
  const auto host = live_hosts_.find(owner_ids_[group]);
  return host == live_hosts_.end() ? nullptr : &host->second;
}

const std::vector<std::uint64_t>& ActorDirectory::get_assignment() {
  if (std::exchange(assignment_change_count_, change_count_) == change_count_) return assignment_;
  std::vector<std::uint64_t> ids;
  std::vector<std::string> names;
  for (const auto& [lease_id, lease] : live_hosts_) {
    if (draining_ids_.contains(lease_id)) continue;
    ids.push_back(lease_id);
    names.push_back(lease.name);
  }
  if (ids == candidate_ids_) return assignment_;
  candidate_ids_ = ids;
  assignment_.clear();
  if (ids.empty()) return assignment_;
  for (const std::uint32_t index : assign_groups(names, get_group_count())) assignment_.push_back(ids[index]);
  return assignment_;
}

}  // namespace tillerkv::client

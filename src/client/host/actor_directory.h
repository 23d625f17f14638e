#pragma once

#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <vector>

#include "client/client_core.h"
#include "client/host/actor_names.h"
#include "client/ownership/lease_queries.h"
#include "common/cache_line.h"

namespace tillerkv::client {

// A client's view of one actor set: the directory's rows from the range cache, and the leases of the set's hosts. The
// two advance independently. Use it only on the loop.
class ActorDirectory final : public std::enable_shared_from_this<ActorDirectory>, private CachedRange::Listener {
 public:
  // Its result: whether to keep calling it.
  using Observer = std::move_only_function<bool()>;

  ActorDirectory(ClientCore& core, std::string_view actor_set);

  // Call each of these once.
  void start_loading();
  void close();
  bool is_closed() const { return is_closed_; }

  // Calls `observer` in a task of its own after each change, and when an awaited version is reached.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }
  bool has_observers() const { return !observers_.empty(); }
  // Calls the observers soon, as after a change.
  void schedule_notification();
  // `version` is one that this client has seen committed.
  void await_version(Version version);

  const ActorSetNames& get_names() const { return names_; }
  // True while the rows are exactly those of get_version().
  bool has_rows() const { return range_ != nullptr && range_->is_usable() && !has_undecoded_rows_; }
  Version get_version() const { return range_->get_version(); }
  // True if it has the rows, and knows of each lease that they name whether it is live. A lease may have ended since.
  bool is_complete() const { return has_rows() && leases_version_ != 0 && !has_unlisted_lease(); }
  // Counts the changes of rows and leases.
  std::uint64_t get_change_count() const { return change_count_; }

  void prefetch_owner_id(GroupIndex group) const { prefetch_bytes(&owner_ids_[group], sizeof(std::uint64_t)); }
  // These three require has_rows(). The owner is the lease that the row names, or 0.
  std::uint64_t get_owner_id(GroupIndex group) const { return owner_ids_[group]; }
  const std::set<std::uint64_t>& get_draining_ids() const { return draining_ids_; }
  bool has_configuration() const { return range_->find_value(names_.make_configuration_key()).has_value(); }

  // The remaining methods require is_complete(). The records have the names of the hosts.

  // Returns null unless the group's row names a live host.
  const LeaseRecord* find_owner(GroupIndex group) const;
  const std::map<std::uint64_t, LeaseRecord>& get_live_hosts() const { return live_hosts_; }
  // The ended leases that may still own pooled client IDs.
  const std::set<std::uint64_t>& get_ended_ids() const { return ended_ids_; }
  void remove_ended_id(std::uint64_t lease_id) { ended_ids_.erase(lease_id); }
  // Returns the lease ID for each group (H7), or nothing if all hosts are draining.
  const std::vector<std::uint64_t>& get_assignment();

 private:
  void handle_range_write(Version version, const Mutation& mutation) override;
  void handle_range_load() override { needs_full_decoding_ = has_undecoded_rows_ = true; }
  void handle_range_change(CachedRange& range) override;
  void decode_rows();
  void decode_row(std::string_view key, std::optional<std::string_view> value);
  // An ID above the last event belongs to a newer lease, unless the leases are as new as the row.
  bool has_unlisted_lease() const { return max_lease_id_ > last_event_number_ && leases_version_ < max_lease_version_; }
  void notify_observers();
  void poll_version();
  static Future<void> follow_leases(std::shared_ptr<ActorDirectory> self, std::shared_ptr<ClientCore> core);
  void apply_listing(const LeaseListing& listing, bool is_table);

  ClientCore& core_;
  const ActorSetNames names_;
  std::vector<Observer> observers_;
  bool is_notification_scheduled_ = false;
  bool is_closed_ = false;
  std::uint64_t change_count_ = 0;

  CachedRange* range_ = nullptr;
  std::vector<std::uint64_t> owner_ids_;
  std::set<std::uint64_t> draining_ids_;
  std::vector<std::string> undecoded_keys_;
  bool needs_full_decoding_ = true;
  bool has_undecoded_rows_ = true;
  // The highest lease ID that a row has named since the leases were last complete, and a version that has that row.
  std::uint64_t max_lease_id_ = 0;
  Version max_lease_version_ = 0;
  Version awaited_version_ = 0;  // 0: none.

  std::map<std::uint64_t, LeaseRecord> live_hosts_;
  std::set<std::uint64_t> ended_ids_;
  std::uint64_t last_event_number_ = 0;
  Version leases_version_ = 0;
  std::stop_source watch_source_;  // Ends the wait for the next lease event.

  std::vector<std::uint64_t> assignment_;
  std::vector<std::uint64_t> candidate_ids_;  // Of `assignment_`.
  std::uint64_t assignment_change_count_ = 0;
};

}  // namespace tillerkv::client

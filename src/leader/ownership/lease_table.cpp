#include "leader/ownership/lease_table.h"

#include "common/logging.h"
#include "common/test_hooks.h"

namespace tillerkv {
namespace {

// A malformed row, which only a restore can have written, decodes as an empty message. Such a lease is not live.
template <typename Message>
Message decode_row(std::string_view value) {
  Message message;
  if (!message.ParseFromArray(value.data(), static_cast<int>(value.size()))) message.Clear();
  return message;
}

}  // namespace

void LeaseTable::replay_mutation(const Mutation& mutation, Version version) {
  const Change& change = uncommitted_changes_.emplace_back(
      version, std::string(mutation.key), mutation.type == MutationType::set ? Value(mutation.operand) : std::nullopt);
  if (is_loaded_) apply_row(change.key, change.value);
}

void LeaseTable::set_committed_version(Version version) {
  for (; !uncommitted_changes_.empty() && uncommitted_changes_.front().version <= version;
       uncommitted_changes_.pop_front()) {
    Change& change = uncommitted_changes_.front();
    if (change.value || !is_loaded_) {
      committed_rows_[std::move(change.key)] = std::move(change.value);
    } else {
      committed_rows_.erase(change.key);
    }
  }
}

void LeaseTable::roll_back() {
  CHECK(changed_ids_.empty());
  if (std::exchange(uncommitted_changes_, {}).empty() || !is_loaded_) return;
  count_probe("owner_leases_rolled_back");
  if (is_safeguard_enabled("roll_back_owner_leases")) rebuild_leases();
}

void LeaseTable::add_stored_row(std::string_view key, std::string_view value) {
  CHECK(!is_loaded_);
  committed_rows_.try_emplace(std::string(key), value);
}

void LeaseTable::finish_load() {
  is_loaded_ = true;
  std::erase_if(committed_rows_, [](const auto& row) { return !row.second; });
  rebuild_leases();
}

void LeaseTable::rebuild_leases() {
  leases_.clear();
  live_ids_.clear();
  live_tokens_.clear();
  ended_bytes_ = 0;
  newest_ids_.clear();
  head_.Clear();
  for (const auto& [key, value] : committed_rows_) apply_row(key, value);
  for (const Change& change : uncommitted_changes_) apply_row(change.key, change.value);
}

void LeaseTable::apply_row(std::string_view key, const Value& value) {
  if (key == kLeaseHeadKey) {
    head_ = decode_row<proto::OwnerLeaseHead>(value.value_or(""));
  } else if (key.starts_with(kSessionCountPrefix)) {
    const std::uint64_t lease_id = decode_key_number(kSessionCountPrefix, key);
    if (value || leases_.contains(lease_id))
      leases_[lease_id].session_count = value ? ByteReader(*value).read_fixed64() : 0;
  } else if (key.starts_with(kLeaseRowPrefix)) {
    const std::uint64_t lease_id = decode_key_number(kLeaseRowPrefix, key);
    Lease& lease = leases_[lease_id];
    if (live_ids_.erase(lease_id) != 0) live_tokens_.extract(lease.row.token());
    ended_bytes_ -= lease.count_ended_bytes();
    if (value) {
      lease.row = decode_row<proto::OwnerLeaseRow>(*value);
      ended_bytes_ += lease.count_ended_bytes();
      if (lease.is_live()) {
        live_ids_.insert(lease_id);
        live_tokens_.insert(lease.row.token());
      }
      std::uint64_t& newest_id = newest_ids_[lease.row.name()];
      newest_id = std::max(newest_id, lease_id);
    } else {
      const auto newest = newest_ids_.find(lease.row.name());
      if (newest != newest_ids_.end() && newest->second == lease_id) newest_ids_.erase(newest);
      leases_.erase(lease_id);
    }
  }
}

const LeaseTable::Lease* LeaseTable::find_lease(std::uint64_t lease_id) const {
  const auto lease = leases_.find(lease_id);
  return lease == leases_.end() ? nullptr : &lease->second;
}

const LeaseTable::Lease* LeaseTable::find_newest_lease(const std::string& name) const {
  const auto newest = newest_ids_.find(name);
  return newest == newest_ids_.end() ? nullptr : find_lease(newest->second);
}

void LeaseTable::write_row(const std::string& key, const Value& value, Version version, std::string& mutations) {
  const Mutation mutation{value ? MutationType::set : MutationType::clear, key, value ? *value : std::string_view()};
  append_mutation(mutations, mutation);
  replay_mutation(mutation, version);
}

void LeaseTable::write_event(const proto::OwnerLeaseRow& row, Version version, std::string& mutations) {
  const std::string value = row.SerializeAsString();
  const std::uint64_t number = head_.last_event_number() + 1;
  head_.set_last_event_number(number);
  write_row(std::string(kLeaseHeadKey), head_.SerializeAsString(), version, mutations);
  write_row(make_numbered_key(kLeaseRowPrefix, row.id()), value, version, mutations);
  append_mutation(mutations, {MutationType::set, make_numbered_key(kLeaseEventPrefix, number), value});
  if (number <= kRetainedLeaseEventCount) return;
  append_mutation(mutations,
                  {MutationType::clear, make_numbered_key(kLeaseEventPrefix, number - kRetainedLeaseEventCount), {}});
}

const LeaseTable::Lease& LeaseTable::open_lease(const proto::OwnershipRequest& request, Version version,
                                                std::string& mutations) {
  proto::OwnerLeaseRow row;
  row.set_id(head_.last_event_number() + 1);
  row.set_token(request.token());
  row.set_name(request.name());
  row.set_value(request.value());
  row.set_ttl_ms(request.ttl_ms());
  row.set_open_version(version);
  write_event(row, version, mutations);
  return leases_.at(row.id());
}

void LeaseTable::end_lease(std::uint64_t lease_id, Version version, std::string& mutations) {
  CHECK(is_live(lease_id));
  proto::OwnerLeaseRow row = leases_.at(lease_id).row;
  row.set_end_version(version);
  write_event(row, version, mutations);
  changed_ids_.insert(lease_id);
}

void LeaseTable::move_session(std::string_view client_id, std::uint64_t generation, std::uint64_t old_lease_id,
                              std::uint64_t new_lease_id, std::string& mutations) {
  if (new_lease_id != 0) {
    std::string value;
    append_varint(value, generation);
    append_mutation(mutations, {MutationType::set, make_session_index_key(new_lease_id, client_id), value});
  }
  if (old_lease_id == new_lease_id) return;
  if (new_lease_id != 0) {
    ++leases_.at(new_lease_id).session_count;
    changed_ids_.insert(new_lease_id);
  }
  if (const auto old_lease = leases_.find(old_lease_id); old_lease != leases_.end()) {
    append_mutation(mutations, {MutationType::clear, make_session_index_key(old_lease_id, client_id), {}});
    --old_lease->second.session_count;
    changed_ids_.insert(old_lease_id);
  }
}

void LeaseTable::finish_batch(Version version, std::string& mutations) {
  for (const std::uint64_t lease_id : std::exchange(changed_ids_, {})) {
    const Lease& lease = leases_.at(lease_id);
    Value count;
    if (lease.session_count != 0) append_fixed64(count.emplace(), lease.session_count);
    write_row(make_numbered_key(kSessionCountPrefix, lease_id), count, version, mutations);
    if (count || lease.is_live()) continue;
    head_.set_removed_open_version(std::max(head_.removed_open_version(), lease.row.open_version()));
    write_row(std::string(kLeaseHeadKey), head_.SerializeAsString(), version, mutations);
    write_row(make_numbered_key(kLeaseRowPrefix, lease_id), std::nullopt, version, mutations);
  }
}

std::string convert_restored_lease_row(std::string_view key, std::string_view value, std::uint64_t skipped_count) {
  if (key == kLeaseHeadKey) {
    auto head = decode_row<proto::OwnerLeaseHead>(value);
    head.set_last_event_number(head.last_event_number() + skipped_count);
    return head.SerializeAsString();
  }
  if (!key.starts_with(kLeaseRowPrefix)) return std::string(value);
  auto row = decode_row<proto::OwnerLeaseRow>(value);
  // Every version that a client can read in the restored cluster is higher.
  row.set_end_version(std::max({row.end_version(), row.open_version(), Version{1}}));
  return row.SerializeAsString();
}

}  // namespace tillerkv

#include "leader/outcomes/client_loader.h"

#include <ranges>

#include "common/test_hooks.h"
#include "protocol/rows.h"

namespace tillerkv {
namespace {

constexpr std::size_t kClientsPerRead = 128;
// A load first waits for the commit of the client's last batch, and afterwards all of its requests are queued again.
constexpr std::size_t kSequencesPerLoad = 1024;
// Each read costs the leader a packet to and from each shard, so the misses of this interval share one.
constexpr Duration kMinReadInterval = 500us;
constexpr Duration kReadTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

ClientLoader::ClientLoader(EventLoop& loop, RowReader& rows, Resolver& resolver, const CommitPoint& commit_point,
                           std::function<void()> handle_loaded)
    : loop_(loop),
      reader_(rows),
      resolver_(resolver),
      commit_point_(commit_point),
      unchanged_point_(commit_point),
      handle_loaded_(std::move(handle_loaded)),
      read_timer_(loop.create_timer([this] { start_reads(); })),
      retry_timer_(loop.create_timer([this] {
        std::ranges::move(std::exchange(failed_ids_, {}), std::back_inserter(unread_ids_));
        start_reads();
      })) {}

bool ClientLoader::try_hold_request(PendingRequest& pending) {
  if (clients_.empty()) return false;
  const auto entry = clients_.find(std::string(pending.request->client_id));
  if (entry == clients_.end()) return false;
  pending.unshare_storage();
  entry->second.requests.push_back(std::move(pending));
  return true;
}

void ClientLoader::load_client(PendingRequest pending, const Resolver::MissingRows& missing) {
  count_probe("client_cache_missed");
  LoadedClient& client = clients_[std::string(pending.request->client_id)];
  client.client_id = pending.request->client_id;
  pending.unshare_storage();
  client.requests.push_back(std::move(pending));
  if (missing.entry) {
    client.row = missing.entry->row;
    client.write_version = missing.entry->write_version;
    if (!missing.is_tombstone_key) client.outcomes.emplace();
  }
  unread_ids_.push_back(client.client_id);
  schedule_reads();
}

std::optional<ClientLoader::LoadedClient> ClientLoader::take_loaded_client() {
  if (loaded_ids_.empty()) return std::nullopt;
  auto node = clients_.extract(loaded_ids_.front());
  loaded_ids_.pop_front();
  return std::move(node.mapped());
}

void ClientLoader::schedule_reads() {
  if (unread_ids_.empty() || read_timer_->is_pending()) return;
  read_timer_->start(std::max<Duration>(Duration::zero(), next_read_time_ - loop_.get_time()));
}

void ClientLoader::start_reads() {
  std::vector<std::string> client_ids;
  for (std::string& client_id : std::exchange(unread_ids_, {})) {
    const LoadedClient& client = clients_.at(client_id);
    if (client.write_version > commit_point_.version) {
      // The client's newest overflow rows are still in flight.
      unread_ids_.push_back(std::move(client_id));
    } else if (client.outcomes) {
      read_overflow_rows(client);
    } else {
      client_ids.push_back(std::move(client_id));
      if (client_ids.size() == kClientsPerRead) read_client_rows(std::exchange(client_ids, {}));
    }
  }
  if (!client_ids.empty()) read_client_rows(std::move(client_ids));
}

// A read at the commit point would wait for the replicas' apply lag, which is longest during the claims of a takeover.
void ClientLoader::read_client_rows(std::vector<std::string> client_ids) {
  next_read_time_ = loop_.get_time() + kMinReadInterval;
  if (unchanged_point_.version < resolver_.get_client_cache().get_last_forgotten_version() &&
      is_safeguard_enabled("read_after_eviction")) {
    unchanged_point_ = commit_point_;
  }
  RowQuery query{.known_point = unchanged_point_, .allows_mixed_versions = true};
  const bool needs_key = !resolver_.find_tombstone_key();
  if (needs_key) append_string(query.keys, std::string(kClientRecordPrefix) += get_tombstone_key_id());
  for (const std::string& id : client_ids) append_string(query.keys, std::string(kClientRecordPrefix) + id);
  send_read(std::move(query), [this, needs_key, client_ids = std::move(client_ids)](Result<RowSet>& rows) {
    ByteReader values(rows ? rows->values : std::string_view());
    if (needs_key && !values.is_at_end()) resolver_.add_stored_tombstone_key(read_optional_value(values).value_or(""));
    std::vector<std::string> absent_ids;
    for (const std::string& client_id : client_ids) {
      if (values.is_at_end()) {
        schedule_retry(client_id, rows, std::string(kClientRecordPrefix) + client_id);
        continue;
      }
      const std::string_view stored_row = read_optional_value(values).value_or("");
      std::string& row = clients_.at(client_id).row;
      if (row.empty()) row = stored_row;
      row.empty() && resolver_.find_tombstone_key() != 0U ? absent_ids.push_back(client_id) : finish_client(client_id);
    }
    if (!absent_ids.empty()) read_tombstones(std::move(absent_ids));
  });
}

void ClientLoader::read_tombstones(std::vector<std::string> client_ids) {
  const auto make_key = [key = resolver_.find_tombstone_key().value_or(0)](const std::string& client_id) {
    return std::string(kClientRecordPrefix) + compute_tombstone_id(key, client_id);
  };
  RowQuery query{.known_point = commit_point_};
  for (const std::string& client_id : client_ids) append_string(query.keys, make_key(client_id));
  send_read(std::move(query), [this, make_key, client_ids = std::move(client_ids)](Result<RowSet>& rows) {
    ByteReader values(rows ? rows->values : std::string_view());
    for (const std::string& client_id : client_ids) {
      if (values.is_at_end()) {
        schedule_retry(client_id, rows, make_key(client_id));
        continue;
      }
      const std::string_view row = read_optional_value(values).value_or("");
      if (!row.empty()) count_probe("tombstone_loaded");
      if (is_safeguard_enabled("load_tombstones")) clients_.at(client_id).row = row;
      finish_client(client_id);
    }
  });
}

void ClientLoader::read_overflow_rows(const LoadedClient& client) {
  count_probe("overflow_row_read");
  std::map<std::uint64_t, KeyRange> ranges;
  for (const PendingRequest& pending : client.requests) {
    const RequestView& request = *pending.request;
    if (request.kind != proto::CommitRequest::COMMIT && request.kind != proto::CommitRequest::GET_OUTCOME) continue;
    ranges.emplace(request.sequence, OutcomeSet::get_overflow_range(client.client_id, request.sequence));
    if (ranges.size() == kSequencesPerLoad) break;
  }
  read_overflow_ranges(client.client_id, std::move(ranges));
}

void ClientLoader::read_overflow_ranges(const std::string& client_id, std::map<std::uint64_t, KeyRange> ranges) {
  RowQuery query{.known_point = commit_point_};
  for (const auto& [sequence, range] : ranges | std::views::take(kMaxRangesPerRead)) {
    query.scans.emplace_back(range.begin, range.end, /*limit=*/1);
  }
  send_read(std::move(query), [this, client_id, ranges = std::move(ranges)](Result<RowSet>& rows) mutable {
    if (!rows || rows->scans.empty()) {
      return schedule_retry(client_id, rows, ranges.begin()->second.begin);
    }
    LoadedClient& client = clients_.at(client_id);
    // The resolver has decoded this row.
    const ClientRecord record = ClientRecord::decode_row(client.row).value();
    auto entry = ranges.begin();
    for (auto result = rows->scans.begin(); result != rows->scans.end() && entry != ranges.end(); ++result) {
      auto& [sequence, range] = *entry;
      if (result->row_count == 0 && result->resume_key) {
        range.begin = *result->resume_key;
        ++entry;
        continue;
      }
      ByteReader row(result->rows);
      row.read_string();
      client.outcomes->insert_or_assign(sequence,
                                        record.get_outcomes(sequence).find_outcome(sequence, row.read_string()));
      entry = ranges.erase(entry);
    }
    ranges.empty() ? finish_client(client_id) : read_overflow_ranges(client_id, std::move(ranges));
  });
}

// Any version of this epoch from query.known_point on gives the same rows, since this leader does not change them while
// the client is held.
void ClientLoader::send_read(RowQuery query, RowReader::Callback callback) {
  query.timeout = kReadTimeout;
  reader_.read_rows(std::move(query), [this, callback = std::move(callback)](Result<RowSet>& rows) mutable {
    if (rows && resolver_.is_from_later_epoch(rows->known_point)) {
      rows = make_error(ErrorCode::no_leader, "epoch {} has begun", rows->known_point.epoch);
    }
    callback(rows);
  });
}

void ClientLoader::schedule_retry(const std::string& client_id, const Result<RowSet>& rows, const std::string& key) {
  if (unreadable_key_.empty() && !rows && rows.error().code == ErrorCode::timeout) {
    unreadable_key_ = key;
    unreadable_client_id_ = client_id;
  }
  failed_ids_.push_back(client_id);
  if (!retry_timer_->is_pending()) retry_timer_->start(kRetryDelay);
}

void ClientLoader::finish_client(const std::string& client_id) {
  if (client_id == unreadable_client_id_) unreadable_key_.clear();
  loaded_ids_.push_back(client_id);
  handle_loaded_();
}

}  // namespace tillerkv

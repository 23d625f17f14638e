#include "backup/prefix_restore.h"

#include <thread>

#include "backup/backup.h"
#include "client/raw_client.h"
#include "common/bytes.h"
#include "common/keys.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::size_t kSummaryKeyCount = 10;
// Other commits and reads wait while the leader and the shards process the keys that a transaction sets or clears.
constexpr std::uint32_t kMaxTransactionKeyCount = 20'000;
static_assert(kMaxTransactionKeyCount < kMaxMutationCount);
// Leaves space for the bounds of the cleared range.
constexpr std::size_t kMaxTransactionRowBytes = kMaxTransactionBytes - 2 * (kMaxKeyBytes + 1);

Result<void> read_backup_rows(const BackupDirectory& directory, const proto::BackupManifest& manifest,
                              const std::string& prefix, const BackupDirectory::RowVisitor& visit_row) {
  const KeyRange range = get_prefix_range(prefix);
  for (const proto::BackupFile& file : manifest.files()) {
    if (file.begin() >= range.end || file.end() <= range.begin) continue;
    RETURN_IF_ERROR(directory.read_rows(file, [&](std::string_view key, std::string_view value) {
      return key.starts_with(prefix) ? visit_row(key, value) : Result<void>();
    }));
  }
  return {};
}

// Merges the cluster's rows with those of the backup, which it receives in key order.
class Planner {
 public:
  Planner(const Database& database, const std::string& prefix, const TransferOptions& options)
      : client_(database, options.request_timeout),
        transfer_(options, "compared", /*expected_bytes=*/0),
        unread_range_(get_prefix_range(prefix)) {
    plan_.prefix = prefix;
  }

  Result<void> add_backup_row(std::string_view key, std::string_view value) {
    RETURN_IF_ERROR(delete_rows_below(key));
    ByteReader rows = live_rows_;
    KeySummary* summary = &plan_.created;
    if (rows.read_string() == key) {
      summary = rows.read_string() == value ? &plan_.unchanged : &plan_.overwritten;
      live_rows_ = rows;
    }
    add_key(*summary, key, key.size() + value.size());
    return {};
  }

  Result<PrefixRestorePlan> finish_plan() {
    RETURN_IF_ERROR(delete_rows_below(unread_range_.end));
    plan_.transaction_ends.push_back(unread_range_.end);
    if (!plan_.has_changes()) plan_.transaction_ends.clear();
    return std::move(plan_);
  }

 private:
  // Afterwards live_rows_ starts with the cluster's next row, if there is one.
  Result<void> delete_rows_below(std::string_view end) {
    while (true) {
      while (live_rows_.is_at_end()) {
        if (unread_range_.begin >= unread_range_.end) return {};
        RETURN_IF_ERROR(read_page());
      }
      if (ByteReader(live_rows_).read_string() >= end) return {};
      add_key(plan_.deleted, live_rows_.read_string(), /*row_bytes=*/0);
      live_rows_.read_string();
    }
  }

  // Each page is read at a current version, so that a long comparison keeps no old version alive.
  Result<void> read_page() {
    const Result<Version> version = client_.confirm_version().wait();
    RETURN_IF_ERROR(version);
    Result<proto::RangeReply> page = client_.read_page(*version, unread_range_, kMaxTransactionKeyCount).wait();
    RETURN_IF_ERROR(page);
    page_ = std::move(*page);
    live_rows_ = ByteReader(page_.rows());
    unread_range_.begin = page_.has_resume_key() ? page_.resume_key() : unread_range_.end;
    if (page_.row_count() == kMaxTransactionKeyCount) {
      std::string_view last_key;
      for (ByteReader rows = live_rows_; !rows.is_at_end(); rows.read_string()) last_key = rows.read_string();
      unread_range_.begin = get_successor_key(last_key);
    }
    return transfer_.add_progress({page_.row_count(), page_.rows().size()});
  }

  void add_key(KeySummary& summary, std::string_view key, std::size_t row_bytes) {
    if (++summary.key_count <= kSummaryKeyCount) summary.first_keys.emplace_back(key);
    if (transaction_.row_count == kMaxTransactionKeyCount ||
        transaction_.byte_count + row_bytes > kMaxTransactionRowBytes) {
      plan_.transaction_ends.emplace_back(key);
      transaction_ = {};
    }
    ++transaction_.row_count;
    transaction_.byte_count += row_bytes;
  }

  client::RawClient client_;
  Transfer transfer_;
  KeyRange unread_range_;
  proto::RangeReply page_;
  ByteReader live_rows_{""};  // The rest of page_.
  TransferTotals transaction_;
  PrefixRestorePlan plan_;
};

// Restored keys and values can contain versions of the backup's cluster, which this one must not assign again.
Result<void> advance_version(const client::RawClient& client, const proto::BackupManifest& manifest) {
  const Result<Version> version = client.confirm_version().wait();
  RETURN_IF_ERROR(version);
  // The cluster's own backups may be above the limit of the request.
  if (*version >= manifest.version()) return {};
  RETURN_IF_ERROR(
      client.send_commit(create_restore_request(proto::AdminRequest::Restore::ADVANCE_VERSION, manifest)).wait());
  return {};
}

// Returns once a shard replica has applied the commit, so that a series of calls builds no backlog for other readers.
Result<Version> replace_range(const Database& database, const KeyRange& range, const std::vector<KeyValue>& rows,
                              Duration timeout) {
  // The transaction reads nothing, so it cannot conflict.
  const Transaction transaction = database.begin(timeout);
  RETURN_IF_ERROR(transaction.clear_range(range.begin, range.end));
  for (const KeyValue& row : rows) RETURN_IF_ERROR(transaction.set(row.key, row.value));
  Result<Version> version = transaction.commit().wait();
  RETURN_IF_ERROR(version);
  std::ignore = client::RawClient(database, timeout).read_page(*version, range, /*limit=*/1).wait();
  return version;
}

}  // namespace

Result<PrefixRestorePlan> plan_prefix_restore(const Database& database, const std::string& prefix,
                                              const BackupDirectory& directory, const proto::BackupManifest& manifest,
                                              const TransferOptions& options) {
  if (prefix.empty() || prefix >= kSystemKeyBegin || prefix.size() > kMaxKeyBytes) {
    return make_error(ErrorCode::invalid_argument, "prefix {} must have 1 to {} bytes and not start with byte 0xff",
                      quote_key(prefix), kMaxKeyBytes);
  }
  if (const std::optional<KeyRange> lost_range = find_lost_range(manifest, get_prefix_range(prefix))) {
    return make_error(ErrorCode::invalid_argument,
                      "prefix {} overlaps {}, which was lost before this backup; use an earlier backup",
                      quote_key(prefix), quote_range(*lost_range));
  }
  Planner planner(database, prefix, options);
  RETURN_IF_ERROR(read_backup_rows(directory, manifest, prefix, std::bind_front(&Planner::add_backup_row, &planner)));
  return planner.finish_plan();
}

Result<RestoreResult> restore_prefix(const Database& database, const PrefixRestorePlan& plan,
                                     const BackupDirectory& directory, const proto::BackupManifest& manifest,
                                     const TransferOptions& options) {
  RETURN_IF_ERROR(advance_version(client::RawClient(database, options.request_timeout), manifest));
  RestoreResult result;
  if (!plan.has_changes()) {
    const Result<Version> version = client::RawClient(database, options.request_timeout).confirm_version().wait();
    RETURN_IF_ERROR(version);
    result.version = *version;
    return result;
  }
  Transfer transfer(options, "restored", /*expected_bytes=*/0);
  std::string begin = plan.prefix;
  std::vector<KeyValue> rows;
  std::size_t row_bytes = 0;
  const auto commit_transactions_through = [&](std::string_view key) -> Result<void> {
    for (; result.transaction_count < plan.transaction_ends.size(); ++result.transaction_count) {
      const std::string& end = plan.transaction_ends[result.transaction_count];
      if (end > key) break;
      const Instant start_time = std::chrono::steady_clock::now();
      const Result<Version> version = replace_range(database, {begin, end}, rows, options.request_timeout);
      RETURN_IF_ERROR(version);
      result.version = *version;
      begin = end;
      // Leaves half of the time to other clients, and lets the slower replicas catch up.
      if (end != plan.transaction_ends.back())
        std::this_thread::sleep_for(std::chrono::steady_clock::now() - start_time);
      RETURN_IF_ERROR(transfer.add_progress({std::exchange(rows, {}).size(), std::exchange(row_bytes, 0)}));
    }
    return {};
  };
  Result<void> status = read_backup_rows(directory, manifest, plan.prefix,
                                         [&](std::string_view key, std::string_view value) -> Result<void> {
                                           RETURN_IF_ERROR(commit_transactions_through(key));
                                           rows.push_back({std::string(key), std::string(value)});
                                           row_bytes += key.size() + value.size();
                                           return {};
                                         });
  if (status) status = commit_transactions_through(plan.transaction_ends.back());
  if (!status && result.transaction_count > 0) {
    status.error().message += fmt::format("; the keys below {} are restored", quote_key(begin));
  }
  RETURN_IF_ERROR(status);
  result.totals = transfer.get_totals();
  return result;
}

}  // namespace tillerkv

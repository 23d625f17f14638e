#include "backup/prefix_restore.h"

#include "backup/backup.h"
#include "client/raw_client.h"
#include "common/bytes.h"
#include "common/keys.h"
#include "tillerkv/limits.h"

namespace tillerkv {
namespace {

constexpr std::size_t kSummaryKeyCount = 10;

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
  Planner(const Database& database, const std::string& prefix, const std::vector<KeyRange>& readable_ranges,
          const TransferOptions& options)
      : client_(database, options.request_timeout),
        transfer_(options, "compared", /*expected_bytes=*/0),
        unread_ranges_(readable_ranges.rbegin(), readable_ranges.rend()) {
    plan_.prefix = prefix;
    plan_.has_lost_range = readable_ranges != std::vector{get_prefix_range(prefix)};
  }

  Result<void> add_backup_row(std::string_view key, std::string_view value) {
    RETURN_IF_ERROR(delete_rows_below(key));
    ByteReader rows = live_rows_;
    KeySummary* summary = &plan_.created;
    if (rows.read_string() == key) {
      summary = rows.read_string() == value ? &plan_.unchanged : &plan_.overwritten;
      live_rows_ = rows;
    }
    add_key(*summary, key);
    ++plan_.totals.row_count;
    plan_.totals.byte_count += key.size() + value.size();
    return {};
  }

  Result<PrefixRestorePlan> finish_plan() {
    RETURN_IF_ERROR(delete_rows_below(kSystemKeyBegin));
    return std::move(plan_);
  }

 private:
  // Afterwards live_rows_ starts with the cluster's next row, if there is one.
  Result<void> delete_rows_below(std::string_view end) {
    while (true) {
      while (live_rows_.is_at_end()) {
        if (unread_ranges_.empty()) return {};
        RETURN_IF_ERROR(read_page());
      }
      if (ByteReader(live_rows_).read_string() >= end) return {};
      add_key(plan_.deleted, live_rows_.read_string());
      live_rows_.read_string();
    }
  }

  // Each page is read at a current version, so that a long comparison keeps no old version alive.
  Result<void> read_page() {
    const Result<Version> version = client_.confirm_version().wait();
    RETURN_IF_ERROR(version);
    Result<proto::RangeReply> page = client_.read_page(*version, unread_ranges_.back()).wait();
    RETURN_IF_ERROR(page);
    page_ = std::move(*page);
    live_rows_ = ByteReader(page_.rows());
    unread_ranges_.back().begin = page_.resume_key();
    if (!page_.has_resume_key()) unread_ranges_.pop_back();
    return transfer_.add_progress({page_.row_count(), page_.rows().size()});
  }

  static void add_key(KeySummary& summary, std::string_view key) {
    if (++summary.key_count <= kSummaryKeyCount) summary.first_keys.emplace_back(key);
  }

  client::RawClient client_;
  Transfer transfer_;
  std::vector<KeyRange> unread_ranges_;  // Descending.
  proto::RangeReply page_;
  ByteReader live_rows_{""};  // The rest of page_.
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
  Result<std::vector<KeyRange>> readable_ranges =
      list_readable_ranges(client::RawClient(database, options.request_timeout), get_prefix_range(prefix)).wait();
  RETURN_IF_ERROR(readable_ranges);
  Planner planner(database, prefix, *readable_ranges, options);
  RETURN_IF_ERROR(read_backup_rows(directory, manifest, prefix, std::bind_front(&Planner::add_backup_row, &planner)));
  return planner.finish_plan();
}

Result<RestoreResult> restore_prefix(const Database& database, const PrefixRestorePlan& plan,
                                     const BackupDirectory& directory, const proto::BackupManifest& manifest,
                                     const TransferOptions& options) {
  RETURN_IF_ERROR(advance_version(client::RawClient(database, options.request_timeout), manifest));
  const KeyRange range = get_prefix_range(plan.prefix);
  Result<Version> version = plan.has_changes()
                                ? import_backup_range(database, range, directory, manifest, options)
                                : client::RawClient(database, options.request_timeout).confirm_version().wait();
  RETURN_IF_ERROR(version);
  return plan.has_changes() ? RestoreResult{plan.totals, *version, /*transaction_count=*/1}
                            : RestoreResult{.version = *version};
}

}  // namespace tillerkv

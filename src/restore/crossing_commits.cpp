#include "restore/crossing_commits.h"

#include "client/feed/log_page.h"
#include "runtime/blocking.h"

namespace tillerkv {
namespace {

// Classifies the writes of one commit.
class WriteClassifier {
 public:
  explicit WriteClassifier(const KeyRange& range) : range_(range) {}

  // `end` is empty for a write to one key.
  void add_write(std::string_view key, std::string_view end) {
    if (!inside_key_ && key < range_.end && (key >= range_.begin || end > range_.begin)) {
      inside_key_ = std::max<std::string_view>(key, range_.begin);
    }
    if (outside_key_) return;
    if (key < range_.begin || key >= range_.end) {
      outside_key_ = key;
    } else if (end > range_.end) {
      outside_key_ = range_.end;
    }
  }

  void record_commit(const ArchivedCommit& commit, CrossingCommits& commits) const {
    // Together with an import outside, it may have undone a crossing commit of which the backup holds one side.
    if (commit.is_import && inside_key_ && commits.uncertainty.empty()) {
      commits.uncertainty = fmt::format("version {} restored or imported keys of the prefix", commit.version);
    }
    if (!inside_key_ || !outside_key_ || ++commits.commit_count > CrossingCommits::kMaxListedCount) return;
    commits.first_commits.push_back({commit.version, commit.commit_time_ms, std::string(commit.client_id),
                                     std::string(commit.annotation), std::string(*inside_key_),
                                     std::string(*outside_key_)});
  }

 private:
  const KeyRange& range_;
  std::optional<std::string_view> inside_key_;
  std::optional<std::string_view> outside_key_;
};

Result<void> search_archive(const ArchiveReader& archive, const KeyRange& range, CrossingCommits& commits,
                            const LogInterval& versions) {
  const auto classify_commit = [&](const ArchivedCommit& commit) {
    WriteClassifier classifier(range);
    for (const std::string_view mutations : {commit.mutations, commit.outside_mutations}) {
      visit_mutations(mutations, [&](const Mutation& mutation) {
        classifier.add_write(mutation.key, mutation.type == MutationType::clear_range ? mutation.operand : "");
      });
    }
    classifier.record_commit(commit, commits);
    return Result<void>();
  };
  return archive.read_commits(range, versions.after_version, versions.last_version, OutsideMutations::keys,
                              classify_commit, classify_commit);
}

// Appends the changes of one page, and returns the next cursor.
Result<Version> read_changes(const client::RawClient& client, const client::LogQuery& query,
                             std::vector<Change>& changes) {
  Result<client::LogPage> page = blocking::wait_for(client::read_log_page(client, query));
  RETURN_IF_ERROR(page);
  for (const LogRecordPtr& record : page->records) client::append_changes(*record, query, changes);
  return std::min(page->version, query.until_version);
}

// A page of `range` finds the commits that wrote inside. Only the log around those is then read whole.
Result<Version> search_live_log(const client::RawClient& client, const KeyRange& range, CrossingCommits& commits,
                                const LogInterval& versions) {
  std::vector<Change> inside_changes;
  Result<Version> page_version =
      read_changes(client, {range, versions.after_version, versions.last_version}, inside_changes);
  Version cursor = versions.after_version;
  for (const Change& inside_change : inside_changes) {
    while (cursor < inside_change.version) {
      std::vector<Change> changes;
      Result<Version> next_cursor = read_changes(
          client, {get_prefix_range(""), inside_change.version - 1, inside_changes.back().version}, changes);
      // The commits through `cursor` are recorded, and the next call meets the error again.
      if (!next_cursor) return cursor > versions.after_version ? cursor : next_cursor;
      cursor = *next_cursor;
      for (const Change& change : changes) {
        WriteClassifier classifier(range);
        for (const ChangeMutation& mutation : change.mutations) classifier.add_write(mutation.key, mutation.end);
        const auto time_ms = static_cast<std::uint64_t>(change.commit_time.time_since_epoch().count());
        classifier.record_commit({.version = change.version,
                                  .commit_time_ms = time_ms,
                                  .client_id = change.client_id,
                                  .annotation = change.annotation,
                                  .is_import = change.mutations.front().type == ChangeMutation::Type::import},
                                 commits);
      }
    }
  }
  return page_version;
}

}  // namespace

Result<void> find_crossing_commits(const client::RawClient& client, const ArchiveReader& archive, const KeyRange& range,
                                   CrossingCommits& commits) {
  const Result<Version> version = blocking::wait_for(client.confirm_version());
  RETURN_IF_ERROR(version);
  const Result<HistoryRelation> relation = compare_backup(client, archive.get_summary());
  RETURN_IF_ERROR(relation);
  if (*relation != HistoryRelation::own) {
    commits.uncertainty = fmt::format("the backup is {}", describe_relation(*relation));
    return {};
  }
  return retry_without_missing_files(archive, [&, earlier_commits = commits] -> Result<void> {
    commits = earlier_commits;
    Result<std::vector<LogInterval>> gaps = read_later_commits(
        client, archive, {commits.last_version, *version},
        {[&](const LogInterval& versions) { return search_archive(archive, range, commits, versions); },
         [&](const LogInterval& versions) { return search_live_log(client, range, commits, versions); }});
    RETURN_IF_ERROR(gaps);
    if (!gaps->empty()) commits.uncertainty = "neither the backup nor the live log holds " + describe_versions(*gaps);
    commits.last_version = *version;
    return {};
  });
}

}  // namespace tillerkv

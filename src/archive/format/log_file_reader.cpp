#include "archive/format/log_file_reader.h"

#include <map>
#include <set>

#include "protocol/write_list.h"

namespace tillerkv {
namespace {

// If a query selects one commit in this many, it needs most blocks of commits, and reads ahead.
constexpr std::size_t kDenseSelectionRatio = 16;

// Appends the part of `mutation` inside [begin, end), if there is one.
void append_clipped_mutation(std::string& output, Mutation mutation, std::string_view begin, std::string_view end) {
  if (mutation.type == MutationType::clear_range) {
    mutation = {mutation.type, std::max(mutation.key, begin), std::min(mutation.operand, end)};
    if (mutation.key >= mutation.operand) return;
  }
  if (begin <= mutation.key && mutation.key < end) append_mutation(output, mutation);
}

// Restores the version order of the mutations in a range. Call the methods in the order of their declaration.
class CommitQuery {
 public:
  CommitQuery(Target& target, const proto::BackupFile& file, const KeyRange& range)
      : target_(target), file_(file), range_(range) {}

  Result<void> load_mutations(const LogInterval& versions) {
    for (SortedFileCursor cursor(target_, file_, range_);;) {
      Result<const SortedEntry*> entry = cursor.read_entry();
      RETURN_IF_ERROR(entry);
      if (*entry == nullptr) break;
      const auto logged = LoggedMutation::decode_entry(**entry);
      if (!logged) return make_damage_error(target_, file_, "a mutation is malformed");
      if (logged->position.version <= versions.after_version || logged->position.version > versions.last_version)
        continue;
      const std::size_t offset = arena_.size();
      append_clipped_mutation(arena_, logged->mutation, range_.begin, range_.end);
      mutations_.push_back({logged->position, offset, arena_.size() - offset});
    }
    std::ranges::sort(mutations_, {}, &Slice::position);
    return {};
  }

  Result<void> load_commits() {
    for (const Slice& mutation : mutations_) {
      if (commits_.empty() || commits_.back().position.version != mutation.position.version)
        commits_.push_back(mutation);
    }
    const bool is_dense = commits_.size() * kDenseSelectionRatio > file_.row_count();
    SortedFileCursor cursor(target_, file_, make_section_range(kCommitSectionPrefix, 0),
                            is_dense ? SortedFileCursor::kMaxReadAheadBytes : 0);
    for (Slice& commit : commits_) {
      const std::string key = make_section_key(kCommitSectionPrefix, commit.position.version);
      cursor.skip_to_key(key);
      Result<const SortedEntry*> entry = cursor.read_entry();
      RETURN_IF_ERROR(entry);
      if (*entry == nullptr || (*entry)->key != key || !LoggedCommit::decode_entry(**entry)) {
        return make_damage_error(target_, file_, fmt::format("it lacks commit {}", commit.position.version));
      }
      commit = {commit.position, arena_.size(), (*entry)->value.size()};
      arena_ += (*entry)->value;
    }
    return {};
  }

  // Optional. One pass in key order reads each block at most once, however many commits wrote a key.
  Result<void> load_outside_values() {
    std::set<std::pair<std::string, MutationPosition>> lookups;
    for (const Slice& commit : commits_) {
      visit_write_keys(decode_commit(commit), [&](const MutationPosition& position, const Mutation& mutation) {
        const bool is_outside = mutation.key < range_.begin || mutation.key >= range_.end;
        if (is_outside && has_value(mutation.type)) lookups.emplace(mutation.key, position);
      });
    }
    SortedFileCursor cursor(target_, file_, {"", std::string(kKeySpaceEnd)}, /*read_ahead_bytes=*/0);
    for (const auto& [key, position] : lookups) {
      for (cursor.skip_to_key(key);;) {
        Result<const SortedEntry*> entry = cursor.read_entry();
        RETURN_IF_ERROR(entry);
        const auto logged = *entry != nullptr ? LoggedMutation::decode_entry(**entry) : std::nullopt;
        if (!logged) return make_damage_error(target_, file_, "it lacks a mutation of " + quote_key(key));
        if (logged->position != position) continue;
        outside_values_.emplace(position, logged->mutation.operand);
        break;
      }
    }
    return {};
  }

  Result<void> visit_commits(bool reports_outside, const ArchiveReader::CommitVisitor& visit_commit) {
    std::string inside;
    auto mutation = mutations_.begin();
    for (const Slice& slice : commits_) {
      const LoggedCommit commit = decode_commit(slice);
      for (inside.clear(); mutation != mutations_.end() && mutation->position.version == commit.version; ++mutation) {
        inside += get_bytes(*mutation);
      }
      const std::string outside = reports_outside ? pack_outside_mutations(commit) : "";
      RETURN_IF_ERROR(visit_commit({commit.version, commit.time_ms, commit.client_id, commit.annotation, inside,
                                    outside, commit.is_import, commit.ends_batch}));
    }
    return {};
  }

 private:
  // A packed mutation, or the value of a commit's entry, in arena_.
  struct Slice {
    MutationPosition position;
    std::size_t offset;
    std::size_t size;
  };

  std::string_view get_bytes(const Slice& slice) const { return {&arena_[slice.offset], slice.size}; }

  LoggedCommit decode_commit(const Slice& slice) const {
    const std::string key = make_section_key(kCommitSectionPrefix, slice.position.version);
    return LoggedCommit::decode_entry({.key = key, .value = get_bytes(slice)}).value_or(LoggedCommit());
  }

  template <typename Visitor>
  void visit_write_keys(const LoggedCommit& commit, const Visitor& visit) {
    std::uint64_t index = 0;
    decoder_.visit_writes({.keys = commit.write_keys}, [&](const Mutation& mutation) {
      visit(MutationPosition{commit.version, index++}, mutation);
    });
  }

  std::string pack_outside_mutations(const LoggedCommit& commit) {
    std::string output;
    visit_write_keys(commit, [&](const MutationPosition& position, Mutation mutation) {
      if (const auto value = outside_values_.find(position); value != outside_values_.end())
        mutation.operand = value->second;
      append_clipped_mutation(output, mutation, "", std::min<std::string_view>(range_.begin, kSystemKeyBegin));
      append_clipped_mutation(output, mutation, range_.end, kSystemKeyBegin);
    });
    return output;
  }

  Target& target_;
  const proto::BackupFile& file_;
  const KeyRange& range_;
  std::string arena_;
  std::vector<Slice> mutations_;
  std::vector<Slice> commits_;
  std::map<MutationPosition, std::string> outside_values_;
  WriteListDecoder decoder_;
};

// Returns the first commit at or after `version`, without its strings.
Result<LoggedCommit> find_next_commit(Target& target, const proto::BackupFile& file, Version version) {
  SortedFileCursor cursor(target, file, make_section_range(kCommitSectionPrefix, version), /*read_ahead_bytes=*/0);
  Result<const SortedEntry*> entry = cursor.read_entry();
  RETURN_IF_ERROR(entry);
  const auto commit = *entry != nullptr ? LoggedCommit::decode_entry(**entry) : std::nullopt;
  if (!commit) return make_damage_error(target, file, fmt::format("it lacks version {}", version));
  return LoggedCommit{commit->version, commit->batch_first_version, commit->time_ms, commit->is_import,
                      commit->ends_batch};
}

}  // namespace

Result<Version> find_first_version_since(Target& target, const proto::BackupFile& file, std::uint64_t time_ms) {
  SortedFileCursor cursor(target, file, make_section_range(kTimeSectionPrefix, time_ms), /*read_ahead_bytes=*/0);
  Result<const SortedEntry*> entry = cursor.read_entry();
  RETURN_IF_ERROR(entry);
  const Version version = *entry != nullptr ? ByteReader((*entry)->value).read_varint() : 0;
  if (version == 0) return make_damage_error(target, file, fmt::format("it lacks time_ms={}", time_ms));
  return version;
}

Result<std::uint64_t> find_version_time_in_file(Target& target, const proto::BackupFile& file, Version version) {
  const Result<LoggedCommit> commit = find_next_commit(target, file, version);
  RETURN_IF_ERROR(commit);
  return commit->version == version ? commit->time_ms : std::max<std::uint64_t>(commit->time_ms, 1) - 1;
}

Result<Version> find_batch_end_in_file(Target& target, const proto::BackupFile& file, Version version) {
  const Result<LoggedCommit> commit = find_next_commit(target, file, version);
  RETURN_IF_ERROR(commit);
  return commit->version == version && commit->ends_batch ? version
                                                          : std::min(version, commit->batch_first_version - 1);
}

Result<void> read_commits_of_file(Target& target, const proto::BackupFile& file, const KeyRange& range,
                                  const LogInterval& versions, OutsideMutations outside,
                                  const ArchiveReader::CommitVisitor& visit_commit) {
  CommitQuery query(target, file, range);
  RETURN_IF_ERROR(query.load_mutations(versions));
  RETURN_IF_ERROR(query.load_commits());
  if (outside == OutsideMutations::keys_and_values) RETURN_IF_ERROR(query.load_outside_values());
  return query.visit_commits(outside != OutsideMutations::none, visit_commit);
}

}  // namespace tillerkv
